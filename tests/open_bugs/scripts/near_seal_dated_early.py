"""A seal that falls under 32 revisions back dates a missing filing by a sealed revision."""

import sys
import time
from datetime import datetime

import nodes


def main():
    cluster, arrived = nodes.Cluster(), {}
    pauses = [1.3] * (30 if "--control" in sys.argv else 70)
    ids = [f"f{n}" for n in range(1, 30)]
    for revision, pause in enumerate(pauses, 1):
        saved = cluster.write("keyword", [cluster.put("keyword", id, revision) for id in ids])
        arrived[revision] = saved["commit_time"]
        time.sleep(pause)
    last = len(pauses)
    deletes = [{"op": "delete", "id": id, "revision": last - int(id[1:])} for id in ids]
    cluster.write("keyword", deletes, wait="searchable")
    wrong = 0
    for filing in cluster.must("GET", "/v1/indexes/token/missing")["documents"]:
        back = int(filing["id"][1:])
        early = datetime.fromisoformat(arrived[last - back + 1]) - datetime.fromisoformat(filing["since"])
        if early.total_seconds() > 1:
            print(f"a seal {back} revisions back: `since` is {early.total_seconds()} s too early")
            wrong = 1
    return wrong


try:
    sys.exit(main())
except Exception as error:
    print("set-up failed:", repr(error))
    sys.exit(2)
