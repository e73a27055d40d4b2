"""An import hides, for good, a correction that both clusters confirmed after the export. It may withhold the filing, until
the release is imported too. With --control only that later export is imported."""

from doubts_lib import Cluster
from tools_lib import CONTROL, carry_seals, main, restored, shown


def case():
    old = Cluster()
    old.everywhere(("a", 1, "motion", "24-2000"))
    new, file = restored(old), old.folder + "/seals.jsonl"
    new.client("staleness", "accept-backup")
    old.seal("docket=24-1138")
    for cluster in old, new:
        cluster.everywhere(("a", 1, "motion in the wrong docket", "24-1138"))
    old.client("seals", "export", file)
    for cluster in old, new:
        cluster.everywhere(("a", 2, "motion corrected", "24-2000"))
    old.release("a")
    assert old.ids("corrected") and new.ids("corrected")
    if not CONTROL:
        new.client("seals", "import", file)
        if not shown(new, "corrected") and "a" not in new.doubts():
            return True
    carry_seals(old, new)
    new.client("open")
    return shown(new, "corrected") != ["a"]


main(case)
