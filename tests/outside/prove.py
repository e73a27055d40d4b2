"""Shows that every check can fail: plants one kind of lie at a time in a short history that passes."""

import argparse
import copy
import random
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from corpus import INDEXES, VOLUMES, Json, name
from history import load
from judge import assess, default_processes

# Changes one record in place. Records that lack what it changes are left as they were.
Lie = Callable[[Json], object]
OLD = "2000-01-01T00:00:00.000Z"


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
        [doc, put, max(put, old)] for doc, put, old in record["request"]["changes"]
    ]


def rule_more(record: Json) -> None:
    record["docs"] += [random.randrange(1, 900)] * (record["kind"] == "rule")


def cite_another_page(record: Json) -> None:
    volume, page = record["request"]["text"].split(" U.S. ")
    record["request"]["text"] = f"{volume} U.S. {int(page) % VOLUMES + 1}"


def lower_dense_staleness(record: Json) -> None:
    record["answer"]["stages"]["dense"]["staleness_ms"] -= 200


ALL_MISSING = in_answer("missing", documents=[{"id": name(doc), "since": OLD} for doc in range(900)])
NUDGED = in_hits(lambda hits: hits[0].update(score=hits[0]["score"] + 1e-7), "repeats")
LIES: dict[str, Lie] = {
    "saved.read": in_rows(1, 0),
    "saved.read_back": in_rows(1, 0),
    "saved.content": in_answer("get", text="another text"),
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
    "session.forward": in_request("session", ".".join(["999999999"] * len(INDEXES))),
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
    "sealed.read": in_rows(3, True),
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
    "errors.code": refused("repeats", 500, "internal"),
    "run.made_checks": refused("cites", 503, "unavailable"),
}


# Only a history with an erasure can show these.
ERASURE_LIES: dict[str, Lie] = {
    "erased.only_sealed": in_rows(2, 10**6),
    "erased.finishes": in_answer("erasure", phase="cleaning"),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path, help="about a minute of drive.py, with 2,000 documents")
    header, records = load(parser.parse_args().history)
    honest = assess(header, records, default_processes())
    if honest.violations:
        raise SystemExit("this history fails already; give one that passes")
    lies = LIES | (ERASURE_LIES if "erased.finishes" in honest.checks else {})
    missed = sorted(honest.checks.keys() - lies.keys())
    for check, lie in lies.items():
        planted = copy.deepcopy(records)
        for record in planted:
            with suppress(AttributeError, LookupError, TypeError, ValueError):
                lie(record)
        is_caught = check in assess(header, planted, default_processes(), until=check).violations
        print(f"{check:34} {'caught' if is_caught else 'MISSED'}", flush=True)
        if not is_caught:
            missed.append(check)
    raise SystemExit(f"not shown to fail: {', '.join(missed)}" if missed else 0)


if __name__ == "__main__":
    main()
