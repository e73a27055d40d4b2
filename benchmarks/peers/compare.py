"""Measures the engines side by side, each on cores of its own, and prints the table."""

import argparse
import contextlib
import json
import multiprocessing
import os
import time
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


def stop_descendants() -> None:
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()


def main() -> None:
    chosen = options()
    deadline = time.monotonic() + 60 * chosen.minutes
    cores = assign_cores(chosen.engines, chosen.cores)
    data = Dataset(chosen.folder / "dump")
    exact = exact_answers(data)
    chosen.results.mkdir(parents=True, exist_ok=True)
    paths = {name: chosen.results / f"{name}.json" for name in chosen.engines}
    workers = {}
    try:
        for name, path in paths.items():
            path.write_text("{}")
            setup = Setup(data, chosen.folder / name, *cores[name])
            arguments = (ENGINES[name][0], setup, exact, path, chosen.writes, chosen.seconds)
            workers[name] = multiprocessing.get_context("fork").Process(target=measure, args=arguments)
            workers[name].start()
        for worker in workers.values():
            worker.join(max(0, deadline - time.monotonic()))
        unfinished = [name for name, worker in workers.items() if worker.exitcode != 0]
    finally:
        stop_descendants()
    print(f"\n{data.size:,} documents, {chosen.writes:,} writes/s, {chosen.cores} cores each\n")
    print(table({name: json.loads(path.read_text()) for name, path in paths.items()}))
    if unfinished:
        raise SystemExit(f"Failed or ran out of time: {', '.join(unfinished)}")


if __name__ == "__main__":
    main()
