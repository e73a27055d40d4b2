"""Shows that every check can fail: plants one kind of lie at a time in a short history that passes."""

import argparse
import itertools
import multiprocessing
import random
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from corpus import DRAFTS, INDEXES, VOLUMES, Json, name, number, version_of
from history import load
from judge import Judge, assess, default_processes

# Changes one record in place. Records that lack what it changes are left as they were.
Lie = Callable[[Json], object]
OLD = "2000-01-01T00:00:00.000Z"
# The history. Each lie is planted in a process of its own, which inherits these.
HEADER: Json = {}
NUMBERED: dict[int, Json] = {}


def in_answer(kind: str, **changes: Json) -> Lie:
    return lambda record: (
        record["kind"] == kind and record["status"] == 200 and record["answer"].update(changes)
    )


def in_stages(**changes: Json) -> Lie:
    return lambda record: [stage.update(changes) for stage in record["answer"]["stages"].values()]


def in_request(key: str, value: Json) -> Lie:
    return lambda record: key in record["request"] and record["request"].update({key: value})


def in_hits(change: Callable[[list[Json]], object], marked: str = "kind") -> Lie:
    return lambda record: marked in record and change(record["answer"]["hits"])


def in_rows(column: int, value: Json) -> Lie:
    return lambda record: [row.__setitem__(column, value) for row in record["answer"]["documents"]]


def in_text(old: str, new: str) -> Lie:
    return lambda record: record["request"].update(text=record["request"]["text"].replace(old, new))


def refused(marked: str, status: int, code: str) -> Lie:
    return lambda record: marked in record and record.update(status=status, answer={"error": {"code": code}})


def accepted(kind: str) -> Lie:
    return lambda record: record["kind"] == kind and record.update(status=200)


def scaled(stage: str, factor: float, marked: str = "kind") -> Lie:
    return in_hits(lambda hits: hits[1]["scores"].update({stage: hits[1]["scores"][stage] * factor}), marked)


def drop_best(stage: str) -> Lie:
    return in_hits(
        lambda hits: max(hits, key=lambda hit: hit["scores"][stage] or -1)["scores"].update({stage: None})
    )


def seal_everything(record: Json) -> None:
    """As if every batch had also deleted what it put, and the cluster had ignored that."""
    record["request"]["changes"] = [
        [doc, put, max(put, old), draft] for doc, put, old, draft in record["request"]["changes"]
    ]


def rule_more(record: Json) -> None:
    record["docs"] += [random.randrange(1, 900)] * (record["kind"] == "rule")


def tell_of_every_put(record: Json) -> None:
    record["answer"]["withheld"] = [{"id": name(row[0])} for row in record["request"]["changes"]]


def of_clerks(lie: Lie) -> Lie:
    """Tells the lie only in a request about one clerk's filing."""
    return lambda record: (
        len(record["request"].get("ids") or record["request"]["filter"]["docket"]) <= 2 and lie(record)
    )


def release_too_much(record: Json) -> None:
    """As if each whole release had been one of the next revision alone."""
    if record["finding"] == "whole":
        record.update(finding="public", revision=record["revision"] + 1)


def release_earlier_views(record: Json) -> None:
    """As if each release had come at a later commit, so that earlier views show what it released."""
    if record["kind"] == "settle" and record["finding"] != "sealed":
        record["answer"]["session"] = f"{2**40}.0.0"


def forget_lifts(record: Json) -> None:
    """As if a rule that stands had let a match through."""
    if record["kind"] == "lift":
        record["kind"] = "admin"


def keep_cited_hits(record: Json) -> None:
    as_before("cites")(record)
    record["answer"]["withheld"] = []


def ask_after_every_move(record: Json) -> None:
    """As if a walled search of early commits had come long after the run."""
    if record["key"] == "wes" and record["kind"] == "search":
        record.update(start=record["start"] + 3600, end=record["end"] + 3600)


def cite_another_page(record: Json) -> None:
    volume, page = record["request"]["text"].split(" U.S. ")
    record["request"]["text"] = f"{volume} U.S. {int(page) % VOLUMES + 1}"


def lower_dense_staleness(record: Json) -> None:
    record["answer"]["stages"]["dense"]["staleness_ms"] -= 200


def first_draft_wins(hits: list[Json]) -> None:
    for hit in hits:
        hit["fields"]["mark"] = f"mark-{number(hit['id'])}-{version_of(hit) // DRAFTS * DRAFTS}-end"


def read_drafts(marked: str, change: Callable[[int | None], int | None]) -> Lie:
    return lambda record: (
        marked in record and [row.append(change(row.pop())) for row in record["answer"]["documents"]]
    )


def as_before(note: str) -> Lie:
    """Gives the hits of the earlier answer that the note names, whatever has been sealed since."""
    return lambda record: record["answer"].update(hits=NUMBERED[record[note]]["answer"]["hits"])


def in_last_page(change: Callable[[list[Json]], object]) -> Lie:
    return lambda record: not record["answer"]["cursor"] and in_hits(change, "follows")(record)


def skip_commits(record: Json) -> None:
    """Each link is right by itself, but its `since` is later than the commits that the last one searched."""
    earlier = NUMBERED[record["follows"]]["follows"]
    record["follows"] = record["follows"] if earlier is None else earlier


def stall_without_zone(record: Json) -> None:
    """One surviving gateway answers no search for eleven seconds."""
    for event in HEADER["events"]:
        if (
            event["kind"] == "zone"
            and record["url"] == event["urls"][0]
            and 0 < record["end"] - event["start"] < 11
        ):
            refused("canary", 503, "unavailable")(record)


def lose_with_zone(record: Json) -> None:
    """As if each batch of a zone's last second had had one more put, which went with the zone."""
    if any(event["kind"] == "zone" and 0 < event["start"] - record["end"] < 1 for event in HEADER["events"]):
        record["request"]["changes"].append([1, 10**4, 0, 0])


ALL_MISSING = in_answer("missing", documents=[{"id": name(doc), "since": OLD} for doc in range(900)])
NUDGED = in_hits(lambda hits: hits[0].update(score=hits[0]["score"] + 1e-7), "repeats")
LIES: dict[str, Lie] = {
    "saved.read": in_rows(1, 0),
    "saved.read_back": in_rows(1, 0),
    "saved.content": in_answer("get", text="another text"),
    "saved.content, of a clerk's filing": of_clerks(in_rows(3, None)),
    "saved.new_commit": in_answer("write", commit=1),
    "saved.rejects": accepted("bad_write"),
    "saved.recovers": refused("final", 503, "unavailable"),
    "intersection.held": in_hits(
        lambda hits: hits[0]["revisions"].update(token=hits[0]["revisions"]["token"] + 1)
    ),
    "intersection.not_deleted": seal_everything,
    "commit.keyword": scaled("keyword", 1.0003),
    "commit.dense": scaled("dense", 1.02),
    "commit.token": scaled("token", 1.2),
    "commit.at": in_request("at", 1),
    "commit.one_time": in_answer("read", commit_time=OLD),
    "commit.time_order": in_answer("write", commit_time=OLD),
    "session.forward": in_request("session", ".".join([str(2**53)] * len(INDEXES))),
    "session.returned": in_answer("search", session="0.0.0"),
    "staleness.limit": in_request("max_staleness_ms", 1),
    "staleness.not_understated": in_stages(staleness_ms=0),
    "staleness.not_overstated": in_stages(staleness_ms=10**6),
    "staleness.covers_missing": in_stages(staleness_ms=0),
    "staleness.covers_untolerated": in_stages(staleness_ms=0),
    "staleness.covers_unpinned": in_stages(staleness_ms=0),
    "staleness.missing_since": in_stages(missing_since=None),
    "staleness.left_out": in_stages(left_out=0),
    "staleness.summary": in_answer("search", oldest_commit_time=OLD),
    "staleness.source_time": in_stages(source_time=OLD),
    "staleness.covers_source": lower_dense_staleness,
    "missing.only_missing": ALL_MISSING,
    "missing.complete": in_answer("missing", documents=[]),
    "missing.order": lambda record: record["kind"] == "missing" and record["answer"]["documents"].reverse(),
    "sealed.shown": seal_everything,
    "sealed.receipt": seal_everything,
    "sealed.rule": rule_more,
    "sealed.read": in_rows(3, 0),
    "sealed.looks_unknown": in_rows(2, 1),
    "sealed.missing": ALL_MISSING,
    "sealed.deletes_through": in_stages(deletes_through=1),
    "full.keyword_count": drop_best("keyword"),
    "full.keyword_best": drop_best("keyword"),
    "full.dense_count": drop_best("dense"),
    "full.dense_best": drop_best("dense"),
    "full.cut_at": in_answer("search", cut_at=None),
    "full.filter": lambda record: record["request"]["filter"].update(court=["c999"]),
    "full.legal_syntax": in_text(" AND ", " +2 "),
    "full.citation": cite_another_page,
    "full.found": refused("doc", 404, "not_found"),
    "full.order": in_hits(list.reverse),
    "full.tie_order": in_hits(list.reverse, "repeats"),
    "full.fusion": in_hits(lambda hits: hits[0].update(score=hits[0]["score"] + 0.001)),
    "full.recall": in_hits(lambda hits: hits.__delitem__(slice(30))),
    "listed.total": in_answer("search", total=10**6),
    "listed.total_exact": lambda record: record["answer"].update(total=record["answer"]["total"] + 1),
    "listed.facets": lambda record: record["answer"]["facets"]["court"].popitem(),
    "listed.adds_up": lambda record: record["answer"]["facets"]["year"].popitem(),
    "listed.order": in_hits(list.reverse),
    "listed.complete": in_hits(lambda hits: hits.pop(0)),
    "repeatable.identical": NUDGED,
    "repeatable.identical_approximate": NUDGED,
    "repeatable.bits": scaled("dense", 1 + 1e-7, "repeats"),
    "repeatable.less_sealed": in_hits(list.pop, "repeats"),
    "repeatable.pages": in_hits(list.pop, "whole"),
    "repeatable.hold": lambda record: "repeats" in record and refused("hold", 410, "view_expired")(record),
    "repeatable.retention": refused("repeats", 410, "view_expired"),
    "citable.hits": in_hits(list.pop, "cites"),
    "citable.request": in_answer("receipt", request={}),
    "citable.withheld": in_answer("receipt", withheld=[1]),
    "citable.altered": accepted("bad_receipt"),
    "holds.private": lambda record: [hold.update(owner="another") for hold in record["answer"]["holds"]],
    "holds.listed": in_answer("holds", holds=[]),
    "holds.release": accepted("bad_release"),
    "stamps.hit": in_hits(first_draft_wins),
    "stamps.read": read_drafts("final", lambda draft: draft and draft - 1),
    "stamps.late_copy": read_drafts("after_copy", lambda draft: draft and 0),
    "stamps.needed": lambda record: record["status"] == 409 and record["request"].update(stamp=1),
    "stamps.superseded": lambda record: record["answer"]["superseded"].clear(),
    "stamps.superseded, unchecked": in_answer("write", unchecked=[name(0)]),
    "withheld.shown": as_before("repeats"),
    "withheld.shown, before its release": release_earlier_views,
    "withheld.shown, under a standing rule": forget_lifts,
    "withheld.receipt": as_before("cites"),
    "withheld.cited_match": keep_cited_hits,
    "withheld.text": read_drafts("index", lambda draft: draft or 0),
    "withheld.vectors": read_drafts("index", lambda draft: draft or 0),
    "withheld.vectors, below a release": release_too_much,
    "withheld.released": of_clerks(in_hits(list.clear)),
    "withheld.spares_later": in_hits(list.clear),
    "withheld.told": in_answer("write", withheld=[], superseded=[], unchecked=[]),
    "withheld.told_truly": tell_of_every_put,
    "withheld.listed": in_answer("withheld", filings=[]),
    "withheld.settles_public": in_answer("settle", changed=["key"]),
    "withheld.settles_whole": in_answer("settle", changed=["key"]),
    "withheld.settles_sealed": in_answer("settle", changed=["key"]),
    "withheld.needs_revision": in_answer("settle", changed=[]),
    "since.complete": in_last_page(list.pop),
    "since.complete, over a gap": skip_commits,
    "since.once": in_last_page(lambda hits: hits.append(hits[0])),
    "since.only_new": as_before("follows"),
    "since.one_view": lambda record: record["previous"] and in_stages(commit=1)(record),
    "since.known": in_answer("since", warnings=[{"code": "unknown_since"}]),
    "zones.goes_on": stall_without_zone,
    "saved.read_back, after a lost zone": lose_with_zone,
    "split.ends": lambda _: [event.update(partitions=0) for event in HEADER["events"]],
    "split.repeat": NUDGED,
    "split.repeat_approximate": NUDGED,
    "split.cursor": in_hits(list.pop, "whole"),
    "split.receipt": in_hits(list.pop, "cites"),
    "split.since": in_last_page(list.pop),
    "upgrade.waits": lambda _: [event.update(is_refused=False) for event in HEADER["events"]],
    "upgrade.ends": lambda _: [event.update(level=0) for event in HEADER["events"]],
    "upgrade.cursor": lambda _: [event.update(end=0) for event in HEADER["events"]],
    "upgrade.answered": refused("repeats", 503, "unavailable"),
    "upgrade.answered_late": lambda _: [event.update(answered_again=[]) for event in HEADER["events"]],
    "upgrade.warning": lambda _: [event.update(start=10**12) for event in HEADER["events"]],
    "upgrade.receipt": in_hits(list.pop, "cites"),
    "upgrade.since": in_last_page(list.pop),
    "erased.only_sealed": in_rows(2, 10**6),
    "erased.finishes": in_answer("erasure", phase="cleaning"),
    "walls.shown": lambda record: record.update(key="wes") if record["kind"] == "search" else None,
    "walls.moved": ask_after_every_move,
    "walls.read": lambda record: record["key"] == "wal" and record.update(key="wes"),
    "sealed.looks_unknown, behind a wall": lambda record: record["key"] == "wal" and in_rows(1, 0)(record),
    "full.found, behind a wall": lambda record: (
        record["key"] == "wal" and refused("doc", 404, "not_found")(record)
    ),
    "walls.receipt": keep_cited_hits,
    "errors.code": refused("repeats", 500, "internal"),
    "run.made_checks": refused("cites", 503, "unavailable"),
}
# These judge the sum of many answers.
TALLIED = ("full.recall", "run.made_checks")


def check_of(lie: str) -> str:
    return lie.split(",")[0]


def plant(lie: str) -> None:
    """Exits with 0 if the lie's check then fails."""
    check, records = check_of(lie), list(NUMBERED.values())
    for record in records:
        with suppress(AttributeError, LookupError, TypeError, ValueError):
            LIES[lie](record)
    if check in TALLIED:
        raise SystemExit(check not in assess(HEADER, records, 2).violations)
    judge = Judge(HEADER, records)
    answers = (judge.verdicts(record) for record in random.sample(records, len(records)))
    verdicts = itertools.chain(judge.overall(), itertools.chain.from_iterable(answers))
    raise SystemExit(all(passed for name, passed, _ in verdicts if name == check))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path, help="a minute or two of drive.py, with 2,000 documents")
    parser.add_argument("--only", default="", help="how the names of the checks to prove begin")
    options = parser.parse_args()
    header, records = load(options.history)
    honest = assess(header, records, default_processes())
    if honest.violations:
        raise SystemExit("this history fails already; give one that passes")
    HEADER.update(header)
    NUMBERED.update((record["n"], record) for record in records)
    made = {check for check in honest.checks if check.startswith(options.only)}
    missed = sorted(made - LIES.keys())
    lies = [lie for lie in LIES if check_of(lie) in made]
    for first in range(0, len(lies), default_processes()):
        group = lies[first : first + default_processes()]
        trials = {
            lie: multiprocessing.get_context("fork").Process(target=plant, args=(lie,)) for lie in group
        }
        for trial in trials.values():
            trial.start()
        for lie, trial in trials.items():
            trial.join()
            print(f"{lie:38} {'MISSED' if trial.exitcode else 'caught'}", flush=True)
            missed += [lie] if trial.exitcode else []
    if missed or not lies:
        raise SystemExit(f"not shown to fail: {', '.join(missed) or 'any check'}")
    print(f"{len(lies)} lies planted, and all caught")


if __name__ == "__main__":
    main()
