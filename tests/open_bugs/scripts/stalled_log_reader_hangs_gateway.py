"""A gateway whose log is a pipe that nobody reads for the moment stops answering searches too. --control keeps reading it."""

import os
import subprocess
import sys
import threading
import time

import nodes

cluster = nodes.Cluster()
cluster.load([dict(id="a")])
gateway = cluster.gateways[0]
gateway.kill()
read, write = os.pipe()
gateway.child = subprocess.Popen(
    [
        nodes.BIN,
        "node",
        "--role",
        "gateway",
        "--data",
        gateway.data,
        "--listen",
        gateway.address,
        "--join",
        gateway.join,
        "--http",
        gateway.http,
    ],
    stdout=write,
    stderr=write,
)
drain = threading.Thread(target=lambda: all(iter(lambda: os.read(read, 1 << 16), b"")), daemon=True)
if "--control" in sys.argv:
    drain.start()
if not cluster.ready(30):
    sys.exit(2)


def call(*request):
    cluster.local.__dict__.clear()
    return cluster.call(*request, timeout=2)[0]


unanswered = 0
for batch in range(40):
    ops = [{"op": "delete", "id": f"doc-{batch}-{n}", "revision": 1} for n in range(500)]
    unanswered += call("POST", "/v1/indexes/keyword/write", {"ops": ops}) == 0
    if unanswered and call("POST", "/v1/search", {"text": "filing"}) != 200:
        break
searches = [call("POST", "/v1/search", {"text": "filing"}) for _ in range(5)]
print(
    f"after {batch + 1} batches of deletes, {unanswered} unanswered: searches get {searches}, /readyz {call('GET', '/readyz')} (0 is no answer)"
)
if not drain.is_alive():
    drain.start()
    time.sleep(3)
    print("once the log is read again:", call("POST", "/v1/search", {"text": "filing"}))
sys.exit(0 if 200 in searches else 1)
