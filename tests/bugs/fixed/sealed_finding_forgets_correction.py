"""A draft is sent again over its released correction, and found sealed. That covers the correction too, yet it is shown when it is sent again."""

from doubts_lib import Cluster
from tools_lib import main, shown


def case():
    cluster = Cluster()
    cluster.seal("docket=24-7")
    cluster.everywhere(("a", 1, "draft", "24-7"))
    cluster.everywhere(correction := ("a", 2, "informant", "open"))
    cluster.release("a")
    cited = cluster.must("POST", "/v1/search", {"text": "informant", "receipt": True})
    assert cited["hits"]
    cluster.send(("a", 2, "draft", "24-7"))
    cluster.settle("a", "--sealed")
    cluster.send(correction)
    opened = cluster.must("POST", "/v1/receipts/open", {"receipt": cited["receipt"]})
    return shown(cluster, "informant") or opened["hits"]


main(case)
