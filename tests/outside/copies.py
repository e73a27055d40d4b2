"""Sends a late batch to a second gateway too, as the Rust client does. The first attempt is left running."""

import random
from concurrent.futures import ThreadPoolExecutor, as_completed, wait

from corpus import Json
from history import Client

# The client's own patience, and one so short that both copies are often in one commit.
PATIENCES_SECONDS = (0.4, 0.4, 0.4, 0.005)
THREADS = 64


def may_be_copied(notes: Json) -> bool:
    """Only a stamp makes a late copy harmless, and not to a watermark, or to a correction that may lose."""
    summary = notes["request"]
    return "stamp" in summary and not summary.keys() & {"watermark", "may_lose"} and "url" not in notes


class Copies:
    def __init__(self, client: Client) -> None:
        self.client, self.pool = client, ThreadPoolExecutor(THREADS)

    def call(self, *request: Json, **notes: Json) -> Json:
        """Returns the first success, or else the last failure."""
        first, second = random.sample(self.client.urls, 2)
        attempts = [self.pool.submit(self.client.call, *request, url=first, **notes)]
        if not wait(attempts, random.choice(PATIENCES_SECONDS)).done:
            attempts.append(self.pool.submit(self.client.call, *request, url=second, **notes))
        for attempt in as_completed(attempts):
            if (record := attempt.result())["status"] == 200:
                break
        return record

    def finish(self) -> None:
        """Waits until every attempt is in the history."""
        self.pool.shutdown()
