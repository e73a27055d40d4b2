"""The asyncio client. `_sync.py` describes each method."""

import asyncio
import os
from collections.abc import AsyncIterator, Iterable, Mapping, Sequence
from datetime import datetime, timedelta
from typing import Self, Unpack

import httpx

from ._calls import Call, Calls, Outcome, T, Wait, trust
from ._delivery import Delivery
from ._requests import Op, Query
from ._results import Document, Held, Hold, Json, Page, Saved
from ._session import Commits, Index


class AsyncClient:
    """`Client`, for asyncio. Tasks may share it."""

    def __init__(
        self,
        urls: str | Sequence[str] | None = None,
        *,
        key: str | None = None,
        ca: str | os.PathLike[str] | None = None,
        models: Mapping[Index, str] | None = None,
    ) -> None:
        self._calls = Calls(urls, key, models)
        self._http = httpx.AsyncClient(verify=trust(ca))

    @property
    def session(self) -> Commits:
        return self._calls.session

    def advance(self, session: Commits | str) -> None:
        self._calls.advance(session)

    async def search(self, text: str | None = None, **query: Unpack[Query]) -> Page:
        return await self._run(self._calls.search(text, query))

    async def pages(self, text: str | None = None, **query: Unpack[Query]) -> AsyncIterator[Page]:
        while True:
            yield (page := await self.search(text, **query))
            if page.cursor is None:
                return
            query["cursor"] = page.cursor

    async def document(self, id: str) -> Document | None:
        return await self._run(self._calls.document(id))

    async def read(self, index: Index, ids: Iterable[str], *, at: int | None = None) -> list[Held]:
        return await self._run(self._calls.read(index, ids, at))

    async def write(self, index: Index, ops: Iterable[Op], *, wait: Wait = "saved") -> Saved:
        return await self._run(self._calls.write(index, ops, wait))

    def writer(self, index: Index, name: str | None = None, *, patience: float = 300.0) -> "AsyncWriter":
        return AsyncWriter(self, Delivery(self._calls, index, name, patience))

    async def remove_writer(self, index: Index, name: str) -> None:
        await self._run(self._calls.remove_writer(index, name))

    async def missing(self, index: Index, *, limit: int = 1000) -> dict[str, datetime]:
        return await self._run(self._calls.missing(index, limit))

    async def hold(self, label: str, lasts: timedelta, *, at: Commits | None = None) -> Hold:
        return await self._run(self._calls.hold(label, lasts, at))

    async def holds(self) -> list[Hold]:
        return await self._run(self._calls.holds())

    async def end_hold(self, id: str) -> None:
        await self._run(self._calls.end_hold(id))

    async def status(self) -> Json:
        return await self._run(self._calls.status())

    async def close(self) -> None:
        await self._http.aclose()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _run(self, call: Call[T]) -> T:
        outcome: Outcome = None
        try:
            while True:
                outcome = await self._perform(call.send(outcome))
        except StopIteration as end:
            result: T = end.value
            return result

    async def _perform(self, step: httpx.Request | float) -> Outcome:
        if not isinstance(step, httpx.Request):
            await asyncio.sleep(step)
            return None
        try:
            return await self._http.send(step)
        except httpx.TransportError as error:
            return error


class AsyncWriter:
    """`Writer`, for asyncio."""

    def __init__(self, client: AsyncClient, delivery: Delivery) -> None:
        self._client, self._delivery, self._turn = client, delivery, asyncio.Lock()

    async def write(self, ops: Iterable[Op] = (), *, complete_through: datetime | None = None) -> None:
        async with self._turn:
            await self._client._run(self._delivery.write(ops, complete_through))

    async def discard(self) -> list[Op]:
        async with self._turn:
            return self._delivery.discard()
