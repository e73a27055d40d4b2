"""Rules are imported before the writers have delivered an edit of a filing's fields, and the sweep destroys its vectors.
--control: the edit is delivered to all three indexes."""

from doubts_lib import Cluster
from nodes import commits
from tools_lib import CONTROL, carry_seals, main, shown, wait_for_expiry


def case():
    old, new = Cluster(init=("--retention", "1s")), Cluster()
    for cluster in old, new:
        cluster.everywhere(("moved", 1, "filing", "sealed"))
    first = commits(old.must("POST", "/v1/search", {"text": "filing"}))

    def edit(cluster):
        (cluster.everywhere if CONTROL else cluster.send)(("moved", 2, "filing", "open"))

    edit(old)
    wait_for_expiry(old, first)
    old.seal("docket=sealed")
    carry_seals(old, new)
    edit(new)
    assert not new.ids("filing")
    new.release("moved", "--whole")
    return [shown(cluster, "filing") for cluster in (old, new)] != [["moved"]] * 2


main(case)
