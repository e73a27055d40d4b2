"""Tidemark at a fixed rate and Qdrant Edge in turn, with the engines of benchmarks/peers.

`fixed_rate.py FOLDER load` builds Qdrant's index, and `fixed_rate.py FOLDER SECONDS` measures.
"""

import os
import sys
from pathlib import Path

import qdrant_edge as edge
from dataset import Dataset
from engines.base import Engine, Setup
from engines.qdrant import SEGMENTS_UNDER_WRITES, Qdrant
from engines.tidemark import Tidemark
from measure import Measurement
from reference import exact_answers

folder = Path(sys.argv[1])
data = Dataset(folder / "dump")
cores = sorted(os.sched_getaffinity(0))


def setup(name: str, own: list[int], traffic: list[int]) -> Setup:
    (folder / name).mkdir()
    return Setup(data, folder / name, own, traffic)


def reopened_qdrant() -> Qdrant:
    qdrant = Qdrant(setup("empty", cores[-1:], []))
    qdrant.shard.close()
    qdrant.use_cores(1)
    optimizers = edge.EdgeOptimizersConfig(default_segment_number=SEGMENTS_UNDER_WRITES)
    config = qdrant.config(optimizers=optimizers, max_search_threads=1)
    qdrant.shard = edge.EdgeShard.load(str(folder / "qdrant/data"), config)
    return qdrant


def trial(engine: Engine, rate: float, seconds: int) -> float:
    os.sched_setaffinity(0, engine.setup.client_cores or engine.setup.cores)
    result = engine.trial(rate, 0, seconds)
    figures = f"{result.searches_per_second:.0f}/s {result.cpu_ms_per_search:.3f} ms p99 {result.p99_ms:.0f}"
    print(type(engine).__name__, figures, flush=True)
    return result.cpu_ms_per_search


def compare(seconds: int) -> None:
    tidemark = Tidemark(setup("tidemark", cores[:5], cores[5:-1]))
    try:
        tidemark.load()
        exact = exact_answers(data)
        qdrant = reopened_qdrant()
        for engine in (tidemark, qdrant):
            measurement = Measurement(engine, exact, folder / "check.json", seconds)
            measurement.check()
            print(measurement.results)
        print("Warm-up")
        trial(tidemark, 1000, seconds)
        rate = 700 / trial(qdrant, 60, seconds)
        print("Trials")
        for _ in range(3):
            trial(tidemark, 1000, seconds)
            trial(qdrant, rate, seconds)
        trial(tidemark, 3000, seconds)
    finally:
        tidemark.close()


if sys.argv[2] == "load":
    loaded = Qdrant(setup("qdrant", cores, []))
    loaded.load()
    loaded.shard.close()
else:
    compare(int(sys.argv[2]))
