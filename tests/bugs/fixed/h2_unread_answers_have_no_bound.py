"""HTTP/2 clients that don't read their answers make a gateway keep memory past every stated bound, with no 429, and long after the
time for a slow reader. With --control they read. It makes 12,000 requests on 12 connections to its own gateway, and ends in a minute."""

import socket
import struct
import threading
import time

from tools_lib import CONTROL, Cluster, main

CONNECTIONS, STREAMS, BOUND_MIB = 12, 1000, 384


def frame(kind, flags, stream, body=b""):
    return len(body).to_bytes(3, "big") + bytes([kind, flags]) + struct.pack(">I", stream) + body


def connect(address, path, statuses):
    host, port = address.split(":")
    link = socket.create_connection((host, int(port)))
    # The window stays at the protocol's first 64 KiB, unless the client reads.
    more = frame(4, 0, 0, struct.pack(">HI", 4, 1 << 20)) + frame(8, 0, 0, struct.pack(">I", 1 << 30))
    link.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + (more if CONTROL else frame(4, 0, 0)) + frame(4, 1, 0))

    def listen():
        file = link.makefile("rb")
        while len(head := file.read(9)) == 9:
            body = file.read(int.from_bytes(head[:3], "big"))
            if head[3] == 1:
                statuses.append(body[0] == 0x88)

    threading.Thread(target=listen, daemon=True).start()
    head = (
        b"\x82\x86\x04"
        + bytes([len(path)])
        + path.encode()
        + b"\x01"
        + bytes([len(address)])
        + address.encode()
    )
    for stream in range(STREAMS):
        link.sendall(frame(1, 5, 2 * stream + 1, head))
        if stream % 20 == 0:
            time.sleep(0.02)
    return link


def case():
    cluster, statuses = Cluster(), []
    cluster.file("a", 1, "The motion to dismiss is denied. " * 1900, "24-1")
    gateway = cluster.gateways[0]

    def mib():
        with open(f"/proc/{gateway.child.pid}/status") as file:
            return next(int(line.split()[1]) for line in file if line.startswith("RssAnon")) >> 10

    before, links = mib(), []
    for _ in range(CONNECTIONS):
        links.append(connect(gateway.http, "/v1/documents/a", statuses))
    print("grown by", mib() - before, "MiB", flush=True)
    time.sleep(35)
    print(
        f"{sum(statuses)} of {len(statuses)} answers are 200. 35 s later it is still",
        grown := mib() - before,
        "MiB",
    )
    assert len(statuses) > 0
    return grown > 1.5 * BOUND_MIB


main(case)
