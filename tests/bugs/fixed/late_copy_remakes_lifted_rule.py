"""A late copy of the request that made a rule arrives after its lift. The rule stands again, and deletes a public filing for ever.
With --control the request has `land_within`."""

from tools_lib import CONTROL, Cluster, main

COMMITS = 100


def case():
    cluster = Cluster()
    before = cluster.write("keyword", [])
    request = {"filter": {"docket": "24-1138"}}
    if CONTROL:
        request |= {"session": before["session"], "land_within": COMMITS}
    cluster.must("POST", "/v1/seal-rules", request)
    cluster.client("seals", "lift", cluster.must("GET", "/v1/seal-rules")["rules"][0]["id"])
    cluster.file("a", 1, "motion", "24-1138")
    assert cluster.ids("motion") == ["a"]
    while cluster.write("keyword", [])["commit"] <= before["commit"] + COMMITS:
        pass
    print(cluster.call("POST", "/v1/seal-rules", request), cluster.read("a"))
    return cluster.ids("motion") != ["a"]


main(case)
