"""The documents of a run. Content follows from a document's number and version, so a retry changes nothing.

A version is a revision and a draft: 32 is draft 2 of revision 3. A later draft always gets a higher stamp.
A version's content is one of a fixed pool. Documents sometimes share their content, which makes exact ties.
"""

import base64
import hashlib
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

Json = Any
Numbers = NDArray[np.integer[Any]]
Flags = NDArray[np.bool_]
Scores = NDArray[np.floating[Any]]

INDEXES = ("keyword", "dense", "token")
VOCABULARY, TOPICS, COURTS, YEARS = 20_000, 400, 50, 50
DENSE_DIMS, TOKEN_DIMS, TOKEN_ROWS = 64, 32, 3
PREFIX = "outside-"
# Documents with a number that this divides are busy: they are few, and change often.
BUSY_EVERY = 16
# From level 8 on, the vectors of documents with a number that this divides name their text.
NAMING_EVERY = 3
# Citations, such as `3 U.S. 7`, have volumes and pages from 1 to this.
VOLUMES = 4
REPORTER = VOCABULARY
DRAFTS = 10
LAST_DRAFT = 3
# The draft that is filed in a docket which will be sealed.
MISFILED = 1
# Stands for the draft of content that nobody sent.
GARBLED = -1


class Change(NamedTuple):
    """The revisions that one index is to put and delete for a document, or 0."""

    doc: int
    put: int
    delete: int
    draft: int = 0

    @property
    def version(self) -> int:
        return self.put * DRAFTS + self.draft


def docket(doc: int, draft: int) -> str:
    return f"{99 if draft == MISFILED else 26}-{doc}"


def version_of(hit: Json) -> int:
    """The version of a hit's text, by its own fields."""
    return int(hit["fields"]["mark"].split("-")[2])


def name(doc: int) -> str:
    return f"{PREFIX}{doc}-id"


def number(id_: str) -> int:
    return int(id_.removeprefix(PREFIX).removesuffix("-id"))


def units(rng: np.random.Generator, *shape: int) -> Scores:
    return normalised(rng.standard_normal(shape, dtype=np.float32))


def normalised(vectors: Scores) -> Scores:
    return np.asarray(vectors / np.linalg.norm(vectors, axis=-1, keepdims=True))


def zipf(rng: np.random.Generator, values: int, count: int) -> Numbers:
    return np.asarray(np.exp(rng.random(count) * np.log(values + 1)) - 1, np.int64)


def packed(vectors: Scores) -> str:
    return base64.b64encode(vectors.astype("<f4").tobytes()).decode()


def unpacked(text: str, dims: int) -> Scores:
    return np.frombuffer(base64.b64decode(text), "<f4").reshape(-1, dims)


class Pool:
    def __init__(self, seed: int, size: int) -> None:
        rng, self.size = np.random.default_rng(seed), size
        # Whether the cluster took `text_sha256` from the start of the run.
        self.names_texts = False
        self.lengths = np.clip(rng.lognormal(3.4, 0.7, size), 5, 400).astype(np.int64)
        self.starts = np.concatenate([[0], np.cumsum(self.lengths)])
        self.owners = np.repeat(np.arange(size), self.lengths)
        topics, count = rng.integers(TOPICS, size=size), len(self.owners)
        topical = (topics[self.owners] * 47 + zipf(rng, 60, count)) % VOCABULARY
        self.words = np.where(rng.random(count) < 0.3, topical, zipf(rng, VOCABULARY, count))
        self.names = [*(f"w{n}" for n in range(VOCABULARY)), "U.S.", *map(str, range(1, VOLUMES + 1))]
        self.add_citations(rng)
        self.courts, self.years = zipf(rng, COURTS, size), 1975 + rng.integers(YEARS, size=size)
        centres = units(rng, TOPICS, DENSE_DIMS)
        mixed = centres[topics] + 0.6 * centres[rng.integers(TOPICS, size=size)]
        self.vectors = normalised(mixed + 0.9 * units(rng, size, DENSE_DIMS))
        self.tokens = units(rng, size, TOKEN_ROWS, TOKEN_DIMS)

    def add_citations(self, rng: np.random.Generator) -> None:
        """A quarter of the texts start with a citation, and as many with its parts scattered."""
        firsts = self.starts[:-1][rng.random(self.size) < 0.5]
        steps = rng.integers(1, 3, size=len(firsts))
        self.words[firsts + steps] = REPORTER
        for places in (firsts, firsts + 2 * steps):
            self.words[places] = REPORTER + rng.integers(1, VOLUMES + 1, size=len(firsts))

    def place(self, doc: Json, version: Json) -> Json:
        """Where the content of a version is in the pool. It also takes arrays."""
        return (doc * np.int64(2654435761) + version * np.int64(40503001)) % 4294967291 % self.size

    def text(self, place: int) -> list[str]:
        return [self.names[word] for word in self.words[self.starts[place] : self.starts[place + 1]].tolist()]

    def content(self, index: str, doc: int, version: int) -> Json:
        place = self.place(doc, version)
        if index == "dense":
            return {"vector": packed(self.vectors[place])}
        if index == "token":
            return {"tokens": packed(self.tokens[place])}
        # The last word and `mark` are this version's alone, so that traces.py can find it in a file.
        text = " ".join([*self.text(place), f"zq{doc}r{version}z"])
        fields = {"court": f"c{self.courts[place]}", "year": int(self.years[place])}
        fields["mark"] = f"mark-{doc}-{version}-end"
        return {
            "text": text.replace("U.S.", "U. S.") if place % 2 else text,
            "fields": fields | {"docket": docket(doc, version % DRAFTS), "busy": doc % BUSY_EVERY == 0},
        }

    def names_text(self, doc: Json) -> Json:
        """Whether a document's vectors name their text. It also takes arrays."""
        return (doc % NAMING_EVERY == 0) & self.names_texts

    def ops(self, index: str, changes: list[Change]) -> list[Json]:
        ops = []
        for change in changes:
            if change.delete:
                ops.append({"op": "delete", "id": name(change.doc), "revision": change.delete})
            if change.put:
                content = self.content(index, change.doc, change.version)
                if index != "keyword" and self.names_text(change.doc):
                    text = self.content("keyword", change.doc, change.version)["text"]
                    content["text_sha256"] = hashlib.sha256(text.encode()).hexdigest()
                ops.append({"op": "put", "id": name(change.doc), "revision": change.put} | content)
        return ops

    def draft_in(self, index: str, doc: int, entry: Json) -> int | None:
        """Which draft of its revision an entry of a read has, or None if it has no content."""
        if not entry.keys() & {"text", "fields", "vector", "tokens"}:
            return None
        first = (entry["revision"] or 0) * DRAFTS
        drafts = (d for d in range(LAST_DRAFT + 1) if self.is_content(index, doc, first + d, entry))
        return next(drafts, GARBLED)

    def is_content(self, index: str, doc: int, version: int, entry: Json) -> bool:
        if index == "keyword":
            return bool(
                {key: entry.get(key) for key in ("text", "fields")} == self.content(index, doc, version)
            )
        got = np.array(entry["vector" if index == "dense" else "tokens"])
        sent = (self.vectors if index == "dense" else self.tokens)[self.place(doc, version)]
        return got.shape == sent.shape and bool(np.linalg.norm(got - sent, axis=-1).max() <= 0.02)
