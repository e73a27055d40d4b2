"""A key goes only where the caller sends it."""

import asyncio
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from tidemark import AsyncClient, Client, Unreachable


@contextmanager
def server(redirect_to=None):
    """Gives its URL, and the Authorization header of each request that it gets."""
    keys = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            keys.append(self.headers["Authorization"])
            self.send_response(307 if redirect_to else 200)
            if redirect_to:
                self.send_header("Location", redirect_to)
            self.end_headers()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as http:
        threading.Thread(target=http.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield f"http://127.0.0.1:{http.server_port}", keys
        finally:
            http.shutdown()


def blocking(url, **options):
    with Client(url, **options) as client:
        client.status()


def awaited(url, **options):
    async def call():
        async with AsyncClient(url, **options) as client:
            await client.status()

    asyncio.run(call())


pytestmark = pytest.mark.parametrize("call", [blocking, awaited])


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("HTTP_PROXY", "http://{}"),
        ("http_proxy", "http://{}"),
        ("all_proxy", "socks5://{}"),
        ("no_proxy", "fd00::/8"),
    ],
)
def test_proxy_variables_change_nothing(call, name, value, monkeypatch):
    with server() as (gateway, arrived), server() as (proxy, leaked):
        for exemptions in "NO_PROXY", "no_proxy":
            monkeypatch.delenv(exemptions, raising=False)
        monkeypatch.setenv(name, value.format(proxy.removeprefix("http://")))
        call(gateway, key="secret")
    assert (arrived, leaked) == (["Bearer secret"], [])


def test_a_proxy_that_the_caller_names_is_used(call):
    with server() as (gateway, direct), server() as (proxy, proxied):
        call(gateway, key="secret", proxy=proxy)
    assert (direct, proxied) == ([], ["Bearer secret"])


def test_a_redirect_is_not_followed(call):
    with server() as (other, leaked), server(other) as (gateway, _), pytest.raises(Unreachable, match="307"):
        call(gateway, key="secret")
    assert leaked == []


def test_an_empty_argument_takes_nothing_from_the_environment(call, monkeypatch):
    with server() as (gateway, arrived):
        monkeypatch.setenv("TIDEMARK_URL", gateway)
        monkeypatch.setenv("TIDEMARK_KEY", "another cluster's")
        call(gateway, key="")
        for urls in "", []:
            with pytest.raises(ValueError, match="URL"):
                call(urls, key="secret")
    assert arrived == [None]
