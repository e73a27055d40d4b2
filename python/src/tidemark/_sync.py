"""The blocking client."""

import os
import threading
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from datetime import datetime, timedelta
from typing import Self, Unpack

import httpx

from ._calls import Call, Calls, Outcome, T, Wait, trust
from ._delivery import Delivery
from ._requests import Op, Query
from ._results import Document, Held, Hold, Json, Page, Saved
from ._session import Commits, Index


class Client:
    """A session with a cluster. Threads may share it.

    `urls` names one gateway or several, and a call that one can't answer goes to the next. The arguments
    default to TIDEMARK_URL, TIDEMARK_KEY and TIDEMARK_CA. `models` names what made the vectors that it
    sends, for a cluster that records its models.
    """

    def __init__(
        self,
        urls: str | Sequence[str] | None = None,
        *,
        key: str | None = None,
        ca: str | os.PathLike[str] | None = None,
        models: Mapping[Index, str] | None = None,
    ) -> None:
        self._calls = Calls(urls, key, models)
        self._http = httpx.Client(verify=trust(ca))

    @property
    def session(self) -> Commits:
        """All that this client has written or seen. No later search or read is older."""
        return self._calls.session

    def advance(self, session: Commits | str) -> None:
        """Also sees from now on whatever another client's session has."""
        self._calls.advance(session)

    def search(self, text: str | None = None, **query: Unpack[Query]) -> Page:
        return self._run(self._calls.search(text, query))

    def pages(self, text: str | None = None, **query: Unpack[Query]) -> Iterator[Page]:
        """Every page of one ranking, all from the same commits."""
        while True:
            yield (page := self.search(text, **query))
            if page.cursor is None:
                return
            query["cursor"] = page.cursor

    def document(self, id: str) -> Document | None:
        """`None` if it is unknown, sealed, or not yet in all three indexes."""
        return self._run(self._calls.document(id))

    def read(self, index: Index, ids: Iterable[str], *, at: int | None = None) -> list[Held]:
        return self._run(self._calls.read(index, ids, at))

    def write(self, index: Index, ops: Iterable[Op], *, wait: Wait = "saved") -> Saved:
        """One batch, which lands whole or not at all. `writer` takes any number of ops, and retries."""
        return self._run(self._calls.write(index, ops, wait))

    def writer(self, index: Index, name: str | None = None, *, patience: float = 300.0) -> "Writer":
        """It needs a name to send watermarks, and gives up on a batch after `patience` seconds."""
        return Writer(self, Delivery(self._calls, index, name, patience))

    def remove_writer(self, index: Index, name: str) -> None:
        """Stops counting the watermark of a writer that has stopped for good."""
        self._run(self._calls.remove_writer(index, name))

    def missing(self, index: Index, *, limit: int = 1000) -> dict[str, datetime]:
        """The oldest ids that another index holds and this one lacks, each with since when."""
        return self._run(self._calls.missing(index, limit))

    def hold(self, label: str, lasts: timedelta, *, at: Commits | None = None) -> Hold:
        return self._run(self._calls.hold(label, lasts, at))

    def holds(self) -> list[Hold]:
        return self._run(self._calls.holds())

    def end_hold(self, id: str) -> None:
        self._run(self._calls.end_hold(id))

    def status(self) -> Json:
        return self._run(self._calls.status())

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
