"""Recall@100 must be at least 0.95 when a filter, required words, a lagging index or seals empty the nearest cells.

Each of four courts has its own region of vectors. Every query lies in a court that it can't get any hit from.
The arguments are the dimensions and the number of partitions.
"""

import sys
import time
from pathlib import Path
from typing import Any

import numpy as np
from known_lib import judge, run
from nodes import INDEXES, Cluster, pack
from sealing_lib import wait_for

FILINGS, BATCH, QUERIES = 120_000, 10_000, 100
DIMS, PARTITIONS = map(int, sys.argv[1:3])
DRAW = np.random.default_rng(3)


def normal(rows: int) -> np.ndarray:
    return DRAW.standard_normal((rows, DIMS), dtype="f4")


def unit(vectors: np.ndarray) -> np.ndarray:
    return vectors / np.linalg.norm(vectors, axis=-1, keepdims=True)


def main() -> int:
    courts = DRAW.integers(0, 4, FILINGS)
    vectors = unit(normal(400)[DRAW.integers(0, 400, FILINGS)] + 0.8 * normal(FILINGS))
    vectors = unit(vectors + unit(normal(4))[courts])
    cluster = Cluster(partitions=PARTITIONS, dims=(DIMS, 4))

    def filing(row: int) -> dict[str, Any]:
        court, vector = f"c{courts[row]}", pack(vectors[row].tolist())
        return {"id": str(row), "text": f"filing {court}", "fields": {"court": court}, "vector": vector}

    def measure(name: str, near: int, eligible: list[int], **query: Any) -> int:
        rows, recalls = np.flatnonzero(np.isin(courts, eligible)), []
        for vector in vectors[DRAW.choice(np.flatnonzero(courts == near), QUERIES)]:
            query |= {"vector": pack(vector.tolist()), "limit": 200, "candidates": 100, "timeout_ms": 30_000}
            hits = cluster.must("POST", "/v1/search", query)["hits"]
            found = {int(hit["id"]) for hit in hits if hit["scores"]["dense"] is not None}
            recalls.append(len(found.intersection(rows[np.argsort(-(vectors @ vector)[rows])[:100]])) / 100)
        return judge(name, np.mean(recalls) >= 0.95, f"mean {np.mean(recalls):.3f}, least {min(recalls)}")

    for first in range(0, FILINGS, BATCH):
        filings = [filing(row) for row in range(first, first + BATCH)]
        cluster.load(filings, ["keyword", "dense"])
        cluster.load([it for it in filings if it["fields"]["court"] != "c3"], ["token"])
    # Until there are cells, every search is exact.
    assert wait_for(lambda: any("tolerance" in Path(it.log).read_text() for it in cluster.shards), 200, 1)
    time.sleep(30)
    faults = measure("no condition", 0, [0, 1, 2])
    faults += measure("a filter", 0, [1], filter={"court": "c1"})
    faults += measure("required words", 0, [1], text="filing AND c1")
    faults += measure("a lagging index", 3, [0, 1, 2])
    deletes = [{"op": "delete", "id": str(row), "revision": 1} for row in np.flatnonzero(courts == 0)]
    for indexes, name in [(INDEXES[:1], "seals in one index"), (INDEXES[1:], "seals in all")]:
        for index in indexes:
            for first in range(0, len(deletes), BATCH):
                cluster.write(index, deletes[first : first + BATCH], wait="searchable")
        faults += measure(name, 0, [1, 2])
    return faults


run(main)
