"""A draft was never stored, and its revision is withheld. A cluster that is rebuilt from a backup and the audit log shows the draft
when it is sent again. --control gives the draft a batch of its own."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, restored


def correct(cluster):
    cluster.everywhere(("a", 2, "redacted", "3"))
    if cluster.doubts():
        cluster.release("a")
    assert cluster.ids("redacted")


def case():
    old = Cluster()
    draft, edit, moved = (("a", 1, "informant", docket) for docket in "12D")
    old.load([dict(id="a")], ("dense", "token"))
    old.admin("backup", "create", old.folder + "/backup", quiet=True)
    for batch in [[draft], [edit]] if CONTROL else [[draft, edit]]:
        old.send(*batch)
    old.seal("docket=D", quiet=True)
    old.send(moved)
    correct(old)
    new = restored(old, "--accept-missing-seals")
    new.client("seals", "import", "--audit-log", old.gateways[0].log, check=False)
    new.client("staleness", "accept-backup", quiet=True)
    new.client("open", check=False)
    new.send(draft)
    is_shown, at = new.ids("informant"), new.hold()["at"]
    correct(new)
    new.send(draft)
    return is_shown or new.ids("informant") or new.ids("informant", at=at)


main(case)
