"""A writer's logic: batches, retries, deletes that can't wait, and a watermark that never runs ahead.

A call takes one stamp, which all its puts keep, however late they are sent. If it ends before it has one, no
later stamp will do, since that could beat a correction that was made in between. Its puts then go with a
commit that was known when they were given. That may be too low, so those that lose are reported.
A stamp is never raised, not even by one, since the next commit may be that of a correction.
"""

import math
import random
import time
from collections import deque
from collections.abc import Callable, Hashable, Iterable
from dataclasses import dataclass, field
from datetime import datetime
from itertools import groupby, islice
from numbers import Integral
from typing import Any

from ._calls import Call, Calls
from ._errors import ApiError, NotSaved, TidemarkError
from ._requests import Delete, Op, Put, copied, encode_op
from ._results import Saved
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

    # A commit that the client knew before the call ended. Any later correction has a higher stamp.
    known: int
    ops: list[Op] = field(default_factory=list)
    # When the last of the ops was given, by the monotonic clock.
    given: float = -math.inf
    # For an async call that has yet to start, if its ops have already come to nothing.
    failure: NotSaved | None = None
    # Whether the call has yet to end, if a later one has its turn first. Only async calls can start so.
    is_open: Callable[[], bool] = lambda: False

    def add(self, ops: Iterable[Op]) -> None:
        try:
            self.ops.extend(map(copied, ops))
        finally:
            self.given = time.monotonic()


@dataclass(eq=False)
class Run:
    """Unsaved ops that share a stamp: those of one call, or of consecutive calls that had none."""

    places: list[Place]
    ops: deque[Op]
    stamp: int | None = None
    # Whether the stamp is older than the ops, so that they may lose to what they were meant to correct.
    may_lose: bool = False
    # By id and revision, the earlier puts that are not sent because one of `ops` replaces them.
    replaced: dict[Hashable, deque[Op]] = field(default_factory=dict)

    def lacks_stamp(self) -> bool:
        return self.stamp is None and any(isinstance(op, Put) for op in self.ops)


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
        self._pending: deque[Run] = deque()
        # The last stamp that was taken, and when by the monotonic clock. The next must be higher.
        self._last_stamp, self._last_stamped = 0, -math.inf
        # Puts that lost for want of a stamp of their own, until a call has reported them.
        self._lost: list[Op] = []
        # The latest commit time, and when it was heard by the monotonic clock.
        self._heard: tuple[float, float] | None = None

    def check_watermark(self, complete_through: datetime | None) -> None:
        if complete_through and not (self._name and complete_through.tzinfo):
            raise ValueError("complete_through needs a time zone, and a writer with a name")

    def line_up(self) -> Place:
        self._line.append(place := Place(self._known_commit()))
        return place

    def _known_commit(self) -> int:
        commit: int = getattr(self._calls.session, self._index)
        return commit

    def _take_ops_through(self, place: Place) -> None:
        # A call that lined up later may have had its turn first.
        taken = None if place in self._line else place
        while taken is not place:
            taken = self._line.popleft()
            self._pending.append(Run([taken], deque(taken.ops)))

    def _pending_ops(self) -> Iterable[Op]:
        return (op for run in self._pending for op in run.ops)

    def discard(self, place: Place) -> list[Op]:
        self._take_ops_through(place)
        dropped: list[Op] = []
        while self._pending:
            run = self._pending.popleft()
            for op in run.ops:
                dropped += [*run.replaced.get(_version(op), ()), op]
            # Even a call with no ops fails, since its watermark would pass those before it.
            for taken in run.places if dropped else ():
                taken.failure = NotSaved("discard() took back ops that this call was to save", taken.ops)
        return dropped

    def write(self, place: Place, complete_through: datetime | None) -> Call[None]:
        if place.failure:
            raise place.failure
        self._take_ops_through(place)
        done = not (complete_through or any(run.ops for run in self._pending))
        while not done:
            done = yield from self._persist(place, complete_through)
        self._pending.clear()
        lost, self._lost = self._lost, []
        if lost:
            raise _lost_error(lost)

    def _persist(self, place: Place, complete_through: datetime | None) -> Call[bool]:
        """Saves the next batch, and says whether it was the last."""
        give_up, pause = time.monotonic() + self._patience, FIRST_PAUSE_SECONDS
        while True:
            try:
                return (yield from self._send_next(place, complete_through))
            except TidemarkError as error:
                if not error.transient or time.monotonic() >= give_up:
                    raise
                asked = error.retry_after if isinstance(error, ApiError) else None
                yield max(asked or 0.0, pause) * random.uniform(1.0, 1.5)
                pause = min(2 * pause, LONGEST_PAUSE_SECONDS)

    def _send_next(self, place: Place, complete_through: datetime | None) -> Call[bool]:
        batch: list[bytes] = []
        watermark: dict[str, object] = {}
        try:
            run = yield from self._next_run(place)
            batch = _batch(run.ops, self._batch_bytes)
            last = len(batch) == len(run.ops) and not any(it.ops for it in islice(self._pending, 1, None))
            if last and complete_through:
                lead = yield from self._clock_lead_ms()
                watermark = {
                    "writer": self._name,
                    "complete_through": complete_through,
                    "clock_lead_ms": lead,
                }
            wait = "searchable" if run.may_lose else None
            saved = yield from self._save(batch, stamp=run.stamp, wait=wait, **watermark)
        except ApiError as error:
            if self._shrink(error, batch):
                return False
            spares_deletes = error.status in (429, 503) or error.code == "values_in_doubt"
            if spares_deletes and any(isinstance(op, Put) for op in self._pending_ops()):
                yield from self._send_deletes()
            raise
        if run.may_lose and saved.superseded:
            yield from self._note_lost(run, len(batch), set(saved.superseded))
        for _ in batch:
            run.ops.popleft()
        return last

    def _next_run(self, place: Place) -> Call[Run]:
        """The first run that has ops, with its stamp. `place` is that of the call whose turn it is."""
        self._forget_other_history()
        if any(run.lacks_stamp() for run in self._pending):
            # This comes first, so that a call has its stamp even if it fails over an earlier call's ops.
            yield from self._stamp_open_calls(place)
            self._stamp_ended_calls()
            _drop_replaced(self._pending)
        while self._pending and not self._pending[0].ops:
            self._pending.popleft()
        return self._pending[0] if self._pending else Run([], deque())

    def _stamp_open_calls(self, own: Place) -> Call[None]:
        def is_open(run: Run) -> bool:
            return all(place is own or place.is_open() for place in run.places)

        for run in filter(is_open, self._pending):
            for place in run.places:
                place.known = max(place.known, self._last_stamp)
        for runs in self._stampless(is_open):
            given = max(self._last_stamped, *(place.given for run in runs for place in run.places))
            self._last_stamp = yield from self._calls.take_stamp(self._index, given)
            self._last_stamped = time.monotonic()
            _merge(runs).stamp = self._last_stamp

    def _stamp_ended_calls(self) -> None:
        for run in map(_merge, self._stampless(lambda _: True)):
            run.stamp, run.may_lose = max(1, min(place.known for place in run.places)), True
            # An answer names only the ids that lost, so what would lose within the run goes ahead of it.
            ahead, run.ops = _part_from_highest_puts(run.ops)
            self._pending.insert(self._pending.index(run), Run(run.places, ahead, run.stamp))

    def _stampless(self, is_chosen: Callable[[Run], bool]) -> list[list[Run]]:
        """Each series of chosen runs that have no stamp, if it needs one."""
        series = groupby(self._pending, lambda run: run.stamp is None and is_chosen(run))
        chosen = [list(runs) for is_wanted, runs in series if is_wanted]
        return [runs for runs in chosen if any(run.lacks_stamp() for run in runs)]

    def _forget_other_history(self) -> None:
        """A session goes back only if the cluster has lost its commits, which then order nothing."""
        known = self._known_commit()
        if self._last_stamp > known:
            self._last_stamp = 0
        for run in self._pending:
            if (run.stamp or 0) > known:
                run.stamp = None
            for place in run.places:
                if place.known > known:
                    place.known = 0

    def _note_lost(self, run: Run, sent: int, superseded: set[str]) -> Call[None]:
        """Notes those of a run's first ops that lost, unless they would have with any stamp."""
        lost: list[Op] = []
        for put in [op for op in islice(run.ops, sent) if isinstance(op, Put) and op.id in superseded]:
            try:
                [held] = yield from self._calls.read(self._index, [put.id])
                if (held.revision or 0) > put.revision or (held.deleted_revision or 0) >= put.revision:
                    continue
            except ApiError as error:
                if error.code != "forbidden":
                    raise
            lost.append(put)
        self._lost += lost
        known_lost = set(map(id, lost))
        for place in run.places:
            if own := [op for op in place.ops if id(op) in known_lost]:
                place.failure = _lost_error(own)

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

    def _save(self, batch: list[bytes], **options: Any) -> Call[Saved]:
        saved = yield from self._calls.write_encoded(self._index, batch, **options)
        self._heard = (saved.commit_time.timestamp(), time.monotonic())
        return saved

    def _clock_lead_ms(self) -> Call[int]:
        """How far this machine's clock may be ahead of commit times: a write is stamped before its answer."""
        if self._heard and (lead := _lead_ms(*self._heard)) <= DOUBTFUL_LEAD_MS:
            return lead
        saved = yield from self._save([])
        return _lead_ms(saved.commit_time.timestamp(), time.monotonic())

    def _send_deletes(self) -> Call[None]:
        """Deletes alone are never throttled, and their order among the puts makes no difference."""
        deletes = deque(op for op in self._pending_ops() if isinstance(op, Delete))
        while batch := _batch(deletes, self._batch_bytes):
            try:
                yield from self._calls.write_encoded(self._index, batch)
            except ApiError as error:
                if self._shrink(error, batch):
                    continue
                raise
            for _ in batch:
                deletes.popleft()
        for run in self._pending:
            run.ops = deque(op for op in run.ops if not isinstance(op, Delete))


def _lead_ms(commit_time: float, heard: float) -> int:
    cluster_time = commit_time + (time.monotonic() - heard) * (1 - DRIFT)
    return max(0, math.ceil((time.time() - cluster_time) * 1000))


def _merge(runs: list[Run]) -> Run:
    """Moves all their ops to the first."""
    first, *rest = runs
    first.places = [place for run in runs for place in run.places]
    for run in rest:
        first.ops += run.ops
        run.places, run.ops = [], deque()
    return first


def _is_sound_put(op: Op) -> bool:
    return isinstance(op, Put) and isinstance(op.id, str) and isinstance(op.revision, Integral)


def _version(op: Op) -> Hashable:
    """The same for two puts of which the later replaces the earlier."""
    return (op.id, op.revision) if _is_sound_put(op) else object()


def _drop_replaced(runs: deque[Run]) -> None:
    """One stamp can't order two batches, so a put that a later one with its stamp replaces is not sent."""
    last_runs: dict[Hashable, Run] = {}
    for run in reversed(runs):
        ops, run.ops = run.ops, deque()
        replaced, run.replaced = run.replaced, {}
        for op in reversed(ops):
            version = _version(op)
            if last := last_runs.get((version, run.stamp)):
                last.replaced.setdefault(version, deque()).appendleft(op)
            else:
                last = last_runs[version, run.stamp] = run
                run.ops.appendleft(op)
            if earlier := replaced.pop(version, None):
                last.replaced.setdefault(version, deque()).extendleft(reversed(earlier))


def _part_from_highest_puts(ops: deque[Op]) -> tuple[deque[Op], deque[Op]]:
    """All the other ops, and the puts of each id's highest revision."""
    highest: dict[str, int] = {}
    for put in filter(_is_sound_put, ops):
        highest[put.id] = max(put.revision, highest.get(put.id, 0))
    parts: tuple[deque[Op], deque[Op]] = deque(), deque()
    for op in ops:
        parts[bool(_is_sound_put(op) and op.revision == highest[op.id])].append(op)
    return parts


def _lost_error(puts: list[Op]) -> NotSaved:
    return NotSaved(
        "these puts were kept from a call that failed, and have lost to a seal or to another put of their "
        f"revision, which may be a later correction: {[put.id for put in puts[:10]]}, {len(puts)} in all. "
        "Write them again if they are still wanted",
        puts,
    )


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
