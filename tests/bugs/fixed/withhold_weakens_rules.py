"""One call of /v1/receipts/withhold, about another docket, weakens a rule while a writer is behind. An edit that drops the docket
then shows its filing. --control omits the call."""

import time

from doubts_lib import Cluster
from tools_lib import CONTROL, main, shown


def case():
    c = Cluster()
    c.watermark(time.time() - 60)
    c.seal("docket=24-1138")
    if not CONTROL:
        c.must("POST", "/v1/receipts/withhold", {"filter": {"docket": "19-77"}, "through": 1})
    assert c.everywhere(("a", 1, "informant", "24-1138"))["withheld"]
    c.everywhere(("a", 2, "informant", {}))
    return shown(c, "informant")


main(case)
