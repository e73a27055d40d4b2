"""What each index must hold at each commit, worked out from the recorded writes alone.

Content depends on id and revision only, so an index's state is two numbers a document: its highest put and
its highest delete. A batch is in every commit from the acknowledged one on. If an earlier attempt got a 5xx
or no answer, the batch may also be, whole, in any commit not yet seen when that attempt began.
"""

import itertools
import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import lru_cache

from corpus import INDEXES, Json
from history import LOST

State = dict[str, tuple[int, int]]
NOTHING = (0, 0)
CHECKPOINT = 64


def applied(state: State, batches: Iterable[list[Json]]) -> State:
    state = dict(state)
    for op in itertools.chain.from_iterable(batches):
        put, deleted = state.get(op["id"], NOTHING)
        if op["op"] == "put":
            state[op["id"]] = (max(put, op["revision"]), deleted)
        else:
            state[op["id"]] = (put, max(deleted, op["revision"]))
    return state


def held(state: State, doc: str) -> int | None:
    put, deleted = state.get(doc, NOTHING)
    return put if put > deleted else None


def deleted(state: State, doc: str) -> int:
    return state.get(doc, NOTHING)[1]


class Timeline:
    """Batches in the order of a key, which is a commit or a time."""

    def __init__(self, batches: Iterable[tuple[float, list[Json]]]) -> None:
        ordered = sorted(batches, key=lambda batch: batch[0])
        self.keys = [key for key, _ in ordered]
        self.batches = [ops for _, ops in ordered]
        self.checkpoints: list[State] = [{}]
        for first in range(0, len(ordered), CHECKPOINT):
            self.checkpoints.append(applied(self.checkpoints[-1], self.batches[first : first + CHECKPOINT]))
        self.after = lru_cache(256)(self._after)

    def _after(self, count: int) -> State:
        base = count // CHECKPOINT
        return applied(self.checkpoints[base], self.batches[base * CHECKPOINT : count])

    def through(self, key: float) -> State:
        return self.after(bisect_right(self.keys, key))


class Sightings:
    """The highest commit known by each time. A commit is at least as old as its first sighting."""

    def __init__(self, sightings: Iterable[tuple[float, int]]) -> None:
        self.times, self.commits = [-math.inf], [0]
        for time, commit in sorted(sightings):
            if commit > self.commits[-1]:
                self.times.append(time)
                self.commits.append(commit)

    def highest_by(self, time: float) -> int:
        return self.commits[bisect_right(self.times, time) - 1]

    def first_seen(self, commit: int) -> float:
        place = bisect_right(self.commits, commit - 1)
        return self.times[place] if place < len(self.times) else math.inf


def reported(record: Json) -> dict[str, Json]:
    """For each index that a good answer speaks of, the object with its `commit` and `commit_time`."""
    if record["status"] != 200:
        return {}
    if record["kind"] in ("read", "write"):
        return {record["index"]: record["answer"]}
    return record["answer"].get("stages", {})


@dataclass
class Batch:
    index: str
    request: Json
    sent: float
    in_doubt: bool = False
    acknowledged: float = math.inf
    commit: float = math.inf

    @property
    def ops(self) -> list[Json]:
        return self.request["ops"]


def gather(records: list[Json]) -> tuple[dict[str, Sightings], list[Batch]]:
    """When each index's commits were seen, and every batch that may have been saved."""
    sightings = defaultdict(list)
    batches: dict[int, Batch] = {}
    for record in records:
        for index, stage in reported(record).items():
            sightings[index].append((record["end"], max(stage["commit"], stage.get("deletes_through", 0))))
        status = record["status"]
        if record["kind"] == "write" and (status in (200, LOST) or status >= 500):
            fresh = Batch(record["index"], record["request"], record["start"])
            batch = batches.setdefault(record["batch"], fresh)
            if status == 200:
                batch.acknowledged, batch.commit = record["end"], record["answer"]["commit"]
            else:
                batch.in_doubt = True
    return {index: Sightings(sightings[index]) for index in INDEXES}, list(batches.values())


def subsets(items: list[Json]) -> Iterator[tuple[Json, ...]]:
    for count in range(1, len(items) + 1):
        yield from itertools.combinations(items, count)


class Model:
    def __init__(self, records: list[Json]) -> None:
        self.seen, batches = gather(records)
        self.saved, self.doubts, self.delete_commits = {}, {}, {}
        self.first_put: dict[tuple[str, str], float] = defaultdict(lambda: math.inf)
        deletes = [(batch, [op for op in batch.ops if op["op"] == "delete"]) for batch in batches]
        deletes = [(batch, ops) for batch, ops in deletes if ops]
        self.seals_acknowledged = Timeline((batch.acknowledged, ops) for batch, ops in deletes)
        self.seals_sent = Timeline((batch.sent, ops) for batch, ops in deletes)
        for index in INDEXES:
            own = [batch for batch in batches if batch.index == index]
            self.saved[index] = Timeline((batch.commit, batch.ops) for batch in own)
            self.doubts[index] = [(self.seen[index].highest_by(b.sent), b) for b in own if b.in_doubt]
            self.delete_commits[index] = Sightings(
                (batch.acknowledged, int(batch.commit))
                for batch, _ in deletes
                if batch.index == index and batch.commit < math.inf and not batch.in_doubt
            )
        for batch in batches:
            for op in batch.ops:
                if op["op"] == "put":
                    key = batch.index, op["id"]
                    self.first_put[key] = min(self.first_put[key], batch.acknowledged)

    def states(self, index: str, commit: int) -> Iterator[State]:
        """Every state that the index may have at the commit."""
        certain = self.saved[index].through(commit)
        yield certain
        unsure = [batch.ops for before, batch in self.doubts[index] if before < commit < batch.commit]
        for landed in subsets(unsure):
            yield applied(certain, landed)
