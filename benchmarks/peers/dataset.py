"""Reads the files of the workload crate's `dump` example, which describes their format."""

import json
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import accumulate
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

FORMAT_VERSION = 1
DENSE_DIMS = 64
TOKEN_DIMS = 32
CANDIDATES = 100
HITS = 10

ID, DELETED, COURT, FIRST_DAY, LAST_DAY, TEXT_END, WORDS_END, TOKENS_END = range(8)

Floats = NDArray[np.float32]


@dataclass(frozen=True)
class Item:
    """A document, a change or a search. A search has a court or days only if it filters on them."""

    id: int
    deleted: bool
    court: int | None
    days: tuple[int, int] | None
    text: str
    words: NDArray[np.uint32]
    vector: Floats
    tokens: Floats

    @property
    def filtered(self) -> bool:
        return self.court is not None or self.days is not None

    @property
    def fields(self) -> dict[str, int]:
        assert self.court is not None and self.days is not None, "only documents have fields"
        return {"court": self.court, "filed": self.days[0]}


class Table:
    def __init__(self, folder: Path) -> None:
        self.rows = np.asarray(np.memmap(folder / "rows.i64", np.int64, "r")).reshape(-1, 8)
        self.text = np.asarray(np.memmap(folder / "text.utf8", np.uint8, "r"))
        self.words = np.asarray(np.memmap(folder / "words.u32", np.uint32, "r"))
        self.vectors = np.asarray(np.memmap(folder / "vectors.f32", np.float32, "r")).reshape(-1, DENSE_DIMS)
        self.tokens = np.asarray(np.memmap(folder / "tokens.f32", np.float32, "r"))

    def __len__(self) -> int:
        return len(self.rows)

    def __getitem__(self, place: int) -> Item:
        row = self.rows[place].tolist()
        before = self.rows[place - 1].tolist() if place else [0] * len(row)
        return Item(
            id=row[ID],
            deleted=bool(row[DELETED]),
            court=row[COURT] if row[COURT] >= 0 else None,
            days=(row[FIRST_DAY], row[LAST_DAY]) if row[FIRST_DAY] >= 0 else None,
            text=self.text[before[TEXT_END] : row[TEXT_END]].tobytes().decode(),
            words=self.words[before[WORDS_END] : row[WORDS_END]],
            vector=self.vectors[place],
            tokens=self.tokens[before[TOKENS_END] : row[TOKENS_END]].reshape(-1, TOKEN_DIMS),
        )

    def items(self, start: int, end: int) -> list[Item]:
        return [self[place] for place in range(start, end)]


class Dataset:
    """The first `size` rows of `documents` are the load, and the rest are the changes."""

    def __init__(self, folder: Path) -> None:
        description = json.loads((folder / "dump.json").read_text())
        if description["version"] != FORMAT_VERSION:
            raise ValueError(f"{folder} has format {description['version']}; this reads {FORMAT_VERSION}")
        self.size: int = description["documents"]
        self.documents = Table(folder / "documents")
        self.searches = Table(folder / "searches")

    @property
    def mean_words(self) -> float:
        return int(self.documents.rows[self.size - 1, WORDS_END]) / self.size

    def load_batches(self, length: int) -> Iterable[list[Item]]:
        for start in range(0, self.size, length):
            yield self.documents.items(start, min(start + length, self.size))

    def live_after(self, changes: int) -> int:
        """How many documents there are after so many changes."""
        rows = self.documents.rows[: self.size + changes]
        deleted = dict(zip(rows[:, ID].tolist(), rows[:, DELETED].tolist(), strict=True))
        return len(deleted) - int(sum(deleted.values()))


def best_by_tokens(search: Item, ids: list[int], tokens: Floats, counts: list[int]) -> list[int]:
    """Reranks by MaxSim. Document `ids[n]` has the next `counts[n]` rows of `tokens`."""
    starts = [0, *accumulate(counts[:-1])]
    scores = np.maximum.reduceat(search.tokens @ tokens.T, starts, axis=1).sum(axis=0)
    return [ids[place] for place in np.argsort(-scores)[:HITS]]
