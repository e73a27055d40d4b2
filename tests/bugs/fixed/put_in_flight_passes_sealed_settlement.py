"""A writer sends a withheld text again while the admin settles it as sealed. It is shown. Control: it is sent afterwards."""

import time
from concurrent.futures import ThreadPoolExecutor

from doubts_lib import Cluster
from tools_lib import CONTROL, main, shown


def case():
    c = Cluster(gateways=2)
    ids = [f"f{n}" for n in range(40)]
    c.send(("first", 1, "motion", "24-1138"))
    c.seal("docket=24-1138")
    for docket in ("1", "24-1138", "1"):
        c.everywhere(*[(i, 1, "secret", docket) for i in ids])
    looks, pool, changed = c.doubts(), ThreadPoolExecutor(1), []
    for n, id in enumerate(ids):
        body = {
            "ops": [c.put("keyword", id, 1, "secret", {"docket": "1"})],
            "stamp": c.write("keyword", [])["commit"],
            "wait": "searchable",
        }
        settling = pool.submit(
            c.must,
            "POST",
            "/v1/doubts/settle",
            {"finding": "sealed", "looks": [looks[id]["look"]]},
            gateway=1,
        )
        # On a busy machine the put may win every race, so the last one waits.
        settling.result() if CONTROL or id == ids[-1] else time.sleep(n * 0.0007)
        c.must("POST", "/v1/indexes/keyword/write", body)
        changed += settling.result()["changed"]
    assert len(changed) <= (0 if CONTROL else len(ids) - 1), f"{len(changed)} filings were not settled"
    return shown(c, "secret")


main(case)
