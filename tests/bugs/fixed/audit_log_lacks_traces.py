"""A docket is sealed through a revision and then for ever, after the backup. A cluster that takes those seals from the audit log
shows the filing's next revision, which the old one withholds. With --control a follower has the seals."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, shown


def case():
    old, new = Cluster(), Cluster()
    backup = old.folder + "/backup"
    old.everywhere(("a", 1, "secret", "24-1138"))
    old.admin("backup", "create", backup, quiet=True)
    old.seal("docket=24-1138", "--through", "1")
    old.seal("docket=24-1138")
    if CONTROL:
        old.admin("backup", "follow", backup, "--once", quiet=True)
    new.admin("restore", backup, "--accept-missing-seals", quiet=True)
    new.client("seals", "import", "--audit-log", old.gateways[0].log)
    for cluster in old, new:
        cluster.everywhere(("a", 2, "secret", "24-2"))
    assert not old.ids("secret")
    new.client("staleness", "accept-backup")
    new.client("open")
    return shown(new, "secret")


main(case)
