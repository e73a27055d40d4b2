"""`backup create` never ends if the machine that runs it reaches the shards at 10 Mbit/s: its twelve pages time out together, and start again.
--control: the link has 40 Mbit/s."""

import base64
import os
import random
import socket
import threading
import time

import nodes
import views_lib  # noqa: F401 (it lets a node listen behind a proxy)
from operator_lib import CONTROL, cli, files, run

BYTES_A_SECOND = 5_000_000 if CONTROL else 1_250_000
link, state = threading.Lock(), {"free_at": 0.0, "bytes": 0}


def pipe(source, sink, is_thin):
    try:
        while data := source.recv(16384):
            if is_thin and len(data) > 1000:  # Only the backup moves bulk data out of the shards.
                with link:
                    state["free_at"] = due = (
                        max(state["free_at"], time.monotonic() - 0.02) + len(data) / BYTES_A_SECOND
                    )
                    state["bytes"] += len(data)
                time.sleep(max(0, due - time.monotonic()))
            sink.sendall(data)
    except OSError:
        pass
    source.close(), sink.close()


def proxy(front, back):
    server = socket.create_server(("127.0.0.1", front))
    while True:
        caller = server.accept()[0]
        try:
            shard = socket.create_connection(("127.0.0.1", back))
        except OSError:
            caller.close()
            continue
        for ends in ((caller, shard, False), (shard, caller, True)):
            ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=pipe, args=ends, daemon=True).start()


def main():
    def prepare(cluster):
        for shard in cluster.shards:
            port = next(nodes._ports)
            shard.listen = f"127.0.0.1:{port}"
            threading.Thread(target=proxy, args=(int(shard.address.split(":")[1]), port), daemon=True).start()

    cluster = nodes.Cluster(partitions=4, dims=(1024, 1024), prepare=prepare)
    vector = nodes.pack([random.random() for _ in range(1024)])
    for first in range(0, 18_000, 2000):
        ids = [f"d{n}" for n in range(first, first + 2000)]
        cluster.write(
            "keyword",
            [
                cluster.put(
                    "keyword", id, text="filing", fields={"f": base64.b64encode(os.urandom(750)).decode()}
                )
                for id in ids
            ],
        )
        cluster.write("dense", [cluster.put("dense", id, vector=vector) for id in ids])
        cluster.write(
            "token", [dict(op="put", id=id, revision=1, tokens=vector) for id in ids], wait="searchable"
        )
    began, state["bytes"] = time.monotonic(), 0
    done = cli(
        "backup",
        "create",
        cluster.folder + "/b",
        "--join",
        cluster.join,
        "--timeout",
        os.environ.get("PATIENCE", "2m"),
        check=False,
        timeout=500,
    )
    saved = sum(len(content) for _, content in files(cluster.folder + "/b"))
    print(
        f"exit {done.returncode} after {time.monotonic() - began:.0f} s; {state['bytes'] >> 20} MiB crossed the link, {saved >> 20} MiB saved.",
        done.stderr,
    )
    return done.returncode != 0


run(main)
