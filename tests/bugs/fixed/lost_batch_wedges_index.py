"""After a forced recovery, a commit whose batch only the lost log nodes had stops its index for good.

--control: the shard has saved every batch."""

import shutil
import time

import nodes
from commands import adopt, tm, until
from known_lib import CONTROL, found, judge, run


def main():
    cluster = nodes.Cluster(logs=5)
    shard, gateway, lost = cluster.shards[0], cluster.gateways[0], cluster.logs[2:]
    filings = [{"id": f"f{n}", "text": "alpha"} for n in range(80)]
    cluster.load(filings[:1])
    time.sleep(7)
    if not CONTROL:
        shard.kill()
    for filing in filings[1:]:
        cluster.write("keyword", [cluster.put("keyword", **filing)])
    time.sleep(7 if CONTROL else 1)
    shard.kill()
    for node in lost:
        node.kill()
        shutil.rmtree(node.data)
    time.sleep(5)
    survivors = ",".join(node.address for node in cluster.logs[:2])
    recover = ("admin", "force-recovery", "--accept-data-loss", "--without", shard.address)
    tm(*recover, "--timeout", "40s", "--join", survivors)
    for node in [*lost, shard]:
        node.start()
    gateway.kill(), gateway.start()
    adopt(cluster.logs[0], shard)
    # The writers deliver their recent changes again.
    for index in nodes.INDEXES:
        cluster.write(index, [cluster.put(index, **filing) for filing in filings])
    cluster.open()
    has_all = until(lambda: len(found(cluster, "alpha", limit=100) or []) == len(filings), 75, 1)
    return judge("every filing is found", has_all, cluster.search(text="alpha", limit=1))


run(main)
