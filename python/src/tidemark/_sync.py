"""The blocking client."""

import threading
import time
from collections.abc import Callable, Iterable, Iterator
from datetime import datetime
from functools import wraps
from typing import Concatenate, Self, Unpack

import httpx

from ._base import BaseClient
from ._calls import Call, Calls, Outcome, P, T
from ._delivery import Delivery
from ._requests import Op, Query
from ._results import Page
from ._session import Index


def _blocking(call: Callable[Concatenate[Calls, P], Call[T]]) -> Callable[Concatenate["Client", P], T]:
    @wraps(call)
    def method(client: "Client", /, *args: P.args, **options: P.kwargs) -> T:
        return client._run(call(client._calls, *args, **options))

    return method


class Client(BaseClient[httpx.Client]):
    """A session with a cluster. Threads may share it."""

    _http_class = httpx.Client

    search = _blocking(Calls.search)
    open_receipt = _blocking(Calls.open_receipt)
    document = _blocking(Calls.document)
    read = _blocking(Calls.read)
    write = _blocking(Calls.write)
    remove_writer = _blocking(Calls.remove_writer)
    missing = _blocking(Calls.missing)
    waive = _blocking(Calls.waive)
    lift_waiver = _blocking(Calls.lift_waiver)
    hold = _blocking(Calls.hold)
    holds = _blocking(Calls.holds)
    end_hold = _blocking(Calls.end_hold)
    holds_to_erase = _blocking(Calls.holds_to_erase)
    erase = _blocking(Calls.erase)
    erasure = _blocking(Calls.erasure)
    status = _blocking(Calls.status)

    def pages(self, text: str | None = None, **query: Unpack[Query]) -> Iterator[Page]:
        """Every page of one ranking, all from the same commits. `cut_at` says if more may match."""
        while True:
            yield (page := self.search(text, **query))
            if page.cursor is None:
                return
            query["cursor"] = page.cursor

    def writer(self, index: Index, name: str | None = None, *, patience: float = 300.0) -> "Writer":
        """It needs a name to send watermarks, and gives up on a batch after `patience` seconds."""
        return Writer(self, Delivery(self._calls, index, name, patience))

    def close(self) -> None:
        self._http.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _run(self, call: Call[T]) -> T:
        outcome: Outcome = None
        try:
            while True:
                outcome = self._perform(call.send(outcome))
        except StopIteration as end:
            result: T = end.value
            return result
        finally:
            call.close()

    def _perform(self, step: httpx.Request | float) -> Outcome:
        if not isinstance(step, httpx.Request):
            time.sleep(step)
            return None
        try:
            return self._http.send(step)
        except httpx.TransportError as error:
            return error


class Writer:
    """Feeds one index. Calls run one at a time, so a watermark never passes an earlier call's ops."""

    def __init__(self, client: Client, delivery: Delivery) -> None:
        self._client, self._delivery, self._turn = client, delivery, threading.Lock()

    def write(self, ops: Iterable[Op] = (), *, complete_through: datetime | None = None) -> None:
        """Returns once all the ops are saved, and with them the watermark.

        After an error the unsaved ops are kept, and the next call sends them first.
        """
        with self._turn:
            self._client._run(self._delivery.write(ops, complete_through))

    def discard(self) -> list[Op]:
        """Takes back the ops that an error left unsaved, to be mended or dropped."""
        with self._turn:
            return self._delivery.discard()
