"""A backfill delivers a filing that an ended seal would have covered, and it is shown. With --control an admin has begun a refill."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main


def case():
    cluster = Cluster()
    cluster.send(("first", 1, "secret", "24-1138"))
    cluster.seal("docket=24-1138", "--through", "1")
    if CONTROL:
        cluster.client("seals", "refill")
    cluster.send(("a", 1, "secret", "24-1138"))
    return cluster.text("a")


main(case)
