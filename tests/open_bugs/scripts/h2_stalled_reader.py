"""An HTTP/2 client that takes nothing of its answers is never cut off, and keeps other clients' answers at 429.

It is a client (or proxy) whose application has stopped reading: its library still answers pings, and opens no window.
--control stalls in the same way over HTTP/1.1. --idle also waits out the 120 s for connections that send no request.
"""

import random
import socket
import struct
import sys
import threading
import time

import nodes

CONTROL = "--control" in sys.argv
cluster = nodes.Cluster()
host, port = cluster.gateways[0].http.split(":")
words = [f"w{n}" for n in range(5000)]
cluster.load([dict(id="long", text=" ".join(random.choices(words, k=1_200_000)))])
cluster.load([dict(id="usual", text=" ".join(random.choices(words, k=200_000)))])


def frame(kind, flags, stream, body=b""):
    return struct.pack(">I", len(body))[1:] + struct.pack(">BBI", kind, flags, stream) + body


PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"


def other():
    return cluster.call("GET", "/v1/documents/usual")


if other()[0] != 200:
    sys.exit(2)


def is_closed(link):
    link.settimeout(0.3)
    try:
        while link.recv(1 << 16):
            pass
    except TimeoutError:
        return False
    except OSError:
        pass
    return True


idle = {}
if "--idle" in sys.argv:
    for name, start in {
        "HTTP/1.1, half a request": b"GET /rea",
        "HTTP/2, half a preface": PREFACE[:8],
    }.items():
        idle[name] = socket.create_connection((host, int(port)))
        idle[name].sendall(start)
began, links, closed = time.monotonic(), [], threading.Event()
if not CONTROL:
    link = socket.create_connection((host, int(port)))
    link.sendall(PREFACE + frame(4, 0, 0))

    def answer_pings():
        stream = link.makefile("rb")
        while len(head := stream.read(9)) == 9:
            body = stream.read(int.from_bytes(head[:3], "big"))
            if head[3] in (4, 6) and not head[4] & 1:
                link.sendall(frame(head[3], 1, 0, body if head[3] == 6 else b""))
        closed.set()

    threading.Thread(target=answer_pings, daemon=True).start()
for n in range(48):
    path = b"/v1/documents/" + (b"long" if n < 40 else b"usual")
    if CONTROL:
        links.append(socket.socket())
        links[-1].setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        links[-1].connect((host, int(port)))
        links[-1].sendall(b"GET " + path + b" HTTP/1.1\r\nHost: localhost\r\n\r\n")
    else:
        link.sendall(
            frame(1, 5, 2 * n + 1, b"\x82\x86\x04" + bytes([len(path)]) + path + b"\x01\x09localhost")
        )
    time.sleep(0.12)
stalled = time.monotonic()
for at in (1, 30, 60, 90) + (130,) * bool(idle):
    time.sleep(max(0, stalled + at - time.monotonic()))
    code, answer = other()
    print(
        f"{at} s into the stall, another client's request for a filing of 1 MB: {code}",
        answer.get("error", ""),
        "(cut off)" * closed.is_set(),
        flush=True,
    )
    if code == 200 and at >= 30 and not idle:
        break
kept = [name for name, link in idle.items() if not is_closed(link)]
if idle:
    print(f"still open after {time.monotonic() - began:.0f} s:", kept)
sys.exit(1 if code != 200 or (kept and not CONTROL) else 0)
