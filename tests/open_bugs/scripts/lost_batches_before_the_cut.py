"""Five voters all run until a power cut, and two disks survive. The keyword index was applying 8 s late. Batches from well before the cut are
lost, yet their watermarks stay, and the runbook has the writers go back only to the cut. --control: three disks survive."""

import time

import nodes
from recovery_lib import CONTROL, found, judge, open_cluster, recover, replace, run, until


def main():
    def lag(cluster):
        for shard in cluster.shards:
            shard.extra = ["--apply-delay", "keyword=8s"]

    cluster = nodes.Cluster(logs=5, replicas=2, prepare=lag)
    count = 3 if CONTROL else 2
    survivors, lost = cluster.logs[:count], cluster.logs[count:]
    ids, acked = [f"f{n}" for n in range(400)], {}
    cluster.load([dict(id=id) for id in ids])

    def deliver(id):
        return cluster.write(
            "keyword",
            [cluster.put("keyword", id, 2, "filing corrected")],
            writer="w",
            complete_through=nodes.stamp(time.time()),
        )

    end = time.time() + 14
    for id in ids:
        if time.time() < end:
            deliver(id)
            acked[id] = time.time()
    for node in cluster.nodes:
        node.kill()
    cut = time.time()
    for node in [*survivors, *cluster.shards, *cluster.gateways]:
        node.extra = []
        node.start()
    time.sleep(2)
    recover(cluster, *survivors)
    replace(*lost)
    status = until(
        lambda: cluster.call("GET", "/v1/status")[1].get("indexes", {}).get("keyword", {}).get("writers"), 20
    )
    print("the cut was at", nodes.stamp(cut), "and the status says", status)
    for id in acked:
        if acked[id] > cut - 3:  # From before the survivors last ran with the others.
            deliver(id)
    open_cluster(cluster)
    assert until(lambda: found(cluster, "filing"), 60)
    cluster.write("keyword", [], writer="w", complete_through=nodes.stamp(time.time()), wait="searchable")
    answer = cluster.must("POST", "/v1/search", dict(text="corrected", limit=1000, max_staleness_ms=3000))
    gone = sorted(set(acked) - {hit["id"] for hit in answer["hits"]}, key=acked.get)
    print(
        answer["stages"]["keyword"],
        *[line.strip()[-100:] for n in survivors for line in open(n.log) if "resuming after" in line],
        sep="\n",
    )
    return judge(
        f"all {len(acked)} corrections are found",
        not gone,
        gone and f"{len(gone)} are gone, from {cut - acked[gone[0]]:.1f} s before the cut",
    )


run(main)
