"""Checks a history from drive_large.py against the promises. Exits with 1 if one was broken."""

import argparse
import itertools
import math
import multiprocessing
import statistics
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy as np
from answers import CLOCK_SLACK_MS, Verdict
from brute import Holdings, Search, Texts, own_hits
from corpus import INDEXES, Corpus, Json
from history import load
from judge import Judge, report
from model import Batch, Model, Sightings, gather, held, reported, subsets
from stream import PREFIX, WRITERS, Numbers, Pool, Stream

CHECKPOINT = 200
LEAST_RECALL = 0.95
# `/missing` names no commit, so it is only required to know of what was acknowledged this long before.
SETTLED_SECONDS = 60
MISSING_PAGE = 1000


class Ledger:
    """Batches in the order of a key, which is a commit or a time, and what they add up to."""

    def __init__(self, stream: Stream, batches: Iterable[tuple[float, Batch]]) -> None:
        ordered = sorted(batches, key=lambda pair: pair[0])
        self.stream, self.keys, self.batches = stream, [key for key, _ in ordered], [b for _, b in ordered]
        nothing = np.zeros(stream.documents, np.int32)
        self.checkpoints = [Holdings(nothing, nothing, [{"end": -1}] * WRITERS)]
        for first in range(0, len(ordered), CHECKPOINT):
            self.checkpoints.append(self.add(self.checkpoints[-1], self.batches[first : first + CHECKPOINT]))

    def add(self, start: Holdings, batches: Iterable[Batch]) -> Holdings:
        state = Holdings(start.puts.copy(), start.deletes.copy(), list(start.last_batches))
        for batch in batches:
            writer = batch.request["writer"]
            changes = self.stream.batch(batch.index, writer, batch.request["first"], batch.request["end"])
            np.maximum.at(state.puts, changes.docs, changes.puts.astype(np.int32))
            np.maximum.at(state.deletes, changes.docs, changes.deletes.astype(np.int32))
            state.last_batches[writer] = max(
                batch.request, state.last_batches[writer], key=lambda b: b["end"]
            )
        return state

    def through(self, key: float) -> Holdings:
        count = bisect_right(self.keys, key)
        base = count // CHECKPOINT
        return self.add(self.checkpoints[base], self.batches[base * CHECKPOINT : count])


class LargeModel:
    def __init__(self, stream: Stream, records: list[Json]) -> None:
        self.seen, batches = gather(records)
        self.acknowledged = Ledger(stream, ((batch.acknowledged, batch) for batch in batches))
        self.sent = Ledger(stream, ((batch.sent, batch) for batch in batches))
        self.saved, self.received, self.doubts, self.delete_commits = {}, {}, {}, {}
        for index in INDEXES:
            own = [batch for batch in batches if batch.index == index]
            self.saved[index] = Ledger(stream, ((batch.commit, batch) for batch in own))
            self.received[index] = Ledger(stream, ((batch.sent, batch) for batch in own))
            self.doubts[index] = [(self.seen[index].highest_by(b.sent), b) for b in own if b.in_doubt]
            self.delete_commits[index] = Sightings(
                (batch.acknowledged, int(batch.commit))
                for batch in own
                if not batch.in_doubt and stream.batch(index, *list(batch.request.values())[:3]).deletes.any()
            )

    def states(self, index: str, commit: int) -> list[Holdings]:
        certain = self.saved[index].through(commit)
        unsure = [batch for before, batch in self.doubts[index] if before < commit < batch.commit]
        return [certain, *(self.saved[index].add(certain, landed) for landed in subsets(unsure))]

    def seals(self, start: float, end: float) -> tuple[Numbers, Numbers]:
        return self.acknowledged.through(start).deletes, self.sent.through(end).deletes


class LargeJudge(Judge):
    """Sessions, commits and refusals are judged as in a small run; content is judged by several processes."""

    def __init__(self, header: Json, records: list[Json], beside: Path | None = None) -> None:
        self.begin(records)
        self.model = LargeModel(Stream(**header["shape"]), records)
        self.texts = Texts(Pool(header["shape"]["seed"]))
        self.recalls: dict[str, list[float]] = defaultdict(list)
        self.neighbour = None
        if beside:
            small_header, small_records = load(beside)
            self.neighbour = Corpus(**small_header["corpus"]), Model(small_records)

    def run(self, processes: int = 4) -> "LargeJudge":
        global FORKED
        FORKED = self
        super().run()
        with multiprocessing.get_context("fork").Pool(processes) as pool:
            answered = [record["n"] for record in self.records if record["status"] == 200]
            for number, passed, notable in pool.imap_unordered(examine, answered, 50):
                self.checks.update(passed)
                self.count(number, (verdict for verdict in notable if not verdict[1]))
                for name, _, recall in (verdict for verdict in notable if verdict[1]):
                    self.recalls[name].append(recall)
        for name, recalls in self.recalls.items():
            mean = statistics.mean(recalls)
            self.count(-1, iter([("full.recall", mean >= LEAST_RECALL, (name, mean))]))
        self.count(-1, self.ties())
        return self

    def content(self, record: Json) -> list[Verdict]:
        return []

    def repeat(self, record: Json) -> Iterator[Verdict]:
        return iter(())

    def verdicts(self, record: Json) -> Iterator[Verdict]:
        is_listing = record["kind"] == "missing" and record["status"] == 200
        return iter(()) if is_listing else super().verdicts(record)

    def examine(self, record: Json) -> list[Verdict]:
        """The verdicts under the first state that explains the answer, or else under the nearest."""
        if record["kind"] == "missing":
            return list(self.missing(record))
        if record["kind"] not in ("search", "read"):
            return []
        stages, tried = reported(record), []
        seals = self.model.seals(record["start"], record["end"])
        choices = [self.model.states(index, stage["commit"]) for index, stage in stages.items()]
        for others, *states in itertools.product(self.others(record), *choices):
            views = dict(zip(stages, states, strict=True))
            if record["kind"] == "read":
                tried.append(list(read(record, states[0], seals)))
            else:
                search = Search(self.texts, record, views, seals)
                tried.append(
                    [*watermarks(record, views), *search.verdicts(others), *self.same(record, search)]
                )
            if all(passed for _, passed, _ in tried[-1]):
                break
        return min(tried, key=lambda verdicts: sum(not passed for _, passed, _ in verdicts))

    def others(self, record: Json) -> list[tuple[int, int]]:
        """The possible numbers and total lengths of the small run's documents, which count in BM25."""
        if not self.neighbour or "text" not in record["request"]:
            return [(0, 0)]
        corpus, model = self.neighbour
        found = []
        for state in model.states("keyword", record["answer"]["stages"]["keyword"]["commit"]):
            texts = [corpus.content(doc, state[doc][0]).text for doc in state if held(state, doc)]
            found.append((len(texts), sum(len(text.split()) for text in texts)))
        return list(dict.fromkeys(found))

    def same(self, record: Json, search: Search) -> Iterator[Verdict]:
        """Hits are all the candidates, so if none of them was sealed meanwhile, no bit may differ."""
        if "repeats" not in record:
            return
        first = self.numbered[record["repeats"]]
        sealed = search.lowest <= self.model.sent.through(record["end"]).deletes
        before, now = own_hits(first), own_hits(record)
        all_own = len(before) == len(first["answer"]["hits"]) and len(now) == len(record["answer"]["hits"])
        if all_own and not sealed[[*before, *now]].any():
            kind = "identical_approximate" if record["request"].get("exact") is False else "identical"
            yield f"repeatable.{kind}", first["answer"]["hits"] == record["answer"]["hits"], first["n"]
        for doc in before:
            yield "repeatable.less_sealed", doc in now or sealed[doc], (doc, first["n"])
        for doc in before.keys() & now.keys():
            pairs = zip(before[doc]["scores"].values(), now[doc]["scores"].values(), strict=True)
            yield (
                "repeatable.bits",
                all(None in pair or pair[0] == pair[1] for pair in pairs),
                (doc, first["n"]),
            )

    def missing(self, record: Json) -> Iterator[Verdict]:
        model, index, entries = self.model, record["index"], record["answer"]["documents"]
        docs = [int(entry["id"].removeprefix(PREFIX)) for entry in entries if entry["id"].startswith(PREFIX)]
        times = [entry["since"] for entry in entries]
        yield "missing.order", times == sorted(times) and len(set(docs)) == len(docs), index
        settled = {
            other: model.saved[other].through(model.seen[other].highest_by(record["start"] - SETTLED_SECONDS))
            for other in INDEXES
        }
        sent, known = model.sent.through(record["end"]), model.acknowledged.through(record["start"])
        yield "sealed.missing", (sent.puts[docs] > known.deletes[docs]).all(), index
        yield "missing.only_missing", (settled[index].puts[docs] <= sent.deletes[docs]).all(), index
        if len(entries) < MISSING_PAGE:
            own = model.received[index].through(record["end"])
            elsewhere = np.maximum.reduce([settled[other].puts for other in INDEXES if other != index])
            lacking = (elsewhere > sent.deletes) & (own.puts == 0)
            lacking[docs] = False
            yield "missing.complete", not lacking.any(), (index, np.flatnonzero(lacking)[:5])

    def ties(self) -> Iterator[Verdict]:
        orders: set[tuple[str, str]] = set()
        for record in self.records:
            if record["kind"] == "search" and record["status"] == 200:
                for one, two in itertools.pairwise(record["answer"]["hits"]):
                    if one["score"] == two["score"]:
                        orders.add((one["id"], two["id"]))
                        yield "full.tie_order", (two["id"], one["id"]) not in orders, record["n"]


FORKED: LargeJudge


def examine(number: int) -> tuple[int, Counter[str], list[Verdict]]:
    """What passed is only counted: sending it between processes would cost more than judging it."""
    verdicts = FORKED.examine(FORKED.numbered[number])
    passed = Counter(name for name, passed, _ in verdicts if passed and not name.startswith("recall."))
    return (
        number,
        passed,
        [verdict for verdict in verdicts if not verdict[1] or verdict[0].startswith("recall.")],
    )


def read(record: Json, state: Holdings, seals: tuple[Numbers, Numbers]) -> Iterator[Verdict]:
    holding, name = state.held(), "saved.read_back" if record.get("final") else "saved.read"
    for id_, (revision, deleted, right) in zip(
        record["request"]["ids"], record["answer"]["documents"], strict=True
    ):
        doc = int(id_.removeprefix(PREFIX))
        yield name, (revision, deleted) == (holding[doc], state.deletes[doc]), (doc, revision, holding[doc])
        if revision and revision <= seals[0][doc]:
            yield "sealed.read", right is None, doc
        elif revision and (right is not None or revision > seals[1][doc]):
            yield "saved.content", bool(right), doc


def watermarks(record: Json, views: dict[str, Holdings]) -> Iterator[Verdict]:
    """A batch's `source` is the moment that its watermark stands for, on the driver's monotonic clock."""
    limit = record["request"].get("max_staleness_ms", math.inf)
    for index, stage in record["answer"]["stages"].items():
        marked = [batch for batch in views[index].last_batches if "watermark" in batch]
        least = min((batch["watermark"] for batch in marked), default=None)
        yield "staleness.source_time", stage["source_time"] == least, (index, stage, least)
        if marked:
            age = (record["start"] - min(batch["source"] for batch in marked)) * 1000 - CLOCK_SLACK_MS
            yield "staleness.covers_source", age <= min(stage["staleness_ms"], limit), (index, stage, age)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path)
    parser.add_argument("--beside", type=Path, help="the history of a drive.py that ran on the same cluster")
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    judge = LargeJudge(*load(options.history), options.beside).run(options.processes)
    report(judge)
    for name, recalls in sorted(judge.recalls.items()):
        print(f"{name}: mean {statistics.mean(recalls):.4f} of {len(recalls)}, least {min(recalls):.2f}")
    raise SystemExit(bool(judge.violations))


if __name__ == "__main__":
    main()
