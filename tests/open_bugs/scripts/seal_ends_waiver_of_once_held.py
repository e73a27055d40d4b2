"""Sealing an earlier revision of a waived filing ends its waiver, if the index that lacks it once held it."""

import sys

import nodes


def main() -> int:
    cluster = nodes.Cluster()

    def seal(revision: int) -> None:
        for index in nodes.INDEXES:
            cluster.write(index, [{"op": "delete", "id": "scan", "revision": revision}], wait="searchable")

    if "--control" not in sys.argv:
        cluster.load([{"id": "scan", "revision": 1}])
    seal(1)
    cluster.load([{"id": "scan", "revision": 5}], ("keyword", "dense"))
    cluster.must("POST", "/v1/indexes/token/waiver", {"reason": "a scan with no text"})
    seal(2)
    listed = cluster.must("GET", "/v1/indexes/token/missing")["documents"]
    print(listed)
    return int(not listed[0].get("waived"))


try:
    sys.exit(main())
except Exception as error:
    print("set-up failed:", repr(error))
    sys.exit(2)
