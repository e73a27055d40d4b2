"""An import withholds a filing. Its correction's vectors arrive before an erasure, and its text after. The erasure removes
the confirmed vectors. --control stays on the cluster that made the rule."""

from doubts_lib import Cluster
from sealing_lib import wait_for
from tools_lib import CONTROL, carry_seals, main, shown


def case():
    old, c, correction = Cluster(), Cluster(), ("a", 2, "corrected", "24-2000")
    for cluster in old, c:
        cluster.everywhere(("a", 1, "motion", "unassigned"))
    old.seal("docket=24-1138")
    old.send(("a", 1, "motion", "24-1138"))
    if CONTROL:
        c = old
    else:
        carry_seals(old, c)
    assert "a" in c.doubts()
    c.send(correction, index="dense")
    c.send(correction, index="token")
    c.client("erase", "--yes")
    assert wait_for(lambda: c.must("GET", "/v1/erasures/latest")["phase"] != "deleting", 60)
    assert "superseded" not in c.send(correction)
    c.release("a")
    return shown(c, "corrected") != ["a"]


main(case)
