"""Measures the engines side by side, each on cores of its own, or in turn, and prints the table."""

import argparse
import contextlib
import json
import multiprocessing
import os
import time
from collections.abc import Collection
from pathlib import Path

import psutil

from dataset import Dataset
from engines.base import Setup
from measure import measure
from reference import exact_answers
from table import table

# Each engine's class, and the cores that its traffic needs for every five that it has.
ENGINES = {
    "tidemark": ("tidemark.Tidemark", 5),
    "opensearch": ("opensearch.OpenSearch", 2),
    "qdrant": ("qdrant.Qdrant", 0),
    "lance-hnsw": ("lance.LanceGraph", 0),
    "lance-ivf": ("lance.LanceCells", 0),
}


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="holds the workload in dump/, and gets the engines' data")
    parser.add_argument("results", type=Path, help="gets one JSON file for each engine")
    parser.add_argument("--engines", nargs="+", choices=ENGINES, default=list(ENGINES))
    parser.add_argument("--cores", type=int, default=5, help="for each engine")
    parser.add_argument("--in-turn", action="store_true", help="one engine at a time, on the same cores")
    parser.add_argument("--writes", type=int, default=1500, help="changed documents a second")
    parser.add_argument("--seconds", type=int, default=10, help="the length of a trial")
    parser.add_argument("--minutes", type=float, default=60, help="engines are stopped after this long")
    return parser.parse_args()


def assign_cores(engines: list[str], each: int) -> dict[str, tuple[list[int], list[int]]]:
    """For each engine, its own cores and those of its traffic."""
    free = sorted(os.sched_getaffinity(0))
    wanted = {name: each + -(-each * ENGINES[name][1] // 5) for name in engines}
    if sum(wanted.values()) > len(free):
        raise SystemExit(
            f"This needs {sum(wanted.values())} cores, not {len(free)}: lower --cores or --engines."
        )
    taken = {name: [free.pop(0) for _ in range(count)] for name, count in wanted.items()}
    return {name: (cores[:each], cores[each:]) for name, cores in taken.items()}


def share_cores(engines: list[str], each: int) -> dict[str, tuple[list[int], list[int]]]:
    """Every server gets the same cores, and its traffic the rest. An embedded engine gets them all."""
    free = sorted(os.sched_getaffinity(0))
    if each >= len(free):
        raise SystemExit(f"This needs more than {each} cores, not {len(free)}: lower --cores.")
    return {name: (free[:each], free[each:]) if ENGINES[name][1] else (free, []) for name in engines}


class Worker:
    """A process that loads one engine, and measures it once it is let go."""

    def __init__(self, name: str, *arguments: object) -> None:
        context = multiprocessing.get_context("fork")
        self.embedded = not ENGINES[name][1]
        self.loaded, self.go = context.Event(), context.Event()
        self.process = context.Process(target=measure, args=(ENGINES[name][0], *arguments, self.pause))

    def pause(self) -> None:
        self.loaded.set()
        self.go.wait()

    def wait_for_load(self, deadline: float) -> None:
        while self.process.is_alive() and time.monotonic() < deadline and not self.loaded.wait(1):
            pass

    def wait_for_end(self, deadline: float) -> None:
        self.process.join(max(0, deadline - time.monotonic()))


def side_by_side(workers: Collection[Worker], deadline: float) -> None:
    for worker in workers:
        worker.go.set()
        worker.process.start()
    for worker in workers:
        worker.wait_for_end(deadline)


def in_turn(workers: Collection[Worker], deadline: float) -> None:
    """Embedded engines load first and together, as that takes longest. A server runs only in its turn."""
    embedded = [worker for worker in workers if worker.embedded]
    for worker in embedded:
        worker.process.start()
    for worker in embedded:
        worker.wait_for_load(deadline)
    for worker in workers:
        if time.monotonic() >= deadline:
            return
        worker.go.set()
        if not worker.embedded:
            worker.process.start()
        worker.wait_for_end(deadline)


def stop_descendants() -> None:
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()


def main() -> None:
    chosen = options()
    deadline = time.monotonic() + 60 * chosen.minutes
    cores = (share_cores if chosen.in_turn else assign_cores)(chosen.engines, chosen.cores)
    data = Dataset(chosen.folder / "dump")
    exact = exact_answers(data)
    chosen.results.mkdir(parents=True, exist_ok=True)
    paths = {name: chosen.results / f"{name}.json" for name in chosen.engines}
    workers = {}
    try:
        for name, path in paths.items():
            path.write_text("{}")
            setup = Setup(data, chosen.folder / name, *cores[name])
            workers[name] = Worker(name, setup, exact, path, chosen.writes, chosen.seconds)
        (in_turn if chosen.in_turn else side_by_side)(workers.values(), deadline)
        unfinished = [name for name, worker in workers.items() if worker.process.exitcode != 0]
    finally:
        stop_descendants()
    print(f"\n{data.size:,} documents, {chosen.writes:,} writes/s, {chosen.cores} cores each\n")
    print(table({name: json.loads(path.read_text()) for name, path in paths.items()}))
    if unfinished:
        raise SystemExit(f"Failed or ran out of time: {', '.join(unfinished)}")


if __name__ == "__main__":
    main()
