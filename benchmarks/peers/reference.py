"""Exact answers to the first searches over the loaded documents, by brute force."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from dataset import CANDIDATES, COURT, FIRST_DAY, WORDS_END, Dataset, Item, best_by_tokens

# A fifth have a filter, which leaves over a hundred for the filtered recall.
CHECKED_SEARCHES = 600
K1 = 1.2
B = 0.75


@dataclass(frozen=True)
class Answer:
    keyword: list[int]
    dense: list[int]
    hits: list[int]


class Bm25:
    """An inverted index of only the words that the searches use."""

    def __init__(self, data: Dataset, searches: list[Item]) -> None:
        ends = data.documents.rows[: data.size, WORDS_END]
        lengths = np.diff(ends, prepend=0)
        words = data.documents.words[: ends[-1]]
        wanted = np.isin(words, np.concatenate([search.words for search in searches]))
        owners = np.repeat(np.arange(data.size), lengths)[wanted]
        self.postings, self.counts = np.unique(
            words[wanted] * np.int64(data.size) + owners, return_counts=True
        )
        self.damping = K1 * (1 - B + B * lengths / data.mean_words)

    def scores(self, search: Item) -> NDArray[np.float64]:
        size = len(self.damping)
        scores = np.zeros(size)
        for word in search.words.tolist():
            start, end = np.searchsorted(self.postings, [word * size, (word + 1) * size])
            documents, counts = self.postings[start:end] - word * size, self.counts[start:end]
            rarity = np.log1p((size - len(documents) + 0.5) / (len(documents) + 0.5))
            scores[documents] += rarity * counts * (K1 + 1) / (counts + self.damping[documents])
        return scores


def best(scores: NDArray[np.floating], admitted: NDArray[np.bool_]) -> list[int]:
    ids = np.flatnonzero(admitted)
    if len(ids) > CANDIDATES:
        ids = ids[np.argpartition(-scores[ids], CANDIDATES)[:CANDIDATES]]
    return [int(number) for number in ids]


def exact_answers(data: Dataset) -> list[Answer]:
    searches = data.searches.items(0, CHECKED_SEARCHES)
    bm25 = Bm25(data, searches)
    courts, days = (data.documents.rows[: data.size, column].copy() for column in (COURT, FIRST_DAY))

    def answer(search: Item) -> Answer:
        admitted = np.ones(data.size, np.bool_)
        if search.court is not None:
            admitted &= courts == search.court
        if search.days is not None:
            admitted &= (search.days[0] <= days) & (days <= search.days[1])
        scores = bm25.scores(search)
        keyword = best(scores, admitted & (scores > 0))
        dense = best(data.documents.vectors[: data.size] @ search.vector, admitted)
        ids = sorted({*keyword, *dense})
        tokens = [data.documents[number].tokens for number in ids]
        hits = best_by_tokens(search, ids, np.concatenate(tokens), [len(rows) for rows in tokens])
        return Answer(keyword, dense, hits)

    return [answer(search) for search in searches]


def overlap(pairs: list[tuple[list[int], list[int]]]) -> float:
    """The mean share of each exact list, the second of its pair, that was found."""
    return float(np.mean([len({*found} & {*exact}) / len(exact) for found, exact in pairs if exact]))
