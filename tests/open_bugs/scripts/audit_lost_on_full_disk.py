"""Another program fills the disk that has a gateway's log. Deletes go on, as promised. It needs root."""

import sys
import time

import disks_faults as D
import nodes

CONTROL = "--control" in sys.argv  # The disk has room.


def prepare(cluster):
    gateway = cluster.gateways[0]
    gateway.log = D.Volume(gateway, "50M").path + "/gateway.log"


cluster = nodes.Cluster(prepare=prepare)
gateway = cluster.gateways[0]
cluster.load([{"id": f"f{n}"} for n in range(200)])
if not CONTROL:
    gateway.volume.fill()


def delete(id):
    return cluster.call(
        "POST", "/v1/indexes/keyword/write", {"ops": [{"op": "delete", "id": id, "revision": 1}]}
    )[0]


saved = [f"f{n}" for n in range(200) if delete(f"f{n}") == 200]
if not CONTROL:
    gateway.volume.free()
time.sleep(2), delete("last"), time.sleep(3)
log = open(gateway.log).read()
missing, warnings = (
    [id for id in saved if f'"{id}"@1' not in log],
    D.states(cluster)[gateway.name]["warnings"],
)
print(
    f"{len(saved)} deletes acknowledged, {len(missing)} not in the audit log; the gateway's warnings: {warnings}"
)
sys.exit(1 if missing and not warnings else 0)
