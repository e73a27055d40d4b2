"""The replica with a lost filing stays down until the log is full. --control: it returns once before the writers start."""

import base64
import os
import subprocess
import sys
import time

import nodes
from known_lib import CONTROL, judge, run
from lost_writes import is_ready, lose, until


def small_disks(cluster):
    for log in cluster.logs:
        os.mkdir(log.data)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=120m", "small", log.data], check=True)
        log.data += "/data"


def write(cluster, revision, size):
    texts = [base64.b64encode(os.urandom(size)).decode() for _ in range(4)]
    ops = [cluster.put("keyword", f"big{n}", revision, text) for n, text in enumerate(texts)]
    return cluster.call("POST", "/v1/indexes/keyword/write", {"ops": ops})


def main():
    cluster = nodes.Cluster(logs=3, replicas=2, prepare=small_disks)
    witness = cluster.shards[0]
    cluster.load([{"id": "other"}])
    lose(cluster, witness, ["new"])
    if CONTROL:
        witness.start()
        assert cluster.ready(60)
        witness.kill()
    for revision in range(1, 1000):
        code, answer = write(cluster, revision, 500_000)
        if code == 429 and answer["error"]["code"] == "index_lagging":
            time.sleep(1)
        elif code != 200 and write(cluster, revision, 10)[0] != 200:
            break
    assert code in (429, 503, 507), "the log did not fill"
    witness.start()
    works = until(lambda: is_ready(cluster, witness) and write(cluster, 2000, 10)[0] == 200, 100)
    return judge("the replica is ready, and puts are taken", works, write(cluster, 2001, 10))


if "OWN_MOUNTS" not in os.environ:
    if subprocess.run(["unshare", "-m", "true"], check=False).returncode:
        print("it needs root, to mount small disks")
        sys.exit(2)
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
run(main)
