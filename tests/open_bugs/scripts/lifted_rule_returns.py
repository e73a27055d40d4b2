"""A forced recovery brings a lifted rule back. The runbook's second delivery then seals for ever filings that were public.
--control: the survivor had the lift."""

import time

import nodes
from recovery_lib import CONTROL, cli, found, judge, open_cluster, recover, replace, run, until


def main():
    cluster = nodes.Cluster(logs=3, replicas=2)
    survivor = cluster.logs[2]
    filings = [dict(id=f"after-{n}", fields={"docket": "24-1138"}) for n in range(20)]
    rule = cluster.must("POST", "/v1/seal-rules", {"filter": {"docket": "24-1138"}})["rule"]["id"]
    time.sleep(2)
    CONTROL or survivor.kill()
    time.sleep(3)
    cli(cluster, "seals", "lift", rule)
    cluster.load(filings)
    print("shown before:", len(found(cluster, "filing", limit=100)))
    time.sleep(6)
    for node in cluster.logs:
        node.kill()
    survivor.start()
    time.sleep(2)
    recover(cluster, survivor)
    replace(*cluster.logs[:2])
    cluster.load([*filings, dict(id="after-new", fields={"docket": "24-1138"})])
    print(cli(cluster, "seals", "rules").stdout)
    open_cluster(cluster)
    cli(cluster, "seals", "lift", rule, check=False)
    cluster.load(
        [dict(it, revision=2) for it in filings]
        + [dict(id="after-new", revision=2, fields={"docket": "24-1138"})]
    )
    until(lambda: found(cluster, "filing") is not None, 30)
    print(cluster.must("POST", "/v1/indexes/keyword/read", {"ids": ["after-0", "after-new"]})["documents"])
    hits = found(cluster, "filing", limit=100)
    return judge("21 filings are shown", len(hits) == 21, len(hits))


run(main)
