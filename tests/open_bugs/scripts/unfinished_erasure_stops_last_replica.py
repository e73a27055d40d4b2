"""A replica has no inodes left, an erasure can't finish, and the other replica stops. --control: no erasure."""

import os
import subprocess
import sys
import threading
import time
import uuid
from pathlib import Path

import nodes
from known_lib import CONTROL, found, judge, run
from lost_writes import until


def few_inodes(cluster):
    folder = cluster.shards[0].data
    os.mkdir(folder)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2000m,nr_inodes=500", "small", folder], check=True)


def take_every_inode(shard):
    while shard.child.poll() is None:
        try:
            Path(shard.data, f"other-{uuid.uuid4()}").touch()
        except OSError:
            time.sleep(0.05)


def main():
    cluster = nodes.Cluster(replicas=2, init=["--retention", "5s"], prepare=few_inodes)
    failing, healthy = cluster.shards
    cluster.load([{"id": "sealed"}, {"id": "public"}])
    cluster.write("keyword", [{"op": "delete", "id": "sealed", "revision": 1}])
    time.sleep(7)
    threading.Thread(target=take_every_inode, args=[failing], daemon=True).start()
    if not CONTROL:
        cluster.must("POST", "/v1/erasures", {})
        assert until(lambda: cluster.must("GET", "/v1/erasures/latest")["phase"] == "cleaning", 100)
    time.sleep(20)
    healthy.kill()
    time.sleep(5)
    hits = until(lambda: found(cluster, "filing"), 40)
    return judge("the last replica answers searches", hits == ["public"], hits)


if "OWN_MOUNTS" not in os.environ:
    if subprocess.run(["unshare", "-m", "true"], check=False).returncode:
        print("it needs root, to mount a disk with few inodes")
        sys.exit(2)
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
run(main)
