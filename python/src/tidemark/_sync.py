"""The blocking client."""

import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from datetime import datetime
from functools import wraps
from typing import Concatenate, Self, Unpack

import httpx

from ._base import BaseClient
from ._calls import Call, Calls, P, T
from ._connections import Connections, Outcome
from ._delivery import Delivery, Place
from ._requests import Op, Query
from ._results import Page
from ._session import Index


def _blocking(call: Callable[Concatenate[Calls, P], Call[T]]) -> Callable[Concatenate["Client", P], T]:
    @wraps(call)
    def method(client: "Client", /, *args: P.args, **options: P.kwargs) -> T:
        return client._run(call(client._calls, *args, **options))

    return method


class Client(BaseClient[Connections]):
    """A session with a cluster. Threads may share it, and forked processes inherit it."""

    _http_class = Connections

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
    seal = _blocking(Calls.seal)
    seal_rules = _blocking(Calls.seal_rules)
    lift_seal_rule = _blocking(Calls.lift_seal_rule)
    holds_to_erase = _blocking(Calls.holds_to_erase)
    erase = _blocking(Calls.erase)
    erasure = _blocking(Calls.erasure)
    field_roles = _blocking(Calls.field_roles)
    change_field_roles = _blocking(Calls.change_field_roles)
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
        return self._http.send(step)


class Writer:
    """Feeds one index. Calls run in order, one at a time, so no watermark passes an earlier call's ops."""

    def __init__(self, client: Client, delivery: Delivery) -> None:
        self._client, self._delivery = client, delivery
        self._running: list[Place] = []
        self._changed = threading.Condition()

    def write(self, ops: Iterable[Op] = (), *, complete_through: datetime | None = None) -> None:
        """Returns once all the ops are saved, and with them the watermark.

        After an error the unsaved ops are kept, and the next call sends them first.
        """
        self._delivery.check_watermark(complete_through)
        with self._turn(ops) as place:
            self._client._run(self._delivery.write(place, complete_through))

    def discard(self) -> list[Op]:
        """Takes back the ops that an error left unsaved, to be mended or dropped."""
        with self._turn(()) as place:
            return self._delivery.discard(place)

    @contextmanager
    def _turn(self, ops: Iterable[Op]) -> Iterator[Place]:
        # A plain lock would let a later call go first.
        with self._changed:
            place = self._delivery.line_up()
            self._running.append(place)
        try:
            place.add(ops)
            with self._changed:
                self._changed.wait_for(lambda: self._running[0] is place)
            yield place
        finally:
            with self._changed:
                self._running.remove(place)
                self._changed.notify_all()
