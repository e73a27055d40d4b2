"""Offers the workload's traffic to a peer, from threads of this process.

Requests are built before the clock starts, so that an embedded peer is not charged for that.
"""

import contextlib
import math
import os
import time
from abc import abstractmethod
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from dataset import Item
from engines.base import Engine, Setup, Trial

# A search that could not even start by then is a miss, so that an overloaded trial ends.
GIVE_UP_SECONDS = 1.0
# Writes keep up if none is acknowledged later than this after its batch was due.
WRITE_LIMIT_SECONDS = 1.0

Search = Callable[[], list[int]]
Write = Callable[[], object]


def sleep_until(moment: float) -> None:
    if (wait := moment - time.monotonic()) > 0:
        time.sleep(wait)


class Peer(Engine):
    search_threads: int
    batch_seconds: float

    def __init__(self, setup: Setup) -> None:
        super().__init__(setup)
        self.searches_sent = 0
        self.changes_applied = 0
        self.random = np.random.default_rng(1)

    @abstractmethod
    def prepare_search(self, search: Item) -> Search: ...

    @abstractmethod
    def prepare_write(self, puts: list[Item], deletes: list[int]) -> Write:
        """No document is named twice."""

    @abstractmethod
    def count(self) -> int: ...

    def use_cores(self, count: int) -> None:
        """Confines an embedded peer to so many of its cores."""
        self.cores = count
        for thread in self.process.threads():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, self.setup.cores[:count])

    def hits(self, search: Item) -> list[int]:
        return self.prepare_search(search)()

    def writes_were_applied(self) -> bool:
        return self.count() == self.setup.data.live_after(self.changes_applied)

    def trial(self, searches: float, writes: int, seconds: int) -> Trial:
        arrivals = np.sort(self.random.uniform(0, seconds, round(searches * seconds))).tolist()
        schedule = iter([(due, self.next_search()) for due in arrivals])
        batch_length = round(writes * self.batch_seconds)
        batches = self.next_batches(batch_length, round(seconds / self.batch_seconds)) if writes else []
        latencies: list[float] = []
        cpu, start, changes = self.cpu_seconds(), time.monotonic(), self.changes_applied

        def send_searches() -> None:
            for due, search in schedule:
                sleep_until(start + due)
                if time.monotonic() > start + due + GIVE_UP_SECONDS:
                    latencies.append(math.inf)
                    continue
                search()
                latencies.append(time.monotonic() - start - due)

        def send_writes() -> bool:
            worst = 0.0
            for number, write in enumerate(batches):
                due = start + number * self.batch_seconds
                sleep_until(due)
                if time.monotonic() > start + seconds + WRITE_LIMIT_SECONDS:
                    return False
                write()
                self.changes_applied += batch_length
                worst = max(worst, time.monotonic() - due)
            return worst < WRITE_LIMIT_SECONDS

        with ThreadPoolExecutor(self.search_threads + 1) as pool:
            writer = pool.submit(send_writes)
            for searcher in [pool.submit(send_searches) for _ in range(self.search_threads)]:
                searcher.result()
        sleep_until(start + seconds)
        elapsed = time.monotonic() - start
        return Trial(
            searches_per_second=sum(map(math.isfinite, latencies)) / elapsed,
            writes_per_second=(self.changes_applied - changes) / elapsed,
            cores=self.cores,
            cores_used=(self.cpu_seconds() - cpu) / elapsed,
            p99_ms=1000 * sorted(latencies)[len(latencies) * 99 // 100] if latencies else 0,
            writes_kept_up=writer.result(),
        )

    def next_search(self) -> Search:
        searches = self.setup.data.searches
        self.searches_sent += 1
        return self.prepare_search(searches[self.searches_sent % len(searches)])

    def next_batches(self, length: int, count: int) -> list[Write]:
        first = self.setup.data.size + self.changes_applied
        batches = []
        for start in range(first, first + count * length, length):
            latest = {
                item.id: item for item in self.setup.data.documents.items(start, start + length)
            }.values()
            puts = [item for item in latest if not item.deleted]
            batches.append(self.prepare_write(puts, [item.id for item in latest if item.deleted]))
        return batches
