"""An admin lists a doubt over a spelling, and finds that text public. Before `seals settle`, the filing enters a sealed docket.
The command clears that doubt too, exits with 0, and shows the sealed text. With --control the listing's look is sent over HTTP."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, restored, shown


def case():
    old = Cluster()
    old.seal("docket=24-cv-1")
    old.seal("docket=24-7")
    cluster = restored(old)
    cluster.everywhere(("a", 1, "motion", "24-CV-1"))
    listed = cluster.doubts()["a"]
    cluster.everywhere(("a", 2, "informant", "24-7"))
    if CONTROL:
        assert cluster.must("POST", "/v1/doubts/settle", {"finding": "public", "looks": [listed["look"]]})[
            "changed"
        ]
    else:
        cluster.client("seals", "settle", "a", "--public", check=False)
    return shown(cluster, "informant")


main(case)
