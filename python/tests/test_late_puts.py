"""A real cluster, behind a proxy that delivers some requests late."""

import asyncio
import json
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace
from urllib.request import urlopen

import httpx
import pytest

from tidemark import AsyncClient, Client, NotSaved, Patch, Put, TidemarkError, Unreachable
from tidemark._stamps import Stamp, Stamps, Start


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
        self.is_down = False
        # Is called before the next empty write is passed on.
        self.before_stamp: Callable[[], object] | None = None
        # If not, it is like a gateway of 0.6.0.
        self.tells_stamps = False
        # Of each answer, on its way back.
        self.delay_seconds = 0.0

    def forward(self, body: bytes, path: str = "/v1/indexes/keyword/write") -> httpx.Response:
        return httpx.post(self.gateway + path, content=body, timeout=30)

    def deliver_kept(self) -> None:
        assert self.kept
        self.forward(self.kept)


class Relay(BaseHTTPRequestHandler):
    server: Proxy

    def do_POST(self) -> None:
        proxy, body = self.server, self.rfile.read(int(self.headers["Content-Length"]))
        if proxy.is_down:
            return
        if json.loads(body).get("ops") or b"complete_through" in body:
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
            delay, proxy.before_stamp = proxy.before_stamp, None
            if delay:
                delay()
        self.pass_back(proxy.forward(body, self.path))

    def do_GET(self) -> None:
        # A new connection of httpx's is too slow for this.
        with urlopen(self.server.gateway + self.path) if self.server.tells_stamps else nullcontext() as told:
            self.pass_back(httpx.Response(200, content=told.read()) if told else httpx.Response(404))

    def pass_back(self, answer: httpx.Response) -> None:
        time.sleep(self.server.delay_seconds)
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
        with pytest.raises(NotSaved, match="repeated"):
            writer.write([Put("added", 1, text="corrected")])
    assert [held_text(url, id) for id in ("repeated", "added")] == ["corrected"] * 2


def fail_in_an_outage(proxy, writer, *calls):
    proxy.kept, proxy.is_down = b"nothing more", True
    for ops in calls:
        with pytest.raises(Unreachable):
            writer.write(ops)
    proxy.is_down = False


def test_puts_that_were_kept_without_a_stamp_lose_to_a_correction_and_say_so(url, proxy):
    with Client(proxy.url) as client, Client(url) as other:
        writer, ids = client.writer("keyword", patience=0), ["outage", "outage-revised", "outage-new"]
        fail_in_an_outage(proxy, writer, [Put(id, 1, text="draft") for id in ids])
        other.write("keyword", [Put(ids[0], 1, text="corrected"), Put(ids[1], 2, text="revised")])
        with pytest.raises(TidemarkError, match="later correction") as raised:
            writer.write([Put("outage-next", 1, text="next")])
        assert [put.id for put in raised.value.ops] == ids[:1]
        writer.write()
    assert [held_text(url, id) for id in [*ids, "outage-next"]] == ["corrected", "revised", "draft", "next"]


def test_calls_that_were_kept_without_a_stamp_correct_the_writers_own_drafts_in_order(url, proxy):
    proxy.kept = b"nothing more"
    with Client(proxy.url) as client:
        writer = client.writer("keyword", patience=0)
        writer.write([Put("own", 1, text="first")])
        fail_in_an_outage(proxy, writer, *([Put("own", 1, text=text)] for text in ("second", "third")))
        writer.write()
    assert held_text(url, "own") == "third"


def test_no_watermark_passes_a_kept_correction_that_lost_to_its_draft(url, proxy):
    with Client(proxy.url) as client, Client(url) as other:
        other.write("keyword", [Put("overdue", 1, text="draft")])
        writer = client.writer("keyword", "overdue", patience=0)
        fail_in_an_outage(proxy, writer, [Put("overdue", 1, text="corrected")])
        with pytest.raises(NotSaved, match="before a watermark") as raised:
            writer.write(complete_through=datetime.now(UTC))
        assert "overdue" not in str(other.status())
        fail_in_an_outage(proxy, writer, raised.value.ops)
        writer.write(complete_through=datetime.now(UTC))
        other.remove_writer("keyword", "overdue")
    assert held_text(url, "overdue") == "corrected"


def test_a_kept_put_replaces_the_writers_unanswered_one_that_has_landed(url, proxy):
    with Client(proxy.url) as client:
        writer = client.writer("keyword", patience=0)
        with pytest.raises(Unreachable):
            writer.write([Put("landed", 1, text="draft")])
        proxy.deliver_kept()
        fail_in_an_outage(proxy, writer, [Put("landed", 1, text="corrected")])
        writer.write()
    assert held_text(url, "landed") == "corrected"


def test_the_batches_behind_one_that_failed_keep_their_calls_stamp(url, proxy, monkeypatch):
    monkeypatch.setattr("tidemark._delivery.BATCH_OPS", 1)
    with Client(proxy.url) as client:
        writer = client.writer("keyword", patience=0)
        with pytest.raises(Unreachable):
            writer.write([Put(id, 1, text="draft") for id in ("front", "back")])
        client.write("keyword", [Put("back", 1, text="corrected")])
        with pytest.raises(NotSaved, match="back"):
            writer.write()
    assert [held_text(url, id) for id in ("front", "back")] == ["draft", "corrected"]


@pytest.mark.parametrize("calls", [1, 20])
def test_no_stamp_rises_with_the_batches_or_calls_that_were_kept(url, proxy, monkeypatch, calls):
    monkeypatch.setattr("tidemark._delivery.BATCH_OPS", 1)
    drafts = [Put(f"kept-{calls}-{number}", 1, text="draft") for number in range(100)]

    async def run():
        async with AsyncClient(proxy.url) as client, AsyncClient(url) as other:
            writer = client.writer("keyword", patience=0)
            first, *rest = [writer.write(drafts[start::calls]) for start in range(calls)]
            with pytest.raises(Unreachable):
                await first
            for call in rest:
                call.close()
            await other.write("keyword", [Put(drafts[-1].id, 1, text="corrected")])
            with pytest.raises(NotSaved):
                await writer.write()

    asyncio.run(run())
    assert [held_text(url, put.id) for put in drafts[-2:]] == ["draft", "corrected"]


def test_calls_that_failed_in_turn_keep_their_order_and_undo_no_correction(url, proxy):
    async def run():
        async with AsyncClient(proxy.url) as client, AsyncClient(url) as other:
            writer, ids = client.writer("keyword", patience=0), ["in-turn", "in-turn-corrected"]
            for call in [writer.write([Put(id, 1, text=str(number)) for id in ids]) for number in range(50)]:
                with pytest.raises(Unreachable):
                    await call
                proxy.is_down = True
            await other.write("keyword", [Put(ids[1], 1, text="corrected")])
            proxy.is_down = False
            with suppress(NotSaved):
                await writer.write()
            return [held_text(url, id) for id in ids]

    assert asyncio.run(run()) == ["49", "corrected"]


def test_async_calls_that_start_out_of_order_all_correct_in_the_order_given(url):
    ids = [f"unordered-{number}" for number in range(5)]

    async def run():
        async with AsyncClient(url) as client, AsyncClient(url) as other:
            await other.write("keyword", [Put(id, 1, text="draft") for id in ids])
            writer = client.writer("keyword")
            calls = [writer.write([Put(id, 1, text="corrected"), Put("unordered", 1, text=id)]) for id in ids]
            for call in reversed(calls):
                await call

    asyncio.run(run())
    assert [held_text(url, id) for id in [*ids, "unordered"]] == ["corrected"] * 5 + ids[-1:]


def test_a_kept_put_is_not_reported_because_its_earlier_revision_lost_to_it(url, proxy):
    with Client(proxy.url) as client:
        writer = client.writer("keyword", patience=0)
        fail_in_an_outage(proxy, writer, *([Put("revised", number, text=str(number))] for number in (1, 2)))
        writer.write()
    assert held_text(url, "revised") == "2"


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
    assert (stamps.for_call(Start(sent - 0.001, 0)), stamps.for_call(Start(sent, 0))) == (Stamp(7), None)


@pytest.mark.parametrize(
    ("sent", "answered", "stamp"), [(0.1, 0.4, 1000), (0.1, 3, 850), (1, 2, 900), (0.1, 6, 700), (0.1, 60, 5)]
)
def test_a_late_stamp_is_set_back_by_the_commits_that_its_delay_can_hold(monkeypatch, sent, answered, stamp):
    stamps = Stamps()
    monkeypatch.setattr("tidemark._stamps.time", SimpleNamespace(monotonic=lambda: answered))
    stamps.note_saved(1000, sent)
    assert stamps.for_call(Start(0, 5)) == Stamp(stamp, may_be_low=stamp < 1000)


@pytest.mark.parametrize(
    ("known", "counted", "told", "stamp"),
    [(0, 9, 7, 9), (0, 5, 7, 7), (0, 2**30, 0, 2**30), (0, 2**30, 7, 7), (2**30, 2**30, 7, 2**30)],
)
def test_a_gateways_stamp_is_preferred_to_one_that_was_counted_back_into_a_jump(known, counted, told, stamp):
    assert Start(0, known).later(counted, told) == stamp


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


@pytest.mark.parametrize("parted_by", ["outage", "batches"])
def test_a_rule_never_meets_a_calls_old_revision_without_its_new_one(url, proxy, monkeypatch, parted_by):
    ops = [Put(parted_by, n, text="order", fields={"docket": it}) for n, it in ((1, parted_by), (2, "open"))]
    proxy.kept = b"nothing more"
    with Client(proxy.url) as client:
        client.seal({"docket": parted_by}, through="forever")
        writer = client.writer("keyword", patience=0)
        writer.write([Put("other", 1, text="order")])
        if parted_by == "outage":
            fail_in_an_outage(proxy, writer, ops)
            writer.write()
        else:
            monkeypatch.setattr("tidemark._delivery.BATCH_OPS", 1)
            writer.write(ops)
    assert held_text(url, parted_by) == "order"


def test_a_kept_put_that_lost_is_not_reported_if_the_next_call_writes_it_again(url, proxy):
    with Client(proxy.url) as client, Client(url) as other:
        other.write("keyword", [Put("again", 1, text="draft")])
        writer, ops = client.writer("keyword", patience=0), [Put("again", 1, text="corrected")]
        fail_in_an_outage(proxy, writer, ops)
        writer.write(ops)
    assert held_text(url, "again") == "corrected"


def test_a_call_that_waits_for_its_turn_undoes_no_correction_of_that_time(url: str, proxy: Proxy) -> None:
    async def write_in_turn() -> None:
        async with AsyncClient(proxy.url) as client, AsyncClient(url) as other:
            writer = client.writer("keyword")
            first = asyncio.create_task(writer.write([Put("ahead", 1, text="x")]))
            await asyncio.to_thread(proxy.has_kept.wait)
            waiting = asyncio.create_task(writer.write([Put("waiting", 1, text="draft")]))
            known = client.session
            with suppress(TimeoutError):
                async with asyncio.timeout(10):
                    while client.session == known:
                        await asyncio.sleep(0.01)
            await other.write("keyword", [Put("waiting", 1, text="corrected")])
            proxy.hangs_up.set()
            await first
            with pytest.raises(NotSaved, match="waiting"):
                await waiting

    proxy.hangs_up.clear()
    asyncio.run(write_in_turn())
    assert held_text(url, "waiting") == "corrected"


def test_a_thread_that_waits_for_its_turn_undoes_no_correction_of_that_time(url: str, proxy: Proxy) -> None:
    proxy.hangs_up.clear()
    with Client(proxy.url) as client, Client(url) as other, ThreadPoolExecutor() as pool:
        writer, has_begun = client.writer("keyword"), threading.Event()

        def draft() -> Iterator[Put]:
            has_begun.set()
            yield Put("waiting-thread", 1, text="draft")

        pool.submit(writer.write, [Put("ahead", 1, text="x")])
        proxy.has_kept.wait()
        waiting = pool.submit(writer.write, draft())
        has_begun.wait()
        other.write("keyword", [Put("waiting-thread", 1, text="corrected")])
        proxy.hangs_up.set()
        assert isinstance(waiting.exception(), NotSaved)
    assert held_text(url, "waiting-thread") == "corrected"


def test_calls_that_share_a_stamp_replace_each_other_in_order_until_a_correction_comes_between(url):
    async def run():
        async with AsyncClient(url) as client, AsyncClient(url) as other:
            writer = client.writer("keyword")
            calls = [writer.write([Put("shared", 1, text=str(number))]) for number in range(6)]
            await asyncio.gather(*calls[:4])
            assert held_text(url, "shared") == "3"
            await other.write("keyword", [Put("shared", 1, text="corrected")])
            return await asyncio.gather(*calls[4:], return_exceptions=True)

    assert [type(it) for it in asyncio.run(run())] == [NotSaved] * 2
    assert held_text(url, "shared") == "corrected"


@pytest.mark.parametrize("way", ["writer", "write", "async-writer", "async-write"])
def test_no_call_undoes_a_correction_that_is_made_while_it_reads_its_ops(url: str, way: str) -> None:
    def slow_source() -> Iterator[Put]:
        yield Put(f"read-by-{way}", 1, text="draft")
        with Client(url) as other:
            other.write("keyword", [Put(f"read-by-{way}", 1, text="corrected")])
        yield Put(f"read-last-by-{way}", 1, text="draft")

    def call(client):
        if way.endswith("writer"):
            return client.writer("keyword").write(slow_source())
        return client.write("keyword", slow_source())

    async def call_async() -> None:
        async with AsyncClient(url) as client:
            await call(client)

    with Client(url) as client, pytest.raises(NotSaved) if way.endswith("writer") else nullcontext():
        asyncio.run(call_async()) if way.startswith("async") else call(client)
    assert [held_text(url, f"{it}-by-{way}") for it in ("read", "read-last")] == ["corrected", "draft"]


def test_a_call_whose_stamp_comes_after_an_outage_undoes_no_correction_of_that_time(url, proxy):
    def draft() -> Iterator[Put]:
        yield Put("after-outage", 1, text="draft")
        with Client(url) as other:
            other.write("keyword", [Put("after-outage", 1, text="corrected")])
        proxy.is_down = False

    proxy.kept, proxy.is_down = b"nothing more", True
    with Client(proxy.url) as client, pytest.raises(NotSaved):
        client.writer("keyword").write(draft())
    assert held_text(url, "after-outage") == "corrected"


def put_with(url: str, stamp: int, id: str, text: str) -> None:
    body = {"ops": [{"op": "put", "id": id, "revision": 1, "text": text}], "stamp": stamp}
    assert "lost" not in httpx.post(f"{url}/v1/indexes/keyword/write", json=body).raise_for_status().json()


@pytest.mark.parametrize("way", ["writer", "write"])
def test_no_call_undoes_a_correction_whose_writer_took_its_stamp_earlier(url: str, way: str) -> None:
    with Client(url) as client:
        early, id = client.write("keyword", []).commit, f"early-{way}"

        def source() -> Iterator[Put]:
            put_with(url, early, id, "corrected")
            yield Put(id, 1, text="draft")

        if way == "write":
            assert list(client.write("keyword", source()).lost) == [id]
        else:
            with pytest.raises(NotSaved, match=id):
                client.writer("keyword").write(source())
    assert held_text(url, id) == "corrected"


@pytest.mark.parametrize("is_corrected", [False, True])
def test_a_waiting_call_replaces_the_writers_own_put_but_no_correction_of_that(url, proxy, is_corrected):
    id = f"own-put-{is_corrected}"
    proxy.hangs_up.clear()
    with Client([proxy.url, url]) as client, Client(url) as other, ThreadPoolExecutor() as pool:
        writer = client.writer("keyword")
        first = pool.submit(writer.write, [Put(id, 1, text="first")])
        proxy.has_kept.wait()
        between = other.write("keyword", []).commit

        def second() -> Iterator[Put]:
            proxy.hangs_up.set()
            first.result()
            if is_corrected:
                put_with(url, between, id, "corrected")
            yield Put(id, 1, text="second")

        with pytest.raises(NotSaved) if is_corrected else nullcontext():
            writer.write(second())
    assert held_text(url, id) == ("corrected" if is_corrected else "second")


@pytest.mark.parametrize("tells_stamps", [False, True])
def test_a_stamp_that_is_a_second_late_undoes_no_correction_of_that_second(url, proxy, tells_stamps):
    id = f"second-late-{tells_stamps}"
    with Client(proxy.url) as client, Client(url) as other:

        def correct_meanwhile() -> None:
            time.sleep(0.6)
            other.write("keyword", [Put(id, 1, text="corrected")])

        proxy.kept, proxy.before_stamp, proxy.tells_stamps = b"nothing more", correct_meanwhile, tells_stamps
        assert list(client.write("keyword", [Put(id, 1, text="draft")]).lost) == [id]
    assert held_text(url, id) == "corrected"


def test_a_new_clients_late_stamp_is_above_what_was_confirmed_before_it_began(url, proxy):
    with Client(proxy.url) as client, Client(url) as other:
        other.write("keyword", [Put("late-patch", 1, text="filed")])
        proxy.kept, proxy.before_stamp, proxy.tells_stamps = b"nothing more", lambda: time.sleep(4.5), True
        client.patch([Patch("late-patch", 1, set={"status": "closed"})])
        assert client.read("keyword", ["late-patch"])[0].fields == {"status": "closed"}


def test_on_a_slow_link_a_call_replaces_what_was_confirmed_seconds_before_it_began(url, proxy):
    with Client(proxy.url) as client, Client(url) as other:
        other.write("keyword", [Put("slow-link", 1, text="draft")])
        proxy.kept, proxy.delay_seconds, proxy.tells_stamps = b"nothing more", 1.5, True
        time.sleep(4)
        client.writer("keyword").write([Put("slow-link", 1, text="corrected")])
    assert held_text(url, "slow-link") == "corrected"


# Only `pytest.fail` is expected, so a failed assertion still fails the test.
open_bug = pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="a known issue")


@open_bug
def test_a_batch_that_one_gateway_holds_is_soon_sent_to_another(url: str, proxy: Proxy) -> None:
    proxy.hangs_up.clear()
    with Client([proxy.url, url]) as client:
        start = time.monotonic()
        client.writer("keyword").write([Put("held", 1, text="saved")])
        seconds = time.monotonic() - start
    assert proxy.has_kept.is_set() and held_text(url, "held") == "saved"
    # The Rust client sends a copy after 0.4 s.
    if seconds > 2:
        pytest.fail(f"the batch took {seconds:.1f} s")
