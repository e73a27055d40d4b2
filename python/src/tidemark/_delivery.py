"""A writer's logic: batches, retries, deletes that can't wait, and a watermark that never runs ahead."""

import math
import random
import time
from collections import deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from datetime import datetime
from itertools import islice
from typing import Any

from ._calls import Call, Calls
from ._errors import ApiError, TidemarkError
from ._requests import Delete, Op, Put, copied, encode_op
from ._session import Index

# Half of a gateway's limit on ops, and an eighth of that on bytes. Larger batches save little.
BATCH_OPS = 5000
BATCH_BYTES = 8 << 20
FIRST_PAUSE_SECONDS = 0.05
LONGEST_PAUSE_SECONDS = 2.0
# Two machines' clocks are taken to differ in rate by less than this.
DRIFT = 0.001
# A larger lead may only show that the last answer was slow, so it is measured again.
DOUBTFUL_LEAD_MS = 250


@dataclass(eq=False)
class Place:
    """A call's place in line. Its ops stay there if the call ends before its turn, and go with the next."""

    ops: list[Op] = field(default_factory=list)
    # When the last of the ops was given, by the monotonic clock.
    given: float = -math.inf

    def add(self, ops: Iterable[Op]) -> None:
        try:
            self.ops.extend(map(copied, ops))
        finally:
            self.given = time.monotonic()


@dataclass(frozen=True)
class Stamped:
    """The first `puts` of a writer's pending puts have been sent with `stamp`, and may have been saved."""

    puts: int
    stamp: int


class Delivery:
    """Calls must take their turns one at a time. Each takes over the ops of those that lined up before it."""

    def __init__(self, calls: Calls, index: Index, name: str | None, patience: float) -> None:
        self._calls = calls
        self._index: Index = index
        self._name = name
        self._patience = patience
        # Shrinks if a proxy on the way takes less.
        self._batch_bytes = BATCH_BYTES
        self._line: deque[Place] = deque()
        # Ops leave only once saved. So after a failure, no later watermark can pass over them.
        self._pending: deque[Op] = deque()
        # When the last of the pending ops was given.
        self._given = -math.inf
        self._stamped: Stamped | None = None
        # The latest commit time, and when it was heard by the monotonic clock.
        self._heard: tuple[float, float] | None = None

    def check_watermark(self, complete_through: datetime | None) -> None:
        if complete_through and not (self._name and complete_through.tzinfo):
            raise ValueError("complete_through needs a time zone, and a writer with a name")

    def line_up(self) -> Place:
        self._line.append(place := Place())
        return place

    def _take_ops_through(self, place: Place) -> None:
        # A call that lined up later may have had its turn first.
        taken = None if place in self._line else place
        while taken is not place:
            taken = self._line.popleft()
            self._pending.extend(taken.ops)
            self._given = max(self._given, taken.given)

    def discard(self, place: Place) -> list[Op]:
        self._take_ops_through(place)
        dropped, self._pending = self._pending, deque()
        self._stamped = None
        return list(dropped)

    def write(self, place: Place, complete_through: datetime | None) -> Call[None]:
        self._take_ops_through(place)
        done = not (self._pending or complete_through)
        while not done:
            done = yield from self._persist(complete_through)

    def _persist(self, complete_through: datetime | None) -> Call[bool]:
        """Saves the next batch, and says whether it was the last."""
        give_up, pause = time.monotonic() + self._patience, FIRST_PAUSE_SECONDS
        while True:
            try:
                return (yield from self._send_next(complete_through))
            except TidemarkError as error:
                if not error.transient or time.monotonic() >= give_up:
                    raise
                asked = error.retry_after if isinstance(error, ApiError) else None
                yield max(asked or 0.0, pause) * random.uniform(1.0, 1.5)
                pause = min(2 * pause, LONGEST_PAUSE_SECONDS)

    def _send_next(self, complete_through: datetime | None) -> Call[bool]:
        # Puts that were given after an attempt need a newer stamp than its own, so they don't join it.
        ops = _through_puts(self._pending, self._stamped.puts) if self._stamped else self._pending
        batch = _batch(ops, self._batch_bytes)
        last = len(batch) == len(self._pending)
        watermark: dict[str, object] = {}
        try:
            stamp = yield from self._stamp(len(batch))
            if last and complete_through:
                lead = yield from self._clock_lead_ms()
                watermark = {
                    "writer": self._name,
                    "complete_through": complete_through,
                    "clock_lead_ms": lead,
                }
            yield from self._save(batch, stamp=stamp, **watermark)
        except ApiError as error:
            # The cluster may have been replaced, and would then refuse this stamp for ever.
            if error.status == 400 or error.unknown_session:
                self._stamped, self._given = None, time.monotonic()
            if self._shrink(error, batch):
                return False
            if error.status in (429, 503) and any(isinstance(op, Put) for op in self._pending):
                yield from self._send_deletes()
            raise
        for _ in batch:
            self._pending.popleft()
        self._stamped = None
        return last

    def _stamp(self, ops: int) -> Call[int | None]:
        """The stamp for a batch of the first pending ops. Every attempt at it gets the same."""
        if self._stamped is None:
            if not (puts := sum(isinstance(op, Put) for op in islice(self._pending, ops))):
                return None
            self._stamped = Stamped(puts, (yield from self._calls.take_stamp(self._index, self._given)))
        return self._stamped.stamp

    def _shrink(self, error: ApiError, batch: list[bytes]) -> bool:
        """Halves later batches if this one was too large and can be split, and says whether it did."""
        if error.status != 413:
            return False
        if len(batch) < 2:
            # It was this op that was too large, and not the batches.
            self._batch_bytes = BATCH_BYTES
            return False
        self._batch_bytes = sum(map(len, batch)) // 2
        return True

    def _save(self, batch: list[bytes], **options: Any) -> Call[tuple[float, float]]:
        saved = yield from self._calls.write_encoded(self._index, batch, **options)
        self._heard = (saved.commit_time.timestamp(), time.monotonic())
        return self._heard

    def _clock_lead_ms(self) -> Call[int]:
        """How far this machine's clock may be ahead of commit times: a write is stamped before its answer."""
        if self._heard and (lead := _lead_ms(*self._heard)) <= DOUBTFUL_LEAD_MS:
            return lead
        return _lead_ms(*(yield from self._save([])))

    def _send_deletes(self) -> Call[None]:
        """Deletes alone are never throttled, and their order among the puts makes no difference."""
        deletes = deque(op for op in self._pending if isinstance(op, Delete))
        while batch := _batch(deletes, self._batch_bytes):
            try:
                yield from self._calls.write_encoded(self._index, batch)
            except ApiError as error:
                if self._shrink(error, batch):
                    continue
                raise
            for _ in batch:
                deletes.popleft()
        self._pending = deque(op for op in self._pending if not isinstance(op, Delete))


def _lead_ms(commit_time: float, heard: float) -> int:
    cluster_time = commit_time + (time.monotonic() - heard) * (1 - DRIFT)
    return max(0, math.ceil((time.time() - cluster_time) * 1000))


def _through_puts(ops: Iterable[Op], puts: int) -> Iterator[Op]:
    """The first ops, with no more than that many puts among them."""
    for op in ops:
        puts -= isinstance(op, Put)
        if puts < 0:
            return
        yield op


def _batch(ops: Iterable[Op], most_bytes: int) -> list[bytes]:
    """The first ops that fit, or the first alone if it does not."""
    batch: list[bytes] = []
    size = 0
    for encoded in map(encode_op, islice(ops, BATCH_OPS)):
        size += len(encoded)
        if batch and size > most_bytes:
            break
        batch.append(encoded)
    return batch
