"""Checks of one answer's content against one possible state of the indexes."""

import math
import operator
from collections.abc import Iterator
from functools import cached_property

from corpus import INDEXES, Content, Corpus, Json, unpack
from model import Model, State, deleted, held

# The check's name, whether it passed, and the evidence.
Verdict = tuple[str, bool, object]
VECTOR_ERROR = 0.02
EXACT_BM25_ERROR, FITTED_BM25_ERROR = 1e-4, 1e-3
CLOCK_SLACK_MS = 3


def dot(left: list[float], right: list[float]) -> float:
    return sum(map(operator.mul, left, right))


def close(left: list[float], right: list[float]) -> bool:
    return len(left) == len(right) and math.dist(left, right) <= VECTOR_ERROR


def fit_line(points: list[tuple[float, float]]) -> tuple[float, float] | None:
    """The line through the two points furthest apart, if they are far enough apart to fix it."""
    if not points or max(points)[0] - min(points)[0] < 1:
        return None
    (low_x, low_y), (high_x, high_y) = min(points), max(points)
    slope = (high_y - low_y) / (high_x - low_x)
    return low_y - slope * low_x, slope


class View:
    def __init__(
        self, model: Model, corpus: Corpus, alone: bool, record: Json, states: dict[str, State]
    ) -> None:
        self.model, self.corpus, self.alone, self.states = model, corpus, alone, states
        self.record, self.request, self.answer = record, record["request"], record["answer"]
        self.must_seal = model.seals_acknowledged.through(record["start"])
        self.may_seal = model.seals_sent.through(record["end"])

    def revisions(self, doc: str) -> dict[str, int | None]:
        return {index: held(state, doc) for index, state in self.states.items()}

    def deleted_in_view(self, doc: str) -> int:
        return max(deleted(state, doc) for state in self.states.values())

    def content(self, index: str, doc: str) -> Content:
        return self.corpus.content(doc, self.states[index][doc][0])

    def read(self) -> Iterator[Verdict]:
        index, entries = self.record["index"], self.answer["documents"]
        state = self.states[index]
        yield "saved.read", [entry["id"] for entry in entries] == self.request["ids"], "ids"
        for entry in entries:
            doc, revision = entry["id"], entry["revision"]
            expected = (held(state, doc), deleted(state, doc) or None)
            name = "saved.read_back" if self.record.get("final") else "saved.read"
            yield name, (revision, entry["deleted_revision"]) == expected, (doc, revision, expected)
            shown = bool(entry.keys() & {"text", "fields", "vector", "tokens"})
            if revision and revision <= deleted(self.must_seal, doc):
                yield "sealed.read", not shown, doc
            elif revision and (shown or revision > deleted(self.may_seal, doc)):
                yield "saved.content", shown and same_content(entry, self.corpus.content(doc, revision)), doc

    def get(self) -> Iterator[Verdict]:
        yield from self.shown(self.record["doc"], self.answer)
        content = self.corpus.content(self.record["doc"], self.answer["revisions"]["keyword"])
        yield "saved.content", same_content(self.answer, content), self.record["doc"]
        yield from self.missing()

    def shown(self, doc: str, hit: Json) -> Iterator[Verdict]:
        lowest = min(hit["revisions"].values())
        yield "intersection.held", hit["revisions"] == self.revisions(doc), (hit, self.revisions(doc))
        yield "intersection.not_deleted", lowest > self.deleted_in_view(doc), hit
        yield "sealed.shown", lowest > deleted(self.must_seal, doc), hit

    def missing(self) -> Iterator[Verdict]:
        for index, stage in self.answer["stages"].items():
            lacking = [
                self.model.first_put[other, doc]
                for doc in self.lacking(index)
                for other in INDEXES
                if doc in self.states[other]
            ]
            if lacking:
                yield "staleness.missing_since", stage["missing_since"] is not None, index
                age = (self.record["start"] - min(lacking)) * 1000
                yield "staleness.covers_missing", stage["staleness_ms"] >= age - CLOCK_SLACK_MS, (index, age)
        yield from self.missing_beyond_the_pins()

    def missing_beyond_the_pins(self) -> Iterator[Verdict]:
        """A document that no pinned view has yet is in no `missing_since`, but ages the whole answer."""
        stages = self.answer["stages"]
        unwatched = [self.states[index] for index in stages if stages[index]["source_time"] is None]
        times = [
            time
            for (_, doc), time in self.model.first_put.items()
            if time < self.record["start"]
            and any(doc not in state for state in unwatched)
            and not deleted(self.may_seal, doc)
        ]
        if times:
            age = (self.record["start"] - min(times)) * 1000
            staleness_ms = max(stage["staleness_ms"] for stage in stages.values())
            yield "staleness.covers_unpinned", staleness_ms >= age - CLOCK_SLACK_MS, (staleness_ms, age)

    def lacking(self, index: str) -> set[str]:
        """Documents, surely unsealed, that another pinned view holds and this one has never heard of."""
        unheard = set().union(*self.states.values()) - self.states[index].keys()
        return {doc for doc in unheard if not deleted(self.may_seal, doc)}

    def page(self) -> Iterator[Verdict]:
        for hit in self.answer["hits"]:
            yield from self.shown(hit["id"], hit)

    def search(self) -> Iterator[Verdict]:
        verdicts = list(self.page())
        yield from verdicts
        if not all(passed for name, passed, _ in verdicts if name == "intersection.held"):
            return
        yield from self.missing()
        for hit in self.answer["hits"]:
            doc, content = hit["id"], self.content("keyword", hit["id"])
            yield "full.filter", self.wanted(doc), doc
            snippet = hit.get("snippet", {"text": content.text})["text"]
            yield "saved.content", hit["fields"] == content.fields and snippet in content.text, hit
            if "tokens" in self.request:
                rows = self.content("token", doc).tokens
                score = sum(max(dot(unpack(query), row) for row in rows) for query in self.request["tokens"])
                error = abs(score - (hit["scores"]["token"] or 0))
                yield "commit.token", error <= VECTOR_ERROR * len(self.request["tokens"]), (hit, score)
        if "text" in self.request:
            yield from self.keyword()
        if "vector" in self.request:
            query = unpack(self.request["vector"])
            scores = {doc: dot(query, self.content("dense", doc).vector) for doc in self.possible}
            yield from self.gathered("dense", scores, lambda _: VECTOR_ERROR, self.request["exact"])
        yield from ordering(self.request, self.answer["hits"])

    def wanted(self, doc: str) -> bool:
        colours = self.request["filter"].get("outside_colour")
        if colours and self.content("keyword", doc).fields["outside_colour"] not in colours:
            return False
        return not self.request.get("same_revision") or len(set(self.revisions(doc).values())) == 1

    @cached_property
    def texts(self) -> dict[str, list[str]]:
        state = self.states["keyword"]
        return {doc: self.content("keyword", doc).text.split() for doc in state if held(state, doc)}

    @cached_property
    def possible(self) -> dict[str, bool]:
        """Each document that may be eligible, and whether it surely is."""
        found = {}
        for doc in self.texts:
            lowest = min(revision or 0 for revision in self.revisions(doc).values())
            if lowest > max(self.deleted_in_view(doc), deleted(self.must_seal, doc)) and self.wanted(doc):
                found[doc] = lowest > deleted(self.may_seal, doc)
        return found

    def keyword(self) -> Iterator[Verdict]:
        words = self.request["text"].split()
        matches = [doc for doc in self.possible if any(word in self.texts[doc] for word in words)]
        statistics = self.statistics(words) if matches else ({}, 1.0)
        if statistics is None:
            yield from self.gathered("keyword", dict.fromkeys(matches, 0.0), lambda _: math.inf, False)
        else:
            scores = {doc: bm25(self.texts[doc], words, *statistics) for doc in matches}
            share = EXACT_BM25_ERROR if self.alone else FITTED_BM25_ERROR
            yield from self.gathered("keyword", scores, lambda score: score * share, True)
        awaited = [
            doc
            for doc in self.lacking("token")
            if all(held(self.states[index], doc) for index in INDEXES[:2])
            and any(word in self.texts[doc] for word in words)
            and self.wanted(doc)
        ]
        matching = sum(any(word in text for word in words) for text in self.texts.values())
        if awaited and matching <= self.request["candidates"]:
            yield "staleness.left_out", self.answer["stages"]["token"]["left_out"] >= len(awaited), awaited

    def statistics(self, words: list[str]) -> tuple[dict[str, float], float] | None:
        """Each word's idf and the mean length. Beside other users they are fitted to two of the hits."""
        texts = self.texts.values()
        if self.alone:
            counts = {word: sum(word in text for text in texts) for word in words}
            idf = {word: math.log(1 + (len(texts) - df + 0.5) / (df + 0.5)) for word, df in counts.items()}
            return idf, sum(map(len, texts)) / len(texts)
        # For one word, (tf / score) / (tf + 0.3) is a straight line in length / (tf + 0.3).
        points = []
        for hit in self.answer["hits"]:
            text, score = self.texts[hit["id"]], hit["scores"]["keyword"]
            if score and (tf := text.count(words[0])):
                points.append((len(text) / (tf + 0.3), tf / score / (tf + 0.3)))
        line = fit_line(points)
        return ({words[0]: 1 / line[0]}, 0.9 * line[0] / line[1]) if line and all(line) else None

    def gathered(self, stage: str, scores: dict[str, float], error: Json, exact: bool) -> Iterator[Verdict]:
        got = {
            hit["id"]: hit["scores"][stage] for hit in self.answer["hits"] if hit["scores"][stage] is not None
        }
        for doc, score in got.items():
            if error(score) < math.inf or doc not in scores:
                passed = doc in scores and abs(score - scores[doc]) <= error(scores[doc])
                yield f"commit.{stage}", passed, (doc, score, scores.get(doc))
        sure = [doc for doc in scores if self.possible[doc]]
        room = self.request["candidates"]
        yield f"full.{stage}_count", min(room, len(sure)) <= len(got) <= room, (len(got), len(sure), room)
        if exact and got:
            floor = min(got.values())
            better = [doc for doc in sure if doc not in got and scores[doc] - error(scores[doc]) > floor]
            yield f"full.{stage}_best", not better, better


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


def bm25(text: list[str], words: list[str], idf: dict[str, float], mean_length: float) -> float:
    damping = 1.2 * (0.25 + 0.75 * len(text) / mean_length)
    return sum(idf[word] * text.count(word) / (text.count(word) + damping) for word in words)


def same_content(entry: Json, content: Content) -> bool:
    if "vector" in entry:
        return close(entry["vector"], content.vector)
    if "tokens" in entry:
        return len(entry["tokens"]) == len(content.tokens) and all(
            map(close, entry["tokens"], content.tokens)
        )
    return (entry.get("text"), entry.get("fields")) == (content.text, content.fields)
