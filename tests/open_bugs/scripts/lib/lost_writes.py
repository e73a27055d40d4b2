"""A forced recovery that loses writes which one replica has."""

import shutil
import subprocess
import time

import nodes


def until(test, seconds):
    end = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < end:
        time.sleep(0.3)
    return result


def status_of(cluster, node):
    return next(it for it in cluster.must("GET", "/v1/status")["nodes"] if it["address"] == node.address)


def is_ready(cluster, node):
    return status_of(cluster, node)["state"] == "ready"


def command(*arguments):
    subprocess.run([nodes.BIN, *arguments], check=True, timeout=200)


def lose(cluster, witness, ids):
    """Only `witness` and two log nodes get these filings. Those two are lost, and it is down for the recovery."""
    time.sleep(2)
    *lost, survivor = cluster.logs
    gateway, others = cluster.gateways[0], [shard for shard in cluster.shards if shard is not witness]
    for node in [survivor, *others]:
        node.kill()
    for index in nodes.INDEXES:
        cluster.write(index, [cluster.put(index, id) for id in ids])
    # Until the witness has saved them.
    time.sleep(12)
    for node in [*lost, witness, gateway]:
        node.kill()
    for node in [survivor, *others, gateway]:
        node.start()
    time.sleep(3)
    command("admin", "force-recovery", "--accept-data-loss", "--join", survivor.address)
    for node in lost:
        shutil.rmtree(node.data)
        node.start()
    assert until(lambda: all(is_ready(cluster, shard) for shard in others), 60)
    for index in nodes.INDEXES:
        cluster.write(index, [])
    for step in (["seals", "confirm"], ["staleness", "accept-loss"], ["open"]):
        command(*step, "--url", f"http://{gateway.http}")
