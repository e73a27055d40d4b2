"""Sealing an earlier revision of a waived filing, which no index ever held, ends its waiver."""

import sys
import time

import nodes


def main():
    cluster = nodes.Cluster()
    cluster.load([{"id": "scan", "revision": 5}], ("keyword", "dense"))
    time.sleep(6)
    cluster.must("POST", "/v1/indexes/token/waiver", {"reason": "a scan with no text"})
    cluster.must("POST", "/v1/search", {"text": "filing", "max_staleness_ms": 5000}, seconds=3)
    id = "other" if "--control" in sys.argv else "scan"
    cluster.write("keyword", [{"op": "delete", "id": id, "revision": 1}], wait="searchable")
    code, answer = cluster.search(text="filing", max_staleness_ms=5000)
    listed = cluster.must("GET", "/v1/indexes/token/missing")["documents"]
    print(code, answer.get("error", {}).get("message", "")[:150], listed)
    return int(code == 503 and not listed[0].get("waived"))


try:
    sys.exit(main())
except Exception as error:
    print("set-up failed:", repr(error))
    sys.exit(2)
