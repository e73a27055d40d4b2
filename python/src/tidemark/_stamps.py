"""Finds the stamp that a call's puts keep through all their attempts.

Of two puts with one revision, the one with the higher stamp wins. A call must beat every put that was
acknowledged before it began, and no later correction. So before it reads its ops or waits for its turn, it
makes an empty write, and takes that commit. Calls that begin together share one.

If that write comes late, its commit may be above a correction's. The stamp is then set back: a gateway is
asked which commit was the newest when the call began. If none can tell, it is set back by as many commits as
the delay can have held. That may be too low, but any put that loses is reported.
"""

import math
import threading
import time
from collections import deque
from itertools import takewhile
from typing import NamedTuple

from ._session import LEAST_JUMP

# Commits are no closer than this.
COMMIT_GAP_SECONDS = 0.02
# So more empty writes would gain nothing.
PACE_SECONDS = COMMIT_GAP_SECONDS
# A call waits this long for another call's empty write, which may have been cancelled.
SHARING_SECONDS = 0.25
POLL_SECONDS = 0.005
# A write is late if it is answered this long after the call began.
LATE_ANSWER_SECONDS = 0.5
# Of a gateway, for a late stamp. The later ones are for when the first was late too.
QUESTIONS = 3
# The round trip of the slowest link.
QUESTION_SECONDS = 4.0
# At least three minutes of one writer's batches. A call that starts later gets the oldest of these.
REMEMBERED_WRITES = 10_000


class Start(NamedTuple):
    """When a call began."""

    time: float
    # A commit that the client knew by then. Any later correction has a higher stamp.
    known: int
    # Whether the call has since read an iterator, or failed to get a stamp.
    is_late: bool = False

    def counted_back(self, commit: int, delay: float) -> int:
        """A stamp below any correction that was made in the `delay` before the commit was heard of."""
        # A known commit that is higher is of another cluster.
        known = self.known if self.known <= commit else 0
        # The numbers may have jumped meanwhile.
        if known and commit - known >= LEAST_JUMP:
            return known
        return max(commit - math.ceil(delay / COMMIT_GAP_SECONDS), known, 1)

    def later(self, counted: int, told: int) -> int:
        """Of a stamp that was counted back, and one that a gateway has given, or else 0."""
        # A number that was counted back into a jump is high, but may stand for an earlier commit.
        if told and counted - told >= LEAST_JUMP:
            return max(told, min(self.known, counted))
        return max(counted, told)


class Stamp(NamedTuple):
    commit: int
    # If so, a put may lose to the very draft that it was to correct.
    may_be_low: bool = False


class _Write(NamedTuple):
    commit: int
    sent: float
    answered: float


class Stamps:
    """What one client has sent to one index. All times are by the monotonic clock."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        # The acknowledged ones, in the order of their answers.
        self._writes: deque[_Write] = deque(maxlen=REMEMBERED_WRITES)
        self._last_empty_write = -math.inf

    def note_saved(self, commit: int, sent: float) -> None:
        with self._lock:
            # A later write gets a lower commit only from another cluster, which would refuse the old stamps.
            if self._writes and sent > self._writes[-1].answered and commit < self._writes[-1].commit:
                self._writes.clear()
            self._writes.append(_Write(commit, sent, time.monotonic()))

    def for_call(self, start: Start) -> Stamp | None:
        """Its stamp, if a write that was sent since it began has been saved."""
        with self._lock:
            answered = takewhile(lambda it: it.answered > start.time, reversed(self._writes))
            first = min((it for it in answered if it.sent > start.time), default=None)
        if first is None:
            return None
        delay = first.answered - start.time
        if start.is_late or delay > LATE_ANSWER_SECONDS:
            return Stamp(start.counted_back(first.commit, delay), True)
        return Stamp(first.commit)

    def pause_before_empty_write(self, began: float) -> float:
        """How long to wait before looking again. At 0, it is the caller's turn to make the empty write."""
        with self._lock:
            now = time.monotonic()
            is_under_way = self._last_empty_write > began
            left = self._last_empty_write + (SHARING_SECONDS if is_under_way else PACE_SECONDS) - now
            if left > 0:
                return min(left, POLL_SECONDS)
            # Once a shared write is overdue, each call that waited for it makes its own.
            if not is_under_way:
                self._last_empty_write = now
            return 0.0
