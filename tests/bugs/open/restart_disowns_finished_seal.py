"""After the voters restart, the last call of a `--through` seal says that it may be lost. --control: no restart."""

from tools_lib import CONTROL, Cluster, main

ORDERS = "/v1/seal-orders"


def case():
    c = Cluster()
    c.file("sealed", 1, "motion", "24-cv-1")
    # A value in doubt makes a last call, as a fault on the sweep's last page does.
    c.file("doubtful", 1, "motion", "24-CV-1")
    order = {"filter": {"docket": "24-cv-1"}, "through": 1}
    for _ in ("place", "sweep"):
        order["cursor"] = c.must("POST", ORDERS, order)["cursor"]
    if not CONTROL:
        c.logs[0].kill()
        c.logs[0].start()
    c.write("keyword", [], wait="searchable")
    assert c.ids("motion") == ["doubtful"]
    code, answer = c.call("POST", ORDERS, order)
    print(code, answer)
    assert code in (404, 409)
    return code == 404


main(case)
