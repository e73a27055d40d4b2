"""What each index must hold at each commit, worked out from the recorded writes alone.

Content depends on document and version only, so an index's state is two numbers a document: its highest
version and its highest delete. A batch is in every commit from the acknowledged one on. If an earlier attempt
got a 5xx or no answer, the batch may also be, whole, in any commit not yet seen when that attempt began.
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
from corpus import DRAFTS, INDEXES, Flags, Json, Numbers, Scores, number
from history import LOST
from rules import FOREVER, Settlement, attempts, is_swept, rules, settlements

# The check's name, whether it passed, and the evidence.
Verdict = tuple[str, Json, object]
CHECKPOINT_CHANGES = 20_000
RETENTION_SECONDS = 60
# A session can take a search this many commits past those that every partition can serve.
COMMITS_AHEAD = 6


def seconds(timestamp: str) -> float:
    return datetime.fromisoformat(timestamp).timestamp()


def versions(changes: Numbers) -> Numbers:
    return changes[:, 1] * DRAFTS + changes[:, 3]


@dataclass(frozen=True)
class State:
    versions: Numbers
    deletes: Numbers

    @cached_property
    def puts(self) -> Numbers:
        return self.versions // DRAFTS

    @cached_property
    def held(self) -> Numbers:
        return np.where(self.puts > self.deletes, self.puts, 0)

    def plus(self, changes: Numbers) -> "State":
        state = State(self.versions.copy(), self.deletes.copy())
        np.maximum.at(state.versions, changes[:, 0], versions(changes))
        np.maximum.at(state.deletes, changes[:, 0], changes[:, 2])
        return state

    def is_changed_by(self, changes: Numbers) -> bool:
        docs = changes[:, 0]
        return bool(((versions(changes) > self.versions[docs]) | (changes[:, 2] > self.deletes[docs])).any())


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
        return np.array(self.request["changes"], np.int32).reshape(-1, 4)


def joined(batches: Iterable[Batch]) -> Numbers:
    return np.concatenate([np.zeros((0, 4), np.int32), *(batch.changes for batch in batches)])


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
    if record["kind"] in ("read", "write", "stamp"):
        return {record["index"]: record["answer"]}
    return (
        dict(record["answer"]["stages"])
        if record["kind"] in ("search", "page", "since", "link", "get")
        else {}
    )


def is_beaten(record: Json) -> bool:
    """Whether a correction was told that it lost to a copy of its draft without a stamp. It is sent again."""
    return bool(record["request"].get("may_lose") and record["answer"].get("lost"))


def gather(records: list[Json]) -> list[Batch]:
    """Every batch that may have been saved."""
    batches: dict[int, Batch] = {}
    for record in records:
        status = record["status"]
        if record["kind"] == "write" and (status in (200, LOST) or status >= 500):
            fresh = Batch(record["index"], record["request"], record["start"])
            batch = batches.setdefault(record["batch"], fresh)
            if status == 200:
                # Both copies of a batch may be acknowledged, and the second changes nothing.
                batch.acknowledged = min(batch.acknowledged, record["end"])
                batch.commit = min(batch.commit, record["answer"]["commit"])
                batch.commit_time = min(batch.commit_time, seconds(record["answer"]["commit_time"]))
                if is_beaten(record):
                    batch.request = batch.request | {"changes": []}
            else:
                batch.in_doubt = True
    return list(batches.values())


def deletes_by_erasures(records: list[Json]) -> Iterator[Batch]:
    """What eraser.py read at the commits that an erasure made. They seal nothing that a client has not."""
    for record in records:
        if "spread_after" in record and record["status"] == 200:
            rows, commit = record["answer"]["documents"], record["answer"]["commit"]
            changes = [[number(id_), 0, min(deleted, FOREVER), 0] for id_, _, deleted, _ in rows]
            yield Batch(
                record["index"], {"changes": changes}, math.inf, commit=commit, after=record["spread_after"]
            )


def delete_by(settlement: Settlement) -> Batch:
    changes, call = [[settlement.doc, 0, settlement.revision, 0]], settlement.call
    return Batch(
        "keyword", {"changes": changes}, call.sent, settlement.in_doubt, call.acknowledged, settlement.commit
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
        searches = [record for record in records if record["kind"] == "search" and record["status"] == 200]
        self.readable = {
            index: Sightings((r["end"], reported(r)[index]["commit"] - COMMITS_AHEAD) for r in searches)
            for index in INDEXES
        }
        self.rules, self.settlements = list(rules(records)), list(settlements(records))
        sealings = [it for it in self.settlements if it.finding == "sealed"]
        batches = gather(records) + list(map(delete_by, sealings))
        named = [doc for record in records for doc in record.get("docs", [record.get("doc", 0)])]
        named += [number(id_) for record in records for id_ in record["request"].get("ids", [])]
        named += [doc for rule in self.rules for doc in rule.docs]
        self.documents = 1 + max(int(joined(batches)[:, 0].max()), *named)
        self.batches = {index: [batch for batch in batches if batch.index == index] for index in INDEXES}
        # Each document's highest revision that anything in the run may withhold.
        self.last_withheld = np.zeros(self.documents, np.int32)
        for rule in self.rules:
            np.maximum.at(self.last_withheld, list(rule.docs), rule.through)
        self.last_withheld[[it.doc for it in sealings]] = FOREVER
        self.first = {
            key: {index: self.first_puts(index, key) for index in INDEXES}
            for key in ("sent", "acknowledged", "commit", "commit_time")
        }
        # Every text of a rule's `docs` matches it, so none is a hit, even before its put has an answer.
        self.ruled_at = np.full(self.documents, math.inf)
        for *_, last in attempts(records, "rule").values():
            self.ruled_at[last["docs"]] = last["end"] if is_swept(last) else math.inf
        for batch in batches:
            batch.after = self.seen[batch.index].highest_by(batch.sent)
        self.spread = list(deletes_by_erasures(records))
        self.acknowledged = Ledger(self.documents, batches, "acknowledged")
        self.sent = Ledger(self.documents, batches, "sent")
        self.dated = {
            index: Ledger(self.documents, own, "commit_time") for index, own in self.batches.items()
        }
        self.saved, self.received, self.doubts, self.delete_commits = {}, {}, {}, {}
        for index, own in self.batches.items():
            spread = [batch for batch in self.spread if batch.index == index]
            self.saved[index] = Ledger(self.documents, own + spread, "commit")
            self.received[index] = Ledger(self.documents, own, "sent")
            self.doubts[index] = [batch for batch in own if batch.in_doubt]
            deleting = (b for b in own if not b.in_doubt and b.changes[:, 2].any())
            self.delete_commits[index] = Sightings((b.acknowledged, int(b.commit)) for b in deleting)

    def first_puts(self, index: str, key: str) -> Scores:
        """For each document, the least value of `key` among the batches that put it, withheld ones aside."""
        least = np.full(self.documents, math.inf)
        for batch in self.batches[index]:
            docs = batch.changes[:, 0]
            put = docs[self.is_never_withheld(docs, batch.changes[:, 1])]
            np.minimum.at(least, put, getattr(batch, key))
        return least

    def is_never_withheld(self, docs: Numbers, revisions: Numbers) -> Flags:
        return revisions > self.last_withheld[docs]

    def is_unknown(self, index: str, commit: int) -> bool:
        """Whether an erasure's deletes may be in a commit that expired before it could be read."""
        return any(batch.index == index and batch.after < commit < batch.commit for batch in self.spread)

    def unsure(self, index: str, commit: int) -> list[Batch]:
        return [batch for batch in self.doubts[index] if batch.after < commit < batch.commit]

    def states(self, commits: dict[str, int]) -> Iterator[dict[str, State]]:
        """Every state that the indexes may have at these commits, one at a time, the likeliest first."""
        certain = {index: self.saved[index].through(commit) for index, commit in commits.items()}
        yield certain
        unsure = [batch for index, commit in commits.items() for batch in self.unsure(index, commit)]
        unsure = [batch for batch in unsure if certain[batch.index].is_changed_by(batch.changes)]
        for count in range(len(unsure)):
            for landed in itertools.combinations(unsure, count + 1):
                yield {
                    index: state.plus(joined(batch for batch in landed if batch.index == index))
                    for index, state in certain.items()
                }
