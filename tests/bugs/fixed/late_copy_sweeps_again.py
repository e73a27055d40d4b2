"""A copy of a seal through a revision, without `land_within`, arrives after its rule was lifted, and hides a later filing.
With --control there is no copy."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main


def seal(cluster):
    body = {"filter": {"docket": "24-1138"}, "through": 1}
    while True:
        code, answer = cluster.call("POST", "/v1/seal-orders", body)
        if code == 200 and answer.get("cursor"):
            body["cursor"] = answer["cursor"]
        elif code != 503:
            print("the seal gets", code, answer)
            return code


def case():
    cluster = Cluster()
    cluster.send(("a", 1, "secret", "24-1138"))
    assert [seal(cluster), seal(cluster)] == [200, 200]
    cluster.lift_all()
    cluster.send(("b", 1, "public", "24-1138"))
    if not CONTROL:
        seal(cluster)
    is_lost = cluster.text("b") != "public"
    cluster.seal("docket=24-1138", "--through", "1")
    assert cluster.text("b") is None
    return is_lost


main(case)
