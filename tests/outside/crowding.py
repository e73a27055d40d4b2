"""Tells when the machine was short of cores, which is when a deadline says little about the cluster.

The Python client's tests use this too. Only Linux tells, so elsewhere no machine counts as crowded.
"""

import threading
import time
from contextlib import suppress
from pathlib import Path

LOOK_SECONDS = 0.5
# The share of the time in which threads waited for a core, or of the cores' work that their host put off.
CROWDED = 0.15


class Span:
    """The time from now on."""

    def __init__(self) -> None:
        self.start, self.waited_seconds, self.stolen_ticks, self.wanted_ticks = time.monotonic(), 0.0, 0, 0
        with suppress(OSError):
            some = Path("/proc/pressure/cpu").read_text().split()[4]
            self.waited_seconds = int(some.removeprefix("total=")) / 1e6
        with suppress(OSError):
            user, nice, system, *_, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
            self.stolen_ticks, self.wanted_ticks = stolen, user + nice + system + stolen

    def was_crowded(self) -> bool:
        now = Span()
        has_waited = now.waited_seconds - self.waited_seconds > CROWDED * (now.start - self.start)
        stolen, wanted = now.stolen_ticks - self.stolen_ticks, now.wanted_ticks - self.wanted_ticks
        return has_waited or stolen > CROWDED * wanted


def watch() -> list[tuple[float, float]]:
    """Returns a list that from now on gains the start and end of each crowded span."""
    spans: list[tuple[float, float]] = []

    def look() -> None:
        while True:
            span = Span()
            time.sleep(LOOK_SECONDS)
            if span.was_crowded():
                spans.append((span.start, time.monotonic()))

    threading.Thread(target=look, daemon=True).start()
    return spans
