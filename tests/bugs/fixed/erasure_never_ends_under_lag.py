"""With one withheld filing and an index that is a steady 33 s behind, an erasure never leaves its first phase.
--control has the same lag and no withheld filing."""

from doubts_lib import Cluster
from sealing_lib import wait_for
from tools_lib import CONTROL, main


def case():
    c = Cluster(prepare=lambda c: c.shards[0].extra.extend(["--apply-delay", "token=33s"]))
    for index in ("keyword", "dense"):
        c.write(index, [c.put(index, id, fields={"docket": "20-1"}) for id in ("deleted", "edited")])
    c.seal("docket=24-1138")
    c.client("seal", "deleted", "--forever")
    if not CONTROL:
        assert c.send(("edited", 1, "filing", "24-1138"))["withheld"]
    c.client("erase", "--yes")
    return not wait_for(lambda: c.must("GET", "/v1/erasures/latest")["phase"] != "deleting", 170, 2)


main(case)
