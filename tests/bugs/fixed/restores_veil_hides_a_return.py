"""A backup's row leaves its docket before a rule, and returns after its lift under the same revision. The restore withholds that row.
Each return must then be shown, or be listed and shown once it is released."""

from doubts_lib import Cluster
from nodes import commits
from tools_lib import main, wait_for_expiry

RETURNS = [("same", 1, "motion", "24-7"), ("redacted", 1, "motion, redacted", "24-7")]


def case():
    old, new = Cluster(init=("--retention", "1s")), Cluster()
    old.everywhere(*[(id, 1, "motion", "24-7") for id, *_ in RETURNS])
    old.admin("backup", "create", old.folder + "/backup", quiet=True)
    old.send(*[(id, 1, "motion", "open") for id, *_ in RETURNS])
    wait_for_expiry(old, commits(old.must("POST", "/v1/search", {"text": "motion"})))
    old.everywhere(("other", 1, "motion", "24-7"))
    old.seal("docket=24-7", "--through", "1")
    old.lift_all()
    assert not old.send(*RETURNS)

    old.admin("backup", "follow", old.folder + "/backup", "--once", quiet=True)
    new.admin("restore", old.folder + "/backup", "--accept-missing-seals", quiet=True)
    new.open()
    assert new.text("same") is None
    new.send(*RETURNS)
    for id in {"same", "redacted"} & new.doubts().keys():
        new.release(id, *["--whole"] * (id == "redacted"))
    return any(new.text(id) != text for id, _, text, _ in RETURNS)


main(case)
