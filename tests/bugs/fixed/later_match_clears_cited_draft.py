"""A cited revision is redacted within its docket, and expires. Another cluster's seal of that docket through that revision is imported.
The receipt must withhold its hit, though the redaction is public. With --control the redaction leaves the docket."""

from doubts_lib import Cluster
from tools_lib import CONTROL, carry_seals, main, wait_for_expiry


def case():
    cluster, other = Cluster(), Cluster()
    other.everywhere(("z", 1, "motion", "24-7"))
    other.seal("docket=24-7", "--through", "1")
    cluster.everywhere(("a", 1, "informant", "24-7"))
    cited = cluster.must("POST", "/v1/search", {"text": "informant", "receipt": True})
    assert cited["hits"]
    cluster.everywhere(("a", 2, "redacted", "open" if CONTROL else "24-7"))
    wait_for_expiry(cluster, {index: stage["commit"] for index, stage in cited["stages"].items()})
    carry_seals(other, cluster)
    assert cluster.text("a") == "redacted"
    return cluster.must("POST", "/v1/receipts/open", {"receipt": cited["receipt"]})["hits"]


main(case)
