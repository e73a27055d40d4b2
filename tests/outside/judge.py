"""Checks a history from drive.py against the promises. Exits with 1 if one was broken."""

import argparse
import itertools
import json
import math
import multiprocessing
import os
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from pathlib import Path

import numpy as np
import reads
import repeats
import walled
import withheld
from answers import View
from corpus import INDEXES, Flags, Json, Pool, number, version_of
from counted import counted
from erased import Erasures
from events import HIDING_LEVEL, Events
from history import load
from language import Texts
from model import RETENTION_SECONDS, Model, State, Verdict, reported
from news import possibly_new, possibly_released, surely_new
from run import commits, numbers
from seals import Seals, Withholdings
from staleness import Staleness
from traces import PATTERNS

LEAST_RECALL = 0.95
# What a valid request may be refused with.
REFUSALS = {
    410: {"view_expired"},
    429: {"index_lagging", "overloaded", "hold_budget"},
    503: {"too_stale", "unavailable"},
}
MUST_FAIL = {"bad_write": "saved.rejects", "bad_receipt": "citable.altered", "bad_release": "holds.release"}
# A run that never got to make one of these checks shows too little to pass.
NEEDED = (
    *("saved.read_back", "intersection.held", "commit.keyword", "commit.dense", "commit.token"),
    *("session.forward", "staleness.limit", "sealed.read", "full.keyword_best", "repeatable.identical"),
    *("citable.hits", "sealed.receipt", "listed.facets", "listed.order"),
)
NEEDED_OF_LOADS = {
    "clerks": (
        *("stamps.hit", "stamps.read", "stamps.late_copy", "stamps.superseded"),
        *("withheld.shown", "withheld.text", "withheld.vectors", "withheld.told", "withheld.listed"),
        *("withheld.settles_public", "withheld.settles_whole", "withheld.settles_sealed"),
        *("withheld.needs_revision", "withheld.released", "withheld.cited_match"),
    ),
    "followers": ("since.complete",),
    "walls": ("walls.shown", "walls.read", "walls.receipt"),
}
NEEDED_OF_SCANS = tuple(
    name for kind in PATTERNS for name in (f"erased.{kind}_was_there", f"erased.no_{kind}")
)
SHOWN_VIOLATIONS = 3


class Judge:
    def __init__(self, header: Json, records: list[Json]) -> None:
        self.records, self.numbered = records, {record["n"]: record for record in records}
        self.model, self.texts = Model(records), Texts(Pool(**header["pool"]))
        self.withholdings = Withholdings(self.model)
        self.staleness = Staleness(self.model, None if header["wrong_clocks"] else header["wall_clock"])
        self.erasures = Erasures(self.model, records)
        self.events = Events(header["events"], records)
        self.texts.pool.names_texts = self.events.first_level >= HIDING_LEVEL
        self.made_after: dict[tuple[str, int], float] = defaultdict(lambda: -math.inf)
        for record in records:
            for index, stage in reported(record).items():
                time, key = (
                    record["start"] - stage.get("staleness_ms", math.inf) / 1000,
                    (index, stage["commit"]),
                )
                self.made_after[key] = max(self.made_after[key], time)

    def overall(self) -> Iterator[Verdict]:
        """The checks that take the whole history."""
        times: dict[str, dict[int, str]] = {index: {} for index in INDEXES}
        orders: set[tuple[str, str]] = set()
        for record in self.records:
            for index, stage in reported(record).items():
                commit, time = stage["commit"], stage["commit_time"]
                yield "commit.one_time", times[index].setdefault(commit, time) == time, (index, commit)
            hits = record["answer"]["hits"] if record["kind"] == "search" and record["status"] == 200 else []
            for one, two in itertools.pairwise(hits):
                fields = record["request"].get("sort", ())
                if one["score"] == two["score"] and all(one["fields"][f] == two["fields"][f] for f in fields):
                    orders.add((one["id"], two["id"]))
                    yield "full.tie_order", (two["id"], one["id"]) not in orders, record["n"]
        for stamps in times.values():
            for earlier, later in itertools.pairwise(sorted(stamps.items())):
                yield "commit.time_order", earlier[1] <= later[1], (earlier, later)
        yield from self.erasures.finishing()
        yield from self.events.overall()
        last = {(r["final"], r["index"], r["request"]["ids"][0]): r for r in self.records if r.get("final")}
        answered = bool(last) and all(record["status"] == 200 for record in last.values())
        yield "saved.recovers", answered, "the last reads did not all get an answer"

    def verdicts(self, record: Json) -> Iterator[Verdict]:
        origins = (record.get(note) for note in ("repeats", "whole", "cites", "follows"))
        origin = next((self.numbered[n] for n in origins if n is not None), record)
        return self.events.across(origin, record, self.exchange(record))

    def exchange(self, record: Json) -> Iterator[Verdict]:
        kind, status = record["kind"], record["status"]
        if status <= 0 or kind == "admin" or (kind, status) == ("lift", 404):
            return
        if kind in MUST_FAIL:
            yield MUST_FAIL[kind], status >= 400, status
        elif status >= 400:
            yield from self.refusal(record)
        elif kind == "missing":
            yield from self.staleness.listing(record, Seals(self.withholdings, record))
        elif kind == "withheld":
            yield from withheld.listing(record, Seals(self.withholdings, record))
        elif kind == "settle":
            yield from withheld.settlement(record, Seals(self.withholdings, record))
        elif kind == "holds":
            yield from self.holds(record)
        elif kind == "hold" and "session" in record["answer"]:  # A gateway of 0.6.0 returns none.
            returned, at = numbers(record["answer"]["session"]), record["answer"]["at"]
            yield "session.returned", all(returned[index] >= at[index] for index in INDEXES), (at, returned)
        elif kind == "receipt":
            yield from repeats.receipt(
                self.numbered[record["cites"]],
                record,
                Seals(self.withholdings, record),
                partial(self.moves, record),
            )
        elif reported(record):
            seals = Seals(self.withholdings, record)
            yield from self.commits(record)
            yield from self.staleness.of_commits(record, seals)
            if kind not in ("write", "stamp"):
                yield from self.answer(record, seals)
            elif kind == "write":
                yield from reads.superseded(self.model, record, seals)
                yield from withheld.told(record, seals) if record["index"] == "keyword" else ()

    def answer(self, record: Json, seals: Seals) -> Iterator[Verdict]:
        if any(self.model.is_unknown(index, stage["commit"]) for index, stage in reported(record).items()):
            yield "erased.left_unjudged", True, None
        else:
            yield from self.content(record, seals)
            if record["kind"] == "since" and not record["answer"]["cursor"]:
                yield from self.link(self.pages(record))
        if "spread_after" in record:
            yield from self.erasures.spread(record, seals)
        if "repeats" in record:
            first = self.numbered[record["repeats"]]
            if self.events.score_alike(first, record):
                both = record | {"start": first["start"]}
                yield from repeats.repeat(first, record, seals, partial(self.moves, both))
        if record["kind"] == "page" and ("sort" in record["request"] or not record["answer"]["cursor"]):
            whole, pages = self.numbered[record["whole"]], self.pages(record)
            if self.events.score_alike(whole, pages[0]):
                yield from repeats.paging(whole, pages, Seals(self.withholdings, pages[0]), seals)
        if "at" in record["request"]:
            yield "repeatable.hold" if "hold" in record else "repeatable.retention", True, None

    def moves(self, record: Json, hit: Json) -> tuple[bool, bool]:
        """Whether a hit may have moved behind the caller's wall, and whether it must be hidden for that."""
        hides = self.events.hides_from_scores(record)
        # A new gateway withholds such a hit from a receipt before the level rises.
        if not walled.is_walled(record) or not (True in hides or record["kind"] == "receipt"):
            return False, False
        may, must = walled.moves(self.texts.pool, self.model, record, number(hit["id"]), version_of(hit))
        return may, must and hides == {True}

    def pages(self, last: Json) -> list[Json]:
        pages = [last]
        while pages[0]["previous"] is not None:
            pages.insert(0, self.numbered[pages[0]["previous"]])
        return pages

    def link(self, pages: list[Json]) -> Iterator[Verdict]:
        """Judges the pages of a search with `since` as one answer, which took as long as they all did."""
        first = pages[0]
        yield (
            "since.one_view",
            all(commits(p["answer"]) == commits(first["answer"]) for p in pages),
            first["n"],
        )
        warnings = [warning["code"] for warning in first["answer"].get("warnings", [])]
        yield "since.known", "unknown_since" not in warnings, warnings
        hits = [hit for page in pages for hit in page["answer"]["hits"]]
        answer = first["answer"] | {"hits": hits, "cursor": None}
        whole = first | {"kind": "link", "end": pages[-1]["end"], "answer": answer}
        yield from self.content(whole, Seals(self.withholdings, whole))

    def news(self, record: Json, states: dict[str, State]) -> tuple[Flags, Flags]:
        """A chain must leave no gap, so what is due counts from the commits that the last link searched."""
        since, at = numbers(record["request"]["since"]), commits(record["answer"])
        searched = since if record["follows"] is None else commits(self.numbered[record["follows"]]["answer"])
        sure = [surely_new(self.model, i, searched[i], states[i]) for i in INDEXES]
        possible = [possibly_new(self.model, i, since[i], at[i], states[i]) for i in INDEXES]
        possible.append(possibly_released(self.model, since["keyword"], at["keyword"], states["keyword"]))
        return np.logical_or.reduce(sure), np.logical_or.reduce(possible)

    def content(self, record: Json, seals: Seals) -> list[Verdict]:
        """The verdicts under the first state that explains the answer, or else under the nearest."""
        nearest: list[Verdict] = []
        fewest = math.inf
        possible = self.model.states({i: stage["commit"] for i, stage in reported(record).items()})
        for states, hides in (
            (it, hides) for it in possible for hides in self.events.hides_from_scores(record)
        ):
            verdicts = list(self.under(states, hides, record, seals))
            if (failed := sum(not passed for _, passed, _ in verdicts)) < fewest:
                nearest, fewest = verdicts, failed
            if not failed:
                break
        return nearest

    def under(self, states: dict[str, State], hides: bool, record: Json, seals: Seals) -> Iterator[Verdict]:
        kind = record["kind"]
        if kind == "read":
            may_be_walled = partial(walled.may_hide, self.texts.pool, self.model, record)
            yield from reads.read(record, states[record["index"]], seals, may_be_walled)
            yield from walled.read(self.texts.pool, self.model, record) if walled.is_walled(record) else ()
            return
        view = View(self.texts, record, states, seals)
        if kind in ("search", "link"):
            made_after = self.made_after["keyword", reported(record)["keyword"]["commit"]]
            texts = counted(self.texts.pool, self.withholdings, record, states["keyword"], made_after)
            yield from view.search(
                texts if hides else None, self.news(record, states) if kind == "link" else None
            )
        else:
            yield from view.get() if kind == "get" else view.page()
        yield from self.staleness.of_missing(record, states, seals)

    def commits(self, record: Json) -> Iterator[Verdict]:
        returned, at = numbers(record["answer"]["session"]), record["request"].get("at")
        sent = numbers(record["request"].get("session", "0.0.0"))
        yield "session.returned", all(returned[index] >= sent[index] for index in INDEXES), (sent, returned)
        for index, stage in reported(record).items():
            commit = stage["commit"]
            yield "session.returned", returned[index] >= commit, (index, returned)
            if "session" in record["request"]:
                yield "session.forward", commit >= sent[index], (index, commit, sent)
            if at is not None:
                yield "commit.at", commit == (at if isinstance(at, int) else at[index]), (index, commit)
            if record["kind"] == "write":
                known = self.model.seen[index].highest_by(record["start"])
                yield "saved.new_commit", commit > known, (commit, known)
            if "deletes_through" in stage:
                least = max(commit, self.model.delete_commits[index].highest_by(record["start"]))
                yield "sealed.deletes_through", stage["deletes_through"] >= least, (index, least)

    def holds(self, record: Json) -> Iterator[Verdict]:
        key, listed = record["key"], {hold["id"]: hold for hold in record["answer"]["holds"]}
        if key:
            yield "holds.private", all(hold["owner"] == key for hold in listed.values()), key
        for old in self.records:
            if old["kind"] == "hold" and old["status"] == 200 and key in (None, old["key"]):
                hold, expires = old["answer"], old["start"] + old["request"]["ttl_seconds"]
                if (
                    old["end"] < record["start"]
                    and record["end"] < expires
                    and not self.erasures.may_have_ended(hold, record)
                ):
                    terms = {name: value for name, value in hold.items() if name != "session"}
                    is_listed = terms.items() <= listed.get(hold["id"], {}).items()
                    yield "holds.listed", is_listed and old["key"] in (None, hold["owner"]), hold

    def refusal(self, record: Json) -> Iterator[Verdict]:
        status, request = record["status"], record["request"]
        error = record["answer"]["error"] if isinstance(record["answer"], dict) else {}
        if status == 404 and record["kind"] == "get":
            if walled.may_hide(self.texts.pool, self.model, record, record["doc"]):
                return
            doc, session = record["doc"], numbers(request["session"])
            states = {index: self.model.saved[index].through(session[index]) for index in INDEXES}
            seals = Seals(self.withholdings, record)
            yield "full.found", min(state.held[doc] for state in states.values()) <= seals.may[doc], doc
            return
        if status == 409 and error.get("code") == "needs_stamp" and record["kind"] == "write":
            yield from reads.needs_stamp(self.model, record)
            return
        proper = error.get("code") in REFUSALS.get(status, ()) and (status != 429 or record["retry_after"])
        yield "errors.code", proper and (error["code"] != "too_stale" or "stages" in error), error
        if status == 410 and record["kind"] == "receipt":
            yield "citable.hits", False, error
        elif status == 410 and "cursor" in request and "before an upgrade" in error["message"]:
            yield "upgrade.cursor", self.events.ends_cursor(self.numbered[record["previous"]], record), error
        elif status == 410 and "hold" in record:
            hold = self.numbered[record["hold"]]
            has_expired = record["end"] > hold["start"] + hold["request"]["ttl_seconds"]
            yield (
                "repeatable.hold",
                has_expired or self.erasures.may_have_ended(hold["answer"], record),
                error,
            )
        elif status == 410 and record["kind"] == "since" and "cursor" not in request:
            yield "since.known", False, error
        elif status == 410 and ("cursor" in request or isinstance(request.get("at"), dict)):
            at = request.get("at") or commits(self.numbered[record["previous"]]["answer"])
            oldest = min(self.made_after[pair] for pair in at.items())
            yield "repeatable.retention", record["end"] > oldest + RETENTION_SECONDS, error


class Tally:
    def __init__(self) -> None:
        self.checks: Counter[str] = Counter()
        self.violations: dict[str, list[str]] = defaultdict(list)
        self.recalls: dict[str, list[Json]] = defaultdict(list)

    def count(self, where: str, verdicts: Iterable[Verdict]) -> "Tally":
        for name, passed, evidence in verdicts:
            if name.startswith("recall."):
                self.recalls[name].append(evidence)
                continue
            self.checks[name] += 1
            if not passed:
                self.violations[name].append(f"{where}: {evidence!s:.500}")
        return self

    def add(self, other: "Tally") -> None:
        self.checks.update(other.checks)
        for name, violations in other.violations.items():
            self.violations[name] += violations
        for name, recalls in other.recalls.items():
            self.recalls[name] += recalls


# The worker processes inherit it.
FORKED: Judge


def examine(number: int) -> Tally:
    return Tally().count(f"request {number}", FORKED.verdicts(FORKED.numbered[number]))


def examine_scan(path: Path) -> Tally:
    return Tally().count(path.name, FORKED.erasures.traces(path))


def assess(header: Json, records: list[Json], processes: int, scans: Sequence[Path] = ()) -> Tally:
    global FORKED
    FORKED = Judge(header, records)
    tally = Tally().count("the run", FORKED.overall())
    with multiprocessing.get_context("fork").Pool(processes) as pool:
        parts = pool.imap_unordered(examine, FORKED.numbered, 20), pool.imap_unordered(examine_scan, scans)
        for part in itertools.chain(*parts):
            tally.add(part)
    means = {name: statistics.mean(recalls) for name, recalls in tally.recalls.items()}
    tally.count(
        "the run", [("full.recall", mean >= LEAST_RECALL, (name, mean)) for name, mean in means.items()]
    )
    needed = NEEDED + FORKED.events.needed() + (NEEDED_OF_SCANS if scans else ())
    needed += tuple(name for load, names in NEEDED_OF_LOADS.items() if header[load] for name in names)
    return tally.count("the run", [("run.made_checks", tally.checks[name], name) for name in needed])


def outcome(record: Json) -> str:
    if record["status"] <= 0:
        return "no answer"
    error = record["answer"].get("error") if isinstance(record["answer"], dict) else None
    return f"{record['status']} {error['code']}" if error else str(record["status"])


def report(records: list[Json], tally: Tally) -> None:
    print(f"{len(records)} requests in {records[-1]['end'] - records[0]['start']:.0f} s")
    for kind in sorted({record["kind"] for record in records}):
        own = [record for record in records if record["kind"] == kind]
        ends = sorted(record["end"] for record in own if record["status"] == 200)
        gap = max((later - earlier for earlier, later in itertools.pairwise(ends)), default=0)
        print(f"  {kind:12} longest gap {gap:5.1f} s  {json.dumps(Counter(map(outcome, own)))}")
    for name, count in sorted(tally.checks.items()):
        violations = tally.violations.get(name, [])
        print(f"  {name:34} {count:9} {len(violations) or 'ok':>6}")
        for violation in violations[:SHOWN_VIOLATIONS]:
            print(f"      {violation}")
    for name, recalls in sorted(tally.recalls.items()):
        print(f"  {name}: mean {statistics.mean(recalls):.4f} of {len(recalls)}, least {min(recalls):.2f}")
    print(f"{tally.checks.total()} checks, {sum(map(len, tally.violations.values()))} violations")


def default_processes() -> int:
    return min(8, len(os.sched_getaffinity(0)))


def judge(history: Path, scans: Sequence[Path]) -> bool:
    """Prints the report, and says whether the history passes."""
    header, records = load(history)
    tally = assess(header, records, default_processes(), scans=scans)
    for outage in FORKED.events.outages:
        print(f"{outage['fault']}: service paused for {FORKED.events.pause(outage):.1f} s")
    report(records, tally)
    return not tally.violations


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path)
    parser.add_argument("scans", type=Path, nargs="*", help="what traces.py printed")
    options = parser.parse_args()
    raise SystemExit(not judge(options.history, options.scans))
