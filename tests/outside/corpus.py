"""The documents of a run. Content is a pure function of id and revision, so a retry changes nothing."""

import base64
import math
import random
import struct
from dataclasses import dataclass
from functools import cache
from typing import Any

Json = Any
INDEXES = ("keyword", "dense", "token")
WORDS = 6
COLOURS = ("red", "green", "blue")


def unit_vector(rng: random.Random, dims: int) -> list[float]:
    values = [rng.gauss(0, 1) for _ in range(dims)]
    length = math.hypot(*values)
    return [value / length for value in values]


def pack(values: list[float]) -> str:
    return base64.b64encode(struct.pack(f"<{len(values)}f", *values)).decode()


def unpack(text: str) -> list[float]:
    data = base64.b64decode(text)
    return list(struct.unpack(f"<{len(data) // 4}f", data))


@dataclass(frozen=True)
class Content:
    text: str
    fields: dict[str, Json]
    vector: list[float]
    tokens: list[list[float]]


@dataclass(frozen=True)
class Corpus:
    """`run` is one lower-case word that starts every id and every word, and is the filter's value."""

    run: str
    dense_dims: int
    token_dims: int

    def word(self, number: int) -> str:
        return f"{self.run}w{number}"

    def content(self, doc: str, revision: int) -> Content:
        return _content(self, doc, revision)

    def put(self, index: str, doc: str, revision: int) -> Json:
        content = self.content(doc, revision)
        op: Json = {"op": "put", "id": doc, "revision": revision}
        if index == "keyword":
            return op | {"text": content.text, "fields": content.fields}
        if index == "dense":
            return op | {"vector": pack(content.vector)}
        return op | {"tokens": [pack(row) for row in content.tokens]}


@cache
def _content(corpus: Corpus, doc: str, revision: int) -> Content:
    rng = random.Random(f"{doc}@{revision}")
    numbers = rng.choices(range(WORDS), weights=range(WORDS, 0, -1), k=rng.randint(2, 14))
    padding = [f"{corpus.run}pad"] * rng.randint(0, 20)
    return Content(
        text=" ".join([f"{corpus.run}r{revision}", *map(corpus.word, numbers), *padding]),
        fields={"outside_run": corpus.run, "outside_colour": rng.choice(COLOURS), "outside_rev": revision},
        vector=unit_vector(rng, corpus.dense_dims),
        tokens=[unit_vector(rng, corpus.token_dims) for _ in range(rng.randint(1, 3))],
    )
