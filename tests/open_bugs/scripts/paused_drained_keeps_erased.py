"""E5: a drained shard that is paused while an erasure runs is not named, and is `ready` afterwards with the erased content.

That lasts 5 s, or as here, for as long as its old partition has a replica down."""

import os
import signal
import subprocess
import sys
import time

import nodes

CONTROL = "--control" in sys.argv
SECRET = "doe-v-roe-juvenile-24-1138-SECRETID"


def files_with_secret(node):
    found = []
    for folder, _, names in os.walk(node.data):
        for name in names:
            try:
                if SECRET.encode() in open(f"{folder}/{name}", "rb").read():
                    found.append(os.path.relpath(f"{folder}/{name}", c.folder))
            except OSError:
                pass
    return sorted(found)


def entry(path, node):
    return next((n for n in c.must("GET", path)["nodes"] if n["address"] == node.address), {})


def erase(*options, timeout):
    return subprocess.run(
        [nodes.BIN, "erase", *options, "--url", "http://" + c.gateways[0].http],
        capture_output=True,
        text=True,
        timeout=timeout,
    )


try:
    c = nodes.Cluster(replicas=2, init=("--retention", "5s"))
    spare, shard = nodes.Node("shard", "spare", c.folder), c.shards[1]
    spare.join, spare.extra = c.join, ["--spare"]
    c.nodes.append(spare)
    spare.start()
    c.load([dict(id=id) for id in [SECRET] + [f"other-{n}" for n in range(200)]])
    time.sleep(7)
    c.must("POST", f"/v1/nodes/{shard.address}/drain")
    assert any(time.sleep(0.5) or entry("/v1/status", shard)["drained"] for _ in range(120)), "no drain"
    for index in nodes.INDEXES:
        c.write(index, [dict(op="delete", id=SECRET, revision=1)], wait="searchable")
    assert files_with_secret(shard)
    if not CONTROL:
        shard.signal(signal.SIGSTOP)
    done = erase("--wait", "--yes", "--timeout", "300s", timeout=330)
    assert done.returncode == 0, done
    print("erase --wait exits 0; names the drained shard:", shard.address in done.stdout, "\n" + done.stdout)
    c.shards[0].kill()
    time.sleep(6)
    shard.signal(signal.SIGCONT)
    time.sleep(40)
    assert shard.child.poll() is None, "the shard exited"
    status, left = entry("/v1/status", shard), files_with_secret(shard)
    print(
        "40 s later:",
        {k: status.get(k) for k in ("state", "drained", "partition")},
        "; erasure:",
        entry("/v1/erasures/latest", shard),
        "; files with the id:",
        left,
    )
except Exception as error:
    print("set-up failed:", repr(error))
    sys.exit(2)
sys.exit(1 if left and status.get("state") == "ready" else 0)
