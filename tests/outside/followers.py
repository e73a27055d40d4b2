"""Saved searches: chains of `since`, each link paged to its end on any gateways."""

import random
import time

from corpus import Json
from run import Run

# Each search, and its mean pause in seconds. The last one's commits have often expired by its next link.
SAVED: tuple[tuple[Json, float], ...] = (
    ({"filter": {"busy": True}, "limit": 7, "total": True}, 0.5),
    ({"filter": {}, "limit": 1000}, 1),
    ({"text": "w0 AND w3", "limit": 20, "sort": {"year": "desc"}, "facets": ["court"]}, 3),
    ({"text": '"w0 w1"', "limit": 100, "total": True}, 50),
)


class Follower:
    def __init__(self, run: Run, search: Json, pause: float) -> None:
        self.run = run
        self.search = search
        self.pause = pause

    def work(self) -> None:
        first = self.link("0.0.0" if "text" in self.search else self.run.saved, None)
        last = first
        while last and not self.run.stop.is_set():
            self.run.stop.wait(random.uniform(0, 2 * self.pause))
            last = self.link(last["answer"]["session"], last["n"])
        if first:
            self.link(first["answer"]["session"], first["n"])

    def link(self, since: str, follows: int | None) -> Json:
        """Returns the first page once the last has come, or None if the run gives up."""
        pages: list[Json] = []
        while time.monotonic() < self.run.give_up:
            cursor = {"cursor": pages[-1]["answer"]["cursor"]} if pages else {}
            notes: Json = {"follows": follows, "previous": pages[-1]["n"] if pages else None}
            body = self.search | {"since": since} | cursor
            record = self.run.client.call("since", "POST", "/v1/search", body, **notes)
            if record["status"] == 200:
                pages.append(record)
                if not record["answer"]["cursor"]:
                    return pages[0]
            else:
                pages = [] if record["status"] == 410 else pages
                time.sleep(0.2)
        return None
