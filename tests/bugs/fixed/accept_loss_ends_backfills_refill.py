"""All log nodes get new addresses during a backfill. The recovery loses nothing, so the admin accepts it at once.
An imported seal through a revision must still withhold what the backfill delivers. With --control there is no recovery."""

import nodes
from doubts_lib import Cluster
from sealing_lib import wait_for
from tools_lib import CONTROL, carry_seals, main, shown


def is_up(cluster):
    code, status = cluster.call("GET", "/v1/status")
    return code == 200 and sum(node["state"] == "ready" for node in status["nodes"]) == len(cluster.nodes)


def move_log_nodes(cluster):
    cluster.shut_down()
    old_addresses = cluster.join
    for node in cluster.logs:
        node.address = f"127.0.0.1:{next(nodes._ports)}"
    cluster.join = ",".join(node.address for node in cluster.logs)
    for node in cluster.nodes:
        node.join = cluster.join
        node.start()
    recover = ("admin", "force-recovery", "--accept-data-loss", "--without", old_addresses)
    assert wait_for(lambda: cluster.admin(*recover, check=False).returncode == 0, 60)
    assert wait_for(lambda: is_up(cluster), 90)
    cluster.client("staleness", "accept-loss")
    assert wait_for(lambda: cluster.client("open", check=False).returncode == 0, 60)


def case():
    old, new = Cluster(), Cluster(logs=3)
    old.everywhere(("first", 1, "motion", "24-1138"))
    old.seal("docket=24-1138", "--through", "3", quiet=True)
    carry_seals(old, new)
    if not CONTROL:
        move_log_nodes(new)
    new.everywhere(("a", 1, "secret", "24-1138"))
    return bool(shown(new, "secret"))


main(case)
