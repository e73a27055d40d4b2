"""A doubt that came after the backup is in no audit log, but its veil is, and stops the put from raising it again.
Control: the seals come from an export."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, shown


def history(c):
    c.everywhere(("b", 1, "secret", "24-1138"))
    c.everywhere(("b", 2, "secret", "1"))


def case():
    old = Cluster()
    old.everywhere(("a", 1, "motion", "1"))
    old.seal("docket=24-1138")
    old.admin("backup", "create", old.folder + "/backup", quiet=True)
    history(old)
    assert not old.ids("secret") and old.doubts()
    old.client("seals", "export", old.folder + "/seals")
    old.shut_down()
    new = Cluster()
    new.admin("restore", old.folder + "/backup", "--accept-missing-seals")
    new.client(
        "seals",
        "import",
        *([old.folder + "/seals"] if CONTROL else ["--audit-log", old.gateways[0].log]),
        check=False,
    )
    history(new)
    new.watermark()
    new.client("staleness", "accept-backup", check=False)
    new.client("open")
    new.client("seals", "doubts")
    return shown(new, "secret")


main(case)
