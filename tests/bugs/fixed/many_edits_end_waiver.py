"""Over 32 edits end the waiver of a much-edited filing that only the lacking index has sealed, between two revisions.

--control: the seal is of a revision that the filing had.
"""

import nodes
from known_lib import CONTROL, judge, run


def edit(cluster: nodes.Cluster, revisions: range) -> None:
    for revision in revisions:
        for index in ("keyword", "dense"):
            cluster.write(index, [cluster.put(index, "docket", revision)])


def is_waived(cluster: nodes.Cluster) -> bool:
    for index in nodes.INDEXES:
        cluster.write(index, [], wait="searchable")
    return bool(cluster.must("GET", "/v1/indexes/token/missing")["documents"][0].get("waived"))


def main() -> int:
    cluster = nodes.Cluster()
    edit(cluster, range(10, 701, 10))
    cluster.write("token", [{"op": "delete", "id": "docket", "revision": 690 if CONTROL else 699}])
    cluster.must("POST", "/v1/indexes/token/waiver", {"reason": "a scan with no text"})
    assert is_waived(cluster)
    edit(cluster, range(710, 1101, 10))
    return judge("the filing is still waived", is_waived(cluster), "after 40 edits")


run(main)
