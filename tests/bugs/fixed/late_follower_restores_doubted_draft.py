"""After the backup an imported seal puts a draft in doubt. Its redaction is settled as public. A follower that comes once the log
is trimmed never learns of the doubt, so a restore shows the draft. With --control it comes at once."""

from doubts_lib import Cluster
from tools_lib import CONTROL, carry_seals, main, restored, shown


def case():
    old, other = Cluster(), Cluster()
    old.everywhere(("a", 1, "informant", "24-7"))
    old.admin("backup", "create", old.folder + "/backup", quiet=True)
    other.everywhere(("z", 1, "motion", "24-7"))
    other.seal("docket=24-7", "--through", "1")
    carry_seals(other, old)
    old.everywhere(("a", 1, "redacted", "24-8"))
    old.client("seals", "settle", "a", "--public")
    old.client("seals", "caught-up")
    if not CONTROL:
        old.client("erase", "--wait", "--yes", quiet=True)
    assert old.ids("redacted") == ["a"]
    old.admin("backup", "follow", old.folder + "/backup", "--once")
    new = restored(old, "--accept-missing-seals")
    new.client("open")
    return shown(new, "informant")


main(case)
