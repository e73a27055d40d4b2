"""After the backup a draft is doubted for a value, redacted and found public. The follower comes once the log is trimmed.
The restore must withhold that draft, and no filing whose doubt was settled before the backup or over the backup's text."""

from doubts_lib import Cluster
from tools_lib import carry_seals, main, restored, shown


def case():
    old, other = Cluster(), Cluster()
    old.seal("docket=24-cv-1", quiet=True)
    old.everywhere(("earlier", 1, "motion", "24-CV-1"))
    old.client("seals", "settle", "earlier", "--public")
    old.everywhere(("earlier", 2, "motion amended", "open"))
    old.everywhere(("draft", 1, "motion informant", "24-CV-7"), ("same", 1, "motion", "24-CV-7"))
    old.admin("backup", "create", old.folder + "/backup", quiet=True)

    other.seal("docket=24-cv-7", quiet=True)
    carry_seals(other, old)
    old.everywhere(("draft", 1, "motion redacted", "open"))
    old.client("seals", "settle", "draft", "same", "--public")
    for rule in old.must("GET", "/v1/seal-rules")["rules"]:
        old.client("seals", "lift", rule["id"], quiet=True)
    old.client("seals", "caught-up", quiet=True)
    old.client("erase", "--wait", "--yes", quiet=True)
    old.admin("backup", "follow", old.folder + "/backup", "--once", quiet=True)

    new = restored(old, "--accept-missing-seals")
    new.open()
    return shown(new, "motion") != ["earlier", "same"] or list(new.doubts()) != ["draft"]


main(case)
