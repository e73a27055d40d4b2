"""A forced recovery loses a put, and a delete in the dense index that sealed it. A replica hands over the delete but not
the put. The keyword index never deleted that row, so its scores should still count it. With --control there is no delete."""

import shutil
import time

from commands import adopt, force_recovery
from sealing_lib import wait_for
from tools_lib import CONTROL, Cluster, main


def score(cluster):
    (hit,) = cluster.must("POST", "/v1/search", {"text": "motion"})["hits"]
    return hit["scores"]["keyword"]


def case():
    cluster = Cluster(logs=3, replicas=2)
    (*lost, survivor), (witness, peer), (gateway,) = cluster.logs, cluster.shards, cluster.gateways
    cluster.file("whole", 1, "motion", "24-1")
    survivor.kill(), peer.kill()
    cluster.file("late", 1, "order", "24-2", indexes=["keyword"])
    if not CONTROL:
        cluster.write("dense", [{"op": "delete", "id": "late", "revision": 1}], wait="searchable")
    cluster.file("last", 1, "order", "24-3", indexes=["keyword"])
    before = score(cluster)
    time.sleep(12)  # Until the witness has saved a checkpoint.
    for node in cluster.nodes:
        node.kill()
    for node in survivor, peer, gateway:
        node.start()
    time.sleep(3)
    cluster.join = survivor.address
    force_recovery(survivor, witness)
    for node in lost:
        shutil.rmtree(node.data)
        node.start()
    assert cluster.read("last")["revision"] is None  # The partition now goes on from the peer.
    witness.start()
    adopt(survivor, witness)
    assert wait_for(lambda: cluster.read("last")["revision"] == 1, 30)
    assert wait_for(lambda: cluster.client("open", check=False, quiet=True).returncode == 0, 30)
    cluster.client("staleness", "accept-loss", quiet=True)
    after = score(cluster)
    print(f"the score was {before} before the recovery, and is {after} after the handover")
    return after != before


main(case)
