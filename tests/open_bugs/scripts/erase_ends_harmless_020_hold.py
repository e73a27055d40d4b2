"""After an upgrade from 0.2.0, `erase` ends a hold that was placed after the only seal, in an index that never had a blank
vector. The vectors have uneven lengths, and some were edited. --control: the same vectors at length 1.

0.2.0 seeds its cells at random, so several clusters are tried."""

import math
import os
import random
import subprocess
import sys
import time

import nodes

CONTROL, NEW, DIMS, COUNT = "--control" in sys.argv, nodes.BIN, 64, 20000
TRIES, EDITED = int(os.environ.get("TRIES", 12)), int(os.environ.get("EDITED", 20000))
os.environ["TIDEMARK_LOG"] = "info,tidemark_shard::training=debug"
NOISE = float(os.environ.get("NOISE", 2))
draw = random.Random(1)
subjects = [[draw.gauss(0, 1) for _ in range(DIMS)] for _ in range(60)]


def filing(number, revision=1):
    subject = draw.randrange(60)
    vector = [value + draw.gauss(0, NOISE) for value in subjects[subject]]
    scale = (0.3 if subject < 24 and not CONTROL else 1) / math.hypot(*vector)
    return {"id": f"f{number}", "revision": revision, "vector": nodes.pack([it * scale for it in vector])}


def main():
    nodes.BIN = os.environ["TIDEMARK_0_2_0"]
    clusters = [nodes.Cluster(dims=(DIMS, 4), init=("--retention", "3s")) for _ in range(TRIES)]
    filings, edits = [filing(n) for n in range(COUNT)], [filing(n, 2) for n in range(EDITED)]
    for cluster in clusters:
        cluster.load(filings)
    for cluster in clusters:
        end = time.monotonic() + 90
        while "move 256/256" not in open(cluster.shards[0].log).read():
            assert time.monotonic() < end, "no codebook was trained"
            time.sleep(0.5)
    for cluster in clusters:
        # This one comes after the training, so no centroid owes it anything.
        cluster.load([*edits, filing("-sealed")])
        for index in nodes.INDEXES:
            cluster.write(index, [{"op": "delete", "id": "f-sealed", "revision": 1}], wait="searchable")
    time.sleep(6)
    holds = [it.must("POST", "/v1/holds", {"ttl_seconds": 86400, "label": "a citation"}) for it in clusters]
    for cluster in clusters:
        for node in reversed(cluster.nodes):
            node.signal(15)
            node.child.wait()
    nodes.BIN, doomed = NEW, []
    for cluster in clusters:
        for node in cluster.nodes:
            node.start()
        assert cluster.ready(60)
    for cluster, hold in zip(clusters, holds, strict=True):
        if cluster.must("GET", "/v1/erasures/holds")["holds"]:
            doomed.append((cluster, hold))
    print(f"erase would end the hold in {len(doomed)} of {TRIES} clusters")
    for cluster, hold in doomed[:1]:
        search = {"vector": filings[0]["vector"], "at": hold["at"]}
        before = cluster.search(**search)[0]
        url = f"http://{cluster.gateways[0].http}"
        subprocess.run([NEW, "erase", "--wait", "--yes", "--url", url], check=True, capture_output=True)
        after = cluster.search(**search)[0]
        print(f"a search under the hold: {before} before the erasure, {after} after")
        return int(after == 410)
    return 0


try:
    sys.exit(main())
except (AssertionError, subprocess.SubprocessError) as error:
    print("set-up failed:", error)
    sys.exit(2)
