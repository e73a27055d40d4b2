"""A shard with an unerased copy of its former partition is the last replica of its own. --control: it kept no copy."""

import glob
import time

import nodes
from known_lib import CONTROL, found, judge, run
from lost_writes import status_of, until


def add_two_shards(cluster):
    for n in range(2):
        shard = nodes.Node("shard", f"extra{n}", cluster.folder)
        cluster.nodes.append(shard)
        cluster.shards.append(shard)


def replicas(cluster, partition):
    return [shard for shard in cluster.shards if status_of(cluster, shard)["partition"] == partition]


def keeps_copy(shard):
    return bool(glob.glob(f"{shard.data}/kept-slots*"))


def main():
    cluster = nodes.Cluster(partitions=2, replicas=2, init=["--retention", "5s"], prepare=add_two_shards)
    sealed = [f"sealed{n}" for n in range(12)]
    cluster.load([{"id": id} for id in [*sealed, *(f"public{n}" for n in range(6))]])
    time.sleep(7)

    # While these are drained, partition 1 gives its third replica to partition 0.
    drains = [f"/v1/nodes/{shard.address}/drain" for shard in replicas(cluster, 0)[:2]]
    for drain in drains:
        cluster.must("POST", drain)
    moved = until(lambda: next(filter(keeps_copy, cluster.shards), None), 60)
    assert moved, "no shard moved"
    if CONTROL:
        assert until(lambda: not keeps_copy(moved), 30)
    else:
        time.sleep(1)
    moved.kill()
    assert CONTROL or keeps_copy(moved), "the copy went too soon"
    for drain in drains:
        cluster.must("DELETE", drain)

    cluster.write("keyword", [{"op": "delete", "id": id, "revision": 1} for id in sealed])
    time.sleep(5)
    cluster.must("POST", "/v1/erasures", {})
    assert until(lambda: cluster.must("GET", "/v1/erasures/latest")["phase"] == "finished", 120)

    peer = next(shard for shard in replicas(cluster, 0) if shard is not moved)
    staying = (moved, peer, replicas(cluster, 1)[0])
    for shard in cluster.shards:
        if shard not in staying:
            shard.kill()
    moved.start()
    time.sleep(15)
    assert until(lambda: found(cluster, "filing"), 10)
    peer.kill()
    time.sleep(5)
    hits = until(lambda: found(cluster, "filing"), 30)
    return judge("the last replica answers searches", bool(hits), hits)


run(main)
