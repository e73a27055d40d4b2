"""An HTTP client that records every exchange, timed by this process's monotonic clock alone."""

import gzip
import http.client
import itertools
import json
import random
import select
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from urllib.parse import urlsplit

from corpus import Json

FORMAT = 6
HISTORY = "history.jsonl.gz"
# The file beside a history in which faults.py notes lost zones and splits, by the same clock.
EVENTS = "events.jsonl"
# Statuses that stand for no answer: the request may have arrived, or it never left.
LOST, UNSENT = 0, -1
SOCKET_SECONDS = 6
SHUN_SECONDS = 1.5


class Client:
    """`keys` has each analyst's secret under the key's name, and the admin's under None."""

    def __init__(
        self, urls: list[str], keys: dict[str | None, str], ca: str | None, path: Path, header: Json
    ) -> None:
        self.urls, self.keys = urls, keys
        self.wall_clock = time.time() - time.monotonic()
        self.tls = ssl.create_default_context(cafile=ca)
        self.local = threading.local()
        self.numbers = itertools.count()
        self.shunned_until = dict.fromkeys(urls, 0.0)
        self.lock = threading.Lock()
        self.file = gzip.open(path, "wt", compresslevel=5)  # noqa: SIM115
        self.file.write(json.dumps(header | {"format": FORMAT, "wall_clock": self.wall_clock}) + "\n")

    def call(
        self,
        kind: str,
        method: str,
        path: str,
        body: Json = None,
        *,
        keep: Callable[[Json], Json] | None = None,
        **notes: Json,
    ) -> Json:
        """Sends one request, never twice, and returns its record. `keep` shortens a good answer."""
        awake = [url for url in self.urls if self.shunned_until[url] < time.monotonic()]
        url = notes.pop("url", None) or random.choice(awake or self.urls)
        record: Json = {
            "n": next(self.numbers),
            "kind": kind,
            "url": url,
            "path": path,
            "request": body or {},
            **notes,
        }
        record["start"] = time.monotonic()
        record |= self.exchange(url, method, path, body, self.keys.get(notes.get("key")))
        record["end"] = time.monotonic()
        if keep and record["status"] == 200:
            record["answer"] = keep(record["answer"])
        if record["status"] in (LOST, UNSENT):
            self.shunned_until[url] = record["end"] + SHUN_SECONDS
        line = json.dumps(record) + "\n"
        with self.lock:
            self.file.write(line)
        return record

    def exchange(self, url: str, method: str, path: str, body: Json, secret: str | None) -> Json:
        headers = {"Authorization": f"Bearer {secret}"} if secret else {}
        pool = self.local.__dict__
        status = UNSENT
        try:
            # As any pool does, it drops a connection that the gateway has closed meanwhile.
            if url in pool and (not pool[url].sock or select.select([pool[url].sock], [], [], 0)[0]):
                pool.pop(url).close()
            if url not in pool:
                pool[url] = self.connect(url)
            status = LOST
            pool[url].request(method, path, None if body is None else json.dumps(body).encode(), headers)
            response = pool[url].getresponse()
            text = response.read().decode(errors="replace")
        except (OSError, http.client.HTTPException) as error:
            if url in pool:
                pool.pop(url).close()
            return {"status": status, "answer": repr(error)}
        try:
            answer = json.loads(text)
        except ValueError:
            answer = text
        status = 200 if response.status == 201 else response.status
        return {"status": status, "answer": answer, "retry_after": response.getheader("Retry-After")}

    def connect(self, url: str) -> http.client.HTTPConnection:
        parts = urlsplit(url)
        connection: http.client.HTTPConnection
        if parts.scheme == "https":
            connection = http.client.HTTPSConnection(parts.netloc, timeout=SOCKET_SECONDS, context=self.tls)
        else:
            connection = http.client.HTTPConnection(parts.netloc, timeout=SOCKET_SECONDS)
        connection.connect()
        return connection

    def flush(self) -> None:
        with self.lock:
            self.file.flush()

    def close(self) -> None:
        self.file.close()


def load(path: Path) -> tuple[Json, list[Json]]:
    header, *records = _lines(path)
    if header["format"] != FORMAT:
        raise SystemExit(f"{path} has format {header['format']}; this checker reads format {FORMAT}")
    events = path.with_name(EVENTS)
    header["events"] = list(map(json.loads, events.read_text().splitlines())) if events.exists() else []
    return header, sorted(records, key=lambda record: record["start"])


def _lines(path: Path) -> Iterator[Json]:
    with gzip.open(path, "rt") as file:
        try:
            yield from map(json.loads, file)
        except (EOFError, ValueError):
            return  # A run that is still going, or was killed, ends in mid-stream.
