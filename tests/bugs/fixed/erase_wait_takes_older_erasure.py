"""`erase --wait` exits 0 on the word of an earlier erasure, if a forced recovery loses the one that it began.

--control: the surviving log node is up when the erasure begins.
"""

import shutil
import subprocess
import time

import nodes
from commands import adopt, force_recovery, forget, on, start_spare, until, url
from known_lib import CONTROL, run
from sealing_lib import files_with


def main():
    cluster = nodes.Cluster(logs=3, init=("--retention", "2s"))
    on(cluster, "erase", "--wait", "--yes")  # Any cluster that is 12 hours old has had one.
    cluster.load([dict(id="public"), dict(id="secret", text="filing informantzq")])
    on(cluster, "seal", "secret", "--forever")
    time.sleep(7)
    (*lost, survivor), shard, gateway = cluster.logs, cluster.shards[0], cluster.gateways[0]
    start_spare(cluster)
    shard.kill()
    time.sleep(1)
    if not CONTROL:
        survivor.kill()
    time.sleep(3)
    erase = subprocess.Popen([nodes.BIN, "erase", "--wait", "--yes", *url(cluster)])
    try:
        assert until(lambda: cluster.must("GET", "/v1/erasures/latest")["number"] == 2, 10)
        time.sleep(1)
        for node in (gateway, *cluster.logs):
            node.kill()
        survivor.start()
        time.sleep(5)
        force_recovery(survivor, shard)
        for node in lost:
            forget(node, survivor.address)
            shutil.rmtree(node.data)
        shard.start()
        time.sleep(2)
        gateway.start()
        adopt(survivor, shard, gateway)
        erase.wait(110)
    finally:
        erase.kill()
    left = files_with(cluster, b"informantzq")
    print("exit", erase.returncode, "; files that have the sealed word:", left)
    print(cluster.must("POST", "/v1/indexes/keyword/read", {"ids": ["secret"]})["documents"])
    return erase.returncode == 0 and bool(left)


run(main)
