"""After a forced recovery on a voter that missed a split, the new partitions' replicas wait for each other without end.

One log node and one shard of partition 0 are away while two partitions are split into four. The other old shards are
drained and stopped. Then every node loses power, and the two other log nodes are lost. The operator starts every node that
has its disk, forces a recovery, and forgets the drained shards, which the survivor's map still lists.

--control does not start the shard that was away.
"""

import time

import nodes
from commands import cli, force_recovery, say, tm, until, url
from known_lib import CONTROL, run


def entry(cluster, node):
    listed = cluster.must("GET", "/v1/status")["nodes"]
    return next((each for each in listed if each["address"] == node.address), {})


def stop(*some):
    for node in some:
        node.child.terminate()
    for node in some:
        node.child.wait(30)


def add_spare(cluster):
    node = nodes.Node("shard", f"shard{len(cluster.shards)}", cluster.folder)
    node.join, node.extra = cluster.join, ["--spare"]
    cluster.shards.append(node)
    cluster.nodes.append(node)
    node.start()
    return node


def drain(cluster, node):
    tm("admin", "drain", node.address, "--join", cluster.join)
    assert until(lambda: entry(cluster, node).get("drained"), 40)
    stop(node)


def serves(cluster, drained):
    for node in drained:
        if entry(cluster, node):
            cli("admin", "forget", node.address, "--join", cluster.join)
    cli("open", *url(cluster))
    return cluster.search(text="filing", total=True, timeout_ms=500)[1].get("total") == 3000


def main():
    cluster = nodes.Cluster(logs=3, partitions=2, replicas=2)
    cluster.load([{"id": f"f{i}"} for i in range(2000)])
    time.sleep(8)
    old_shards = list(cluster.shards)
    away = next(node for node in old_shards if entry(cluster, node)["partition"] == 0)
    stop(cluster.logs[0], away)
    new_shards = [add_spare(cluster) for _ in range(9)]
    assert until(lambda: cli("admin", "split", "--by", "2", "--wait", "--join", cluster.join)[0] == 0, 30, 1)
    drained = []
    for node in cluster.shards:
        if node is not away and (node in old_shards or entry(cluster, node)["partition"] is None):
            drain(cluster, node)
            drained.append(node)
    cluster.load([{"id": f"g{i}"} for i in range(1000)])
    time.sleep(8)

    with_data = [node for node in new_shards if node not in drained]
    for node in cluster.nodes:
        node.kill()
    for node in [cluster.logs[0], *cluster.gateways, *with_data] + [away] * (not CONTROL):
        node.start()
    time.sleep(3)
    cluster.join = cluster.logs[0].address
    force_recovery(cluster.logs[0], *drained, *[away] * CONTROL)
    has_served = until(lambda: serves(cluster, drained), 100, 1)
    say({node.name: entry(cluster, node).get("state") for node in with_data})
    return not has_served


run(main)
