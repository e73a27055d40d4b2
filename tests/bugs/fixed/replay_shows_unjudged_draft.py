"""After the backup a draft is withheld for its spelling, its redaction is released, and the rule is lifted.
The old cluster never showed the draft. The restored one does when it is replayed with a new stamp. With --control the rule stands."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, restored, shown


def case():
    old = Cluster()
    old.seal("docket=24-cv-7")
    old.admin("backup", "create", old.folder + "/backup", quiet=True)
    draft = ("a", 1, "informant", "24-CV-7")
    assert old.everywhere(draft)["withheld"]
    old.everywhere(("a", 2, "redacted", "open"))
    old.client("seals", "settle", "a", "--public")
    if not CONTROL:
        old.client("seals", "lift", old.must("GET", "/v1/seal-rules")["rules"][0]["id"])
    new = restored(old)
    new.everywhere(draft)
    return shown(new, "informant")


main(case)
