"""The query language and BM25, by brute force over the pool's texts."""

import math
import re
from dataclasses import dataclass, field
from functools import lru_cache

import numpy as np
from corpus import Flags, Numbers, Pool, Scores


@dataclass
class Meaning:
    terms: list[str]
    # The texts that satisfy the query's condition, if it has one.
    condition: Flags | None = None
    # Terms that score only in some texts, as a citation's do where it is whole.
    only_in: dict[str, Flags] = field(default_factory=dict)


class Texts:
    def __init__(self, pool: Pool) -> None:
        self.pool = pool
        self.numbers = {name: number for number, name in enumerate(pool.names)}
        self.order = np.argsort(pool.words, kind="stable")
        self.bounds = np.searchsorted(pool.words[self.order], np.arange(len(pool.names) + 1))
        self.counts = lru_cache(200)(self._counts)

    def words(self, term: str) -> list[int]:
        if term.endswith("!"):
            return [number for name, number in self.numbers.items() if name.startswith(term[:-1])]
        return [self.numbers[term]]

    def places(self, term: str) -> Numbers:
        words = self.words(term)
        return np.concatenate([self.order[self.bounds[word] : self.bounds[word + 1]] for word in words])

    def _counts(self, term: str) -> tuple[Numbers, Numbers]:
        return np.unique(self.pool.owners[self.places(term)], return_counts=True)

    def flagged(self, texts: Numbers) -> Flags:
        flags = np.zeros(self.pool.size, bool)
        flags[texts] = True
        return flags

    def having(self, term: str) -> Flags:
        return self.flagged(self.counts(term)[0])

    def followed(self, places: Numbers, term: str, offset: int) -> Numbers:
        """Those of the places that have the term this far on in their text."""
        pool = self.pool
        here = places[(places + offset >= 0) & (places + offset < len(pool.words))]
        same_text = pool.owners[here] == pool.owners[here + offset]
        return np.asarray(here[same_text & np.isin(pool.words[here + offset], self.words(term))])

    def near(self, left: str, right: str, offsets: list[int]) -> Flags:
        found = [self.followed(self.places(left), right, offset) for offset in offsets]
        return self.flagged(self.pool.owners[np.concatenate(found)])

    def meaning(self, text: str) -> Meaning:
        terms = re.findall(r"w\d+!?", text)
        if "U.S." in text:
            parts = text.split()[-3:]
            starts = self.followed(self.followed(self.places(parts[0]), parts[1], 1), parts[2], 2)
            whole = self.flagged(self.pool.owners[starts])
            return Meaning(terms + parts, None if terms else whole, dict.fromkeys(parts, whole))
        if '"' in text:
            return Meaning(terms, self.near(terms[0], terms[1], [1]))
        if " AND " in text:
            return Meaning(terms, self.having(terms[0]) & self.having(terms[1]))
        if " NOT " in text:
            return Meaning(
                terms[:2], (self.having(terms[0]) | self.having(terms[1])) & ~self.having(terms[2])
            )
        if " /3 " in text:
            return Meaning(terms, self.near(terms[0], terms[1], [-3, -2, -1, 1, 2, 3]))
        if " +2 " in text:
            return Meaning(terms, self.near(terms[0], terms[1], [1, 2]))
        return Meaning(terms)

    def bm25(self, meaning: Meaning, sure: Numbers, unsure: Numbers) -> tuple[Scores, Scores]:
        """Each text's least and greatest score. The arguments have the place in the pool of each document
        that surely counts in the statistics, and of each other one that may."""
        copies, more = (np.bincount(places, minlength=self.pool.size) for places in (sure, unsure))
        lengths = self.pool.lengths + 1  # Each text ends with its revision's own word.
        usual = copies @ lengths / len(sure) if len(sure) else 1
        extremes = (more * (lengths < usual), more * (lengths > usual))
        means = [max((copies + it) @ lengths, 1) / max(len(sure) + it.sum(), 1) for it in extremes]
        least, most = np.zeros(self.pool.size), np.zeros(self.pool.size)
        for term in meaning.terms:
            owners, tf = self.counts(term)
            df, more_with = copies[owners].sum(), more[owners].sum()
            counted = meaning.only_in[term][owners] if term in meaning.only_in else 1
            for scores, mean_length, having, lacking in (
                (least, means[0], df + more_with, len(sure) - df),
                (most, means[1], df, len(sure) - df + len(unsure) - more_with),
            ):
                damping = 1.2 * (0.25 + 0.75 * lengths[owners] / mean_length)
                scores[owners] += (
                    counted * math.log(1 + (lacking + 0.5) / (having + 0.5)) * tf / (tf + damping)
                )
        return least, most
