"""`Client.patch`, against a real cluster."""

import asyncio
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from test_late_puts import Proxy, proxy  # noqa: F401

from tidemark import ApiError, AsyncClient, Client, NotSaved, Patch, Put


def fields(client: Client, id: str) -> Any:
    client.write("keyword", [])
    return client.read("keyword", [id])[0].fields


def test_any_number_of_patches_are_saved_in_order(url: str) -> None:
    ids = [f"many-{number}" for number in range(1500)]
    with Client(url) as client:
        client.writer("keyword").write(Put(id, 1, text="x", fields={"draft": True}) for id in ids)
        client.patch(
            Patch(id, 1, set={"status": it}, unset=["draft"]) for it in ("open", "shut") for id in ids
        )
        assert all(held.fields == {"status": "shut"} for held in client.read("keyword", ids[500:]))
        with pytest.raises(ApiError, match="revision_differs"):
            client.patch([Patch(ids[0], 2, set={"status": "open"})])
        with pytest.raises(TypeError, match=r"Client\.patch"):
            client.write("keyword", [Patch(ids[0], 1, set={})])  # type: ignore[list-item]


def test_patches_of_different_fields_all_last(url: str) -> None:
    async def patch(name: str) -> None:
        async with AsyncClient(url) as client:
            await client.patch([Patch("shared", 1, set={name: 1})])

    with Client(url) as client, ThreadPoolExecutor(6) as threads:
        before = client.write("keyword", [Put("shared", 1, text="x")])
        list(threads.map(lambda name: asyncio.run(patch(name)), "abcdef"))
        assert fields(client, "shared") == dict.fromkeys("abcdef", 1)
        assert [it["id"] for it in client.changes(before.commit)["documents"]] == ["shared"]


def test_a_retry_does_not_undo_a_patch_that_followed_its_first_attempt(url: str, proxy: Proxy) -> None:  # noqa: F811
    proxy.hangs_up.clear()
    with Client(url) as other, Client(proxy.url) as client, ThreadPoolExecutor(1) as threads:
        other.write("keyword", [Put("retried", 1, text="x")])
        call = threads.submit(client.patch, [Patch("retried", 1, set={"status": "open"})])
        proxy.has_kept.wait()
        proxy.deliver_kept()
        assert fields(other, "retried") == {"status": "open"}
        other.patch([Patch("retried", 1, set={"status": "shut"})])
        proxy.hangs_up.set()
        with pytest.raises(NotSaved, match="retried"):
            call.result()
        assert fields(other, "retried") == {"status": "shut"}


@pytest.mark.parametrize("when", ["reading", "sending"])
def test_a_field_that_is_corrected_during_the_call_stays(url: str, proxy: Proxy, when: str) -> None:  # noqa: F811
    ids = [f"{when}-{number}" for number in range(1003)]
    corrected, other_field, untouched = ids[-3:]
    proxy.hangs_up.clear()
    with Client(url) as other, Client(proxy.url) as client, ThreadPoolExecutor(1) as threads:
        other.write("keyword", [Put(id, 1, text="x", fields={"status": "open"}) for id in ids])

        def correct() -> None:
            other.patch([Patch(corrected, 1, set={"status": "stayed"}), Patch(other_field, 1, set={"a": 1})])

        def patches() -> Iterator[Patch]:
            yield from (Patch(id, 1, set={"status": "shut"}) for id in ids)
            if when == "reading":
                correct()

        call = threads.submit(client.patch, patches())
        proxy.has_kept.wait()
        if when == "sending":
            correct()
        proxy.hangs_up.set()
        error = call.exception()
        assert [fields(other, id) for id in (corrected, other_field, untouched)] == [
            {"status": "stayed"},
            {"status": "shut", "a": 1},
            {"status": "shut"},
        ]
        assert isinstance(error, NotSaved)
        assert [patch.id for patch in error.ops] == [corrected]
