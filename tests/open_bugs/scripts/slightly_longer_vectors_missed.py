"""Vectors a little longer than the indexed ones (under the 1.25 limit) are missed by dense searches. --control adds them at length 1."""

import os
import sys
import time

import numpy as np
from search_lib import Cluster, b64


def E(name, default):
    return type(default)(os.environ.get(name, default))


LENGTH, N, USUAL, LONG, DIMS = (
    1 if "--control" in sys.argv else E("LENGTH", 1.2),
    E("N", 300_000),
    10_500,
    600,
    64,
)
COMMON, OLD_LONG = E("COMMON", 2.0), E("OLD_LONG", 0.0)
MORE = USUAL + LONG
random = np.random.default_rng(1)


def unit(x):
    return (x / np.linalg.norm(x, axis=-1, keepdims=True)).astype("f4")


topics, common = unit(random.normal(size=(300, DIMS))), unit(random.normal(size=DIMS))


# Real embeddings share a direction: with COMMON=2, unrelated texts have a cosine of 0.67 and related ones 0.83.
def make(n, among=300):
    return unit(
        COMMON * common + topics[random.integers(among, size=n)] + unit(random.normal(size=(n, DIMS)))
    )


vectors, queries = np.vstack([make(N + USUAL), LENGTH * make(LONG)]), make(30)
if OLD_LONG:
    rows = random.choice(N, int(N * OLD_LONG), replace=False)
    vectors[rows] = E("LENGTH", 1.2) * make(len(rows), 3)
cluster = Cluster(int(os.environ["PORT_BASE"]), dims=DIMS)


def recall(count, **more):
    shares = []
    for query in queries:
        answer, scores = cluster.search(vector=b64(query), limit=100, **more), vectors[:count] @ query
        if "hits" not in answer:
            print("a search failed", answer)
            sys.exit(2)
        shares.append(
            (scores[[int(hit["id"]) for hit in answer["hits"]]] >= np.sort(scores)[-100] - 0.002).sum() / 100
        )
    return float(np.mean(shares))


def put(first, end):
    cluster.put([str(n) for n in range(first, end)], vectors=vectors[first:end])


put(0, N - USUAL)
deadline = time.time() + 120
while "tolerance" not in cluster.logs():
    if time.time() > deadline:
        print("the index did not train")
        sys.exit(2)
    time.sleep(1)
time.sleep(8)
put(N - USUAL, N)
time.sleep(20)
print(f"recall@100 before: {recall(N):.3f}", flush=True)
put(N, N + MORE)
start, recalls = time.time(), []
while time.time() < start + E("WATCH_SECONDS", 40):
    recalls.append(recall(N + MORE))
    print(
        f"{time.time() - start:4.0f} s after {LONG} vectors of length {LENGTH}: {recalls[-1]:.3f}", flush=True
    )
    time.sleep(8)
print(f"with exact: {recall(N + MORE, exact=True):.3f}")
print(
    *[
        line[11:19] + " " + line.split("directive=")[-1]
        for line in cluster.logs().splitlines()
        if "codebook directive" in line
    ],
    sep="\n",
)
sys.exit(1 if min(recalls) < 0.95 else 0)
