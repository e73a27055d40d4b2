"""Scores every document of a large run for one search, and compares an answer with that."""

import math
import re
from collections.abc import Iterator
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from answers import EXACT_BM25_ERROR, VECTOR_ERROR, Verdict, ordering
from corpus import INDEXES, Json
from stream import DENSE_DIMS, POOL, PREFIX, TOKEN_DIMS, Flags, Numbers, Pool, Scores, unpacked, variant

# The docs' bound for a stored row and a query, which is ten times tighter than the contract's.
DENSE_ERROR = 0.002


@dataclass(frozen=True)
class Holdings:
    """An index at a commit: each document's highest put and delete, and each writer's last batch."""

    puts: Numbers
    deletes: Numbers
    last_batches: list[Json]

    def held(self) -> Numbers:
        return np.where(self.puts > self.deletes, self.puts, 0)


class Texts:
    """The query language, over the pool's contents."""

    def __init__(self, pool: Pool) -> None:
        self.pool = pool
        self.order = np.argsort(pool.words, kind="stable")
        self.bounds = np.searchsorted(pool.words[self.order], np.arange(len(pool.names) + 1))
        self.counts = lru_cache(200)(self._counts)

    def places(self, term: str) -> Numbers:
        if term.endswith("!"):
            words = [number for number, name in enumerate(self.pool.names) if name.startswith(term[:-1])]
        else:
            words = [int(term[1:])]
        return np.concatenate([self.order[self.bounds[word] : self.bounds[word + 1]] for word in words])

    def _counts(self, term: str) -> tuple[Numbers, Numbers]:
        return np.unique(self.pool.owners[self.places(term)], return_counts=True)

    def having(self, term: str) -> Flags:
        return flagged(self.counts(term)[0])

    def near(self, left: str, right: str, offsets: list[int]) -> Flags:
        pool, places, found = self.pool, self.places(left), []
        for offset in offsets:
            here = places[(places + offset >= 0) & (places + offset < len(pool.words))]
            same_text = pool.owners[here] == pool.owners[here + offset]
            found.append(pool.owners[here[same_text & (pool.words[here + offset] == int(right[1:]))]])
        return flagged(np.concatenate(found))

    def meaning(self, text: str) -> tuple[list[str], Flags | None]:
        """The terms that score, and the contents that satisfy the query's condition, if it has one."""
        terms = re.findall(r"w\d+!?", text)
        if '"' in text:
            return terms, self.near(terms[0], terms[1], [1])
        if " AND " in text:
            return terms, self.having(terms[0]) & self.having(terms[1])
        if " NOT " in text:
            return terms[:2], (self.having(terms[0]) | self.having(terms[1])) & ~self.having(terms[2])
        if " /3 " in text:
            return terms, self.near(terms[0], terms[1], [-3, -2, -1, 1, 2, 3])
        if " +2 " in text:
            return terms, self.near(terms[0], terms[1], [1, 2])
        return terms, None

    def bm25(self, terms: list[str], held: Numbers, others: tuple[int, int]) -> Scores:
        """Each content's score. `others` is the number and total length of documents outside the run."""
        copies = np.bincount(variant(held[held > 0]), minlength=POOL)
        documents = copies.sum() + others[0]
        mean_length = (copies @ self.pool.lengths + others[1]) / documents
        scores = np.zeros(POOL)
        for term in terms:
            owners, tf = self.counts(term)
            df = copies[owners].sum()
            damping = 1.2 * (0.25 + 0.75 * self.pool.lengths[owners] / mean_length)
            scores[owners] += math.log(1 + (documents - df + 0.5) / (df + 0.5)) * tf / (tf + damping)
        return scores


def flagged(places: Numbers) -> Flags:
    flags = np.zeros(POOL, bool)
    flags[places] = True
    return flags


def own_hits(record: Json) -> dict[int, Json]:
    hits = record["answer"]["hits"]
    return {int(hit["id"].removeprefix(PREFIX)): hit for hit in hits if hit["id"].startswith(PREFIX)}


class Search:
    """One answer, under one possible state of each index. `seals` are those certain and those possible."""

    def __init__(
        self, texts: Texts, record: Json, views: dict[str, Holdings], seals: tuple[Numbers, Numbers]
    ) -> None:
        self.texts, self.pool, self.record, self.request = texts, texts.pool, record, record["request"]
        self.hits = own_hits(record)
        self.held = {index: view.held() for index, view in views.items()}
        self.lowest = np.minimum.reduce(list(self.held.values()))
        self.in_view = self.lowest > np.maximum.reduce([view.deletes for view in views.values()])
        self.unsealed = self.lowest > seals[0]
        self.terms, self.condition = texts.meaning(self.request.get("text", ""))
        self.contents = variant(self.held["keyword"])
        self.wanted = self.filtered()
        self.sure = self.in_view & self.wanted & (self.lowest > seals[1])

    def filtered(self) -> Flags:
        passing = np.ones(POOL, bool) if self.condition is None else self.condition.copy()
        tests = self.request.get("filter", {})
        if "court" in tests:
            passing &= np.isin(self.pool.courts, [int(court[1:]) for court in tests["court"]])
        if "year" in tests:
            passing &= (self.pool.years >= tests["year"]["gte"]) & (self.pool.years <= tests["year"]["lte"])
        wanted = passing[self.contents]
        if self.request.get("same_revision"):
            wanted &= np.maximum.reduce(list(self.held.values())) == self.lowest
        return wanted

    def verdicts(self, others: tuple[int, int]) -> Iterator[Verdict]:
        for doc, hit in self.hits.items():
            revisions = {index: int(self.held[index][doc]) for index in INDEXES}
            yield "intersection.held", hit["revisions"] == revisions, (hit, revisions)
            yield "intersection.not_deleted", self.in_view[doc], hit
            yield "sealed.shown", self.unsealed[doc], hit
            yield "full.filter" if self.condition is None else "full.legal_syntax", self.wanted[doc], hit
            yield "saved.content", hit["fields"] == self.pool.fields(self.contents[doc]), hit
            if "tokens" in self.request:
                rows, queries = self.pool.tokens[variant(revisions["token"])], self.request["tokens"]
                best = (unpacked(queries, TOKEN_DIMS) @ rows.T).max(axis=1)
                error = abs(best.sum() - hit["scores"]["token"])
                yield "commit.token", error <= VECTOR_ERROR * len(best), (hit, best.sum())
        if "text" in self.request:
            scores = self.texts.bm25(self.terms, self.held["keyword"], others)[self.contents]
            yield from self.stage("keyword", scores, scores * EXACT_BM25_ERROR, self.sure & (scores > 0))
        if "vector" in self.request:
            query = unpacked(self.request["vector"], DENSE_DIMS)[0]
            scores = (self.pool.vectors @ query)[variant(self.held["dense"])]
            yield from self.stage("dense", scores, np.full(len(scores), DENSE_ERROR), self.sure)
        yield from ordering(self.request, self.record["answer"]["hits"])

    def stage(self, name: str, scores: Scores, errors: Scores, sure: Flags) -> Iterator[Verdict]:
        got = {doc: hit["scores"][name] for doc, hit in self.hits.items() if hit["scores"][name] is not None}
        for doc, score in got.items():
            yield f"commit.{name}", abs(score - scores[doc]) <= errors[doc], (doc, score, scores[doc])
        listed = [hit["scores"][name] for hit in self.record["answer"]["hits"]]
        listed, room = [score for score in listed if score is not None], self.request["candidates"]
        yield f"full.{name}_count", min(room, sure.sum()) <= len(listed) <= room, (len(listed), sure.sum())
        if not listed:
            return
        passed_over = sure & (scores - errors > min(listed))
        passed_over[list(got)] = False
        if name == "keyword" or self.request["exact"]:
            yield f"full.{name}_best", not passed_over.any(), np.flatnonzero(passed_over)[:5]
        elif room == 100:
            # What was passed over displaces the worst of what was found. The mean is judged at the end.
            ranking = np.sort(np.concatenate([scores[passed_over], listed]))[::-1]
            recall = float(np.mean(np.array(listed) >= ranking[len(listed) - 1]))
            is_narrowed = "filter" in self.request or self.condition is not None
            yield "recall.filtered" if is_narrowed else "recall.plain", True, recall
