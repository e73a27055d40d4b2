"""A real cluster, behind a proxy that delivers some requests late."""

import asyncio
import json
import threading
import time
from collections.abc import Iterator
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
import pytest

from tidemark import AsyncClient, Client, Put, Unreachable
from tidemark._stamps import Stamps


class Proxy(ThreadingHTTPServer):
    """Keeps the first batch that has ops or a watermark, as a frozen gateway would."""

    def __init__(self, gateway: str) -> None:
        super().__init__(("127.0.0.1", 0), Relay)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.gateway = gateway
        self.kept: bytes | None = None
        self.has_kept = threading.Event()
        self.hangs_up = threading.Event()
        self.hangs_up.set()
        # If set, no batch is kept, but each arrives this many commits late.
        self.delay_commits = 0
        self.empty_writes = 0

    def forward(self, body: bytes) -> httpx.Response:
        return httpx.post(f"{self.gateway}/v1/indexes/keyword/write", content=body, timeout=30)

    def deliver_kept(self) -> None:
        assert self.kept
        self.forward(self.kept)


class Relay(BaseHTTPRequestHandler):
    server: Proxy

    def do_POST(self) -> None:
        proxy, body = self.server, self.rfile.read(int(self.headers["Content-Length"]))
        if json.loads(body)["ops"] or b"complete_through" in body:
            if proxy.delay_commits:
                with Client(proxy.gateway) as other:
                    first = other.write("keyword", []).commit
                    while other.write("keyword", []).commit < first + proxy.delay_commits:
                        pass
            elif proxy.kept is None:
                proxy.kept = body
                proxy.has_kept.set()
                proxy.hangs_up.wait()
                return
        else:
            proxy.empty_writes += 1
        answer = proxy.forward(body)
        self.send_response(answer.status_code)
        self.end_headers()
        self.wfile.write(answer.content)


@pytest.fixture
def proxy(url: str, monkeypatch: pytest.MonkeyPatch) -> Iterator[Proxy]:
    monkeypatch.setattr("random.shuffle", lambda _: None)
    with Proxy(url) as server:
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.hangs_up.set()
        server.shutdown()


def held_text(url: str, id: str) -> str | None:
    with Client(url) as client:
        client.write("keyword", [])
        return client.read("keyword", [id])[0].text


@pytest.mark.parametrize("way", ["writer", "write"])
def test_a_late_copy_of_a_saved_draft_does_not_undo_its_correction(url: str, proxy: Proxy, way: str) -> None:
    with Client([proxy.url, url]) as client, Client(url) as corrector:
        draft = [Put(way, 1, text="draft")]
        if way == "writer":
            client.writer("keyword").write(draft)
        else:
            client.write("keyword", draft)
        corrector.write("keyword", [Put(way, 1, text="corrected")])
    proxy.deliver_kept()
    assert held_text(url, way) == "corrected"


def test_nor_does_a_draft_that_failed(url: str, proxy: Proxy) -> None:
    with Client(proxy.url) as client:
        with pytest.raises(Unreachable):
            client.write("keyword", [Put("failed", 1, text="draft")])
        client.write("keyword", [Put("failed", 1, text="corrected")])
    proxy.deliver_kept()
    assert held_text(url, "failed") == "corrected"


def test_nor_does_a_draft_that_was_cancelled(url: str, proxy: Proxy) -> None:
    async def cancel_and_correct() -> None:
        async with AsyncClient(proxy.url) as client:
            draft = asyncio.create_task(client.write("keyword", [Put("cancelled", 1, text="draft")]))
            await asyncio.to_thread(proxy.has_kept.wait)
            draft.cancel()
            await asyncio.wait([draft])
            await client.write("keyword", [Put("cancelled", 1, text="corrected")])

    proxy.hangs_up.clear()
    asyncio.run(cancel_and_correct())
    proxy.deliver_kept()
    assert held_text(url, "cancelled") == "corrected"


def test_a_writers_next_call_repeats_an_unanswered_batch_with_its_first_stamp(url: str, proxy: Proxy) -> None:
    with Client(proxy.url) as client, Client(url) as other:
        writer = client.writer("keyword", patience=0)
        with pytest.raises(Unreachable):
            writer.write([Put("repeated", 1, text="draft")])
        proxy.deliver_kept()
        other.write("keyword", [Put("repeated", 1, text="corrected"), Put("added", 1, text="draft")])
        writer.write([Put("added", 1, text="corrected")])
    assert [held_text(url, id) for id in ("repeated", "added")] == ["corrected"] * 2


def test_a_correction_beats_a_draft_that_was_just_acknowledged_to_another_client(url: str) -> None:
    with Client(url) as first, Client(url) as second:
        writer = first.writer("keyword")
        writer.write([Put("turns", 1, text="first")])
        second.write("keyword", [Put("turns", 1, text="draft")])
        writer.write([Put("turns", 1, text="corrected")])
    assert held_text(url, "turns") == "corrected"


def test_a_writer_with_a_backlog_makes_one_empty_write(
    url: str, proxy: Proxy, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("tidemark._delivery.BATCH_OPS", 1)
    proxy.kept = b"nothing more"
    with Client(proxy.url) as client:
        client.writer("keyword").write(Put("backlog", 1, text=str(number)) for number in range(10))
    assert proxy.empty_writes == 1
    assert held_text(url, "backlog") == "9"


def test_calls_that_begin_together_share_an_empty_write() -> None:
    stamps, given = Stamps(), time.monotonic() - 1
    assert stamps.pause_before_empty_write(given) == 0
    assert stamps.pause_before_empty_write(given) > 0
    stamps.note_saved(7, sent := time.monotonic())
    assert (stamps.for_ops_given(given), stamps.for_ops_given(sent)) == (7, None)


def test_a_watermark_on_a_slow_link_is_given_more_commits_to_land_in(url: str, proxy: Proxy) -> None:
    proxy.delay_commits = 101
    with Client(proxy.url) as client, Client(url) as direct:
        writer = client.writer("keyword", "slow")
        writer.write([Put("slow", 1, text="landed")], complete_through=datetime.now(UTC))
        direct.remove_writer("keyword", "slow")
    assert held_text(url, "slow") == "landed"


def test_a_late_copy_of_a_watermark_does_not_bring_back_a_removed_writer(url: str, proxy: Proxy) -> None:
    with Client([proxy.url, url]) as client, Client(url) as direct:
        client.writer("keyword", "fleet").write(complete_through=datetime.now(UTC))
        direct.remove_writer("keyword", "fleet")
        proxy.deliver_kept()
        assert direct.status()["indexes"]["keyword"]["writers"] == []
