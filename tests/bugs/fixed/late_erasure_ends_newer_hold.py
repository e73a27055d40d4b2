"""A late copy of a request to erase ends a hold that was placed after that erasure. With --control the request has `land_within`."""

from sealing_lib import wait_for
from tools_lib import CONTROL, Cluster, main

COMMITS = 100


def case():
    cluster = Cluster()
    before = cluster.write("keyword", [])
    request = {"session": before["session"], "land_within": COMMITS} if CONTROL else {}

    def ended_holds():
        def erasure():
            return cluster.must("GET", "/v1/erasures/latest")

        assert wait_for(lambda: erasure()["phase"] != "deleting", 30)
        return erasure()["ended_holds"]

    cluster.must("POST", "/v1/erasures", request)
    assert not ended_holds()
    cluster.file("a", 1, "motion", "24-1138")
    cluster.hold()
    cluster.client("seal", "a", "--through", 1, "--yes")
    while cluster.write("keyword", [])["commit"] <= before["commit"] + COMMITS:
        pass
    print(cluster.call("POST", "/v1/erasures", request))
    return ended_holds()


main(case)
