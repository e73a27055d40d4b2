"""During a refill an ended seal doubts a filing, and the admin finds it sealed. That veils it, and leaves no trace of its docket.
So --forever passes over it, and an edit that drops the docket shows it. With --control the filing came before the first seal."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, shown


def case():
    cluster = Cluster()
    cluster.everywhere(*[(id, 1, "informant", "24-7") for id in ("ab" if CONTROL else "b")])
    cluster.seal("docket=24-7", "--through", "1")
    if not CONTROL:
        cluster.everywhere(("a", 1, "informant", "24-7"))
        cluster.client("seals", "settle", "a", "--sealed")
    cluster.seal("docket=24-7")
    cluster.everywhere(("a", 2, "informant", "open"))
    return shown(cluster, "informant")


main(case)
