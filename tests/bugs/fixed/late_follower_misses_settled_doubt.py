"""After the backup a draft is withheld for its spelling, redacted and released. The follower comes once the log is trimmed.
The restore must withhold that draft, and no filing that was released before the backup or with the backup's text."""

from doubts_lib import Cluster
from tools_lib import carry_seals, main, restored, shown


def case():
    old, other = Cluster(), Cluster()
    old.seal("docket=24-cv-1", quiet=True)
    old.everywhere(("earlier", 1, "motion", "24-CV-1"))
    old.release("earlier")
    old.everywhere(("earlier", 2, "motion amended", "open"))
    old.everywhere(("draft", 1, "motion informant", "24-CV-7"), ("same", 1, "motion", "24-CV-7"))
    old.admin("backup", "create", old.folder + "/backup", quiet=True)

    other.seal("docket=24-cv-7", quiet=True)
    carry_seals(other, old)
    old.everywhere(("draft", 2, "motion redacted", "open"))
    old.release("draft", "same")
    old.lift_all()
    old.client("erase", "--wait", "--yes", quiet=True)
    old.admin("backup", "follow", old.folder + "/backup", "--once", quiet=True)

    new = restored(old, "--accept-missing-seals")
    new.open()
    return shown(new, "motion") != ["earlier", "same"] or list(new.doubts()) != ["draft"]


main(case)
