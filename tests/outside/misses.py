"""Makes an upgrade stand still until its searches are answered, however slow the machine is.

A search that the upgrade's present step keeps from an answer then never gets one.
"""

import json
import time
import zlib

from corpus import Json
from events import SEARCHES, is_missed
from history import HISTORY, Client
from nodes import KEYS, RECOVERY_SECONDS, Cluster
from walled import WALLS


class Misses:
    """Follows the history while the driver writes it."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, folder = cluster, cluster.folder
        self.file, self.unpacker, self.rest = (folder / HISTORY).open("rb"), zlib.decompressobj(wbits=31), b""
        keys = {name: (folder / (name or "admin")).read_text().strip() for name in (None, *KEYS, *WALLS)}
        self.client = Client(cluster.urls, keys, str(folder / "cert.pem"), folder / "again.jsonl.gz", {})
        # The numbers of the searches that were missed, and answered when they were sent again.
        self.answered_again: list[int] = []

    def make_up(self, urls: list[str], answered_since: float | None = None) -> None:
        """Sends each missed search again until it is answered, to its own gateway if that is among `urls`.

        With `answered_since`, each of those must also answer a search that the driver began after then.
        """
        deadline, silent = time.monotonic() + RECOVERY_SECONDS, set(urls if answered_since else ())
        while True:
            for search in self.new_searches():
                if is_missed(search, self.cluster.stops):
                    self.repeat(search, search["url"] if search["url"] in urls else urls[0])
                elif answered_since and search["status"] == 200 and search["start"] > answered_since:
                    silent.discard(search["url"])
            if not silent:
                return
            if time.monotonic() > deadline:
                raise SystemExit(f"{silent} answered no search at this step of the upgrade")
            time.sleep(0.1)

    def new_searches(self) -> list[Json]:
        *lines, self.rest = (self.rest + self.unpacker.decompress(self.file.read())).split(b"\n")
        return [record for record in map(json.loads, lines) if record.get("kind") in SEARCHES]

    def repeat(self, search: Json, url: str) -> None:
        deadline, key = time.monotonic() + RECOVERY_SECONDS, search.get("key")
        while True:
            again = self.client.call("search", "POST", search["path"], search["request"], url=url, key=key)
            if not is_missed(again, []):
                self.answered_again.append(search["n"])
                return
            if time.monotonic() > deadline:
                raise SystemExit(f"this step of the upgrade fails request {search['n']}: {again['answer']}")
            time.sleep(0.2)
