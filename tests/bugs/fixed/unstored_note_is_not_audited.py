"""The note of a draft that was never stored is in no audit log. A cluster that is rebuilt from a backup and that log shows the draft
when it is sent again. --control gives the draft a batch of its own."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, restored


def correct(cluster):
    cluster.send(("a", 1, "redacted", "3"))
    if cluster.doubts():
        cluster.client("seals", "settle", "a", "--public")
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
    correct(new)
    new.send(draft)
    return new.ids("informant")


main(case)
