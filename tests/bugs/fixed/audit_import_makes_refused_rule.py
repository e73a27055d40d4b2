"""A request to seal a docket comes after its `land_within`, so the log refuses it for good. An import of the audit log makes
that rule all the same, and hides the docket's public filing. With --control the request is not sent."""

from tools_lib import CONTROL, Cluster, main


def case():
    cluster = Cluster()
    session = cluster.write("keyword", [{"op": "delete", "id": "other", "revision": 1}])["session"]
    cluster.file("a", 1, "motion", "24-1138")
    late = {"filter": {"docket": "24-1138"}, "forever": True, "session": session, "land_within": 1}
    assert CONTROL or cluster.call("POST", "/v1/seal-orders", late)[0] == 503
    assert cluster.must("GET", "/v1/seal-rules")["rules"] == []
    cluster.client("seals", "import", "--audit-log", cluster.gateways[0].log, check=False)
    print(cluster.must("GET", "/v1/seal-rules"), cluster.read("a"))
    return cluster.ids("motion") != ["a"]


main(case)
