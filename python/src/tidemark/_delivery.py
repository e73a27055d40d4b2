"""A writer's logic: batches, retries, deletes that can't wait, and a watermark that never runs ahead.

A call takes one stamp as it begins, which its puts keep, however late they are sent. If it ends before it has
one, a later call takes it, and sets it back to that beginning. That may be too low. Any put that loses is
reported, and after such a loss the call sends no watermark.

Calls that begin together have one stamp, yet the later must replace the earlier's put. So such a put takes
the stamp that the earlier won with, plus one. An index keeps what it holds on a tie, so a correction that has
come between has at least that stamp, and stays.

A writer that began earlier has a lower stamp, yet may land its correction after this call began. So a batch
also names, as `first_stamp`, the commit after which it replaces nothing: its call's stamp, or the commit of
the writer's own put if that is later.
"""

import logging
import math
import time
from collections import OrderedDict, deque
from collections.abc import Iterable, Iterator, Sequence
from datetime import datetime
from itertools import groupby, islice
from typing import Any, NamedTuple

from ._calls import Call, Calls, Pauses
from ._errors import ApiError, NotSaved, TidemarkError, Withheld
from ._line import Entry, Line, Place, Queued, is_sound_put
from ._requests import Delete, Op, Put, encode_op
from ._results import Saved, WithheldPut
from ._session import Index
from ._stamps import Stamp

# Half of a gateway's limit on ops, and an eighth of that on bytes. Larger batches save little.
BATCH_OPS = 5000
BATCH_BYTES = 8 << 20
# Two machines' clocks are taken to differ in rate by less than this.
DRIFT = 0.001
# A larger lead may only show that the last answer was slow, so it is measured again.
DOUBTFUL_LEAD_MS = 250


class _Terms(NamedTuple):
    """Both are 0 for a call that has no puts."""

    stamp: int = 0
    first_stamp: int = 0


class _Won(NamedTuple):
    stamp: int = 0
    commit: int = 0


class Delivery:
    """Calls must take their turns one at a time. Each takes over the ops of those that lined up before it."""

    def __init__(self, calls: Calls, index: Index, name: str | None, patience: float) -> None:
        self._calls = calls
        self._index: Index = index
        self._name = name
        self._patience = patience
        # Shrinks if a proxy on the way takes less.
        self._batch_bytes = BATCH_BYTES
        self.line = Line(lambda: calls.start(index))
        # What the call whose turn it is has yet to send, once all of it has stamps.
        self._queue: deque[Queued] | None = None
        # How ids and revisions have won, for as long as a waiting call may have begun before that.
        self._won: OrderedDict[tuple[str, int], _Won] = OrderedDict()
        # The latest commit time, and when it was heard by the monotonic clock.
        self._heard: tuple[float, float] | None = None

    def check_watermark(self, complete_through: datetime | None) -> None:
        if complete_through is not None and not (self._name and getattr(complete_through, "tzinfo", None)):
            raise ValueError("complete_through needs a time zone, and a writer with a name")

    def stamp(self, place: Place) -> Call[None]:
        """Tries once, out of turn. It raises no error of the cluster's, so that the ops are read and kept."""
        try:
            stamp = yield from self._calls.take_stamp(self._index, place.start)
            place.stamp = place.stamp or stamp
        except TidemarkError as error:
            place.start = place.start._replace(is_late=True)
            if not error.transient:
                place.failure = error

    def write(self, place: Place, complete_through: datetime | None) -> Call[None]:
        if place.failure:
            raise place.failure
        self.line.begin_turn(place)
        self._queue = None
        watermark = None if self.line.has_gap else complete_through
        done = not watermark and all(entry.outcome for entry in self.line.entries())
        while not done:
            done = yield from self._persist(place, watermark)
        waiting = self.line.first_waiting()
        while self._won and not (waiting and next(iter(self._won.values())).commit > waiting.start.known):
            self._won.popitem(last=False)
        self._report()
        if complete_through and not watermark:
            raise NotSaved(
                "the ops are saved, but no watermark, since an earlier call ended before it had read all its "
                "ops. Call discard(), and then write that call's ops again",
                [],
            )

    def _report(self) -> None:
        """Raises for the puts that have not taken effect. After lost ones, the withheld wait a call."""
        entries = self.line.entries()
        _excuse_replaced(entries)
        for place in self.line.due():
            place.failure = place.failure or _failure(place.entries)
        failure = _failure(entries)
        self.line.forget(lambda it: isinstance(failure, Withheld) or not isinstance(it.outcome, WithheldPut))
        if failure:
            raise failure

    def _persist(self, place: Place, complete_through: datetime | None) -> Call[bool]:
        """Saves the next batch, and says whether it was the last."""
        pauses = Pauses(self._patience)
        try:
            while True:
                try:
                    return (yield from self._send_next(place, complete_through))
                except TidemarkError as error:
                    if not error.transient:
                        raise
                    yield pauses.after(error)
        except TidemarkError as error:
            pauses.raise_if_in_doubt(error)
            raise

    def _send_next(self, place: Place, complete_through: datetime | None) -> Call[bool]:
        batch: list[bytes] = []
        watermark: dict[str, object] = {}
        try:
            queue = yield from self._stamped_queue(place)
            terms = self._terms_of(queue[0]) if queue else _Terms()
            batch = _batch((queued.entry.op for queued in self._alike(queue)), self._batch_bytes)
            sent, last = list(islice(queue, len(batch))), len(batch) == len(queue)
            for queued in sent:
                queued.entry.was_sent = True
            if last and complete_through and any(_may_be_low(queued.entry) for queued in sent):
                # The watermark must wait for the outcome.
                last = False
            elif last and complete_through and not self._may_lack_correction():
                lead = yield from self._clock_lead_ms()
                watermark = {
                    "writer": self._name,
                    "complete_through": complete_through,
                    "clock_lead_ms": lead,
                }
            saved = yield from self._save_on(terms, batch, watermark)
        except ApiError as error:
            if self._shrink(error, batch):
                return False
            if error.status in (429, 503) and any(place.has_unsaved_puts() for place in self.line.due()):
                yield from self._send_deletes()
            raise
        self._note_outcomes(sent, terms.stamp, saved)
        if saved.unchecked:
            self._queue = None
            yield from self._send_deletes()
            raise TidemarkError(
                "these puts may have lost to others of their revision, and their shards did not answer: "
                f"{_some(saved.unchecked)}. They are kept, and the next call sends them again"
            )
        for _ in batch:
            queue.popleft()
        return last

    def _alike(self, queue: deque[Queued]) -> Iterator[Queued]:
        """The first ops, as far as they have the same stamps and no id's puts tie."""
        terms, puts = self._terms_of(queue[0]) if queue else _Terms(), set[tuple[str, int]]()
        for queued in queue:
            version = (op.id, op.revision) if is_sound_put(op := queued.entry.op) else None
            if self._terms_of(queued) != terms or version in puts:
                return
            if version:
                puts.add(version)
            yield queued

    def _may_lack_correction(self) -> bool:
        """Whether a put has lost that may only have had too low a stamp."""
        entries = self.line.entries()
        _excuse_replaced(entries)
        return any(entry.outcome == "lost" and _may_be_low(entry) for entry in entries)

    def _stamped_queue(self, own: Place) -> Call[deque[Queued]]:
        """`own` is the place of the call whose turn it is."""
        self._forget_other_history()
        if self._queue is None:
            # This comes first, so that a call has its stamp even if it fails over an earlier call's ops.
            for place in self.line.due():
                if place.stamp is None and place.has_unsaved_puts():
                    if not (place is own or place.is_open()):
                        place.start = place.start._replace(is_late=True)
                    place.stamp = yield from self._calls.take_stamp(self._index, place.start)
            calls = groupby(self.line.queue(), lambda queued: queued.entry.place)
            self._queue = deque(it for _, ops in calls for it in sorted(ops, key=self._terms_of))
        return self._queue

    def _terms_of(self, queued: Queued) -> _Terms:
        op, stamp = queued.entry.op, (queued.entry.place.stamp or Stamp(0)).commit
        if self._won and is_sound_put(op):
            won = self._won.get((op.id, op.revision), _Won())
            return _Terms(max(stamp, won.stamp + 1), max(stamp, won.commit))
        return _Terms(stamp, stamp)

    def _forget_other_history(self) -> None:
        """A session goes back only if the cluster has lost its commits, which then order nothing."""
        known = self._calls.start(self._index).known
        if self._won and next(reversed(self._won.values())).commit > known:
            self._won.clear()
        for place in self.line.due():
            if place.stamp and place.stamp.commit > known:
                place.stamp = self._queue = None
            if place.start.known > known:
                place.start = place.start._replace(known=0)

    def _note_outcomes(self, sent: list[Queued], stamp: int, saved: Saved) -> None:
        """An unchecked put gets none, so it is sent again."""
        lost, unchecked = set(saved.lost), set(saved.unchecked)
        withheld, log = {put.id: put for put in saved.withheld}, logging.getLogger("tidemark")
        # The call may yet end with another error, and no later one may come to raise these.
        if withheld:
            log.warning("%s", Withheld(list(saved.withheld)))
        if saved.superseded:
            log.warning("these puts have lost to a seal, or to another put: %s", _some(saved.superseded))
        may_have_lost = lost | unchecked | set(saved.superseded or ())
        for entry, replaced in sent:
            if is_sound_put(entry.op) and entry.op.id not in may_have_lost:
                self._won[entry.op.id, entry.op.revision] = _Won(stamp, saved.commit)
            # These come first: without the put that replaces them, they would be sent.
            for other in replaced:
                other.outcome = "saved"
            if not isinstance(put := entry.op, Put):
                entry.outcome = "saved"
            elif put.id not in unchecked:
                entry.outcome = "lost" if put.id in lost else withheld.get(put.id, "saved")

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

    def _save_on(self, terms: _Terms, batch: list[bytes], watermark: dict[str, object]) -> Call[Saved]:
        stamp, first_stamp = terms.stamp or None, terms.first_stamp or None
        try:
            return (yield from self._save(batch, stamp=stamp, first_stamp=first_stamp, **watermark))
        except ApiError as error:
            # A gateway of 0.6.0 refuses that, and would not heed it.
            if terms.first_stamp <= terms.stamp or error.status != 400 or "`first_stamp`" not in str(error):
                raise
        return (yield from self._save(batch, stamp=stamp, **watermark))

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
        deletes = deque(it for it in self.line.entries() if not it.outcome and isinstance(it.op, Delete))
        while batch := _batch((entry.op for entry in deletes), self._batch_bytes):
            self._queue = None
            try:
                yield from self._calls.write_encoded(self._index, batch)
            except ApiError as error:
                if self._shrink(error, batch):
                    continue
                raise
            for _ in batch:
                deletes.popleft().outcome = "saved"


def _lead_ms(commit_time: float, heard: float) -> int:
    cluster_time = commit_time + (time.monotonic() - heard) * (1 - DRIFT)
    return max(0, math.ceil((time.time() - cluster_time) * 1000))


def _may_be_low(entry: Entry) -> bool:
    return isinstance(entry.op, Put) and entry.place.stamp is not None and entry.place.stamp.may_be_low


def _excuse_replaced(entries: list[Entry]) -> None:
    """A put that lost needs no report if a later one of the same writer was to replace it."""
    if all(entry.outcome != "lost" for entry in entries):
        return
    later: dict[str, int] = {}
    for entry in reversed(entries):
        if is_sound_put(put := entry.op):
            if entry.outcome == "lost" and later.get(put.id, 0) >= put.revision:
                entry.outcome = "saved"
            later[put.id] = max(put.revision, later.get(put.id, 0))


def _failure(entries: list[Entry]) -> TidemarkError | None:
    if lost := [entry.op for entry in entries if entry.outcome == "lost"]:
        advice = "Write them again if they are still wanted"
        if any(entry.outcome == "lost" and _may_be_low(entry) for entry in entries):
            advice = (
                "Their stamp came late, so that put may also be older. Write them again before a watermark"
            )
        return NotSaved(
            "these puts have lost to another put of their revision, which may be a later correction: "
            f"{_some([put.id for put in lost])}. All other ops are saved. {advice}",
            lost,
        )
    withheld = [entry.outcome for entry in entries if isinstance(entry.outcome, WithheldPut)]
    return Withheld(withheld) if withheld else None


def _some(ids: Sequence[str]) -> str:
    return f"{list(ids[:10])}, {len(ids)} in all"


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
