"""A further seal ends a waiver, if the index that lacks the filing had not deleted its own sealed revision.

--control: the first seal goes to all three indexes.
"""

import nodes
from known_lib import CONTROL, judge, run


def seal(cluster: nodes.Cluster, revision: int, indexes: tuple[str, ...]) -> None:
    for index in indexes:
        cluster.write(index, [{"op": "delete", "id": "scan", "revision": revision}], wait="searchable")


def main() -> int:
    cluster = nodes.Cluster()
    cluster.load([{"id": "scan", "revision": 1}])
    seal(cluster, 1, nodes.INDEXES if CONTROL else ("keyword",))
    cluster.load([{"id": "scan", "revision": 5}], ("keyword", "dense"))
    cluster.must("POST", "/v1/indexes/token/waiver", {"reason": "a scan with no text"})
    seal(cluster, 2, nodes.INDEXES)
    listed = cluster.must("GET", "/v1/indexes/token/missing")["documents"]
    return judge("the filing is still waived", bool(listed[0].get("waived")), listed)


run(main)
