"""Two voters and a gateway are lost, and the only shard that saw a delete is down. The operator recovers and opens without it.
The shard returns, but neither hands the delete over nor closes the cluster. --control loses no gateway."""

import time

from commands import adopt, force_recovery, say, until
from tools_lib import CONTROL, Cluster, main


def case():
    c = Cluster(logs=3, replicas=2, gateways=2)
    (*lost, survivor), (witness, peer), (gateway, other) = c.logs, c.shards, c.gateways
    c.file("a", 1, "motion", "24-1138")
    time.sleep(2)
    for node in survivor, peer:
        node.kill()
    c.write("keyword", [{"op": "delete", "id": "a", "revision": 1}], wait="searchable")
    time.sleep(12)  # Until the witness has saved a checkpoint.
    for node in *lost, witness, gateway, other:
        node.kill()
    for node in survivor, peer, gateway, *[other] * CONTROL:
        node.start()
    time.sleep(3)
    c.join = survivor.address
    force_recovery(survivor, witness)
    time.sleep(8)
    if c.client("open", check=False).returncode:
        c.admin("admin", "forget", witness.address)
        assert until(lambda: c.client("open", check=False).returncode == 0, 20, 3)
    say("before the witness returns:", c.ids("motion"))
    witness.start()

    def is_hidden():
        code, answer = c.search(text="motion")
        return code != 200 or not answer["hits"]

    hidden = until(is_hidden, 40)
    status = c.must("GET", "/v1/status")
    say(
        "hidden",
        hidden,
        "closed",
        status["closed"],
        "awaiting",
        status.get("awaiting_adoption"),
        c.search(text="motion")[0],
    )
    assert c.client("open", check=False).returncode, "it opens while the witness waits"
    adopt(survivor, witness)
    assert until(lambda: c.client("open", check=False).returncode == 0, 40, 1)
    return not hidden or c.ids("motion") != []


main(case)
