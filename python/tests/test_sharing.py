"""One client or writer, shared by tasks, threads or forked processes."""

import asyncio
import os
import socket
import threading
import time
from datetime import UTC, datetime, timedelta

import pytest

from tidemark import AsyncClient, Client, Delete, Put, TidemarkError


@pytest.fixture
def frozen(monkeypatch):
    """The address of a gateway that takes connections and never answers. It is tried first."""
    monkeypatch.setattr("random.shuffle", lambda _: None)
    with socket.create_server(("127.0.0.1", 0), backlog=1000) as listener:
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"


def test_a_call_that_is_cancelled_in_line_keeps_its_ops(url):
    async def run():
        async with AsyncClient(url) as client:
            writer = client.writer("keyword", "w")
            ahead = asyncio.create_task(writer.write([Put("ahead", 1, text="a")]))
            behind = asyncio.create_task(writer.write([Delete("behind", 1)]))
            await asyncio.sleep(0)
            behind.cancel()
            await ahead
            await writer.write(complete_through=datetime.now(UTC))
            await client.remove_writer("keyword", "w")
            return await client.read("keyword", ["behind"])

    assert asyncio.run(run())[0].deleted_revision == 1


def test_a_call_that_is_cancelled_before_it_starts_keeps_its_ops(url):
    async def run():
        async with AsyncClient(url) as client:
            writer = client.writer("keyword", "w")
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(writer.write([Delete("unstarted", 1)]), 0)
            first, second = writer.write(), writer.write(complete_through=datetime.now(UTC))
            await second
            await first
            await client.remove_writer("keyword", "w")
            return await client.read("keyword", ["unstarted"])

    assert asyncio.run(run())[0].deleted_revision == 1


def test_calls_whose_ops_are_discarded_before_they_start_fail_and_send_no_watermark(url):
    async def run():
        async with AsyncClient(url) as client:
            writer = client.writer("keyword", "discarding")
            calls = [writer.write(ops, complete_through=datetime.now(UTC)) for ops in ([Delete("x", 1)], [])]
            assert await writer.discard() == [Delete("x", 1)]
            for call in calls:
                with pytest.raises(TidemarkError, match="discard"):
                    await call
            assert "discarding" not in str(await client.status())

    asyncio.run(run())


def test_a_later_threads_watermark_waits_for_an_earlier_threads_ops(url):
    has_begun = threading.Event()

    def slow_ops():
        has_begun.set()
        time.sleep(0.5)
        yield Put("slow", 1, text="a")

    with Client(url) as client:
        writer = client.writer("keyword", "w")
        threading.Thread(target=writer.write, args=[slow_ops()]).start()
        has_begun.wait()
        writer.write(complete_through=datetime.now(UTC))
        assert client.read("keyword", ["slow"])[0].revision == 1
        client.remove_writer("keyword", "w")


def test_forked_processes_get_their_own_answers(url):
    with Client(url) as client:
        client.status()
        children = []
        for number in range(4):
            if (child := os.fork()) == 0:
                is_right = False
                try:
                    is_right = all(
                        client.read("dense", [str(number)])[0].id == str(number) for _ in range(200)
                    )
                finally:
                    os._exit(0 if is_right else 1)
            children.append(child)
        assert [os.waitpid(child, 0)[1] for child in children] == [0] * 4
        assert client.read("dense", ["parent"])[0].id == "parent"


def test_a_hold_and_the_list_of_missing_see_the_clients_own_writes(url):
    with Client(url) as client:
        for number in range(10):
            saved = client.write("keyword", [Put(f"held-{number}", 1, text="a")])
            assert client.hold("exhibit", timedelta(minutes=1)).at.keyword >= saved.commit
            client.write("keyword", [Put(f"missed-{number}", 1, text="a")])
            assert f"missed-{number}" in client.missing("token")


def test_cancelled_calls_leave_the_client_whole(url):
    async def run():
        async with AsyncClient(url) as client:

            async def give_up_at_each_step(first):
                for steps in range(first, first + 150):
                    call = asyncio.create_task(client.holds())
                    for _ in range(steps % 50):
                        await asyncio.sleep(0)
                    call.cancel()
                    await asyncio.wait([call])

            await asyncio.gather(*map(give_up_at_each_step, range(30)))
            async with asyncio.timeout(30):
                await client.search("a", timeout_ms=20_000)

    asyncio.run(run())


@pytest.mark.parametrize("is_one_frozen", [False, True])
def test_hundreds_of_calls_at_once_are_all_answered(url, frozen, is_one_frozen):
    async def run():
        async with AsyncClient([frozen, url] if is_one_frozen else url) as client, asyncio.timeout(40):
            return await asyncio.gather(*(client.document(str(number)) for number in range(1000)))

    assert asyncio.run(run()) == [None] * 1000


def test_a_busy_event_loop_is_not_taken_for_a_gateway_that_takes_no_connection(url, monkeypatch):
    monkeypatch.setattr("tidemark._calls.CONNECT_SECONDS", 0.1)

    async def run():
        async with AsyncClient(url) as client:
            call = asyncio.create_task(client.document("none"))
            while not call.done():
                time.sleep(0.11)
                await asyncio.sleep(0)
            return await call

    assert asyncio.run(run()) is None


def test_a_gateway_that_takes_no_connection_is_soon_given_up():
    async def run(port):
        async with AsyncClient(f"http://127.0.0.1:{port}") as client, asyncio.timeout(30):
            await client.status()

    # The one connection fills the listener's queue.
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as full,
        socket.create_connection(full.getsockname()),
        pytest.raises(TidemarkError, match="ConnectTimeout"),
    ):
        asyncio.run(run(full.getsockname()[1]))


def test_threads_that_wait_on_a_frozen_gateway_hold_up_no_others(url, frozen):
    with Client([frozen, url]) as client:
        began = time.monotonic()
        readers = [threading.Thread(target=client.document, args=["a"]) for _ in range(120)]
        for reader in readers:
            reader.start()
        assert client.search("nothing").hits == []
        for reader in readers:
            reader.join()
        assert time.monotonic() - began < 40
