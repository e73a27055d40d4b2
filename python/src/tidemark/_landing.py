"""Keeps a watermark or an admin's call that went unanswered from landing after a later one.

A gateway that freezes with a request in hand may save it long after another gateway has. That copy could
bring back a writer that has been removed, or lift a rule that has been made again. Each attempt therefore
names the last commit that it may land in, and the client waits for that commit if the outcome is unknown.
"""

import math
import threading
import time

# Two seconds of a busy index, which is also how long an unanswered attempt is waited out.
FIRST_LAND_WITHIN = 100
# Minutes, and so longer than any request is waited for.
MOST_LAND_WITHIN = 6400
# For this long, a commit that was heard of stands for the newest.
RECENT_SECONDS = 0.2
# A link that has needed more commits is given them for this long.
SLOW_LINK_SECONDS = 300.0


class Landing:
    """What one client knows of one index's commits."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._heard = -math.inf
        self._in_doubt_through = 0
        self._widened = (FIRST_LAND_WITHIN, -math.inf)
        self.newest = 0

    def note_commit(self, commit: int) -> None:
        with self._lock:
            self.newest, self._heard = max(self.newest, commit), time.monotonic()

    def note_unanswered(self, last_commit: int) -> None:
        with self._lock:
            self._in_doubt_through = max(self._in_doubt_through, last_commit)

    def forget(self) -> None:
        """The commits were those of another history."""
        with self._lock:
            self.newest, self._heard, self._in_doubt_through = 0, -math.inf, 0

    def is_recent(self) -> bool:
        return time.monotonic() - self._heard < RECENT_SECONDS

    def is_in_doubt(self) -> bool:
        """Whether an attempt that went unanswered may still land."""
        return self.newest < self._in_doubt_through

    def land_within(self) -> int:
        commits, until = self._widened
        return commits if time.monotonic() < until else FIRST_LAND_WITHIN

    def widen(self, too_few: int) -> None:
        self._widened = (min(2 * too_few, MOST_LAND_WITHIN), time.monotonic() + SLOW_LINK_SECONDS)
