"""Loads a cluster with an old program, replaces its nodes one by one, and replays held searches bit for bit.

Each replay is made once for each replica, with the others stopped. judge_large.py can check the history.
"""

import itertools
import os
import sys
import time
from pathlib import Path

from corpus import Json
from drive import pinned, supervise
from drive_large import HOLD_SECONDS, LargeRun, arguments, begin, query
from nodes import REPLICAS, Cluster, Layout

SEARCHES, WORK_SECONDS, CODEBOOK_SECONDS = 400, 25, 180


def answered(run: LargeRun, body: Json, **notes: Json) -> Json:
    while (record := run.search(body, **notes))["status"] != 200:
        if record["status"] in (400, 410):
            raise SystemExit(f"a held search was refused: {record}")
        time.sleep(0.2)
    return record


def cite(run: LargeRun, hold: Json) -> list[Json]:
    return [answered(run, query(run.pool) | {"at": hold["answer"]["at"]}) for _ in range(SEARCHES)]


def replay(cluster: Cluster, run: LargeRun, cited: list[Json], when: str) -> int:
    differing = 0
    for turn in range(REPLICAS):
        shards = sorted(
            (entry["partition"], entry["address"])
            for entry in cluster.status()["nodes"]
            if entry["role"] == "shard"
        )
        stopped = {address for place, (_, address) in enumerate(shards) if place % REPLICAS != turn}
        for node in cluster.nodes:
            if node.address in stopped:
                node.kill()
        for old in cited:
            differing += (
                answered(run, pinned(old), repeats=old["n"])["answer"]["hits"] != old["answer"]["hits"]
            )
        cluster.recover()
    print(f"{when}: {differing} of {REPLICAS * len(cited)} replays differ", flush=True)
    return differing


def codebook_names(folder: Path) -> set[str]:
    return {path.name for path in folder.rglob("*.codebook")}


def work(run: LargeRun) -> None:
    run.stop.clear()
    run.began = time.monotonic() - (run.writers[0].position - run.options.documents) / run.options.changes
    seconds, run.options.seconds = run.options.seconds, WORK_SECONDS
    supervise(run, [run.analyst, *(writer.follow for writer in run.writers)])
    run.options.seconds, run.give_up = seconds, float("inf")


def main() -> None:
    if len(sys.argv) != 4:
        raise SystemExit("usage: upgrade.py OLD_PROGRAM NEW_PROGRAM NEW_FOLDER")
    old, new, folder = os.path.abspath(sys.argv[1]), os.path.abspath(sys.argv[2]), Path(sys.argv[3])
    folder.mkdir(parents=True)
    cluster = Cluster(old, folder, Layout(), 1)
    try:
        cluster.start()
        settings = [
            *cluster.client_options(),
            "--no-watermarks",
            "--documents",
            "100000",
            "--seconds",
            "200",
        ]
        run = begin(arguments().parse_args([str(folder / "large.jsonl.gz"), *settings]))
        holds = []
        for _ in range(3):
            holds.append(
                run.client.call("hold", "POST", "/v1/holds", {"ttl_seconds": HOLD_SECONDS, "label": "old"})
            )
            work(run)
        # Nothing is deleted from here to the last replay, so no difference has an excuse.
        cited = list(itertools.chain.from_iterable(cite(run, hold) for hold in holds))
        codebooks = codebook_names(folder)
        differing = 0
        for node in cluster.rng.sample(cluster.nodes, len(cluster.nodes)):
            node.kill()
            node.command[0] = new
            cluster.recover()
            for first in cluster.rng.sample(cited, 100):
                differing += answered(run, pinned(first))["answer"]["hits"] != first["answer"]["hits"]
        print(f"during the upgrade: {differing} of {100 * len(cluster.nodes)} replays differ", flush=True)
        differing += replay(cluster, run, cited, "upgraded")
        deadline = time.monotonic() + CODEBOOK_SECONDS
        while codebook_names(folder) <= codebooks and time.monotonic() < deadline:
            time.sleep(1)
        time.sleep(WORK_SECONDS)
        print(f"codebooks: {sorted(codebooks)}, then {sorted(codebook_names(folder))}")
        differing += replay(cluster, run, cited, "after new training")
        work(run)
        run.read_back()
        run.client.close()
    finally:
        for node in cluster.nodes:
            node.kill()
    raise SystemExit(bool(differing))


if __name__ == "__main__":
    main()
