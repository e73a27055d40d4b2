"""JSON over HTTP to a server on loopback."""

import http.client
import json
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import psutil

START_SECONDS = 180
CALL_SECONDS = 600


class Connections(threading.local):
    """One kept connection for each thread."""

    def __init__(self, port: int) -> None:
        self.connection = http.client.HTTPConnection("127.0.0.1", port, timeout=CALL_SECONDS)

    def call(self, method: str, path: str, body: object = None) -> Any:
        content = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        self.connection.request(method, path, content, {"Content-Type": "application/json"})
        response = self.connection.getresponse()
        answer = response.read()
        if response.status != http.HTTPStatus.OK:
            raise RuntimeError(f"{method} {path} gave {response.status}: {answer[:500]!r}")
        return json.loads(answer)


def start_server(launch: Callable[..., psutil.Popen], log: Path, ready: str) -> psutil.Popen:
    """Returns once the server's own output says `ready`: something else might answer on its port."""
    with log.open("w") as output:
        server = launch(stdout=output, stderr=output)
    deadline = time.monotonic() + START_SECONDS
    while ready not in log.read_text():
        if server.poll() is not None or time.monotonic() > deadline:
            raise RuntimeError(f"the server did not start: {log.read_text()[-1000:]}")
        time.sleep(0.2)
    return server
