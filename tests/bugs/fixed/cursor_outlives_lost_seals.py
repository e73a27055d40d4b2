"""A held search's first page is ranked under deletes that a forced recovery then loses. The runbook makes them again, but the
cursor still names the lost commit as its seals. Later pages then repeat and skip unsealed hits, with no warning and no 410.
With --control the surviving nodes see the deletes."""

import shutil
import time

from commands import force_recovery
from sealing_lib import wait_for
from tools_lib import CONTROL, Cluster, main


def case():
    cluster = Cluster(logs=3, replicas=2)
    (*lost, survivor), (witness, peer), (gateway,) = cluster.logs, cluster.shards, cluster.gateways
    cluster.load([{"id": f"f{n}", "text": "motion" + " x" * n} for n in range(9)])
    query = {"text": "motion", "at": cluster.hold()["at"], "limit": 3, "candidates": 6}
    time.sleep(2)
    if not CONTROL:
        survivor.kill(), peer.kill()
    cluster.write("keyword", [{"op": "delete", "id": f"f{n}", "revision": 1} for n in range(3)])
    page = cluster.must("POST", "/v1/search", query)
    time.sleep(1)
    for node in cluster.logs + cluster.shards:
        node.kill()
    survivor.start(), peer.start()
    cluster.join = survivor.address
    force_recovery(survivor, witness)
    for node in *lost, witness:
        shutil.rmtree(node.data)
        node.start()
    for step in ("seals", "import", "--audit-log", gateway.log), ("open",):
        assert wait_for(lambda step=step: cluster.client(*step, check=False, quiet=True).returncode == 0, 30)
    ids = [hit["id"] for hit in page["hits"]]
    whole = [hit["id"] for hit in cluster.must("POST", "/v1/search", query | {"limit": 6})["hits"]]
    assert whole == [f"f{n}" for n in range(3, 9)]
    del query["at"]
    while page["cursor"]:
        code, page = cluster.search(**query, cursor=page["cursor"])
        assert code in (200, 410), page
        if code == 410 or page.get("warnings"):
            return False
        ids += [hit["id"] for hit in page["hits"]]
    print("the pages list", ids, "and one page lists", whole)
    return ids != whole


main(case)
