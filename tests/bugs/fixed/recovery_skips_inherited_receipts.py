"""On a restored cluster, a forced recovery that loses a seal does not make the old cluster's receipts withhold the filing.

--control: the surviving log node is up when the seal is saved.
"""

import time

import nodes
from commands import adopt, force_recovery, forget, start_spare, tm
from known_lib import CONTROL, run


def main():
    old, new = nodes.Cluster(), nodes.Cluster(logs=3)
    old.load([dict(id="public")])
    tm("backup", "create", old.folder + "/move", "--join", old.join)
    secret = dict(id="secret", text="filing that names the informant")
    old.load([secret])
    receipt = old.must("POST", "/v1/search", {"text": "filing", "snippets": True, "receipt": True})["receipt"]
    tm("restore", old.folder + "/move", "--join", new.join, "--seals-from", old.join)

    (*lost, survivor), shard, gateway = new.logs, new.shards[0], new.gateways[0]
    start_spare(new)
    shard.kill()
    time.sleep(2)
    if not CONTROL:
        survivor.kill()
    for index in nodes.INDEXES:
        new.write(index, [new.put(index, **secret)])
    for index in nodes.INDEXES:
        new.write(index, [dict(op="delete", id="secret", revision=1)])
    time.sleep(1)
    for node in (gateway, *new.logs):
        node.kill()
    survivor.start()
    time.sleep(5)
    force_recovery(survivor, shard)
    for node in lost:
        forget(node, survivor.address)
    shard.start()
    gateway.start()
    adopt(survivor, shard, gateway)
    new.open()
    opened = new.must("POST", "/v1/receipts/open", {"receipt": receipt})
    print(
        "the cluster holds:", new.must("POST", "/v1/indexes/keyword/read", {"ids": ["secret"]})["documents"]
    )
    print("the receipt shows:", opened["hits"], "and withholds", opened["withheld"])
    return any(hit["id"] == "secret" for hit in opened["hits"])


run(main)
