"""Checks of `total`, `facets`, `sort` and `since`, which cover every match."""

from collections.abc import Iterator

import numpy as np
from corpus import COURTS, Flags, Json, Numbers, Pool, number
from model import Verdict


class Matches:
    """`sure` has the documents that must count, and `possible` also those with a seal in flight."""

    def __init__(self, pool: Pool, places: Numbers, sure: Flags, possible: Flags) -> None:
        self.sure, self.possible = sure, possible
        self.codes = {"court": pool.courts[places], "year": pool.years[places]}

    def counts(self, request: Json, answer: Json) -> Iterator[Verdict]:
        if request.get("total"):
            bounds = int(self.sure.sum()), int(self.possible.sum())
            name = "listed.total_exact" if bounds[0] == bounds[1] else "listed.total"
            yield name, bounds[0] <= answer["total"] <= bounds[1], (answer["total"], bounds)
        for field in request.get("facets", []):
            codes = self.codes[field]
            least, most = (np.bincount(codes[docs], minlength=3000) for docs in (self.sure, self.possible))
            got, listed = np.zeros_like(least), answer["facets"][field]
            got[[int(value.removeprefix("c")) for value in listed]] = list(listed.values())
            passed = ((least <= got) & (got <= most)).all() and all(listed.values())
            yield "listed.facets", passed and not answer["facets_cut"], (field, listed)
            if request.get("total"):
                yield "listed.adds_up", got.sum() == answer["total"], (field, got.sum(), answer["total"])

    def news(self, answer: Json) -> Iterator[Verdict]:
        """All the pages of a search with `since`, joined."""
        docs = [number(hit["id"]) for hit in answer["hits"]]
        yield "since.once", len(set(docs)) == len(docs), docs
        yield "since.only_new", self.possible[docs].all(), [doc for doc in docs if not self.possible[doc]]
        missed = self.sure.copy()
        missed[docs] = False
        yield "since.complete", not missed.any(), np.flatnonzero(missed)[:5]

    def order(self, request: Json, answer: Json) -> Iterator[Verdict]:
        """The first page of a sorted search."""
        [(field, direction)] = request["sort"].items()
        keys = self.codes[field]
        if field == "court":
            keys = np.argsort(np.argsort([f"c{court}" for court in range(COURTS)]))[keys]
        keys = keys if direction == "asc" else -keys
        docs = [number(hit["id"]) for hit in answer["hits"]]
        is_sorted = (np.diff(keys[docs]) >= 0).all() and len(set(docs)) == len(docs)
        yield "listed.order", is_sorted and self.possible[docs].all(), docs
        is_last = not answer["cursor"]
        passed_over = self.sure.copy() if is_last or not docs else self.sure & (keys < keys[docs[-1]])
        passed_over[docs] = False
        is_full = is_last or len(docs) == request["limit"]
        yield "listed.complete", is_full and not passed_over.any(), np.flatnonzero(passed_over)[:5]
