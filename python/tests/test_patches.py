"""`Client.patch`, against a real cluster."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from test_late_puts import Proxy, proxy  # noqa: F401

from tidemark import ApiError, AsyncClient, Client, Patch, Put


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
        with pytest.raises(ApiError, match="needs_stamp"):
            call.result()
        assert fields(other, "retried") == {"status": "shut"}
