"""A filing reaches only the keyword index. A forced recovery loses that commit, and a replica hands the put over. The filing
then counts as missing only since the handover, so a search whose limit is below its true age is answered.
With --control the surviving voter and the other replica see the put, so nothing is handed over."""

import shutil
import time
from datetime import datetime

from commands import adopt, force_recovery
from sealing_lib import wait_for
from tools_lib import CONTROL, Cluster, main


def case():
    cluster = Cluster(logs=3, replicas=2)
    (*lost, survivor), (witness, peer), (gateway,) = cluster.logs, cluster.shards, cluster.gateways
    cluster.file("whole", 1, "motion", "24-1")
    time.sleep(2)
    if not CONTROL:
        survivor.kill(), peer.kill()
    put = cluster.file("late", 1, "motion", "24-2", indexes=["keyword"])["commit_time"]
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
    assert cluster.read("late")["revision"] == (1 if CONTROL else None)
    witness.start()
    adopt(survivor, witness)
    assert wait_for(lambda: cluster.read("late")["revision"] == 1, 30)
    assert wait_for(lambda: cluster.client("open", check=False, quiet=True).returncode == 0, 20)
    cluster.client("staleness", "accept-loss", check=False, quiet=True)
    dense = cluster.must("POST", "/v1/search", {"text": "motion"})["stages"]["dense"]
    age = time.time() - datetime.fromisoformat(put).timestamp()
    code = cluster.search(text="motion", max_staleness_ms=12000)[0]
    print(f"put at {put}, {age:.0f} s ago; dense: {dense}; with a limit of 12 s: {code}")
    return dense["missing_since"] > put or code == 200


main(case)
