"""The blocking client."""

import time
from collections.abc import Callable, Iterable, Iterator
from datetime import datetime
from functools import partial, wraps
from typing import Concatenate, Self, Unpack

import httpx

from ._base import BaseClient
from ._calls import Call, Calls, P, T
from ._connections import Connections, Outcome
from ._delivery import Delivery
from ._line import Place
from ._requests import Op, Query, may_have_puts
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
    check_brief = _blocking(Calls.check_brief)
    open_receipt = _blocking(Calls.open_receipt)
    document = _blocking(Calls.document)
    read = _blocking(Calls.read)
    write = _blocking(Calls.write)
    patch = _blocking(Calls.patch)
    remove_writer = _blocking(Calls.remove_writer)
    changes = _blocking(Calls.changes)
    missing = _blocking(Calls.missing)
    waive = _blocking(Calls.waive)
    lift_waiver = _blocking(Calls.lift_waiver)
    hold = _blocking(Calls.hold)
    holds = _blocking(Calls.holds)
    end_hold = _blocking(Calls.end_hold)
    seal = _blocking(Calls.seal)
    seal_rules = _blocking(Calls.seal_rules)
    old_seals = _blocking(Calls.old_seals)
    lift_seal_rule = _blocking(Calls.lift_seal_rule)
    withheld = _blocking(Calls.withheld)
    doubts = withheld
    settle = _blocking(Calls.settle)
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
        self._client, self._delivery, self._line = client, delivery, delivery.line

    def write(self, ops: Iterable[Op] = (), *, complete_through: datetime | None = None) -> None:
        """Returns once all the ops are saved, and with them the watermark.

        After an error the unsaved ops are kept, and the next call sends them first.
        """
        place = None
        try:
            place = self._line.new_place()
            with place.running:
                self._line.join(place, ops, partial(self._stamp, place, ops))
                self._delivery.check_watermark(complete_through)
                self._await_turn(place)
                self._client._run(self._delivery.write(place, complete_through))
        except BaseException:
            self._line.keep(place, ops)
            raise

    def discard(self) -> list[Op]:
        """Takes back the ops that an error left unsaved, to be mended or dropped."""
        place = self._line.new_place()
        with place.running:
            self._line.join(place, ())
            self._await_turn(place)
            return self._line.discard(place)

    def _stamp(self, place: Place, ops: Iterable[Op]) -> None:
        if may_have_puts(ops):
            self._client._run(self._delivery.stamp(place))

    def _await_turn(self, place: Place) -> None:
        # One lock for all would let a later call go first.
        for earlier in reversed(self._line.before(place)):
            with earlier.running:
                pass
