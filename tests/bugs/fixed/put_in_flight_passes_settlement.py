"""A put that is judged under an open doubt raises none of its own, and has no look. If a settlement of the earlier text lands first, the put is shown.
Control: the put is sent after the settlement has been answered."""

import time
from concurrent.futures import ThreadPoolExecutor

from doubts_lib import Cluster
from tools_lib import CONTROL, main


def case():
    c = Cluster(gateways=2)
    ids = [f"f{n}" for n in range(40)]

    def each(text, docket):
        return [(i, 1, text, docket) for i in ids]

    c.everywhere(*each("secret draft", "1"))
    c.seal("docket=24-1138")
    c.send(*each("secret draft", "24-1138"))  # veiled, with its draft
    c.send(*each("secret draft", "1"))  # sent again: doubted
    c.send(*each("redacted", "1"))
    looks, pool = c.doubts(), ThreadPoolExecutor(1)
    leaks = 0
    for n, id in enumerate(ids):
        body = {
            "ops": [c.put("keyword", id, 1, "secret draft", {"docket": "1"})],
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
        settling.result() if CONTROL else time.sleep(n * 0.001)
        answer = c.must("POST", "/v1/indexes/keyword/write", body)
        out = settling.result()
        if c.text(id) == "secret draft":
            leaks += 1
            print(
                id, "shows the draft; the put's answer:", answer.get("withheld"), "changed:", out["changed"]
            )
    print(leaks, "of", len(ids), "; a search finds", c.ids("secret"))
    return leaks


main(case)
