"""The asyncio client."""

import asyncio
import inspect
import time
import weakref
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable
from datetime import datetime
from functools import partial, wraps
from typing import Any, Concatenate, Self, Unpack

import httpx

from ._base import BaseClient
from ._calls import Call, Calls, P, T
from ._connections import AsyncConnections, Outcome
from ._delivery import Delivery
from ._line import Place
from ._requests import Op, Query, is_in_memory
from ._results import Page
from ._session import Index
from ._stamps import COMMIT_GAP_SECONDS


def _awaited(
    call: Callable[Concatenate[Calls, P], Call[T]],
) -> Callable[Concatenate["AsyncClient", P], Coroutine[Any, Any, T]]:
    @wraps(call)
    async def method(client: "AsyncClient", /, *args: P.args, **options: P.kwargs) -> T:
        return await client._run(call(client._calls, *args, **options))

    return method


class AsyncClient(BaseClient[AsyncConnections]):
    """`Client`, for asyncio. Tasks may share it."""

    _http_class = AsyncConnections

    search = _awaited(Calls.search)
    check_brief = _awaited(Calls.check_brief)
    open_receipt = _awaited(Calls.open_receipt)
    document = _awaited(Calls.document)
    read = _awaited(Calls.read)
    write = _awaited(Calls.write)
    patch = _awaited(Calls.patch)
    remove_writer = _awaited(Calls.remove_writer)
    changes = _awaited(Calls.changes)
    missing = _awaited(Calls.missing)
    waive = _awaited(Calls.waive)
    lift_waiver = _awaited(Calls.lift_waiver)
    hold = _awaited(Calls.hold)
    holds = _awaited(Calls.holds)
    end_hold = _awaited(Calls.end_hold)
    seal = _awaited(Calls.seal)
    seal_rules = _awaited(Calls.seal_rules)
    old_seals = _awaited(Calls.old_seals)
    lift_seal_rule = _awaited(Calls.lift_seal_rule)
    withheld = _awaited(Calls.withheld)
    doubts = withheld
    settle = _awaited(Calls.settle)
    holds_to_erase = _awaited(Calls.holds_to_erase)
    erase = _awaited(Calls.erase)
    erasure = _awaited(Calls.erasure)
    field_roles = _awaited(Calls.field_roles)
    change_field_roles = _awaited(Calls.change_field_roles)
    status = _awaited(Calls.status)

    async def pages(self, text: str | None = None, **query: Unpack[Query]) -> AsyncIterator[Page]:
        while True:
            yield (page := await self.search(text, **query))
            if page.cursor is None:
                return
            query["cursor"] = page.cursor

    def writer(self, index: Index, name: str | None = None, *, patience: float = 300.0) -> "AsyncWriter":
        return AsyncWriter(self, Delivery(self._calls, index, name, patience))

    async def close(self) -> None:
        await self._http.close()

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
        finally:
            call.close()

    async def _perform(self, step: httpx.Request | float) -> Outcome:
        if not isinstance(step, httpx.Request):
            await asyncio.sleep(step)
            return None
        return await self._http.send(step)


def _may_yet_run(reference: Callable[[], Coroutine[Any, Any, None] | None]) -> bool:
    return (call := reference()) is not None and inspect.getcoroutinestate(call) != inspect.CORO_CLOSED


class AsyncWriter:
    """`Writer`, for asyncio."""

    def __init__(self, client: AsyncClient, delivery: Delivery) -> None:
        self._client, self._delivery, self._turn = client, delivery, asyncio.Lock()
        self._line = delivery.line

    # These line up when called, since a coroutine that is cancelled before it starts runs none of its code.
    def write(
        self, ops: Iterable[Op] = (), *, complete_through: datetime | None = None
    ) -> Coroutine[Any, Any, None]:
        place = None
        try:
            self._line.join(place := self._line.new_place(), ops)
            # No stamp can be awaited before the ops are read here.
            if not is_in_memory(ops) and time.monotonic() - place.start.time > COMMIT_GAP_SECONDS:
                place.start = place.start._replace(is_late=True)
            self._delivery.check_watermark(complete_through)
            call = self._write(place, complete_through)
            place.is_open = partial(_may_yet_run, weakref.ref(call))
            return call
        except BaseException:
            self._line.keep(place, ops)
            raise

    def discard(self) -> Coroutine[Any, Any, list[Op]]:
        self._line.join(place := self._line.new_place(), ())
        return self._discard(place)

    async def _write(self, place: Place, complete_through: datetime | None) -> None:
        # In a task of its own, so that calls reach the lock in the order in which they start.
        stamping = asyncio.create_task(self._stamp(place))
        try:
            async with self._turn:
                await stamping
                await self._client._run(self._delivery.write(place, complete_through))
        finally:
            stamping.cancel()

    async def _stamp(self, place: Place) -> None:
        if place.stamp is None and place.has_unsaved_puts():
            await self._client._run(self._delivery.stamp(place))

    async def _discard(self, place: Place) -> list[Op]:
        async with self._turn:
            return self._line.discard(place)
