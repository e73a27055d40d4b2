"""A replica is down during a forced recovery, and its peer's disk is lost later. It then waits for ever, and the
second recovery that it and the docs ask for is refused. --control: the replica is up during the recovery, and stops after it."""

import time

import nodes
from recovery_lib import CONTROL, found, judge, open_cluster, recover, replace, run, show, until


def main():
    cluster = nodes.Cluster(logs=3, replicas=2)
    (a, b), survivor = cluster.shards, cluster.logs[2]
    cluster.load([dict(id=f"f{n}") for n in range(100)])
    time.sleep(7)
    survivor.kill()
    CONTROL or b.kill()
    time.sleep(4)
    for node in cluster.logs:
        node.kill()
    survivor.start()
    time.sleep(2)
    recover(cluster, survivor)
    replace(*cluster.logs[:2])
    open_cluster(cluster)
    assert until(lambda: len(found(cluster, "filing", limit=1000) or []) == 100, 60)
    if CONTROL:
        assert cluster.ready(60)
        b.kill()
    cluster.load([dict(id=f"g{n}") for n in range(100)])
    assert until(lambda: show(cluster).count("*:ready") == 3, 60)
    print(show(cluster))
    replace(a)  # One lost disk. The log has all that b lacks.
    b.start()

    def is_whole():
        return len(found(cluster, "filing", limit=1000) or []) == 200

    if until(is_whole, 45):
        return False
    print(
        show(cluster),
        cluster.search(text="filing"),
        open(b.log).readlines()[-1],
        open(a.log).readlines()[-1],
        sep="\n",
    )
    recover(cluster, *cluster.logs, check=False)
    recover(cluster, survivor, check=False)
    open_cluster(cluster)
    return judge("all 200 filings are found", until(is_whole, 45), cluster.search(text="filing", limit=1))


run(main)
