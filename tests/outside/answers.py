"""Checks of one answer's content against one possible state of the indexes."""

from collections.abc import Iterator

import numpy as np
import walled
from corpus import (
    BUSY_EVERY,
    DENSE_DIMS,
    DRAFTS,
    INDEXES,
    TOKEN_DIMS,
    Flags,
    Json,
    Scores,
    docket,
    number,
    unpacked,
    version_of,
)
from language import Texts
from listings import Matches
from model import State, Verdict
from seals import Seals

TOKEN_ERROR, BM25_ERROR = 0.02, 1e-4
# The bound in the internals' docs for a stored row and a query, which is ten times tighter than the promise.
DENSE_ERROR = 0.002


class View:
    """A search, page or document, under one possible state of each index."""

    def __init__(self, texts: Texts, record: Json, states: dict[str, State], seals: Seals) -> None:
        self.texts, self.pool, self.record, self.seals = texts, texts.pool, record, seals
        self.request, self.answer = record["request"], record["answer"]
        self.held = {index: state.held for index, state in states.items()}
        self.lowest = np.minimum.reduce(list(self.held.values()))
        self.deleted = np.maximum.reduce([state.deletes for state in states.values()])
        self.states = states

    def shown(self, doc: int, hit: Json) -> Iterator[Verdict]:
        revisions = {index: int(self.held[index][doc]) for index in INDEXES}
        yield "intersection.held", hit["revisions"] == revisions, (hit, revisions)
        yield "intersection.not_deleted", min(hit["revisions"].values()) > self.deleted[doc], hit
        yield from self.seals.shown(doc, hit)
        if walled.is_walled(self.record):
            yield "walls.shown", not walled.hides(self.record, hit), hit
        draft = int(self.states["keyword"].versions[doc]) % DRAFTS
        if draft:
            yield "stamps.hit", version_of(hit) % DRAFTS == draft, (hit, draft)
        content = self.pool.content("keyword", doc, hit["revisions"]["keyword"] * DRAFTS + draft)
        yield "saved.content", hit["fields"] == content["fields"], hit
        if self.request.get("snippets"):
            yield "saved.content", hit["snippet"]["text"] in content["text"], hit
        if self.record["kind"] == "get":
            yield "saved.content", hit["text"] == content["text"], doc

    def get(self) -> Iterator[Verdict]:
        yield from self.shown(self.record["doc"], self.answer)

    def page(self) -> Iterator[Verdict]:
        for hit in self.answer["hits"]:
            yield from self.shown(number(hit["id"]), hit)

    def search(
        self, statistics: tuple[Flags, Flags] | None, news: tuple[Flags, Flags] | None = None
    ) -> Iterator[Verdict]:
        """`statistics` has the documents that surely count in BM25's and those that may, from level 8 on.
        With `since`, `news` has the documents that are surely new and those that may be."""
        yield from self.page()
        pool, request, docs = self.pool, self.request, np.arange(len(self.lowest))
        places = {index: pool.place(docs, state.versions) for index, state in self.states.items()}
        meaning = self.texts.meaning(request.get("text", ""))
        matching = self.filtered(places["keyword"])
        if meaning.condition is not None:
            matching &= meaning.condition[places["keyword"]]
        is_level = np.maximum.reduce(list(self.held.values())) == self.lowest
        needs_level = request.get("same_revision") or walled.is_walled(self.record)
        wanted = matching & is_level if needs_level else matching
        present = wanted & (self.lowest > self.deleted)
        sure = present & (self.lowest > self.seals.may)
        possible = present & (self.lowest > self.seals.must) & ~self.seals.ruled
        may_have_moved, has_moved = walled.all_moves(
            pool, self.seals.model, self.record, self.states["keyword"]
        )
        if statistics:
            sure &= ~may_have_moved
            for hit in self.answer["hits"] if walled.is_walled(self.record) else ():
                yield "walls.moved", not has_moved[number(hit["id"])], hit
        if "text" in request:
            surely, possibly = statistics or (self.held["keyword"] > 0,) * 2
            texts = places["keyword"]
            least, most = (
                it[texts] for it in self.texts.bm25(meaning, texts[surely], texts[possibly & ~surely])
            )
            scores, errors = (least + most) / 2, (most - least) / 2 + most * BM25_ERROR
        counted = scores > 0 if "text" in request else wanted
        surely_new, possibly_new = news or (counted, counted)
        matches = Matches(
            pool, places["keyword"], sure & counted & surely_new, possible & counted & possibly_new
        )
        yield from matches.counts(request, self.answer)
        if news:
            yield from matches.news(self.answer)
        if "sort" in request:
            yield from matches.order(request, self.answer)
        if news or "sort" in request:
            return
        may_be_unscored, is_unscored = walled.unscored(
            pool, self.seals.model, self.record, self.states, by_hashes=statistics is not None
        )
        sure = sure & ~may_be_unscored
        for hit in self.answer["hits"] if walled.is_walled(self.record) else ():
            yield "walls.shown", not is_unscored[number(hit["id"])], hit
        if "text" not in request and len(self.answer["hits"]) < request["candidates"]:
            shown = [number(hit["id"]) for hit in self.answer["hits"]]
            for doc in np.flatnonzero(sure & (self.seals.ever > self.seals.may_delete)).tolist():
                is_released = self.lowest[doc] <= self.seals.ever[doc]
                yield "withheld.released" if is_released else "withheld.spares_later", doc in shown, doc
        rule = "citation" if meaning.only_in else "filter" if meaning.condition is None else "legal_syntax"
        for hit in self.answer["hits"]:
            doc = number(hit["id"])
            yield f"full.{rule}", wanted[doc], hit
            if "tokens" in request:
                best = (unpacked(request["tokens"], TOKEN_DIMS) @ pool.tokens[places["token"][doc]].T).max(
                    axis=1
                )
                error = abs(best.sum() - (hit["scores"]["token"] or 0))
                yield "commit.token", error <= TOKEN_ERROR * len(best), (hit, best.sum())
        if "text" in request:
            yield from self.stage("keyword", scores, errors, sure & (scores > 0))
            is_held = matching & (self.held["keyword"] > 0)
            is_counted = is_held & ~may_have_moved if statistics else is_held
            yield from self.left_out(np.where(is_counted, least, 0), np.where(is_held, most, 0))
        if "vector" in request:
            scores = (pool.vectors @ unpacked(request["vector"], DENSE_DIMS)[0])[places["dense"]]
            yield from self.stage("dense", scores, np.full(len(scores), DENSE_ERROR), sure)
        yield from ordering(request, self.answer["hits"])

    def filtered(self, places: Json) -> Flags:
        pool, tests, docs = self.pool, self.request.get("filter", {}), np.arange(len(places))
        passing = np.ones(len(places), bool)
        if walled.is_walled(self.record):
            passing &= walled.passing(pool, self.record["key"], places)
        if "court" in tests:
            passing &= np.isin(pool.courts, [int(court[1:]) for court in tests["court"]])[places]
        if "year" in tests:
            passing &= ((pool.years >= tests["year"]["gte"]) & (pool.years <= tests["year"]["lte"]))[places]
        if "busy" in tests:
            passing &= docs % BUSY_EVERY == 0
        if "docket" in tests:
            drafts = self.states["keyword"].versions % DRAFTS
            named = (int(value.split("-")[1]) for value in tests["docket"])
            named = (doc for doc in named if doc < len(docs))
            passing &= np.isin(docs, [doc for doc in named if docket(doc, drafts[doc]) in tests["docket"]])
        return passing

    def stage(self, name: str, scores: Scores, errors: Scores, sure: Flags) -> Iterator[Verdict]:
        hits, room = self.answer["hits"], self.request["candidates"]
        got = {number(hit["id"]): hit["scores"][name] for hit in hits if hit["scores"][name] is not None}
        for doc, score in got.items():
            yield f"commit.{name}", abs(score - scores[doc]) <= errors[doc], (doc, score, scores[doc])
        yield f"full.{name}_count", min(room, int(sure.sum())) <= len(got) <= room, (len(got), sure.sum())
        if sure.sum() > room:
            yield "full.cut_at", self.answer["cut_at"] == room, self.answer["cut_at"]
        if not got:
            return
        listed = list(got.values())
        passed_over = sure & (scores - errors > min(listed))
        passed_over[list(got)] = False
        if name == "keyword" or self.request["exact"]:
            yield f"full.{name}_best", not passed_over.any(), np.flatnonzero(passed_over)[:5]
        elif room == 100:
            # What was passed over displaces the worst of what was found. The mean is judged at the end.
            ranking = np.sort(np.concatenate([scores[passed_over], listed]))[::-1]
            recall = float(np.mean(np.array(listed) >= ranking[len(listed) - 1]))
            is_narrowed = sure.sum() < 0.5 * np.count_nonzero(self.lowest)
            kind = "walled" if walled.is_walled(self.record) else "filtered" if is_narrowed else "plain"
            yield f"recall.{kind}", True, recall

    def left_out(self, least: Scores, most: Scores) -> Iterator[Verdict]:
        """Counts the sure keyword candidates that one index alone holds back."""
        room = self.request["candidates"]
        floor = np.partition(most, -room - 1)[-room - 1] * (1 + 2 * BM25_ERROR)
        best = np.flatnonzero((least > floor) & self.seals.surely_public(self.states["keyword"]))
        for index, other in (("token", "dense"), ("dense", "token")):
            own, newest = self.held[index][best], self.held["keyword"][best]
            if walled.is_walled(self.record):
                awaited = best[(own != newest) & (self.held[other][best] == newest)]
            elif self.request.get("same_revision"):
                awaited = best[(own < newest) & (self.held[other][best] == newest)]
            else:
                awaited = best[(own == 0) & (self.held[other][best] > 0)]
            if len(awaited):
                counted = self.answer["stages"][index]["left_out"]
                yield "staleness.left_out", counted >= len(awaited), (index, counted, awaited)


def ordering(request: Json, hits: list[Json]) -> Iterator[Verdict]:
    scores = [hit["score"] for hit in hits]
    distinct = len({hit["id"] for hit in hits}) == len(hits)
    yield "full.order", distinct and scores == sorted(scores, reverse=True), scores
    if "tokens" in request or not ("text" in request and "vector" in request):
        stage = "token" if "tokens" in request else "keyword" if "text" in request else "dense"
        yield "full.order", scores == [hit["scores"][stage] for hit in hits], stage
        return
    for hit in hits:
        low = high = 0.0
        for stage in INDEXES[:2]:
            if (own := hit["scores"][stage]) is not None:
                others = [other["scores"][stage] for other in hits if other["scores"][stage] is not None]
                high += 1 / (61 + sum(score > own for score in others))
                low += 1 / (60 + sum(score >= own for score in others))
        yield "full.fusion", low - 1e-6 <= hit["score"] <= high + 1e-6, (hit, low, high)
