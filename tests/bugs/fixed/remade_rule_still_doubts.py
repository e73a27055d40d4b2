"""A restored rule is made again, and its twin goes on withholding edits, so that one release does not show a correction.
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
    cluster.everywhere(("a", 1, "motion", "open"))
    cluster.send(("a", 1, "misfiled", "24-7"))
    cluster.everywhere(("a", 2, "corrected", "open"))
    rules = cluster.must("GET", "/v1/seal-rules")["rules"]
    cluster.release("--rule", rules[0]["id"])
    return len(rules) != 1 or shown(cluster, "corrected") != ["a"]


main(case)
