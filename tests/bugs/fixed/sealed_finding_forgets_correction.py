"""A draft is sent again over its correction, and found sealed. That veil covers the correction too, but lists only the draft.
So the correction passes it with a plain 200. With --control a rule makes the second veil."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, shown


def case():
    cluster = Cluster()
    cluster.seal("docket=24-7")
    cluster.everywhere(("a", 1, "draft", "open"))
    cluster.send(("a", 1, "draft", "24-7"))
    cluster.send(("a", 1, "informant", "open"))
    receipt = cluster.must("POST", "/v1/search", {"text": "informant", "receipt": True})["receipt"]
    cluster.send(("a", 1, "draft", "24-7" if CONTROL else "open"))
    if not CONTROL:
        cluster.client("seals", "settle", "a", "--sealed")
    assert cluster.must("POST", "/v1/receipts/open", {"receipt": receipt})["withheld"] == [1]
    cluster.send(("a", 1, "informant", "open"))
    return shown(cluster, "informant")


main(case)
