"""A proxy before one of two gateways holds `tidemark erase`'s request. The command succeeds through the other. The first copy lands later, as a
second erasure, and ends a hold that was placed since. --control has no delay."""

import sys
import threading
import time
import traceback


def main():
    import nodes

    sys.path.insert(0, nodes.__file__.rsplit("/", 2)[0] + "/clients")
    from clients_common import command, urls
    from clients_proxy import proxy

    c, flowing, kept = nodes.Cluster(gateways=2), threading.Event(), []
    c.load([dict(id="a"), dict(id="b")])

    def rule(method, path, body):
        if (method, path) == ("POST", "/v1/erasures"):
            kept.append(path)
            "--control" in sys.argv or flowing.wait(100)

    both = urls(c, c.gateways[:1]) + "," + proxy(c.gateways[1], rule)
    for _ in range(25):  # the command picks its first gateway at random
        status, output = command(c, "erase", "--yes", url=both)
        assert status == 0, output
        if kept:
            break
    assert kept
    time.sleep(2)
    before = c.must("GET", "/v1/erasures/latest")["number"]
    hold = c.must("POST", "/v1/holds", {"ttl_seconds": 86400, "label": "Brief in 24-1138"})
    c.write("keyword", [{"op": "delete", "id": "b", "revision": 1}])
    flowing.set()
    time.sleep(5)
    latest, holds = (
        c.must("GET", "/v1/erasures/latest"),
        [h["id"] for h in c.must("GET", "/v1/holds")["holds"]],
    )
    print(
        f"the command began erasure {before}; now erasure {latest['number']} has ended {[h['label'] for h in latest['ended_holds']]}; holds left: {holds}"
    )
    return 0 if hold["id"] in holds else 1


try:
    status = main()
except Exception:
    traceback.print_exc()
    status = 2
sys.exit(status)
