"""A withheld filing's correction reaches the vector indexes before an erasure begins, and the keyword index after.
The erasure removes the confirmed new vectors. --control delivers the text before the erasure too."""

from doubts_lib import Cluster
from sealing_lib import wait_for
from tools_lib import CONTROL, main, shown


def case():
    c, correction = Cluster(), ("a", 2, "corrected", "24-2000")
    c.everywhere(("a", 1, "motion", "unassigned"))
    c.seal("docket=24-1138")
    assert c.send(("a", 1, "motion", "24-1138"))["withheld"]
    c.send(correction, index="dense")
    c.send(correction, index="token")
    if CONTROL:
        c.send(correction)
    c.client("erase", "--yes")
    assert wait_for(lambda: c.must("GET", "/v1/erasures/latest")["phase"] != "deleting", 60)
    assert "superseded" not in c.send(correction)
    c.release("a")
    return shown(c, "corrected") != ["a"]


main(case)
