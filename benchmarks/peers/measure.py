"""Takes one engine through the comparison. Results are saved after each step, as a later one may fail."""

import bisect
import importlib
import json
import math
import os
import time
from collections.abc import Callable
from dataclasses import asdict
from pathlib import Path
from typing import Any

from dataset import Item
from engines.base import Engine, Setup, Trial
from reference import Answer, overlap

RECALL = 0.95
REPEATS = 3
# The search for the highest rate stops at this precision, or after this many trials.
PRECISION = 1.08
MAX_TRIALS = 6
FIRST_RATE_PER_CORE = 200


class Measurement:
    def __init__(self, engine: Engine, exact: list[Answer], results: Path, seconds: int) -> None:
        self.engine, self.path, self.seconds = engine, results, seconds
        self.checked = list(zip(engine.setup.data.searches.items(0, len(exact)), exact, strict=True))
        self.results: dict[str, Any] = {"version": engine.version}

    def save(self, **figures: object) -> None:
        print(time.strftime("%X"), self.path.stem, *figures, flush=True)
        self.results |= figures
        self.path.write_text(json.dumps(self.results))

    def load(self) -> None:
        engine, size = self.engine, self.engine.setup.data.size
        cpu, start = engine.cpu_seconds(), time.monotonic()
        idle = engine.load()
        self.save(
            load_seconds=time.monotonic() - start - idle,
            load_cpu_us=1e6 * (engine.cpu_seconds() - cpu) / size,
            disk={part: count / size for part, count in engine.disk_bytes().items()},
        )

    def tune(self, filtered: bool) -> float:
        """Chooses the least effort that reaches the recall, or else the greatest. Returns the recall."""
        engine = self.engine
        checked = [(search, exact) for search, exact in self.checked if search.filtered == filtered]

        def recall(effort: int) -> float:
            engine.effort[filtered] = effort
            return overlap([(engine.dense(search), exact.dense) for search, exact in checked])

        efforts = engine.efforts or (0,)
        return recall(efforts[bisect.bisect_left(efforts, RECALL, hi=len(efforts) - 1, key=recall)])

    def check(self) -> None:
        engine = self.engine
        self.save(
            keyword=overlap([(engine.keyword(search), exact.keyword) for search, exact in self.checked])
        )
        if engine.whole_job:
            self.save(recall=[self.tune(False), self.tune(True)], effort=list(engine.effort.values()))
            self.save(hits=overlap([(engine.hits(search), exact.hits) for search, exact in self.checked]))

    def one_at_a_time(self) -> None:
        """CPU for each kind of search when nothing else runs, which shows what filters and overlap cost."""

        def cpu_ms(ask: Callable[[Item], object], filtered: bool) -> float:
            searches = [search for search, _ in self.checked if search.filtered == filtered]
            cpu = self.engine.cpu_seconds()
            for search in searches:
                ask(search)
            return 1000 * (self.engine.cpu_seconds() - cpu) / len(searches)

        self.save(alone_cpu_ms=[cpu_ms(self.engine.hits, filtered) for filtered in (False, True)])

    def trial(self, phase: str, searches: float, writes: int) -> Trial:
        trial = self.engine.trial(searches, writes, self.seconds)
        self.save(**{phase: [*self.results.get(phase, []), asdict(trial)]})
        return trial

    def highest_rate(self, phase: str, rate: float, stride: float, writes: int) -> float:
        """The highest rate that passed or, if none did, the lowest tried."""
        low, high = 0.0, math.inf
        for _ in range(MAX_TRIALS):
            if self.trial(phase, rate, writes).passed:
                low = rate
            else:
                high = rate
            if writes:
                self.engine.upkeep()
            if high <= low * PRECISION:
                break
            rate = rate * stride if high == math.inf else math.sqrt(low * high) or rate / stride
        return low or high

    def at_rest(self) -> float:
        rate = float(FIRST_RATE_PER_CORE * self.engine.cores)
        for _ in range(REPEATS):
            rate = 800 * self.engine.cores / self.trial("warm_up", rate, 0).cpu_ms_per_search
        rate = self.highest_rate("rest_ladder", rate, 1.3, 0)
        for _ in range(REPEATS):
            self.trial("rest", rate, 0)
        return rate

    def under_writes(self, rate_at_rest: float, writes: int) -> None:
        engine, seconds = self.engine, 3 * self.seconds
        self.trial("warm_up", 0, writes)
        engine.upkeep()
        alone = engine.trial(0, writes, seconds)
        cpu = engine.cpu_seconds()
        engine.upkeep()
        self.save(
            writes_alone=asdict(alone),
            write_cpu_us=1e6 * alone.cores_used / alone.writes_per_second,
            upkeep_cpu_us=1e6 * (engine.cpu_seconds() - cpu) / (alone.writes_per_second * seconds),
        )
        self.highest_rate("write_ladder", 0.6 * rate_at_rest, 1.6, writes)
        self.save(writes_applied=engine.writes_were_applied())


def measure(
    kind: str,
    setup: Setup,
    exact: list[Answer],
    results: Path,
    writes: int,
    seconds: int,
    after_load: Callable[[], object],
) -> None:
    """`kind` is a module and a class in `engines`. It is imported once pinned, to size its pools right."""
    os.sched_setaffinity(0, setup.client_cores or setup.cores)
    module, name = kind.split(".")
    setup.folder.mkdir()
    engine: Engine = getattr(importlib.import_module(f"engines.{module}"), name)(setup)
    try:
        measurement = Measurement(engine, exact, results, seconds)
        measurement.load()
        after_load()
        measurement.check()
        rate = measurement.at_rest()
        measurement.one_at_a_time()
        measurement.under_writes(rate, writes)
    finally:
        engine.close()
