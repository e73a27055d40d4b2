"""A seal that was confirmed while the gateway's log was stalled is gone after the runbook. With --control the log is read."""

import subprocess
import threading

from tools_lib import CONTROL, NEW, Cluster, main, restored, shown


def case():
    old = Cluster()
    old.file("a", 1, "motion that names the informant", "24-2000")
    old.admin("backup", "create", old.folder + "/backup")
    gateway, collected = old.gateways[0], []
    gateway.kill()
    gateway.child = subprocess.Popen(
        [
            NEW,
            "node",
            "--role",
            "gateway",
            "--data",
            gateway.data,
            "--listen",
            gateway.address,
            "--join",
            old.join,
            "--http",
            gateway.http,
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
    )
    collector = threading.Thread(target=lambda: collected.append(gateway.child.stderr.read()), daemon=True)
    if CONTROL:
        collector.start()
    assert old.ready(60)
    for number in range(120):  # Their events fill the pipe.
        ops = [{"op": "delete", "id": f"{number:0400}", "revision": 1}]
        code, answer = old.call("POST", "/v1/indexes/keyword/write", {"ops": ops})
        if code != 200:
            assert not CONTROL and "audit log" in answer["error"]["message"], answer
            break
    if old.client("seal", "a", "--through", 1, "--yes", check=False).returncode:
        return False
    for node in old.nodes:
        node.kill()
    if not CONTROL:
        collector.start()
    collector.join(30)
    with open(gateway.log, "ab") as log:
        log.write(collected[0])
    new = restored(old, "--accept-missing-seals")
    if new.client("seals", "import", "--audit-log", gateway.log, check=False).returncode:
        return False
    new.client("open")
    return bool(shown(new, "informant"))


main(case)
