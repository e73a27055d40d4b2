"""A restored rule is made again, as step 7 of the runbook says, but its twin goes on doubting edits.
A misfiled edit's public correction under a higher revision gets a plain 200, and no search finds it. One under the same revision is withheld.
With --control all happens on the first cluster."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, restored, shown


def case():
    cluster = Cluster()
    cluster.seal("docket=24-7")
    if not CONTROL:
        cluster = restored(cluster)
        cluster.client("staleness", "accept-backup")
        cluster.seal("docket=24-7")
    assert not cluster.must("GET", "/v1/status").get("refilling_since")
    cluster.everywhere(("higher", 1, "motion", "open"), ("same", 1, "motion", "open"))
    cluster.send(("higher", 1, "misfiled", "24-7"), ("same", 1, "misfiled", "24-7"))
    cluster.send(("higher", 2, "corrected", "open"), ("same", 1, "corrected", "open"))
    print("in doubt:", sorted(cluster.doubts()))
    return shown(cluster, "corrected") != ["higher", "same"]


main(case)
