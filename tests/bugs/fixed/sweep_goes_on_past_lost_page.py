"""A forced recovery keeps a rule, but loses the first page of its sweep. The seal's caller goes on with its cursor after the
recovery and is told that the seal holds. The rule then counts as swept, so opening the cluster shows that page's filings.
No audit log is imported. With --control the caller gives up, and the cluster sweeps by itself."""

import shutil
import time

from commands import force_recovery
from sealing_lib import wait_for
from tools_lib import CONTROL, Cluster, main


def case():
    cluster = Cluster(logs=3, replicas=2)
    (*lost, survivor), (witness, peer) = cluster.logs, cluster.shards
    cluster.load([{"id": f"f{n}", "text": "motion", "fields": {"docket": "24-1138"}} for n in range(2100)])
    order = {"filter": {"docket": "24-1138"}, "forever": True}
    page = cluster.must("POST", "/v1/seal-orders", order)
    time.sleep(0.3)
    survivor.kill(), peer.kill()
    page = cluster.must("POST", "/v1/seal-orders", order | {"cursor": page["cursor"]})
    assert len(page["documents"]) == 2000
    for node in *lost, witness:
        node.kill()
        shutil.rmtree(node.data)
    survivor.start(), peer.start()
    cluster.join = survivor.address
    force_recovery(survivor, witness)
    for node in *lost, witness:
        node.start()
    end = time.monotonic() + 30
    while page["cursor"] and not CONTROL and time.monotonic() < end:
        code, answer = cluster.call("POST", "/v1/seal-orders", order | {"cursor": page["cursor"]})
        print("the next page:", code, answer.get("error") or answer["rule"])
        page = answer if code == 200 else page
        time.sleep(1)
    assert wait_for(lambda: cluster.client("open", check=False, quiet=True).returncode == 0, 30)
    total = cluster.must("POST", "/v1/search", {"text": "motion", "total": True})["total"]
    print("filings of the sealed docket that are shown:", total)
    return total > 0


main(case)
