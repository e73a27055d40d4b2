"""The writers' common source. It hands changes to the indexes late, out of order and sometimes twice."""

import heapq
import itertools
import random
import threading
import time
from collections import deque
from collections.abc import Iterable

from corpus import BUSY_EVERY, INDEXES, Change

BUSY_DOCUMENTS = 60
LAG_SECONDS = 0.4
# Puts are mislaid only in every other spell of this length, so that staleness limits can be met in between.
SPELL_SECONDS = 15
# How long a mislaid put takes to arrive. The last is long enough that `/missing` must list it.
MISLAID_SECONDS, MISLAID_WEIGHTS = (2, 6, 75), (30, 30, 1)


class Source:
    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.began = time.monotonic()
        self.revisions: dict[int, int] = {}
        # Each document's highest revision that some index has been, or will be, told to delete.
        self.sealed: dict[int, int] = {}
        # The documents of which every text matches a rule.
        self.ruled: set[int] = set()
        self.busy_numbers = itertools.count(0, BUSY_EVERY)
        self.bulk_numbers = (doc for doc in itertools.count() if doc % BUSY_EVERY)
        self.busy: deque[int] = deque()
        self.bulk: list[int] = []
        self.amended: list[int] = []
        self.pending: dict[str, list[tuple[float, Change]]] = {index: [] for index in INDEXES}

    def add_bulk(self, count: int) -> list[Change]:
        """New documents that the caller is to deliver."""
        docs = self.reserve(count)
        self.bulk += docs
        return [Change(doc, 1, 0) for doc in docs]

    def add_amended(self) -> int:
        [doc] = self.reserve(1)
        self.amended.append(doc)
        return doc

    def reserve(self, count: int) -> list[int]:
        """Numbers for documents that the source itself does not change."""
        with self.lock:
            docs = list(itertools.islice(self.bulk_numbers, count))
        self.revisions |= dict.fromkeys(docs, 1)
        return docs

    def change_bulk(self) -> None:
        draw = random.random()
        if draw < 0.2 or not self.bulk:
            self.deliver(INDEXES, self.add_bulk(1)[0])
        else:
            self.change(self.bulk[int(len(self.bulk) * random.random() ** 2)], sealing=0.1)

    def change_busy(self) -> None:
        if len(self.busy) >= BUSY_DOCUMENTS and random.random() > 0.1:
            self.change(random.choice(self.busy), sealing=0.03)
            return
        doc = next(self.busy_numbers)
        self.busy.append(doc)
        is_careless = (time.monotonic() - self.began) // SPELL_SECONDS % 2 == 1
        self.edit(doc, mislaid=random.choice(INDEXES) if is_careless and random.random() < 0.5 else None)
        if len(self.busy) > BUSY_DOCUMENTS:
            doc = self.busy.popleft()
            self.deliver(INDEXES, Change(doc, 0, self.revisions[doc]))

    def change(self, doc: int, sealing: float) -> None:
        draw, some = random.random(), random.sample(INDEXES, random.randint(1, 3))
        if draw < sealing:
            self.deliver(some, Change(doc, 0, self.revisions[doc]))
        else:
            self.edit(doc, redacting=some if draw < sealing + 0.03 else ())

    def edit(self, doc: int, redacting: Iterable[str] = (), mislaid: str | None = None) -> None:
        revision = self.revisions[doc] = self.revisions.get(doc, 0) + 1
        for index in INDEXES:
            delay = random.choices(MISLAID_SECONDS, MISLAID_WEIGHTS)[0] if index == mislaid else 0
            self.deliver([index], Change(doc, revision, revision - 1 if index in redacting else 0), delay)

    def deliver(self, indexes: Iterable[str], change: Change, delay: float = 0) -> None:
        with self.lock:
            if change.delete > self.sealed.get(change.doc, 0):
                self.sealed[change.doc] = change.delete
            for index in indexes:
                for _ in range(2 if random.random() < 0.05 else 1):
                    due = time.monotonic() + delay + random.uniform(0, LAG_SECONDS)
                    heapq.heappush(self.pending[index], (due, change))

    def take(self, index: str, most: int) -> list[Change]:
        changes: list[Change] = []
        with self.lock:
            queue = self.pending[index]
            while queue and queue[0][0] < time.monotonic() and len(changes) < most:
                changes.append(heapq.heappop(queue)[1])
        return changes
