"""A filing left a docket before its rule was made. A backfill without watermarks delivers both revisions, and the public one is
deleted for ever."""

from doubts_lib import Cluster
from tools_lib import main


def case():
    cluster = Cluster()
    cluster.seal("docket=24-1138")
    cluster.watermark(writer="live")
    cluster.send(("a", 1, "secret", "24-1138"))
    if "withheld" in cluster.send(("a", 2, "public", "24-2")):
        cluster.client("seals", "settle", "a", "--public")
    return cluster.text("a") != "public"


main(case)
