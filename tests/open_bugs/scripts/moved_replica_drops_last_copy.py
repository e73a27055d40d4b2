"""The replica with the last copy of lost writes returns, and is moved to a partition that is short. --control: none is short."""

import time

import nodes
from known_lib import CONTROL, found, judge, run
from lost_writes import is_ready, lose, status_of, until


def main():
    cluster = nodes.Cluster(logs=3, partitions=2, replicas=2)
    witness, spare = cluster.shards[0], nodes.Node("shard", "spare", cluster.folder)
    spare.join, spare.extra = cluster.join, ["--spare"]
    cluster.nodes.append(spare)
    spare.start()
    assert cluster.ready(30)

    def partition(node):
        return status_of(cluster, node).get("partition")

    other = next(shard for shard in cluster.shards if partition(shard) != partition(witness))
    cluster.load([{"id": f"bulk{n}", "text": f"padding {n}"} for n in range(60_000)])
    lose(cluster, witness, [f"new{n}" for n in range(20)])
    assert until(lambda: partition(spare) == partition(witness) and is_ready(cluster, spare), 70)
    if not CONTROL:
        other.kill()
    time.sleep(36)
    witness.start()
    assert until(lambda: is_ready(cluster, witness), 60)
    hits = until(lambda: found(cluster, "filing"), 15)
    return judge("the witness's filings have returned", bool(hits), hits)


run(main)
