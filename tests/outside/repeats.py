"""Checks of an answer against an earlier one: repeats, pages and receipts."""

from collections.abc import Callable, Iterator

import walled
from corpus import Json, number, version_of
from events import may_differ
from model import Verdict
from seals import Seals

# Whether a hit may have moved behind the wall, and whether it surely has.
Moves = Callable[[Json], tuple[bool, bool]]


def maybe_sealed(hit: Json, seals: Seals) -> bool:
    return seals.may_cover(number(hit["id"]), hit)


def comparable(*records: Json) -> list[list[Json]]:
    """Each answer's hits. The next level scores this corpus alike, but may choose other snippets."""
    dropped = {"snippet": None} if len(set(map(may_differ, records))) > 1 else {}
    return [[hit | dropped for hit in record["answer"]["hits"]] for record in records]


def repeat(first: Json, record: Json, seals: Seals, moves: Moves) -> Iterator[Verdict]:
    """Hits are all the candidates, so if none of them was hidden meanwhile, no bit may differ."""
    before, now = comparable(first, record)
    if not any(maybe_sealed(hit, seals) or moves(hit)[0] for hit in before + now):
        kind = "identical_approximate" if record["request"].get("exact") is False else "identical"
        yield f"repeatable.{kind}", before == now, first["n"]
    scores = {hit["id"]: hit["scores"] for hit in now}
    for hit in before:
        # A filing that has come back from behind the wall may take its place.
        may_be_gone = maybe_sealed(hit, seals) or moves(hit)[0] or any(moves(it)[0] for it in now)
        yield "repeatable.less_sealed", hit["id"] in scores or may_be_gone, (hit, first["n"])
        if hit["id"] in scores:
            same = all(score in (None, scores[hit["id"]][stage]) for stage, score in hit["scores"].items())
            yield "repeatable.bits", same, (hit, first["n"])


def paging(whole: Json, pages: list[Json], at_first: Seals, at_last: Seals) -> Iterator[Verdict]:
    """The pages together are the whole ranking, less what has been sealed since the first page."""
    ranking, *parts = comparable(whole, *pages)
    hits = [hit for part in parts for hit in part]
    if not any(maybe_sealed(hit, at_first) for hit in ranking + hits):
        expected = [hit for hit in ranking if hit in hits or not maybe_sealed(hit, at_last)]
        if "sort" in whole["request"] and (whole["answer"]["cursor"] or pages[-1]["answer"]["cursor"]):
            # A sorted list has no cut, so only the part that both reached can be compared.
            hits, expected = (
                hits[: len(expected)],
                expected[: len(hits)] if pages[-1]["answer"]["cursor"] else expected,
            )
        yield "repeatable.pages", hits == expected, whole["n"]


def receipt(cited: Json, record: Json, seals: Seals, moves: Moves) -> Iterator[Verdict]:
    answer, ranked = record["answer"], list(enumerate(cited["answer"]["hits"], 1))
    kept = [hit for rank, hit in ranked if rank not in answer["withheld"]]
    yield "citable.hits", answer["hits"] == kept, cited["n"]
    hidden = {"left_out": None} if walled.is_walled(record) else {}
    stages = {index: stage | hidden for index, stage in cited["answer"]["stages"].items()}
    passed = (answer["request"], answer["stages"]) == (cited["request"], stages)
    yield "citable.request", passed, cited["n"]
    least = seals.model.saved["keyword"].through(seals.keyword_commits()[0]).versions
    most = seals.model.received["keyword"].through(record["end"]).versions
    for rank, hit in ranked:
        doc, version, is_withheld = number(hit["id"]), version_of(hit), rank in answer["withheld"]
        rules = [it.made for it in seals.rules_over(doc, hit) if cited["start"] < it.made.acknowledged]
        may_have_moved, has_moved = moves(hit)
        if walled.hides(record, hit) or has_moved:
            yield "walls.receipt", is_withheld, (rank, cited["n"])
        elif is_withheld and not may_have_moved:
            may_match = version < most[doc] and any(it.sent < record["end"] for it in rules)
            yield "citable.withheld", maybe_sealed(hit, seals) or may_match, (rank, cited["n"])
        # A whole release answers the rules that came before it.
        wholes = (it.call for it in seals.model.settlements if (it.doc, it.finding) == (doc, "whole"))
        released = max((it.acknowledged for it in wholes if it.sent < record["end"]), default=0)
        if version < least[doc] and any(
            max(cited["end"], released) < it.sent and it.acknowledged < record["start"] for it in rules
        ):
            yield "withheld.cited_match", is_withheld, (rank, cited["n"])
    for hit in answer["hits"]:
        for name, passed, evidence in seals.shown(number(hit["id"]), hit):
            yield f"{name.split('.')[0]}.receipt", passed, evidence
