"""Checks a history from drive.py against the promises. Exits with 1 if one was broken."""

import argparse
import itertools
import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

from answers import CLOCK_SLACK_MS, Verdict, View
from corpus import INDEXES, Corpus, Json
from history import load
from model import Model, deleted, held, reported

RETENTION_SECONDS = 60
# What a valid request may be refused with.
REFUSALS = {
    410: {"view_expired"},
    429: {"index_lagging", "overloaded", "hold_budget"},
    503: {"too_stale", "unavailable"},
}
SHOWN_VIOLATIONS = 3


def numbers(session: str) -> dict[str, int]:
    return dict(zip(INDEXES, map(int, session.split(".")), strict=True))


def sent_session(record: Json) -> str | None:
    return record.get("session") or (record["request"] or {}).get("session")


class Judge:
    def __init__(self, header: Json, records: list[Json]) -> None:
        self.corpus, self.alone = Corpus(**header["corpus"]), header["alone"]
        self.model = Model(records)
        self.begin(records)

    def begin(self, records: list[Json]) -> None:
        self.records, self.numbered = records, {record["n"]: record for record in records}
        self.times: dict[str, dict[int, str]] = {index: {} for index in INDEXES}
        self.made_after: dict[tuple[str, int], float] = defaultdict(lambda: -math.inf)
        self.checks: Counter[str] = Counter()
        self.violations: dict[str, list[tuple[int, object]]] = defaultdict(list)

    def run(self) -> "Judge":
        for record in self.records:
            self.count(record["n"], self.verdicts(record))
        for times in self.times.values():
            pairs = itertools.pairwise(sorted(times.items()))
            self.count(-1, (("commit.time_order", one[1] <= two[1], (one, two)) for one, two in pairs))
        last_reads = {
            (r["final"], r["index"], r["request"]["ids"][0]): r for r in self.records if r.get("final")
        }
        answered = bool(last_reads) and all(record["status"] == 200 for record in last_reads.values())
        self.count(-1, iter([("saved.recovers", answered, "the last reads did not all get an answer")]))
        return self

    def count(self, number: int, verdicts: Iterator[Verdict]) -> None:
        for name, passed, evidence in verdicts:
            self.checks[name] += 1
            if not passed:
                self.violations[name].append((number, evidence))

    def verdicts(self, record: Json) -> Iterator[Verdict]:
        kind, status = record["kind"], record["status"]
        if status <= 0 or kind == "release":
            return
        if kind == "bad_write":
            yield "saved.rejects", status >= 400, status
        elif status >= 400:
            yield from self.refusal(record)
        elif kind != "hold":
            yield from self.commits(record)
            yield from self.staleness(record)
            if kind != "write":
                yield from self.content(record)
            if "repeats" in record:
                yield from self.repeat(record)
            if kind == "page":
                yield from self.paging(record)
            if "hold" in record:
                yield "repeatable.hold", True, None
            elif "at" in (record["request"] or {}):
                yield "repeatable.retention", True, None

    def content(self, record: Json) -> list[Verdict]:
        """The verdicts under the first state that explains the answer, or else under the nearest."""
        stages = reported(record)
        choices = [self.model.states(index, stage["commit"]) for index, stage in stages.items()]
        tried = []
        for states in itertools.product(*choices):
            view = View(self.model, self.corpus, self.alone, record, dict(zip(stages, states, strict=True)))
            tried.append(list(getattr(view, record["kind"])()))
            if all(passed for _, passed, _ in tried[-1]):
                return tried[-1]
        return min(tried, key=lambda verdicts: sum(not passed for _, passed, _ in verdicts))

    def commits(self, record: Json) -> Iterator[Verdict]:
        returned, sent = numbers(record["answer"]["session"]), sent_session(record)
        at = (record["request"] or {}).get("at")
        for index, stage in reported(record).items():
            commit, time = stage["commit"], stage["commit_time"]
            yield "commit.one_time", self.times[index].setdefault(commit, time) == time, (index, commit)
            yield "session.returned", returned[index] >= commit, (index, returned)
            if sent:
                yield "session.forward", commit >= numbers(sent)[index], (index, commit, sent)
            if at is not None:
                yield "commit.at", commit == (at if isinstance(at, int) else at[index]), (index, commit)
            if record["kind"] == "write":
                known = self.model.seen[index].highest_by(record["start"])
                yield "saved.new_commit", commit > known, (commit, known)
            if "deletes_through" in stage:
                least = max(commit, self.model.delete_commits[index].highest_by(record["start"]))
                yield "sealed.deletes_through", stage["deletes_through"] >= least, (index, least)
        if sent:
            yield (
                "session.returned",
                all(returned[i] >= n for i, n in numbers(sent).items()),
                (sent, returned),
            )

    def staleness(self, record: Json) -> Iterator[Verdict]:
        answer, limit = record["answer"], (record["request"] or {}).get("max_staleness_ms")
        for index, stage in reported(record).items():
            age = (
                record["start"] - self.model.seen[index].first_seen(stage["commit"])
            ) * 1000 - CLOCK_SLACK_MS
            if limit is not None:
                yield "staleness.limit", max(age, answer.get("staleness_ms", 0)) <= limit, (index, age, limit)
            if "staleness_ms" in stage:
                yield "staleness.not_understated", stage["staleness_ms"] >= age, (index, stage, age)
                key = index, stage["commit"]
                self.made_after[key] = max(
                    self.made_after[key], record["start"] - stage["staleness_ms"] / 1000
                )
        if "staleness_ms" in answer:
            stages = answer["stages"].values()
            oldest = min(stage["commit_time"] for stage in stages), max(s["staleness_ms"] for s in stages)
            yield (
                "staleness.summary",
                (answer["oldest_commit_time"], answer["staleness_ms"]) == oldest,
                oldest,
            )

    def refusal(self, record: Json) -> Iterator[Verdict]:
        status, request = record["status"], record["request"] or {}
        error = record["answer"]["error"] if isinstance(record["answer"], dict) else {}
        if status == 404 and record["kind"] == "get":
            yield "full.found", not self.surely_eligible(record), record["doc"]
            return
        proper = error.get("code") in REFUSALS.get(status, ()) and (status != 429 or record["retry_after"])
        yield "errors.code", bool(proper) and (error["code"] != "too_stale" or "stages" in error), error
        if status == 410 and "hold" in record:
            hold = self.numbered[record["hold"]]
            yield "repeatable.hold", record["end"] > hold["start"] + hold["request"]["ttl_seconds"], error
        elif status == 410 and isinstance(request.get("at"), dict):
            oldest = min(self.made_after[pair] for pair in request["at"].items())
            yield "repeatable.retention", record["end"] > oldest + RETENTION_SECONDS, error

    def surely_eligible(self, record: Json) -> bool:
        doc, session = record["doc"], numbers(sent_session(record) or "0.0.0")
        lowest = min(held(self.model.saved[index].through(session[index]), doc) or 0 for index in INDEXES)
        return lowest > deleted(self.model.seals_sent.through(record["end"]), doc)

    def sealed_between(self, first: Json, second: Json) -> bool:
        sure = self.model.seals_acknowledged.through(first["start"])
        possible = self.model.seals_sent.through(second["end"])
        views = [self.model.saved[index].through(stage["commit"]) for index, stage in reported(first).items()]
        return any(
            deleted(sure, doc) != deleted(possible, doc)
            and (any(self.model.doubts.values()) or all(held(view, doc) for view in views))
            for doc in possible
        )

    def repeat(self, record: Json) -> Iterator[Verdict]:
        first = self.numbered[record["repeats"]]
        if not self.sealed_between(first, record):
            yield "repeatable.identical", first["answer"]["hits"] == record["answer"]["hits"], first["n"]
        before = {hit["id"]: hit for hit in first["answer"]["hits"]}
        may_seal = self.model.seals_sent.through(record["end"])
        now = {hit["id"]: hit["scores"] for hit in record["answer"]["hits"]}
        for doc, hit in before.items():
            if doc in now or min(hit["revisions"].values()) > deleted(may_seal, doc):
                kept = doc in now and all(s in (None, now[doc][i]) for i, s in hit["scores"].items())
                yield "repeatable.less_sealed", kept, (doc, first["n"])

    def paging(self, record: Json) -> Iterator[Verdict]:
        """On the last page: the pages together are the whole ranking, less what has been sealed."""
        if record["answer"]["cursor"]:
            return
        pages, whole = [record], self.numbered[record["whole"]]
        while pages[0]["previous"] is not None:
            pages.insert(0, self.numbered[pages[0]["previous"]])
        if self.sealed_between(whole, pages[0]):
            return
        hits = [hit for page in pages for hit in page["answer"]["hits"]]
        may_seal = self.model.seals_sent.through(record["end"])
        expected = [
            hit
            for hit in whole["answer"]["hits"]
            if hit in hits or min(hit["revisions"].values()) > deleted(may_seal, hit["id"])
        ]
        yield "repeatable.pages", hits == expected, whole["n"]


def outcome(record: Json) -> str:
    if record["status"] <= 0:
        return "no answer"
    error = record["answer"].get("error") if isinstance(record["answer"], dict) else None
    return f"{record['status']} {error['code']}" if error else str(record["status"])


def report(judge: Judge) -> None:
    records = judge.records
    print(f"{len(records)} requests in {records[-1]['end'] - records[0]['start']:.0f} s")
    for kind in sorted({record["kind"] for record in records}):
        own = [record for record in records if record["kind"] == kind]
        ends = sorted(record["end"] for record in own if record["status"] == 200)
        gap = max((later - earlier for earlier, later in itertools.pairwise(ends)), default=0)
        print(f"  {kind:10} longest gap {gap:5.1f} s  {json.dumps(Counter(map(outcome, own)))}")
    broken = sum(map(len, judge.violations.values()))
    print(f"{judge.checks.total()} checks, {broken} violations")
    for name, count in sorted(judge.checks.items()):
        violations = judge.violations.get(name, [])
        print(f"  {name:28} {count:9} {len(violations) or 'ok':>6}")
        for number, evidence in violations[:SHOWN_VIOLATIONS]:
            print(f"      request {number}: {evidence!s:.400}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path)
    judge = Judge(*load(parser.parse_args().history)).run()
    report(judge)
    raise SystemExit(bool(judge.violations))


if __name__ == "__main__":
    main()
