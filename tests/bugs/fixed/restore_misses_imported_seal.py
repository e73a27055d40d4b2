"""A backup has a draft, which is redacted and expires. Its cluster then imports an ended seal of the draft's docket, and is lost.
The restore must withhold the draft, and show a match that an admin had found public."""

from doubts_lib import Cluster
from nodes import commits
from tools_lib import carry_seals, main, restored, shown, wait_for_expiry


def case():
    old, other = Cluster(init=("--retention", "1s")), Cluster()
    old.everywhere(("draft", 1, "motion informant", "24-7"), ("public", 1, "motion", "24-7"))
    old.admin("backup", "create", old.folder + "/backup", quiet=True)
    old.everywhere(("draft", 2, "motion redacted", "open"))
    wait_for_expiry(old, commits(old.must("POST", "/v1/search", {"text": "motion"})))
    other.everywhere(("z", 1, "motion", "24-7"))
    other.seal("docket=24-7", "--through", "1", quiet=True)
    carry_seals(other, old)
    old.client("seals", "settle", "public", "--public")
    old.admin("backup", "follow", old.folder + "/backup", "--once", quiet=True)

    new = restored(old, "--accept-missing-seals")
    new.open()
    return shown(new, "motion") != ["public"] or list(new.doubts()) != ["draft"]


main(case)
