"""A forced recovery loses that a filing was withheld. Its correction is delivered again, the cluster restarts, and only then is the
audit log imported. The correction must be shown, or be listed and shown once it is released."""

import shutil

from doubts_lib import Cluster
from sealing_lib import wait_for
from tools_lib import main

CORRECTION = ("a", 2, "motion, redacted", "open")


def restart(cluster, meanwhile=lambda: None):
    cluster.shut_down()
    meanwhile()
    for node in cluster.nodes:
        node.start()
    assert cluster.ready(90)


def recover_on_old_disks(cluster, survivors):
    for node in cluster.nodes:
        node.kill()
    for node in cluster.logs + cluster.shards:
        shutil.rmtree(node.data)
    for node in survivors:
        shutil.move(node.data + ".old", node.data)
    for node in survivors + cluster.gateways:
        node.start()
    cluster.join = survivors[0].address
    recover = ("admin", "force-recovery", "--accept-data-loss")
    assert wait_for(lambda: cluster.admin(*recover, check=False, quiet=True).returncode == 0, 60)
    assert wait_for(lambda: cluster.client("open", check=False).returncode == 0, 90)
    for node in cluster.logs[1:]:
        node.start()
    assert cluster.ready(90)


def case():
    cluster = Cluster(logs=3)
    survivors = cluster.logs[:1] + cluster.shards
    cluster.everywhere(("a", 1, "motion, informant", "open"))
    cluster.seal("docket=24-7", quiet=True)
    restart(cluster, lambda: [shutil.copytree(node.data, node.data + ".old") for node in survivors])
    cluster.send(("a", 1, "motion, informant", "24-7"))
    cluster.everywhere(CORRECTION)
    cluster.release("a")

    recover_on_old_disks(cluster, survivors)
    assert cluster.text("a") == "motion, informant"
    cluster.everywhere(CORRECTION)
    for _ in range(2):
        restart(cluster)
        cluster.client("seals", "import", "--audit-log", cluster.gateways[0].log, check=False)
        for id in cluster.doubts():
            cluster.release(id)
        if cluster.text("a") != CORRECTION[2]:
            return True
    return False


main(case)
