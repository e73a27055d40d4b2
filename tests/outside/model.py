"""What each index must hold at each commit, worked out from the recorded writes alone.

Content depends on document and revision only, so an index's state is two numbers a document: its highest put
and its highest delete. A batch is in every commit from the acknowledged one on. If an earlier attempt got a
5xx or no answer, the batch may also be, whole, in any commit not yet seen when that attempt began.
"""

import itertools
import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from datetime import datetime
from functools import cached_property

import numpy as np
from corpus import INDEXES, Json, Numbers, Scores, number
from history import LOST

# The check's name, whether it passed, and the evidence.
Verdict = tuple[str, Json, object]
# Stands for the revision that a seal rule deletes, which is the highest there is.
FOREVER = 2**31 - 1
CHECKPOINT_CHANGES = 20_000


def seconds(timestamp: str) -> float:
    return datetime.fromisoformat(timestamp).timestamp()


@dataclass(frozen=True)
class State:
    puts: Numbers
    deletes: Numbers

    @cached_property
    def held(self) -> Numbers:
        return np.where(self.puts > self.deletes, self.puts, 0)

    def plus(self, changes: Numbers) -> "State":
        state = State(self.puts.copy(), self.deletes.copy())
        np.maximum.at(state.puts, changes[:, 0], changes[:, 1])
        np.maximum.at(state.deletes, changes[:, 0], changes[:, 2])
        return state


@dataclass
class Batch:
    index: str
    request: Json
    sent: float
    in_doubt: bool = False
    acknowledged: float = math.inf
    commit: float = math.inf
    commit_time: float = math.inf
    # The highest commit that had been seen when it was first sent.
    after: int = 0

    @cached_property
    def changes(self) -> Numbers:
        return np.array(self.request["changes"], np.int32).reshape(-1, 3)


def joined(batches: Iterable[Batch]) -> Numbers:
    return np.concatenate([np.zeros((0, 3), np.int32), *(batch.changes for batch in batches)])


class Ledger:
    """Batches in the order of a key, which is a commit or a time, and what they add up to."""

    def __init__(self, documents: int, batches: Iterable[Batch], key: str) -> None:
        ordered = sorted(batches, key=lambda batch: getattr(batch, key))
        self.keys, self.changes = [getattr(batch, key) for batch in ordered], joined(ordered)
        self.ends = [0, *itertools.accumulate(len(batch.changes) for batch in ordered)]
        nothing = np.zeros(documents, np.int32)
        self.checkpoints = [State(nothing, nothing)]
        for first in range(0, len(self.changes), CHECKPOINT_CHANGES):
            self.checkpoints.append(self.checkpoints[-1].plus(self.changes[first:][:CHECKPOINT_CHANGES]))

    def through(self, key: float) -> State:
        end = self.ends[bisect_right(self.keys, key)]
        base = end // CHECKPOINT_CHANGES
        return self.checkpoints[base].plus(self.changes[base * CHECKPOINT_CHANGES : end])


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
    return dict(record["answer"]["stages"]) if record["kind"] in ("search", "page", "get") else {}


def gather(records: list[Json]) -> list[Batch]:
    """Every batch that may have been saved."""
    batches: dict[int, Batch] = {}
    for record in records:
        status = record["status"]
        if record["kind"] == "write" and (status in (200, LOST) or status >= 500):
            fresh = Batch(record["index"], record["request"], record["start"])
            batch = batches.setdefault(record["batch"], fresh)
            if status == 200:
                batch.acknowledged, batch.commit = record["end"], record["answer"]["commit"]
                batch.commit_time = seconds(record["answer"]["commit_time"])
            else:
                batch.in_doubt = True
    return list(batches.values())


def deletes_by_erasures(records: list[Json]) -> Iterator[Batch]:
    """What eraser.py read at the commits that an erasure made. They seal nothing that a client has not."""
    for record in records:
        if "spread_after" in record and record["status"] == 200:
            rows, commit = record["answer"]["documents"], record["answer"]["commit"]
            changes = [[number(id_), 0, min(deleted, FOREVER)] for id_, _, deleted, _ in rows]
            yield Batch(
                record["index"], {"changes": changes}, math.inf, commit=commit, after=record["spread_after"]
            )


class Model:
    def __init__(self, records: list[Json]) -> None:
        sightings = defaultdict(list)
        for record in records:
            for index, stage in reported(record).items():
                sightings[index].append(
                    (record["end"], max(stage["commit"], stage.get("deletes_through", 0)))
                )
        self.seen = {index: Sightings(sightings[index]) for index in INDEXES}
        batches = gather(records)
        named = [doc for record in records for doc in record.get("docs", [record.get("doc", 0)])]
        named += [number(id_) for record in records for id_ in record["request"].get("ids", [])]
        self.documents = 1 + max(int(joined(batches)[:, 0].max()), *named)
        self.batches = {index: [batch for batch in batches if batch.index == index] for index in INDEXES}
        self.first = {
            key: {index: self.first_puts(index, key) for index in INDEXES}
            for key in ("sent", "acknowledged", "commit", "commit_time")
        }
        self.ruled_at = np.full(self.documents, math.inf)
        self.sweepable_at = np.full(self.documents, math.inf)
        for batch in self.deletes_by_rules(records):
            batches.append(batch)
            self.batches["keyword"].append(batch)
        for batch in batches:
            batch.after = self.seen[batch.index].highest_by(batch.sent)
        self.spread = list(deletes_by_erasures(records))
        self.acknowledged = Ledger(self.documents, batches, "acknowledged")
        self.sent = Ledger(self.documents, batches, "sent")
        self.saved, self.received, self.doubts, self.delete_commits = {}, {}, {}, {}
        for index, own in self.batches.items():
            spread = [batch for batch in self.spread if batch.index == index]
            self.saved[index] = Ledger(self.documents, own + spread, "commit")
            self.received[index] = Ledger(self.documents, own, "sent")
            self.doubts[index] = [batch for batch in own if batch.in_doubt]
            deleting = (b for b in own if not b.in_doubt and b.changes[:, 2].any())
            self.delete_commits[index] = Sightings((b.acknowledged, int(b.commit)) for b in deleting)

    def first_puts(self, index: str, key: str) -> Scores:
        """For each document, the least value of `key` among the batches that put it."""
        least = np.full(self.documents, math.inf)
        for batch in self.batches[index]:
            np.minimum.at(least, batch.changes[batch.changes[:, 1] > 0, 0], getattr(batch, key))
        return least

    def deletes_by_rules(self, records: list[Json]) -> Iterator[Batch]:
        """A rule deletes a filing once both exist, at a commit that nobody is told."""
        attempts = defaultdict(list)
        for record in records:
            if record["kind"] == "rule":
                attempts[record["batch"]].append(record)
        first = {key: times["keyword"] for key, times in self.first.items()}
        for tries in attempts.values():
            made = tries[-1]["end"] if tries[-1]["status"] == 200 else math.inf
            later = (reported(record).get("keyword", {}) for record in records if record["start"] > made)
            swept_by = next(
                (stage["deletes_through"] for stage in later if "deletes_through" in stage), math.inf
            )
            for doc in tries[0]["docs"]:
                self.ruled_at[doc] = made
                both_sent = max(tries[0]["start"], first["sent"][doc])
                self.sweepable_at[doc] = min(self.sweepable_at[doc], both_sent)
                yield Batch(
                    "keyword",
                    {"changes": [[doc, 0, FOREVER]]},
                    sent=both_sent,
                    in_doubt=True,
                    acknowledged=max(made, first["acknowledged"][doc]),
                    commit=max(swept_by, first["commit"][doc]),
                )

    def is_unknown(self, index: str, commit: int) -> bool:
        """Whether an erasure's deletes may be in a commit that expired before it could be read."""
        return any(batch.index == index and batch.after < commit < batch.commit for batch in self.spread)

    def states(self, index: str, commit: int) -> list[State]:
        """Every state that the index may have at the commit."""
        certain = self.saved[index].through(commit)
        unsure = [batch for batch in self.doubts[index] if batch.after < commit < batch.commit]
        subsets = (
            landed for count in range(len(unsure)) for landed in itertools.combinations(unsure, count + 1)
        )
        return [certain, *(certain.plus(joined(landed)) for landed in subsets)]


class Seals:
    """Each document's highest revision that a request must treat as sealed, and the highest that it may."""

    def __init__(self, model: Model, record: Json) -> None:
        self.must = model.acknowledged.through(record["start"]).deletes
        self.may = model.sent.through(record["end"]).deletes
        self.ruled = model.ruled_at < record["start"]
        self.may_be_swept = model.sweepable_at < record["end"]

    def shown(self, doc: int, revisions: Json) -> Iterator[Verdict]:
        yield "sealed.shown", min(revisions.values()) > self.must[doc], (doc, revisions)
        yield "sealed.rule", not self.ruled[doc], doc

    def may_cover(self, doc: int, revisions: Json) -> bool:
        return bool(min(revisions.values()) <= self.may[doc])
