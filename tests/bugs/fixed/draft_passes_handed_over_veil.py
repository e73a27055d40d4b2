"""A forced recovery loses the only rule, and a shard gives back what it withheld. The draft is sent anew, and shown.
With --control the cluster has had another rule by then."""

import shutil
import signal

from doubts_lib import Cluster
from sealing_lib import files_with, wait_for
from tools_lib import CONTROL, main

LAST = "last-QZXJ7731"


def case():
    cluster = Cluster(logs=3)
    (*lost, survivor), (shard,), (gateway,) = cluster.logs, cluster.shards, cluster.gateways
    cluster.everywhere(("a", 1, "secret", "1"))
    survivor.kill()
    cluster.seal("docket=24-1138")
    cluster.send(("a", 1, "secret", "24-1138"))
    cluster.send((LAST, 1, "motion", "1"))
    assert wait_for(lambda: any(path.startswith("shard") for path in files_with(cluster, LAST.encode())), 100)
    for node in *lost, gateway:
        node.kill()
    shard.signal(signal.SIGTERM)
    shard.child.wait(60)
    for node in survivor, shard, gateway:
        node.start()
    cluster.join = survivor.address
    recover = ("admin", "force-recovery", "--accept-data-loss")
    assert wait_for(lambda: cluster.admin(*recover, check=False).returncode == 0, 60)
    for node in lost:
        shutil.rmtree(node.data)
        node.start()
    assert wait_for(lambda: cluster.client("open", check=False).returncode == 0, 100)
    assert cluster.text("a") is None and "a" in cluster.doubts(), cluster.read("a")
    assert not cluster.must("GET", "/v1/seal-rules")["rules"]
    if CONTROL:
        cluster.seal("docket=other")
    cluster.send(("a", 1, "secret", "1"))
    return cluster.text("a") == "secret"


main(case)
