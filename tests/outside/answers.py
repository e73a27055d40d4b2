"""Checks of one answer's content against one possible state of the indexes."""

from collections.abc import Iterator

import numpy as np
from corpus import BUSY_EVERY, DENSE_DIMS, INDEXES, TOKEN_DIMS, Flags, Json, Scores, number, unpacked
from language import Texts
from listings import Matches
from model import FOREVER, Seals, State, Verdict

TOKEN_ERROR, BM25_ERROR = 0.02, 1e-4
# The bound in the internals' docs for a stored row and a query, which is ten times tighter than the promise.
DENSE_ERROR = 0.002


def read(record: Json, state: State, seals: Seals) -> Iterator[Verdict]:
    name, rows = "saved.read_back" if record.get("final") else "saved.read", record["answer"]["documents"]
    yield name, [row[0] for row in rows] == record["request"]["ids"], "ids"
    for id_, revision, deleted, is_right in rows:
        doc = number(id_)
        held = int(state.held[doc])
        if record.get("key"):
            allowed = {0} if held <= seals.must[doc] else {0, held} if held <= seals.may[doc] else {held}
            yield "sealed.looks_unknown", revision in allowed and not deleted, (doc, revision, deleted)
        else:
            passed = (revision, min(deleted, FOREVER)) == (held, state.deletes[doc])
            # A rule's sweep also deletes the vectors of what it seals, unless their index is slow to answer.
            if record["index"] != "keyword" and seals.may_be_swept[doc]:
                passed |= (revision, min(deleted, FOREVER)) == (0, FOREVER)
            yield name, passed, (doc, revision, deleted, held, state.deletes[doc])
        if revision <= seals.must[doc]:
            yield "sealed.read", is_right is None, doc
        elif is_right is not None or revision > seals.may[doc]:
            yield "saved.content", is_right, doc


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
        yield from self.seals.shown(doc, hit["revisions"])
        content = self.pool.content("keyword", doc, hit["revisions"]["keyword"])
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

    def search(self) -> Iterator[Verdict]:
        yield from self.page()
        pool, request, docs = self.pool, self.request, np.arange(len(self.lowest))
        places = {index: pool.place(docs, held) for index, held in self.held.items()}
        meaning = self.texts.meaning(request.get("text", ""))
        matching = self.filtered(places["keyword"])
        if meaning.condition is not None:
            matching &= meaning.condition[places["keyword"]]
        is_level = np.maximum.reduce(list(self.held.values())) == self.lowest
        wanted = matching & is_level if request.get("same_revision") else matching
        sure = wanted & (self.lowest > self.deleted) & (self.lowest > self.seals.may)
        if "text" in request:
            scores = self.texts.bm25(meaning, places["keyword"][self.held["keyword"] > 0])[places["keyword"]]
        counted = scores > 0 if "text" in request else wanted
        possible = wanted & (self.lowest > self.deleted) & (self.lowest > self.seals.must) & ~self.seals.ruled
        matches = Matches(pool, places["keyword"], sure & counted, possible & counted)
        yield from matches.counts(request, self.answer)
        if "sort" in request:
            yield from matches.order(request, self.answer)
            return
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
            yield from self.stage("keyword", scores, scores * BM25_ERROR, sure & (scores > 0))
            yield from self.left_out(np.where(matching & (self.held["keyword"] > 0), scores, 0))
        if "vector" in request:
            scores = (pool.vectors @ unpacked(request["vector"], DENSE_DIMS)[0])[places["dense"]]
            yield from self.stage("dense", scores, np.full(len(scores), DENSE_ERROR), sure)
        yield from ordering(request, self.answer["hits"])

    def filtered(self, places: Json) -> Flags:
        pool, tests, docs = self.pool, self.request.get("filter", {}), np.arange(len(places))
        passing = np.ones(len(places), bool)
        if "court" in tests:
            passing &= np.isin(pool.courts, [int(court[1:]) for court in tests["court"]])[places]
        if "year" in tests:
            passing &= ((pool.years >= tests["year"]["gte"]) & (pool.years <= tests["year"]["lte"]))[places]
        if "busy" in tests:
            passing &= docs % BUSY_EVERY == 0
        if "docket" in tests:
            passing &= np.isin(docs, [int(docket.removeprefix("26-")) for docket in tests["docket"]])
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
            yield "recall.filtered" if is_narrowed else "recall.plain", True, recall

    def left_out(self, scores: Scores) -> Iterator[Verdict]:
        """Counts the sure keyword candidates that one index alone holds back."""
        room = self.request["candidates"]
        floor = np.partition(scores, -room - 1)[-room - 1] * (1 + 2 * BM25_ERROR)
        best = np.flatnonzero((scores > floor) & (self.seals.may == 0))
        for index, other in (("token", "dense"), ("dense", "token")):
            own, newest = self.held[index][best], self.held["keyword"][best]
            if self.request.get("same_revision"):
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
