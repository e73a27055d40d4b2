"""An import of one gateway's audit log succeeds, although another gateway has confirmed a delete. With --control it has both logs."""

from pathlib import Path

from doubts_lib import Cluster
from sealing_lib import wait_for
from tools_lib import CONTROL, main


def case():
    old, new = Cluster(gateways=2), Cluster()
    logs = [gateway.log for gateway in old.gateways]
    for gateway, id in enumerate("ab"):
        old.must(
            "POST",
            "/v1/indexes/keyword/write",
            {"ops": [{"op": "delete", "id": id, "revision": 1}]},
            gateway=gateway,
        )
    wait_for(lambda: "another gateway" in Path(logs[0]).read_text(), 60)
    new.send(("b", 1, "secret", "1"))
    if new.client("seals", "import", "--audit-log", *(logs if CONTROL else logs[:1]), check=False).returncode:
        new.client("seals", "import", "--audit-log", *logs)
    return new.text("b")


main(case)
