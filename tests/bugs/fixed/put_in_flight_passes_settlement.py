"""A matching put is on its way while an admin releases the filing's earlier text. If the release lands first, the put is shown.
Control: the put is sent after the release has been answered."""

import time
from concurrent.futures import ThreadPoolExecutor

from doubts_lib import Cluster
from tools_lib import CONTROL, main


def case():
    c = Cluster(gateways=2)
    ids = [f"f{n}" for n in range(40)]

    def each(revision, text, docket):
        return [(i, revision, text, docket) for i in ids]

    c.seal("docket=24-1138")
    c.everywhere(*each(1, "secret draft", "24-1138"))
    c.everywhere(*each(2, "redacted", "1"))
    looks, pool = c.doubts(), ThreadPoolExecutor(1)
    leaks = released = 0
    for n, id in enumerate(ids):
        body = {
            "ops": [c.put("keyword", id, 2, "secret draft", {"docket": "24-1138"})],
            "stamp": c.write("keyword", [])["commit"],
            "wait": "searchable",
        }
        settling = pool.submit(
            c.must,
            "POST",
            "/v1/doubts/settle",
            {"finding": "public", "looks": [looks[id]["look"]]},
            gateway=1,
        )
        settling.result() if CONTROL or id == ids[-1] else time.sleep(n * 0.001)
        answer = c.must("POST", "/v1/indexes/keyword/write", body)
        out = settling.result()
        released += not out["changed"]
        if c.text(id) == "secret draft":
            leaks += 1
            print(
                id, "shows the draft; the put's answer:", answer.get("withheld"), "changed:", out["changed"]
            )
    print(leaks, "of", len(ids), "; a search finds", c.ids("secret"))
    assert released
    return leaks


main(case)
