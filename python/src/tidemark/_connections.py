"""The connections to the gateways.

A process that was forked must not use those that it inherited, or it would read the answers of others.

A request carries the key, so it goes only where the caller said. The environment's proxy variables are not
read, and redirects are not followed.
"""

import asyncio
import os
import ssl
import threading
import time
from collections import defaultdict
from contextvars import copy_context
from queue import SimpleQueue

import httpx

# Past this, an async client's calls to one gateway wait their turn.
CALLS_AT_ONCE = 100
# The time to connect passes in this many steps, which is more than the turns of the event loop that it takes.
CONNECT_STEPS = 50

Outcome = httpx.Response | httpx.TransportError | None


class Connections:
    """For threads. Each has its own connection, so those that wait on a silent gateway hold up no others."""

    def __init__(self, tls: ssl.SSLContext, proxy: httpx.Proxy | None = None) -> None:
        self._tls = tls
        self._proxy = proxy
        self._http, self._process = self._new_pool(), os.getpid()

    def _new_pool(self) -> httpx.Client:
        limits = httpx.Limits(max_connections=None, max_keepalive_connections=20)
        return httpx.Client(verify=self._tls, proxy=self._proxy, trust_env=False, limits=limits)

    def _own_pool(self) -> httpx.Client:
        if self._process != os.getpid():
            self._http, self._process = self._new_pool(), os.getpid()
        return self._http

    def send(self, request: httpx.Request) -> Outcome:
        """Only the main thread gets signals. One that came inside httpx could leave its pool locked."""
        if threading.current_thread() is not threading.main_thread():
            return self._send_here(request)
        outcomes: SimpleQueue[Outcome | BaseException] = SimpleQueue()

        def send_apart() -> None:
            try:
                outcomes.put(self._send_here(request))
            except BaseException as error:
                outcomes.put(error)

        try:
            threading.Thread(target=copy_context().run, args=[send_apart], daemon=True).start()
        except RuntimeError:
            # No thread can start while the interpreter exits.
            return self._send_here(request)
        outcome = outcomes.get()
        if isinstance(outcome, BaseException) and not isinstance(outcome, httpx.TransportError):
            raise outcome
        return outcome

    def _send_here(self, request: httpx.Request) -> Outcome:
        try:
            return self._own_pool().send(request)
        except httpx.TransportError as error:
            return error

    def close(self) -> None:
        self._own_pool().close()


class _Gateway:
    def __init__(self) -> None:
        self.turns = asyncio.Semaphore(CALLS_AT_ONCE)
        self.idle: list[httpx.AsyncClient] = []
        self.last_answer = 0.0
        # When a call last timed out with no answer to any other in the meantime.
        self.last_silence = 0.0


async def _send_on_busy_loop(http: httpx.AsyncClient, request: httpx.Request) -> httpx.Response:
    """httpx counts the time that other tasks take against the gateway. Here a long turn costs one step."""
    loop, limits = asyncio.get_running_loop(), request.extensions["timeout"]
    step: asyncio.TimerHandle | None = None

    def count_down(steps: int) -> None:
        nonlocal step
        if steps:
            step = loop.call_later(limits["connect"] / CONNECT_STEPS, count_down, steps - 1)
        else:
            connecting.reschedule(loop.time())

    async def trace(event: str, _: object) -> None:
        if step:
            step.cancel()
        if event.endswith(("connect_tcp.started", "start_tls.started")):
            count_down(CONNECT_STEPS)

    request.extensions = {"timeout": limits | {"connect": None}, "trace": trace}
    try:
        async with asyncio.timeout(None) as connecting:
            return await http.send(request)
    except TimeoutError:
        raise httpx.ConnectTimeout("it took no connection") from None
    finally:
        if step:
            step.cancel()


class AsyncConnections:
    """For tasks.

    httpx's pool loses a connection when a call is cancelled or times out at the wrong moment, and its work
    grows with the square of the calls. So each call has a pool to itself, which is used again only after an
    answer.
    """

    def __init__(self, tls: ssl.SSLContext, proxy: httpx.Proxy | None = None) -> None:
        self._tls = tls
        self._proxy = proxy
        self._gateways: defaultdict[bytes, _Gateway] = defaultdict(_Gateway)
        self._owner: tuple[int, asyncio.AbstractEventLoop] | None = None
        self._is_closed = False

    def _new_pool(self) -> httpx.AsyncClient:
        return httpx.AsyncClient(verify=self._tls, proxy=self._proxy, trust_env=False)

    def _own_gateways(self) -> defaultdict[bytes, _Gateway]:
        owner = (os.getpid(), asyncio.get_running_loop())
        if self._owner != owner:
            self._gateways, self._owner = defaultdict(_Gateway), owner
        return self._gateways

    async def send(self, request: httpx.Request) -> Outcome:
        gateway, asked = self._own_gateways()[request.url.netloc], time.monotonic()
        async with gateway.turns:
            if self._is_closed:
                raise RuntimeError("the client has been closed")
            if gateway.last_silence > asked:
                return httpx.ConnectTimeout("it did not answer the calls ahead of this one")
            return await self._send_now(gateway, request)

    async def _send_now(self, gateway: _Gateway, request: httpx.Request) -> Outcome:
        http = gateway.idle.pop() if gateway.idle else self._new_pool()
        sent, response = time.monotonic(), None
        try:
            response = await _send_on_busy_loop(http, request)
            gateway.last_answer = time.monotonic()
            return response
        except httpx.TransportError as error:
            if isinstance(error, httpx.TimeoutException) and gateway.last_answer < sent:
                gateway.last_silence = time.monotonic()
            return error
        finally:
            if response is None or self._is_closed:
                await http.aclose()
            else:
                gateway.idle.append(http)

    async def close(self) -> None:
        self._is_closed = True
        for gateway in list(self._own_gateways().values()):
            while gateway.idle:
                await gateway.idle.pop().aclose()
