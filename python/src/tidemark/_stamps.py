"""Finds the stamp that a batch of puts keeps through all its attempts.

Of two puts with one revision, the one with the higher stamp wins. A batch must beat every put that was
acknowledged before its ops were given, to this client or to any other. So its stamp is the commit of a write
that was sent after that. An empty one is made only if there is no other. Of several it is the first, since
a call may have waited long for its turn, and must lose to the corrections of that time.
"""

import math
import threading
import time
from collections import deque
from itertools import takewhile
from typing import NamedTuple

# Commits are no closer than this, so more empty writes would gain nothing.
PACE_SECONDS = 0.02
# A call waits this long for another call's empty write, which may have been cancelled.
SHARING_SECONDS = 0.25
POLL_SECONDS = 0.005
# At least three minutes of one writer's batches. A call that waits for more gets the oldest of these.
REMEMBERED_WRITES = 10_000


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

    def for_ops_given(self, given: float, above: int = 0) -> int | None:
        """A stamp for ops that were given at that time, if a write that was sent since has been saved."""
        with self._lock:
            return min((it.commit for it in self._sent_after(given) if it.commit > above), default=None)

    def _sent_after(self, given: float) -> list[_Write]:
        answered = takewhile(lambda it: it.answered > given, reversed(self._writes))
        return [it for it in answered if it.sent > given]

    def pause_before_empty_write(self, given: float, above: int = 0) -> float:
        """How long to wait before looking again. At 0, it is the caller's turn to make the empty write."""
        with self._lock:
            # A write whose commit is too low is no longer worth waiting for.
            given = max([given, *(it.answered for it in self._sent_after(given) if it.commit <= above)])
            now = time.monotonic()
            is_under_way = self._last_empty_write > given
            left = self._last_empty_write + (SHARING_SECONDS if is_under_way else PACE_SECONDS) - now
            if left > 0:
                return min(left, POLL_SECONDS)
            # Once a shared write is overdue, each call that waited for it makes its own.
            if not is_under_way:
                self._last_empty_write = now
            return 0.0
