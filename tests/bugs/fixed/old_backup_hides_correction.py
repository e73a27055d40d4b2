"""A restore hides a public correction that its backup has, once a rule and a release have been followed into that backup."""

from doubts_lib import Cluster
from tools_lib import main, restored, shown


def case():
    old = Cluster()
    old.everywhere(
        ("other", 1, "motion", "24-1"), ("sealed", 1, "motion", "24-1138"), ("a", 1, "motion", "24-1138")
    )
    old.hold()
    old.everywhere(("a", 2, "motion corrected", "24-2000"))
    old.admin("backup", "create", old.folder + "/backup", quiet=True)
    old.seal("docket=24-1138")
    old.release("a")
    old.admin("backup", "follow", old.folder + "/backup", "--once")
    assert old.ids("motion") == ["a", "other"]
    new = restored(old)
    new.client("staleness", "accept-backup")
    new.client("open")
    return shown(new, "motion") != ["a", "other"]


main(case)
