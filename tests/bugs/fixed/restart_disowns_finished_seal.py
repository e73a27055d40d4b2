"""After the voters restart, the last call of a `--through` seal says that it may be lost. --control: no restart."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main


def case():
    c = Cluster()
    c.everywhere(("sealed", 1, "motion", "24-cv-1"), ("spelled", 1, "motion", "24-CV-1"))
    order = {"filter": {"docket": "24-cv-1"}, "through": 1}
    while cursor := c.must("POST", "/v1/seal-orders", order)["cursor"]:
        order["cursor"] = cursor
    if not CONTROL:
        c.logs[0].kill()
        c.logs[0].start()
    c.write("keyword", [], wait="searchable")
    assert not c.ids("motion")
    # The last call is repeated, as it is when its answer was lost.
    code, answer = c.call("POST", "/v1/seal-orders", order)
    print(code, answer)
    assert code in (200, 404)
    return code == 404


main(case)
