"""A backfill delivers a filing that an earlier seal through its revision would have covered, and it is shown."""

from doubts_lib import Cluster
from tools_lib import main


def case():
    cluster = Cluster()
    cluster.send(("first", 1, "secret", "24-1138"))
    cluster.seal("docket=24-1138", "--through", "1")
    cluster.send(("a", 1, "secret", "24-1138"))
    return cluster.text("a")


main(case)
