"""Vectors have uneven lengths, and a filter picks filings whose vectors are short, as `pages` may with a model that does not
normalise. Dense recall@100 stays under 0.95. --control: the filter has nothing to do with length. Needs NumPy."""

import os
import sys
import time

import nodes
import numpy as np

COUNT, DIMS = int(os.environ.get("COUNT", 120_000)), int(os.environ.get("DIMS", 64))
SPREAD = float(os.environ.get("SPREAD", 0.5))
os.environ["TIDEMARK_LOG"] = "info,tidemark_shard::training=debug"
random = np.random.default_rng(1)


def unit(values):
    return (values / np.linalg.norm(values, axis=-1, keepdims=True)).astype("f4")


def make(count):
    return unit(topics[random.integers(300, size=count)] + unit(random.normal(size=(count, DIMS))))


def recall(most, **more):
    shares = []
    for query in queries:
        search = {"vector": nodes.pack(query), "limit": 100, "filter": {"pages": {"lte": most}}, **more}
        hits = cluster.must("POST", "/v1/search", {**search, "timeout_ms": 20000})["hits"]
        scores = vectors @ query
        least = 0.998 * np.sort(scores[pages <= most])[-100]
        shares.append((scores[[int(hit["id"]) for hit in hits]] >= least).sum() / 100)
    return round(float(np.mean(shares)), 3)


topics, lengths = unit(random.normal(size=(300, DIMS))), np.exp(SPREAD * random.normal(size=COUNT))
vectors, queries = (make(COUNT) * lengths[:, None]).astype("f4"), make(60)
pages = 1 + lengths.argsort().argsort() * 100 // COUNT
if "--control" in sys.argv:
    random.shuffle(pages)
try:
    cluster = nodes.Cluster(dims=(DIMS, 4))
    cluster.load(
        [
            {"id": str(n), "vector": nodes.pack(it), "fields": {"pages": int(pages[n])}}
            for n, it in enumerate(vectors)
        ]
    )
    end = time.monotonic() + 120
    while "set the tolerance" not in open(cluster.shards[0].log).read():
        assert time.monotonic() < end, "the index was not audited"
        time.sleep(1)
    time.sleep(15)
    found = {most: recall(most) for most in (5, 10, 15, 20, 30, 50, 100)}
    print("recall@100 by the most pages:", found, "; exact:", recall(20, exact=True))
except AssertionError as error:
    print("set-up failed:", error)
    sys.exit(2)
sys.exit(int(min(found.values()) < 0.95))
