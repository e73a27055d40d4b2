"""A real cluster, behind a proxy that keeps an admin's call and passes it on later."""

import threading
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
import pytest

from tidemark import Client

CALLS = {
    "erase": lambda client: client.erase(),
    "waive": lambda client: client.waive("token", "scans with no text"),
    "lift_waiver": lambda client: client.lift_waiver("token"),
    "remove_writer": lambda client: client.remove_writer("dense", "old"),
}


@pytest.mark.parametrize("call", CALLS)
def test_a_copy_that_arrives_after_the_call_has_returned_is_refused(url, call):
    kept = []

    class Relay(BaseHTTPRequestHandler):
        def relay(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))

            def forward():
                return httpx.request(self.command, url + self.path, content=body, timeout=30)

            if not self.path.endswith("/write") and not kept:
                kept.append(forward)
                return
            answer = forward()
            self.send_response(answer.status_code)
            self.end_headers()
            self.wfile.write(answer.content)

        do_GET = do_POST = do_DELETE = relay

    with Client(url) as client:
        client.writer("dense", "old").write(complete_through=datetime(2020, 1, 1, tzinfo=UTC))
    with ThreadingHTTPServer(("127.0.0.1", 0), Relay) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        try:
            with Client([f"http://127.0.0.1:{proxy.server_port}"] * 2) as client:
                CALLS[call](client)
        finally:
            proxy.shutdown()
    late = kept[0]()
    assert late.status_code == 503
    assert "`land_within`" in late.text
