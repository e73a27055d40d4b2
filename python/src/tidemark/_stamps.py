"""Finds the stamp that a batch of puts keeps through all its attempts.

Of two puts with one revision, the one with the higher stamp wins. A batch must beat every put that was
acknowledged before its ops were given, to this client or to any other. So its stamp is the commit of a write
that was sent after that. Any such write will do, and an empty one is made only if there is no other.
"""

import math
import threading
import time

# Commits are no closer than this, so more empty writes would gain nothing.
PACE_SECONDS = 0.02
# A call waits this long for another call's empty write, which may have been cancelled.
SHARING_SECONDS = 0.25
POLL_SECONDS = 0.005


class Stamps:
    """What one client has sent to one index. All times are by the monotonic clock."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._commit = 0
        # When the latest of the acknowledged writes was sent, and when the latest answer came.
        self._sent = self._answered = -math.inf
        self._last_empty_write = -math.inf

    def note_saved(self, commit: int, sent: float) -> None:
        with self._lock:
            # A later write gets a lower commit only from another cluster, which would refuse the old stamp.
            self._commit = commit if sent > self._answered else max(self._commit, commit)
            self._sent, self._answered = max(self._sent, sent), time.monotonic()

    def for_ops_given(self, given: float) -> int | None:
        """A stamp for ops that were given at that time, if a write that was sent since has been saved."""
        with self._lock:
            return self._commit if self._sent > given else None

    def pause_before_empty_write(self, given: float) -> float:
        """How long to wait before looking again. At 0, it is the caller's turn to make the empty write."""
        with self._lock:
            now = time.monotonic()
            is_under_way = self._last_empty_write > given
            left = self._last_empty_write + (SHARING_SECONDS if is_under_way else PACE_SECONDS) - now
            if left > 0:
                return min(left, POLL_SECONDS)
            # Once a shared write is overdue, each call that waited for it makes its own.
            if not is_under_way:
                self._last_empty_write = now
            return 0.0
