"""A gateway is cut from the log for a few seconds. A batch that it sent lands after its retry, and undoes a correction."""

import http.client
import json
import os
import socket
import sys
import threading
import time
from contextlib import suppress

import nodes

cut, healed = (
    set(),
    threading.Event(),
)  # The callers' ports whose bytes wait, as TCP's do while packets are dropped.


def pump(source, sink, port):
    with suppress(OSError):
        while data := source.recv(1 << 16):
            if port in cut:
                healed.wait()
            sink.sendall(data)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_WR)


def relay(server, target):
    while True:
        near, (_, port) = server.accept()
        with suppress(OSError):
            far = socket.create_connection(target)
            for ends in ((near, far), (far, near)):
                threading.Thread(target=pump, args=(*ends, port), daemon=True).start()


def prepare(cluster):
    log, port = cluster.logs[0], int(os.environ.get("PORT_BASE", 7900)) + 9
    target = ("127.0.0.1", int(log.address.split(":")[1]))
    threading.Thread(
        target=relay, args=(socket.create_server(("127.0.0.1", port)), target), daemon=True
    ).start()
    cluster.join = f"127.0.0.1:{port}"
    log.extra = ["--advertise", cluster.join]


def ports_of(node):
    sockets = set()
    for entry in os.scandir(f"/proc/{node.child.pid}/fd"):
        with suppress(OSError):
            sockets.add(os.readlink(entry))
    rows = [line.split() for line in open("/proc/net/tcp").read().splitlines()[1:]]
    return {int(row[1][-4:], 16) for row in rows if f"socket:[{row[9]}]" in sockets}


def main():
    cluster, path = nodes.Cluster(gateways=2, prepare=prepare), "/v1/indexes/keyword/write"
    cluster.write("keyword", [cluster.put("keyword", "other")])
    draft = {"ops": [cluster.put("keyword", "a", text="draft")]}
    if "--control" not in sys.argv:
        cut.update(ports_of(cluster.gateways[0]))
    first = http.client.HTTPConnection(cluster.gateways[0].http, timeout=0.5)
    with suppress(TimeoutError):
        first.request("POST", path, json.dumps(draft))
        first.getresponse()
    first.close()
    cluster.must("POST", path, draft, gateway=1)
    cluster.must("POST", path, {"ops": [cluster.put("keyword", "a", text="corrected")]}, gateway=1)
    healed.set()
    time.sleep(2)
    session = cluster.must("POST", path, {"ops": []}, gateway=1)["session"]
    read = cluster.must("POST", "/v1/indexes/keyword/read", {"ids": ["a"], "session": session}, gateway=1)
    print("the filing now says:", read["documents"][0]["text"])
    return int(read["documents"][0]["text"] != "corrected")


try:
    sys.exit(main())
except Exception as error:
    print("set-up failed:", repr(error))
    sys.exit(2)
