"""Another program fills the log nodes' disks with small files, until they have no inodes left. It needs root."""

import sys
import time

import disks_faults as D
import nodes

CONTROL = "--control" in sys.argv  # It fills them with one large file instead.
cluster = nodes.Cluster(
    logs=1 if "--one" in sys.argv else 3,
    replicas=2,
    prepare=lambda it: [D.Volume(node, "200M", inodes=2000) for node in it.logs],
)
cluster.load([{"id": "a"}])
time.sleep(45)  # By now the log has trimmed those puts, and has no file of its own to free.
for node in cluster.logs:
    if CONTROL:
        node.volume.fill()
        continue
    try:
        for n in range(10000):
            open(f"{node.volume.path}/other{n}", "w").close()
    except OSError:
        pass
began, saved, code = time.monotonic(), 0, 200
while time.monotonic() - began < 60 and code == 200:
    ops = [{"op": "delete", "id": f"f{saved + n}", "revision": 1} for n in range(100)]
    code, answer = cluster.call("POST", "/v1/indexes/keyword/write", {"ops": ops})
    saved += 100 * (code == 200)
print(f"after {time.monotonic() - began:.0f} s and {saved} deletes:", code, answer.get("error", ""))
codes = [
    cluster.call("POST", "/v1/indexes/keyword/write", {"ops": [{"op": "delete", "id": "a", "revision": 1}]})[
        0
    ]
    for _ in range(2)
]
states = D.states(cluster)
print(
    "two more:",
    codes,
    "| search",
    cluster.search(text="filing")[0],
    "|",
    [(states[n.name]["state"], states[n.name].get("disk_free_bytes")) for n in cluster.logs],
)
print(*[line for line in open(cluster.logs[0].log) if "ERROR" in line][:1], end="")
sys.exit(0 if 200 in codes else 1)
