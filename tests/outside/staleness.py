"""Checks of what an answer says about its own age, and of the lists of missing documents."""

import itertools
import math
from bisect import bisect_right
from collections.abc import Iterator

import numpy as np
from corpus import INDEXES, Json, number
from model import Batch, Model, State, Verdict, reported, seconds
from seals import Seals
from writers import WRITERS_PER_INDEX

CLOCK_SLACK_MS = 3
MOST_OVERSTATED_MS = 1000
# `/missing` names no commit, so during a run it need only know of what was acknowledged this long before.
SETTLED_SECONDS = 60
MISSING_PAGE = 1000


def age_ms(record: Json, time: float) -> float:
    """The least age that something from that time had when the answer was sent."""
    return float(record["start"] - time) * 1000 - CLOCK_SLACK_MS


class Staleness:
    def __init__(self, model: Model, wall_clock: float | None) -> None:
        """`wall_clock` is the driver's, less its monotonic clock. It is None if the nodes' may differ."""
        self.model, self.wall_clock = model, wall_clock
        self.marked = {
            (index, writer): [b for b in own if "watermark" in b.request and b.request["writer"] == writer]
            for index, own in model.batches.items()
            for writer in range(WRITERS_PER_INDEX)
        }

    def of_commits(self, record: Json, seals: Seals) -> Iterator[Verdict]:
        answer, limit = record["answer"], record["request"].get("max_staleness_ms")
        for index, stage in reported(record).items():
            age = age_ms(record, self.model.seen[index].first_seen(stage["commit"]))
            if limit is not None:
                yield "staleness.limit", max(age, answer.get("staleness_ms", 0)) <= limit, (index, age, limit)
            if "staleness_ms" in stage:
                yield "staleness.not_understated", stage["staleness_ms"] >= age, (index, stage, age)
                yield from self.of_source(record, index, stage, seals)
        if "staleness_ms" in answer:
            stages = answer["stages"].values()
            worst = min(stage["commit_time"] for stage in stages), max(s["staleness_ms"] for s in stages)
            yield "staleness.summary", (answer["oldest_commit_time"], answer["staleness_ms"]) == worst, worst

    def last_batches(self, index: str, writer: int, commit: int) -> list[Batch | None]:
        """Those that may be the writer's last: the last acknowledged, or one with an unanswered attempt."""
        own = self.marked[index, writer]
        count = bisect_right(own, float(commit), key=lambda batch: batch.commit)
        doubts = (b for b in self.model.doubts[index] if b.after < commit and "watermark" in b.request)
        return [own[count - 1] if count else None, *(b for b in doubts if b.request["writer"] == writer)]

    def of_source(self, record: Json, index: str, stage: Json, seals: Seals) -> Iterator[Verdict]:
        """A batch's `source` is the moment that its watermark stands for, on the driver's monotonic clock."""
        choices = [self.last_batches(index, writer, stage["commit"]) for writer in range(WRITERS_PER_INDEX)]
        possible = {}
        for batches in itertools.product(*choices):
            marks = [(batch.request["watermark"], batch.request["source"]) for batch in batches if batch]
            watermark, source = min(marks, default=(None, math.inf))
            possible[watermark] = source
        yield "staleness.source_time", stage["source_time"] in possible, (index, stage, list(possible)[:3])
        source = possible.get(stage["source_time"], math.inf)
        if source < math.inf:
            yield "staleness.covers_source", stage["staleness_ms"] >= age_ms(record, source), (index, stage)
        # A writer's lead is measured across a round trip, so watermarks may add any amount.
        elif self.wall_clock is not None:
            most_missing = self.most_missing(record, index, seals)
            tolerates_all = record["request"].get("tolerate_missing", 0) > most_missing
            times = [stage["commit_time"], None if tolerates_all else stage["missing_since"]]
            most = (self.wall_clock + record["end"] - min(seconds(time) for time in times if time)) * 1000
            passed = stage["staleness_ms"] < most + MOST_OVERSTATED_MS
            yield "staleness.not_overstated", passed, (index, stage, most)

    def most_missing(self, record: Json, index: str, seals: Seals) -> int:
        own = self.model.saved[index].through(record["answer"]["stages"][index]["commit"])
        sent = self.model.sent.through(record["end"])
        counts_edits = index == "keyword" or record["request"].get("same_revision", False)
        may_lack = (own.puts <= seals.ever) | counts_edits
        return int(np.count_nonzero((sent.puts > own.deletes) & may_lack & (own.puts < sent.puts)))

    def of_missing(self, record: Json, states: dict[str, State], seals: Seals) -> Iterator[Verdict]:
        tolerated, stages = record["request"].get("tolerate_missing", 0), record["answer"]["stages"]
        first = self.model.first
        for index, stage in stages.items():
            lacking = np.flatnonzero((states[index].puts == 0) & seals.surely_public(states["keyword"]))
            pinned = {i: self.model.is_never_withheld(lacking, states[i].puts[lacking]) for i in INDEXES}
            got, stamped = (
                np.min([np.where(pinned[i], first[key][i][lacking], math.inf) for i in INDEXES], axis=0)
                for key in ("acknowledged", "commit_time")
            )
            got = np.sort(got[got < math.inf])
            if len(got):
                since = stage["missing_since"]
                yield "staleness.missing_since", since and seconds(since) <= stamped.min(), (index, stage)
            if len(got) > tolerated:
                age = age_ms(record, got[tolerated])
                name = "staleness.covers_untolerated" if tolerated else "staleness.covers_missing"
                yield name, stage["staleness_ms"] >= age, (index, stage, age)
            # A document that no pinned view has yet is in no `missing_since`, but ages the whole answer.
            anywhere = np.min([first["acknowledged"][other][lacking] for other in INDEXES], axis=0)
            anywhere = np.sort(anywhere[anywhere < record["start"]])
            if len(anywhere) > tolerated:
                worst, age = (
                    max(s["staleness_ms"] for s in stages.values()),
                    age_ms(record, anywhere[tolerated]),
                )
                yield "staleness.covers_unpinned", worst >= age, (index, worst, age)

    def listing(self, record: Json, seals: Seals) -> Iterator[Verdict]:
        model, index, entries = self.model, record["index"], record["answer"]["documents"]
        docs, times = [number(entry["id"]) for entry in entries], [entry["since"] for entry in entries]
        yield "missing.order", times == sorted(times) and len(set(docs)) == len(docs), index
        known_by = record["start"] - (0 if record.get("settled") else SETTLED_SECONDS)
        settled = {i: model.saved[i].through(model.seen[i].highest_by(known_by)) for i in INDEXES}
        sent = model.sent.through(record["end"])
        yield "sealed.missing", (sent.puts[docs] > seals.must[docs]).all(), index
        held = settled[index].puts[docs]
        marks = (self.marked[index, writer][:1] for writer in range(WRITERS_PER_INDEX))
        settled_commit = model.seen[index].highest_by(known_by)
        has_watermark = any(batch.commit <= settled_commit for first in marks for batch in first)
        may_lack_an_edit = (held < sent.puts[docs]) & (index == "keyword" and not has_watermark)
        yield "missing.only_missing", ((held <= seals.ever[docs]) | may_lack_an_edit).all(), index
        if len(entries) < MISSING_PAGE:
            own = model.received[index].through(record["end"])
            elsewhere = np.maximum.reduce([settled[other].puts for other in INDEXES if other != index])
            lacking = (elsewhere > seals.ever) & (own.puts == 0)
            lacking[docs] = False
            yield "missing.complete", not lacking.any(), (index, np.flatnonzero(lacking)[:5])
