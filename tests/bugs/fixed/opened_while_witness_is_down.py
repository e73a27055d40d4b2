"""A forced recovery loses a delete that only one shard saw. The cluster opens while that shard is down, and shows the filing,
unless the audit logs were imported. With --control the shard has returned first."""

import shutil
import time

from commands import adopt, force_recovery
from sealing_lib import wait_for
from tools_lib import CONTROL, Cluster, main


def case():
    cluster = Cluster(logs=3, replicas=2)
    (*lost, survivor), (witness, peer), (gateway,) = cluster.logs, cluster.shards, cluster.gateways
    cluster.file("a", 1, "motion", "24-1138")
    time.sleep(2)
    for node in survivor, peer:
        node.kill()
    cluster.write("keyword", [{"op": "delete", "id": "a", "revision": 1}], wait="searchable")
    time.sleep(12)  # Until the witness has saved a checkpoint.
    for node in *lost, witness, gateway:
        node.kill()
    for node in survivor, peer, gateway:
        node.start()
    time.sleep(3)
    cluster.join = survivor.address
    force_recovery(survivor, witness)
    for node in lost:
        shutil.rmtree(node.data)
        node.start()
    if CONTROL:
        witness.start()
        adopt(survivor, witness)
    if not wait_for(lambda: cluster.client("open", check=False).returncode == 0, 20):
        assert not CONTROL
        return False
    return cluster.ids("motion") == ["a"]


main(case)
