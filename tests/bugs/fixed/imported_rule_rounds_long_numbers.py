"""An imported rule names a decimal past 64 bits, and hides a case that its filter does not list.
With --control the rule is made on the cluster itself."""

from tools_lib import CONTROL, Cluster, carry_seals, main

FILTER = {"case": 1e30}


def case():
    old, new = Cluster(), Cluster()
    fields = {"case": 10**30 + 1}
    old.load([{"id": "a", "fields": fields}])
    (new if CONTROL else old).must("POST", "/v1/seal-rules", {"filter": FILTER})
    carry_seals(old, new)
    assert old.ids("filing") == ["a"]
    new.load([{"id": "a", "fields": fields}])
    return new.ids("filing") != ["a"]


main(case)
