"""An imported rule doubts a filing, and the admin finds it public. Its backup is restored after the seals were imported.
The restore veils it, and lists no doubt. With --control the seals are imported after the restore."""

from doubts_lib import Cluster
from tools_lib import CONTROL, carry_seals, main, shown


def case():
    first, old, new = Cluster(), Cluster(), Cluster()
    first.seal("docket=24-7")
    old.everywhere(("a", 1, "motion", "24-7"))
    carry_seals(first, old)
    old.client("seals", "settle", "a", "--public")
    assert old.text("a") == "motion"
    old.admin("backup", "create", old.folder + "/backup", quiet=True)
    steps = [
        lambda: carry_seals(old, new),
        lambda: new.admin("restore", old.folder + "/backup", "--seals-from", old.join, quiet=True),
    ]
    for step in reversed(steps) if CONTROL else steps:
        step()
    return not shown(new, "motion") and not new.doubts()


main(case)
