"""A recovery is forced by mistake and undone by the runbook. The running follower must go on saving seals.
--control: the same nodes are paused and the same voter is emptied, but no recovery is forced."""

import atexit
import shutil
import signal
import subprocess
import time

from sealing_lib import wait_for
from tools_lib import CONTROL, NEW, Cluster, main, run


def addresses(nodes):
    return ",".join(node.address for node in nodes)


def case():
    cluster = Cluster(logs=3, partitions=1, replicas=2)
    *true_voters, forced = cluster.logs
    backup = cluster.folder + "/backup"
    cluster.file("a", 1, "motion", "1")
    cluster.admin("backup", "create", backup, quiet=True)
    follow = [NEW, "backup", "follow", backup, "--join", cluster.join]
    follower = subprocess.Popen(follow, stdout=subprocess.PIPE, text=True)
    atexit.register(follower.kill)
    assert "Following" in follower.stdout.readline()

    for node in true_voters + cluster.shards:
        node.signal(signal.SIGSTOP)
    time.sleep(5)
    if not CONTROL:
        off = ("--without", addresses(cluster.shards))
        run("admin", "force-recovery", "--accept-data-loss", "--join", forced.address, *off, quiet=True)
    time.sleep(10)
    for node in true_voters + cluster.shards:
        node.signal(signal.SIGCONT)
    time.sleep(8)

    forced.signal(signal.SIGTERM)
    forced.child.wait(60)
    shutil.rmtree(forced.data)
    forced.start()
    time.sleep(10)
    run("admin", "adopt", "--join", addresses(true_voters))
    if cluster.must("GET", "/v1/status")["closed"]:
        cluster.client("open")
    assert cluster.ready(60), "the cluster did not return"

    cluster.client("seal", "a", "--forever", quiet=True)
    return not wait_for(lambda: " 0 deletes" not in run("backup", "verify", backup, quiet=True).stdout, 45)


main(case)
