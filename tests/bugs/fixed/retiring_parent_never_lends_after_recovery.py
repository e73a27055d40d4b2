"""After a forced recovery, a retiring parent never becomes ready, so children that need its copy stay empty for good.

As a split begins, two of three log nodes are lost, and partition 1's machines go down with their disks intact.
The operator forces a recovery, cancels the split, and then gets those machines back. --control does not cancel it.
"""

import time

import nodes
from commands import adopt, cli, force_recovery, say, tm, until, url
from known_lib import CONTROL, judge, run


def serves(cluster):
    cli("open", *url(cluster))
    return cluster.search(text="filing", total=True)[1].get("total") == 2000


def main():
    cluster = nodes.Cluster(logs=3, partitions=2, replicas=2)
    cluster.load([{"id": f"f{i}"} for i in range(2000)])
    for number in range(8):
        spare = nodes.Node("shard", f"spare{number}", cluster.folder)
        spare.join, spare.extra = cluster.join, ["--spare"]
        cluster.nodes.append(spare)
        spare.start()
    assert cluster.ready(60)
    holders = [
        node["address"] for node in cluster.must("GET", "/v1/status")["nodes"] if node["partition"] == 1
    ]
    away, survivor = [node for node in cluster.shards if node.address in holders], cluster.logs[0]
    for node in away:
        node.kill()
    tm("admin", "split", "--by", "2", "--join", cluster.join)
    time.sleep(4)
    for node in cluster.logs[1:]:
        node.kill()
    force_recovery(survivor, *away)
    time.sleep(33)
    if not CONTROL:
        say("cancel:", *cli("admin", "split", "--cancel", "--join", survivor.address))
    time.sleep(2)
    for node in away:
        node.start()
    adopt(survivor, *away)
    has_served = until(lambda: serves(cluster), 100, 1)
    return judge("every filing is found", has_served, cluster.search(text="filing", limit=1))


run(main)
