"""Writers deliver history again, to one cluster and after a move. That destroys a filing which had left its docket before the seal.
It must be shown, at worst after a release. --control: the filing's first revision is not delivered again."""

from doubts_lib import Cluster
from tools_lib import CONTROL, carry_seals, main, restored, shown


def case():
    def revision_shown(cluster, id):
        cluster.write("keyword", [], wait="searchable")
        if id in cluster.doubts():
            cluster.release(id)
        return cluster.read(id)["revision"] if id in cluster.ids("filing") else None

    # A redaction in two steps, and a late copy between them.
    old, first = Cluster(), ("a", 1, "filing", "24-1138")
    old.everywhere(first, ("secret", 1, "filing", "24-1138"))
    old.everywhere(("a", 2, "filing", "24-1183"))
    old.seal("docket=24-1138")
    assert revision_shown(old, "a") == 2
    old.client("seal", "a", "--through", 2)
    if not CONTROL:
        old.everywhere(first)
    old.everywhere(("a", 3, "filing", "24-1183"))
    if revision_shown(old, "a") != 3:
        return True

    # The correction and the seal come between the backup and the restore.
    history = [("b", 1, "filing", "25-7"), ("b", 2, "filing", "24-1183")]
    old.everywhere(history[0])
    old.admin("backup", "create", old.folder + "/backup", quiet=True)
    old.everywhere(history[1])
    old.seal("docket=25-7")
    assert revision_shown(old, "b") == 2
    new = restored(old)
    for filing in history[CONTROL:]:
        new.everywhere(filing)
    carry_seals(old, new)
    return shown(new, "filing") != ["a", "b"] or new.read("b")["revision"] != 2


main(case)
