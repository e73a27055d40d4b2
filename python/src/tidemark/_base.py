"""What the blocking and the async client have in common."""

import os
import ssl
from collections.abc import Mapping, Sequence
from typing import Generic, TypeVar

import httpx

from ._calls import Calls
from ._connections import AsyncConnections, Connections
from ._session import Commits, Index

Http = TypeVar("Http", Connections, AsyncConnections)


class BaseClient(Generic[Http]):
    _http_class: type[Http]

    def __init__(
        self,
        urls: str | Sequence[str] | None = None,
        *,
        key: str | None = None,
        ca: str | os.PathLike[str] | None = None,
        models: Mapping[Index, str] | None = None,
        proxy: str | None = None,
    ) -> None:
        """`urls` names one gateway or several, and a call that one can't answer goes to the next.

        The arguments default to TIDEMARK_URL, TIDEMARK_KEY and TIDEMARK_CA. `models` names what made the
        vectors that it sends, for a cluster that records its models. `proxy` is the URL of a proxy for every
        call. Without it, calls go straight to the gateways, whatever variables such as HTTP_PROXY say.
        """
        ca = ca or os.environ.get("TIDEMARK_CA")
        self._calls = Calls(urls, key, models)
        tls = ssl.create_default_context(cafile=ca) if ca else httpx.create_ssl_context()
        self._http: Http = self._http_class(tls, httpx.Proxy(proxy) if proxy else None)

    @property
    def session(self) -> Commits:
        """All that this client has written or seen. No later search or read is older."""
        return self._calls.session

    def advance(self, session: Commits | str) -> None:
        """Also sees from now on whatever another client's session has."""
        self._calls.advance(session)
