"""After the backup an imported rule withholds a draft. Its redaction is released, and the rule lifted. A follower that comes once the log
is trimmed never learns of that, so a restore shows the draft. With --control it comes at once."""

from doubts_lib import Cluster
from tools_lib import CONTROL, carry_seals, main, restored, shown


def case():
    old, other = Cluster(), Cluster()
    old.everywhere(("a", 1, "informant", "24-7"))
    old.admin("backup", "create", old.folder + "/backup", quiet=True)
    other.everywhere(("z", 1, "motion", "24-7"))
    other.seal("docket=24-7")
    carry_seals(other, old)
    old.everywhere(("a", 2, "redacted", "24-8"))
    old.release("a")
    old.lift_all()
    if not CONTROL:
        old.client("erase", "--wait", "--yes", quiet=True)
    assert old.ids("redacted") == ["a"]
    old.admin("backup", "follow", old.folder + "/backup", "--once")
    new = restored(old, "--accept-missing-seals")
    new.client("open")
    return shown(new, "informant")


main(case)
