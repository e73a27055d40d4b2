"""The changes and contents of a large run. Both follow from a seed, so a history only names ranges of them.

Change number i has revision i + 1, and a revision's content is one of a fixed pool. Documents therefore
sometimes share their content, which makes exact ties.
"""

import base64
from dataclasses import dataclass

import numpy as np
from corpus import INDEXES, Json
from numpy.typing import NDArray

Numbers = NDArray[np.int64]
Flags = NDArray[np.bool_]
Scores = NDArray[np.float64]

POOL, VOCABULARY, TOPICS, COURTS, YEARS = 200_000, 20_000, 400, 50, 50
DENSE_DIMS, TOKEN_DIMS, TOKEN_ROWS = 64, 32, 3
WRITERS = 2
PREFIX = "large-"


def units(rng: np.random.Generator, *shape: int) -> NDArray[np.float32]:
    return normalised(rng.standard_normal(shape, dtype=np.float32))


def normalised(vectors: NDArray[np.float32]) -> NDArray[np.float32]:
    return vectors / np.linalg.norm(vectors, axis=-1, keepdims=True)


def zipf(rng: np.random.Generator, values: int, count: int) -> Numbers:
    return (np.exp(rng.random(count) * np.log(values + 1)) - 1).astype(np.int64)


def packed(vectors: NDArray[np.float32]) -> str:
    return base64.b64encode(vectors.astype("<f4").tobytes()).decode()


def unpacked(text: str, dims: int) -> NDArray[np.float32]:
    return np.frombuffer(base64.b64decode(text), "<f4").reshape(-1, dims)


def variant(revision: Json) -> Json:
    """The place in the pool of a revision's content, or of each of an array of revisions."""
    return revision * np.int64(2654435761) % 4294967291 % POOL


class Pool:
    def __init__(self, seed: int) -> None:
        rng = np.random.default_rng(seed)
        self.lengths = np.clip(rng.lognormal(3.4, 0.7, POOL), 3, 400).astype(np.int64)
        self.starts = np.concatenate([[0], np.cumsum(self.lengths)])
        self.owners = np.repeat(np.arange(POOL), self.lengths)
        topics = rng.integers(TOPICS, size=POOL)
        count = len(self.owners)
        topical = (topics[self.owners] * 47 + zipf(rng, 60, count)) % VOCABULARY
        self.words = np.where(rng.random(count) < 0.3, topical, zipf(rng, VOCABULARY, count))
        self.names = [f"w{number}" for number in range(VOCABULARY)]
        self.courts, self.years = zipf(rng, COURTS, POOL), 1975 + rng.integers(YEARS, size=POOL)
        centres = units(rng, TOPICS, DENSE_DIMS)
        mixed = centres[topics] + 0.6 * centres[rng.integers(TOPICS, size=POOL)]
        self.vectors = normalised(mixed + 0.9 * units(rng, POOL, DENSE_DIMS))
        self.tokens = units(rng, POOL, TOKEN_ROWS, TOKEN_DIMS)

    def text(self, place: int) -> list[str]:
        return [self.names[word] for word in self.words[self.starts[place] : self.starts[place + 1]].tolist()]

    def fields(self, place: int) -> Json:
        return {"court": f"c{self.courts[place]}", "year": int(self.years[place])}

    def content(self, index: str, place: int) -> Json:
        if index == "keyword":
            return {"text": " ".join(self.text(place)), "fields": self.fields(place)}
        if index == "dense":
            return {"vector": packed(self.vectors[place])}
        return {"tokens": packed(self.tokens[place])}


@dataclass(frozen=True)
class Changes:
    """For each change, its document and the revisions that it puts and deletes, or 0."""

    docs: Numbers
    puts: Numbers
    deletes: Numbers


class Stream:
    """`loaded` appends, then `later` appends, edits, deletes and redactions."""

    def __init__(self, seed: int, loaded: int, later: int) -> None:
        rng = np.random.default_rng(seed + 1)
        count = loaded + later
        draws = np.concatenate([np.zeros(loaded), rng.random(later)])
        appends, removals, redactions = draws < 0.2, draws > 0.9, (draws > 0.88) & (draws <= 0.9)
        known = np.cumsum(appends)
        self.documents = int(known[-1])
        self.docs = np.where(appends, known - 1, (known * rng.random(count) ** 2).astype(np.int64))
        revisions = np.arange(1, count + 1)
        # A delete reaches only some indexes. A few new documents skip one of those that have watermarks.
        reach = rng.integers(1, 8, size=count)
        skipped = np.where(appends & (rng.random(count) < 0.004), rng.integers(2, size=count), -1)
        self.puts, self.deletes = {}, {}
        for place, index in enumerate(INDEXES):
            self.puts[index] = np.where(removals | (skipped == place), 0, revisions)
            deleting = (removals | redactions) & (reach >> place & 1 == 1)
            self.deletes[index] = np.where(deleting, revisions - 1, 0)

    def batch(self, index: str, writer: int, first: int, end: int) -> Changes:
        own = first + np.flatnonzero(self.docs[first:end] % WRITERS == writer)
        return Changes(self.docs[own], self.puts[index][own], self.deletes[index][own])
