"""Two voters and a gateway freeze. A recovery is forced on the third voter, which gets two new ones and later goes down.
The frozen ones wake, and are restarted one by one. Their gateway must confirm no delete that the cluster never gets.

--control does not restart them."""

import signal
import time

import nodes
from commands import say, until
from tools_lib import CONTROL, Cluster, main


def case():
    c = Cluster(logs=3, replicas=2, gateways=2)
    (*lost, survivor), old_gateway = c.logs, c.gateways[1]
    c.file("a", 1, "motion", "24-1138")
    time.sleep(3)
    away = [old_gateway, *lost]
    for node in away:
        node.signal(signal.SIGSTOP)
    time.sleep(4)
    c.join = survivor.address
    c.admin("admin", "force-recovery", "--accept-data-loss", quiet=True)
    fresh = [nodes.Node("log", f"new{n}", c.folder) for n in range(2)]
    for node in fresh:
        node.join = survivor.address
        c.nodes.append(node)
        node.start()

    def voters():
        return {
            n["address"]
            for n in c.must("GET", "/v1/status")["nodes"]
            if n.get("voter") and n["state"] == "ready"
        }

    assert until(lambda: voters() == {n.address for n in (survivor, *fresh)}, 90), voters()
    assert until(lambda: c.client("open", check=False, quiet=True).returncode == 0, 30)
    time.sleep(3)
    survivor.kill()
    time.sleep(4)
    c.write("keyword", [])
    say("the recovered cluster works with one voter down")
    for node in away:
        node.signal(signal.SIGCONT)
    time.sleep(5)
    for node in [] if CONTROL else lost:
        node.signal(signal.SIGTERM)
        node.child.wait(60)
        node.start()
        time.sleep(6)

    def delete():
        body = {"ops": [{"op": "delete", "id": "a", "revision": 1}]}
        code, answer = c.call("POST", "/v1/indexes/keyword/write", body, gateway=1)
        say("delete ->", code, str(answer)[:150])
        return code == 200

    if not until(delete, 25, 6):
        return False
    time.sleep(10)
    say("10 s later:", delete())
    ids = c.ids("motion")
    say("the cluster shows", ids)
    return ids == ["a"]


main(case)
