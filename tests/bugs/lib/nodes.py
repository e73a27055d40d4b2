"""What the cases share that start separate nodes, from $TIDEMARK, on a loopback address of their own."""

import array
import atexit
import base64
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from datetime import UTC, datetime

BIN, INDEXES = os.environ["TIDEMARK"], ("keyword", "dense", "token")
# Linux has all of 127/8, so no other script can take this one's ports. They lie below those of outgoing connections.
HOST = "127." + ".".join(str(2 + byte % 253) for byte in os.urandom(3))
_ports = iter(range(7900, 32000))
signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))


def stamp(t):
    return datetime.fromtimestamp(t, UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def pack(values):
    return base64.b64encode(array.array("f", values).tobytes()).decode()


def commits(answer):
    return {i: answer["stages"][i]["commit"] for i in INDEXES}


class Node:
    def __init__(self, role, name, folder):
        self.role, self.name, self.data, self.log = role, name, f"{folder}/{name}", f"{folder}/{name}.log"
        self.address, self.child, self.extra = f"{HOST}:{next(_ports)}", None, []
        self.http = f"{HOST}:{next(_ports)}" if role == "gateway" else None

    def start(self):
        with open(self.log, "a") as log:
            self.child = subprocess.Popen(
                [
                    BIN,
                    "node",
                    "--role",
                    self.role,
                    "--data",
                    self.data,
                    "--listen",
                    self.address,
                    "--join",
                    self.join,
                    *["--http", self.http] * bool(self.http),
                    *self.extra,
                ],
                stdout=log,
                stderr=log,
            )

    def kill(self):
        if self.child:
            self.child.kill()
            self.child.wait()

    def signal(self, number):
        self.child.send_signal(number)


class Cluster:
    def __init__(
        self, logs=1, partitions=1, replicas=1, gateways=1, dims=(4, 4), init=(), prepare=lambda cluster: None
    ):
        self.folder, self.dims, self.local = tempfile.mkdtemp(prefix="case-"), dims, threading.local()
        counts = {"log": logs, "shard": partitions * replicas, "gateway": gateways}
        self.nodes = [
            Node(role, f"{role}{n}", self.folder) for role, count in counts.items() for n in range(count)
        ]
        self.logs, self.shards, self.gateways = ([n for n in self.nodes if n.role == role] for role in counts)
        self.join = ",".join(n.address for n in self.logs)
        atexit.register(self.stop)
        prepare(self)
        for node in self.nodes:
            node.join = self.join
            node.start()
        subprocess.run(
            [
                BIN,
                "init",
                "--join",
                self.join,
                "--partitions",
                str(partitions),
                "--replicas",
                str(replicas),
                # Models set the dimensions.
                *(["--dense-dims", str(dims[0]), "--token-dims", str(dims[1])] if dims else []),
                *init,
            ],
            check=True,
            timeout=60,
            stdout=subprocess.DEVNULL,
        )
        assert self.ready(60), "the cluster did not start"

    def stop(self):
        for node in self.nodes:
            node.kill()
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.folder, ignore_errors=True)

    def ready(self, seconds):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            code, status = self.call("GET", "/v1/status")
            if (
                code == 200
                and sum(n["state"] == "ready" for n in status["nodes"]) == len(self.nodes)
                and all(self.call("GET", "/readyz", gateway=g)[0] == 200 for g in range(len(self.gateways)))
            ):
                return True
            time.sleep(0.2)

    def open(self):
        self.must("GET", "/v1/status")
        subprocess.run([BIN, "open", "--url", "http://" + self.gateways[0].http], check=True, timeout=60)

    def call(self, method, path, body=None, gateway=0, timeout=40):
        """(status, answer); status 0 if there was no answer."""
        links = self.local.__dict__.setdefault("links", {})
        link = links.pop(gateway, None) or http.client.HTTPConnection(
            self.gateways[gateway].http, timeout=timeout
        )
        try:
            link.request(method, path, None if body is None else json.dumps(body))
            reply = link.getresponse()
            text = reply.read().decode()
        except (OSError, http.client.HTTPException) as error:
            link.close()
            return 0, {"error": {"code": "no answer", "message": repr(error)}}
        links[gateway] = link
        return reply.status, json.loads(text) if text[:1] == "{" else text

    def must(self, method, path, body=None, gateway=0, seconds=60):
        end = time.monotonic() + seconds
        while True:
            code, answer = self.call(method, path, body, gateway)
            if 200 <= code < 300:
                return answer
            assert code in (0, 429, 503) and time.monotonic() < end, (path, code, answer)
            time.sleep(0.1)

    def write(self, index, ops, **more):
        return self.must("POST", f"/v1/indexes/{index}/write", {"ops": ops, **more})

    def search(self, gateway=0, **query):
        return self.call("POST", "/v1/search", query, gateway)

    def put(self, index, id, revision=1, text="filing", fields=None, vector=None):
        content = {
            "keyword": lambda: {"text": text, "fields": fields or {}},
            "dense": lambda: {"vector": vector or pack([1.0] + [0.0] * (self.dims[0] - 1))},
            "token": lambda: {"tokens": pack([1.0] + [0.0] * (self.dims[1] - 1))},
        }[index]()
        return {"op": "put", "id": id, "revision": revision, **content}

    def load(self, documents, indexes=INDEXES):
        """documents: keyword arguments of put."""
        for index in indexes:
            for first in range(0, len(documents), 5000):
                self.write(
                    index, [self.put(index, **d) for d in documents[first : first + 5000]], wait="searchable"
                )
