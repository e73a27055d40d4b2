"""A writer's draft, sent without `stamp` as in the first example of api.md, is held up in a proxy. The
writer retries, and then redacts. The proxy's copy arrives last, and the redacted name is back. --control sends stamps."""

import json
import socket
import threading
import time

from nodes import Cluster
from sealing_lib import CONTROL, run


def main():
    c = Cluster()

    def batch(text):
        return {
            "ops": [c.put("keyword", "petition", 1, text)],
            "wait": "searchable",
            **({"stamp": c.write("keyword", [])["commit"]} if CONTROL else {}),
        }

    c.load([dict(id="petition")], ("dense", "token"))
    proxy, release = (
        socket.create_server(("127.0.0.1", 0)),
        threading.Event(),
    )

    def hold_up():
        link, request = proxy.accept()[0], b""
        while part := link.recv(65536):
            request += part
        release.wait(60)
        with socket.create_connection(c.gateways[0].http.split(":"), 30) as onward:
            onward.sendall(request)
            print("the late copy gets", onward.recv(100).split(b"\r")[0].decode())

    holder = threading.Thread(target=hold_up, daemon=True)
    holder.start()
    draft = batch("the informant is Jane Roe")
    with socket.create_connection(proxy.getsockname()) as link:
        body = json.dumps(draft)
        link.sendall(
            f"POST /v1/indexes/keyword/write HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
        )
    c.must("POST", "/v1/indexes/keyword/write", draft)
    time.sleep(0.5)
    redaction = batch("the informant is [redacted]")
    code, answer = c.call("POST", "/v1/indexes/keyword/write", redaction)
    if code == 409 and answer["error"]["code"] == "needs_stamp":
        stamp = c.write("keyword", [])["commit"]
        answer = c.must("POST", "/v1/indexes/keyword/write", redaction | {"stamp": stamp})
    assert answer["superseded"] == []
    time.sleep(0.5)
    release.set()
    holder.join(40)
    text = c.must("GET", "/v1/documents/petition")["text"]
    print("the filing reads:", text)
    return "Jane Roe" in text


run(main)
