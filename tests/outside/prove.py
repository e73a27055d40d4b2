"""Shows that every check can fail: plants one kind of lie at a time in a short history that passes."""

import argparse
import copy
import random
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from corpus import INDEXES, Json
from history import load
from judge import Judge
from judge_large import LargeJudge

# Changes one record in place. Records that lack what it changes are left as they were.
Lie = Callable[[Json], object]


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


def refused(marked: str, status: int, code: str) -> Lie:
    return lambda record: marked in record and record.update(status=status, answer={"error": {"code": code}})


def scaled(stage: str, factor: float) -> Lie:
    return in_hits(lambda hits: hits[1]["scores"].update({stage: hits[1]["scores"][stage] * factor}))


def roll_back(record: Json) -> None:
    next(entry for entry in record["answer"]["documents"] if entry["revision"])["revision"] -= 1


def seal_everything(record: Json) -> None:
    """As if every acknowledged batch had also deleted what it put, and the cluster had ignored that."""
    record["request"]["ops"] += [op | {"op": "delete"} for op in record["request"]["ops"]]


def drop_best(stage: str) -> Lie:
    def change(hits: list[Json]) -> None:
        max(hits, key=lambda hit: hit["scores"][stage] or -1)["scores"][stage] = None

    return in_hits(change)


def outside_filter(record: Json) -> None:
    record["request"]["filter"]["outside_colour"] = ["no colour"]


OLD = "2000-01-01T00:00:00.000Z"
LIES: dict[str, Lie] = {
    "saved.read": roll_back,
    "saved.read_back": roll_back,
    "saved.content": in_answer("get", text="another text"),
    "saved.new_commit": in_answer("write", commit=1),
    "saved.rejects": lambda record: record["kind"] == "bad_write" and record.update(status=200),
    "saved.recovers": refused("final", 503, "unavailable"),
    "intersection.held": in_hits(
        lambda hits: hits[0]["revisions"].update(token=hits[0]["revisions"]["token"] + 1)
    ),
    "intersection.not_deleted": seal_everything,
    "commit.keyword": scaled("keyword", 1.003),
    "commit.dense": scaled("dense", 1.2),
    "commit.token": scaled("token", 1.2),
    "commit.at": in_request("at", 1),
    "commit.one_time": in_answer("read", commit_time=OLD),
    "commit.time_order": in_answer("write", commit_time=OLD),
    "session.forward": in_request("session", ".".join(["999999999"] * len(INDEXES))),
    "session.returned": in_answer("search", session="0.0.0"),
    "staleness.limit": in_request("max_staleness_ms", 1),
    "staleness.not_understated": in_stages(staleness_ms=0),
    "staleness.covers_missing": in_stages(staleness_ms=0, source_time=None),
    "staleness.covers_unpinned": in_stages(staleness_ms=0, source_time=None),
    "staleness.missing_since": in_stages(missing_since=None),
    "staleness.left_out": in_stages(left_out=0),
    "staleness.summary": in_answer("search", oldest_commit_time=OLD),
    "sealed.shown": seal_everything,
    "sealed.read": seal_everything,
    "sealed.deletes_through": in_stages(deletes_through=1),
    "full.keyword_count": drop_best("keyword"),
    "full.keyword_best": drop_best("keyword"),
    "full.dense_count": drop_best("dense"),
    "full.dense_best": drop_best("dense"),
    "full.filter": outside_filter,
    "full.found": refused("doc", 404, "not_found"),
    "full.order": in_hits(list.reverse),
    "full.fusion": in_hits(lambda hits: hits[0].update(score=hits[0]["score"] + 0.001)),
    "repeatable.identical": in_hits(lambda hits: hits[0].update(score=hits[0]["score"] + 1e-7), "repeats"),
    "repeatable.less_sealed": in_hits(list.pop, "repeats"),
    "repeatable.pages": in_hits(list.pop, "whole"),
    "repeatable.hold": refused("hold", 410, "view_expired"),
    "repeatable.retention": refused("repeats", 410, "view_expired"),
    "errors.code": refused("repeats", 500, "internal"),
}
# The large run's own checks. It shares the rest, or proves them with the same lies.
LARGE_LIES: dict[str, Lie] = {
    **{name: LIES[name] for name in LIES if name.startswith(("commit.", "session.", "repeatable.ident"))},
    **{name: LIES[name] for name in LIES if name.endswith(("_count", "_best", ".held", ".fusion"))},
    "saved.read": lambda record: record["answer"]["documents"][0].__setitem__(0, 1),
    "saved.read_back": lambda record: record["answer"]["documents"][0].__setitem__(0, 0),
    "saved.content": in_hits(lambda hits: hits[0]["fields"].update(year=0)),
    "intersection.not_deleted": in_hits(lambda hits: hits[0].update(id=f"large-{random.randrange(900)}")),
    "sealed.shown": in_hits(lambda hits: hits[0].update(id=f"large-{random.randrange(900)}")),
    "sealed.read": lambda record: [row.__setitem__(2, True) for row in record["answer"]["documents"]],
    "sealed.missing": in_answer(
        "missing", documents=[{"id": f"large-{n}", "since": OLD} for n in range(900)]
    ),
    "missing.only_missing": in_answer(
        "missing", documents=[{"id": f"large-{n}", "since": OLD} for n in range(900)]
    ),
    "missing.complete": in_answer("missing", documents=[]),
    "missing.order": lambda record: record["kind"] == "missing" and record["answer"]["documents"].reverse(),
    "full.filter": lambda record: record["request"]["filter"].update(court=["c999"]),
    "full.legal_syntax": lambda record: record["request"].update(
        text=record["request"]["text"].replace(" /3 ", " +2 ")
    ),
    "full.recall": in_hits(lambda hits: hits.__delitem__(slice(30))),
    "full.tie_order": in_hits(list.reverse, "repeats"),
    "repeatable.less_sealed": LIES["repeatable.less_sealed"],
    "repeatable.identical_approximate": LIES["repeatable.identical"],
    "repeatable.bits": in_hits(
        lambda hits: hits[0]["scores"].update(dense=hits[0]["scores"]["dense"] + 1e-7), "repeats"
    ),
    "staleness.source_time": in_stages(source_time=OLD),
    "staleness.covers_source": lambda record: record["answer"]["stages"]["dense"].update(
        staleness_ms=record["answer"]["stages"]["dense"]["staleness_ms"] - 200
    ),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path, help="about 20 s of drive.py, or 90 s of a slow drive_large.py")
    header, records = load(parser.parse_args().history)
    is_large = "shape" in header
    judge, lies = (LargeJudge, LARGE_LIES) if is_large else (Judge, LIES)
    honest = judge(header, records).run()
    if honest.violations:
        raise SystemExit("this history fails already; give one that passes")
    missed = sorted(honest.checks.keys() - LIES.keys() - lies.keys())
    for name, lie in lies.items():
        planted = copy.deepcopy(records)
        for record in planted:
            with suppress(AttributeError, LookupError, StopIteration, TypeError, ValueError):
                lie(record)
        caught = len(judge(header, planted).run().violations[name])
        print(f"{name:32} {caught:6} caught", flush=True)
        if not caught:
            missed.append(name)
    raise SystemExit(f"not shown to fail: {', '.join(missed)}" if missed else 0)


if __name__ == "__main__":
    main()
