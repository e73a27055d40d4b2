"""Notes when the machine was short of cores, which is when a deadline says little about the cluster."""

import threading
import time
from contextlib import suppress
from pathlib import Path

LOOK_SECONDS = 0.5
# Of the time, for either measure below. A machine with cores to spare has a few hundredths.
CROWDED = 0.15


def counters() -> tuple[float, float, int, int]:
    """The time, the seconds that threads have waited for cores, and the ticks stolen by a host and wanted."""
    waited = 0.0
    with suppress(OSError):
        waited = int(Path("/proc/pressure/cpu").read_text().split()[4].removeprefix("total=")) / 1e6
    user, nice, system, _, _, _, _, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    return time.monotonic(), waited, stolen, user + nice + system + stolen


def watch() -> list[tuple[float, float]]:
    """Returns a list that from now on gains each crowded span of time."""
    spans: list[tuple[float, float]] = []

    def look() -> None:
        before = counters()
        while True:
            time.sleep(LOOK_SECONDS)
            now = counters()
            seconds, waited, stolen, wanted = (new - old for new, old in zip(now, before, strict=True))
            if waited > CROWDED * seconds or stolen > CROWDED * wanted:
                spans.append((before[0], now[0]))
            before = now

    threading.Thread(target=look, daemon=True).start()
    return spans
