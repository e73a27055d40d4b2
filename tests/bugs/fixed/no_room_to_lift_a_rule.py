"""Lifted rules with long lists fill their room, after which no rule can be lifted. With --control there are only three."""

import time

from tools_lib import CONTROL, Cluster, main


def settled(cluster, method, path, body=None):
    """The last answer to a request, which is repeated with each cursor, and after a passing failure."""
    for _ in range(50):
        code, answer = cluster.call(method, path, body)
        if code == 200 and body and answer.get("cursor"):
            body = body | {"cursor": answer["cursor"]}
        elif code in (200, 204, 413):
            return code, answer
        else:
            time.sleep(0.1)
    raise AssertionError(answer)


def case():
    cluster = Cluster()
    cluster.client("seal", "--where", "docket=24-1138", "--forever", "--yes")
    for seal in range(3 if CONTROL else 400):
        dockets = [f"{seal}-{number}" for number in range(10_000)]
        code, made = settled(
            cluster, "POST", "/v1/seal-orders", {"filter": {"docket": dockets}, "through": 1}
        )
        if code == 413:
            break
        if settled(cluster, "DELETE", f"/v1/seal-rules/{made['rule']['id']}")[0] == 413:
            return True
    rule = cluster.must("GET", "/v1/seal-rules")["rules"][0]["id"]
    code, answer = settled(cluster, "DELETE", f"/v1/seal-rules/{rule}")
    print("after", seal + 1, "seals, the lift gets", code, answer)
    return code == 413


main(case)
