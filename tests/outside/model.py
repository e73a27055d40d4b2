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
from corpus import DRAFTS, INDEXES, Flags, Json, Numbers, Scores, number, version_of
from history import LOST

# The check's name, whether it passed, and the evidence.
Verdict = tuple[str, Json, object]
# Stands for the revision that a seal rule deletes, which is the highest there is.
FOREVER = 2**31 - 1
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


def withheld_by_rules(record: Json) -> set[int]:
    is_saved = record["kind"] == "write" and record["status"] == 200
    puts = record["answer"].get("withheld", []) if is_saved else []
    return {number(put["id"]) for put in puts if put["cause"] == "rule"}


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
                batch.acknowledged, batch.commit = record["end"], record["answer"]["commit"]
                batch.commit_time = seconds(record["answer"]["commit_time"])
                # A rule veils the put that it withholds, so that is not stored.
                unstored = withheld_by_rules(record)
                stored = [it for it in batch.request["changes"] if not (it[1] and it[0] in unstored)]
                batch.request = batch.request | {"changes": [] if is_beaten(record) else stored}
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


def sweeps(records: list[Json], having: str) -> Iterator[tuple[Json, float]]:
    """The first request of each seal that has this note, and the time from which that seal holds."""
    attempts = defaultdict(list)
    for record in records:
        if having in record:
            attempts[record.get("sweep", record["batch"])].append(record)
    for tries in attempts.values():
        last = tries[-1]
        has_ended = last["status"] == 200 and (
            last["answer"]["rule"]["swept"] if last["kind"] == "rule" else not last["answer"].get("cursor")
        )
        yield tries[0], last["end"] if has_ended else math.inf


def veils(records: list[Json]) -> Iterator[Batch]:
    """Each names the highest version that it hides. A sweep leaves none if that version has expired."""
    for first, made in sweeps(records, "veils"):
        is_sure = made < first.get("replaced", math.inf) + RETENTION_SECONDS
        yield Batch(
            "keyword", {"changes": first["veils"]}, first["start"], acknowledged=made if is_sure else math.inf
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
        batches = gather(records)
        named = [doc for record in records for doc in record.get("docs", [record.get("doc", 0)])]
        named += [number(id_) for record in records for id_ in record["request"].get("ids", [])]
        self.documents = 1 + max(int(joined(batches)[:, 0].max()), *named)
        self.batches = {index: [batch for batch in batches if batch.index == index] for index in INDEXES}
        veiling = list(veils(records))
        self.veils = {key: Ledger(self.documents, veiling, key) for key in ("sent", "acknowledged")}
        self.last_veils = self.veils["sent"].through(math.inf).versions
        self.first = {
            key: {index: self.first_puts(index, key) for index in INDEXES}
            for key in ("sent", "acknowledged", "commit", "commit_time")
        }
        self.ruled_at = np.full(self.documents, math.inf)
        self.sweepable_at = np.full(self.documents, math.inf)
        self.swept_through = np.zeros(self.documents, np.int32)
        self.settled_at: dict[int, float] = {}
        for batch in self.deletes_by_filters(records):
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
        """For each document, the least value of `key` among the batches that put it, veiled ones aside."""
        least = np.full(self.documents, math.inf)
        for batch in self.batches[index]:
            docs = batch.changes[:, 0]
            put = docs[self.outlasts_veils(index, docs, versions(batch.changes))]
            np.minimum.at(least, put, getattr(batch, key))
        return least

    def outlasts_veils(self, index: str, docs: Numbers, puts: Numbers) -> Flags:
        """Which of these versions no veil of the run covers. A veil takes all the vectors of its revision."""
        return (puts if index == "keyword" else puts - puts % DRAFTS) > self.last_veils[docs]

    def deletes_by_filters(self, records: list[Json]) -> Iterator[Batch]:
        """A seal by filter deletes a filing that matches once both exist, at a commit that nobody is told."""
        first = {key: times["keyword"] for key, times in self.first.items()}
        settled_by: dict[int, float] = {}
        for record in records:
            # A withheld filing is hidden at once, and deleted by the time that the driver has settled it.
            for doc in withheld_by_rules(record):
                first = {key: times.copy() for key, times in first.items()}
                # An attempt whose answer was lost may have raised the doubt.
                sent = min(it["start"] for it in records if it.get("batch") == record["batch"])
                for key, at in ("sent", sent), ("acknowledged", record["end"]), ("commit", 0):
                    first[key][doc] = min(first[key][doc], at)
                settled_by.setdefault(doc, math.inf)
                self.settled_at.setdefault(doc, math.inf)
            if "settles" in record and record["status"] == 200:
                doc = number(record["settles"])
                settled_by[doc], self.settled_at[doc] = record["answer"]["commit"], record["end"]
        for seal, made in sweeps(records, "docs"):
            through = seal["request"].get("through", FOREVER)
            later = (reported(record).get("keyword", {}) for record in records if record["start"] > made)
            swept_by = next(
                (stage["deletes_through"] for stage in later if "deletes_through" in stage), math.inf
            )
            for doc in seal["docs"]:
                self.ruled_at[doc] = made if through == FOREVER else math.inf
                self.swept_through[doc] = through
                both_sent = max(seal["start"], first["sent"][doc])
                self.sweepable_at[doc] = min(self.sweepable_at[doc], both_sent)
                yield Batch(
                    "keyword",
                    {"changes": [[doc, 0, through, 0]]},
                    sent=both_sent,
                    in_doubt=True,
                    acknowledged=max(made, first["acknowledged"][doc]),
                    commit=max(swept_by, first["commit"][doc], settled_by.get(doc, 0)),
                )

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


class Seals:
    """Each document's highest revision that a request must treat as deleted, and the highest that it may.

    `must_veil` and `may_veil` are the same for veils, but have versions of the text.
    """

    def __init__(self, model: Model, record: Json) -> None:
        self.must = model.acknowledged.through(record["start"]).deletes
        self.may = model.sent.through(record["end"]).deletes
        self.must_veil = model.veils["acknowledged"].through(record["start"]).versions
        self.may_veil = model.veils["sent"].through(record["end"]).versions
        self.ruled = model.ruled_at < record["start"]
        self.may_be_swept = model.sweepable_at < record["end"]
        self.model, self.record = model, record

    def may_seal_vectors(self, index: str, state: State) -> Flags:
        """The documents whose vectors in this state may be a veiled draft's, and replaced since."""
        newest = self.model.received[index].through(self.record["end"])
        return np.asarray((state.versions <= self.may_veil) & (state.versions < newest.versions))

    def must_seal_vectors(self, index: str, doc: int, version: int) -> bool:
        readable = self.model.readable[index].highest_by(self.record["start"])
        return bool(self.must_veil[doc] >= version < self.model.saved[index].through(readable).versions[doc])

    def shown(self, doc: int, hit: Json) -> Iterator[Verdict]:
        yield "sealed.shown", min(hit["revisions"].values()) > self.must[doc], (doc, hit["revisions"])
        yield "sealed.rule", not self.ruled[doc], doc
        if self.must_veil[doc]:
            yield "veiled.shown", version_of(hit) > self.must_veil[doc], hit

    def may_cover(self, doc: int, hit: Json) -> bool:
        if min(hit["revisions"].values()) <= self.may[doc] or version_of(hit) <= self.may_veil[doc]:
            return True
        return any(
            self.may_veil[doc] >= hit["revisions"][index] * DRAFTS
            and self.may_seal_vectors(index, self.model.saved[index].through(stage["commit"]))[doc]
            for index, stage in reported(self.record).items()
            if index != "keyword"
        )

    def surely_public(self, keyword: State) -> Flags:
        """The documents with no delete at all, and no veil over the text that this state has."""
        return np.asarray((self.may == 0) & ((self.may_veil == 0) | (keyword.versions > self.may_veil)))
