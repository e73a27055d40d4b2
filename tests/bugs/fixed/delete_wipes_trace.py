"""A docket is sealed through revision 1, and then for ever. The source redacts revision 2 into 3, which drops the docket.
If the dense writer's delete of 2 lands before the keyword writer's put of it, the filing escapes the rule. With --control it lands after."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, shown


def case():
    cluster = Cluster()
    cluster.everywhere(("a", 1, "informant", "24-7"))
    cluster.seal("docket=24-7", "--through", "1")
    cluster.seal("docket=24-7")
    steps = [
        lambda: cluster.write("dense", [{"op": "delete", "id": "a", "revision": 2}]),
        lambda: cluster.send(("a", 2, "informant", "24-7")),
    ]
    for step in reversed(steps) if CONTROL else steps:
        step()
    cluster.everywhere(("a", 3, "informant", "open"))
    return shown(cluster, "informant")


main(case)
