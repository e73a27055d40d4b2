"""One cluster under `tidemark up`, and quick loading."""

import atexit
import base64
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time

import numpy as np

signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def _failed(*error):
    sys.__excepthook__(*error)
    atexit._run_exitfuncs()
    os._exit(2)


sys.excepthook = _failed  # A fault of the harness is no find.


class Cluster:
    def __init__(
        self, port, dims=2, token_dims=2, partitions=1, replicas=1, extra=(), program=None, attach=False
    ):
        self.port, self.dims, self.token_dims, self.conn, self.session = port, dims, token_dims, None, None
        if attach:
            return
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)) == 0:
                print("the port is taken")
                sys.exit(2)
        self.work = tempfile.mkdtemp(prefix="search-")
        self.args = [
            program or os.environ["TIDEMARK"],
            "up",
            "--dir",
            self.work + "/data",
            "--http",
            f"127.0.0.1:{port}",
            "--partitions",
            str(partitions),
            "--replicas",
            str(replicas),
            "--dense-dims",
            str(dims),
            "--token-dims",
            str(token_dims),
            *extra,
        ]
        self.process = None
        atexit.register(self.close)
        self.start()

    def start(self):
        log = open(self.work + "/up.log", "a")
        self.process = subprocess.Popen(
            self.args, stdout=log, stderr=log, env=dict(os.environ, TIDEMARK_CACHE=self.work + "/cache")
        )
        for _ in range(600):
            try:
                if self.call("/readyz", raw=True)[0] == 200:
                    return
            except OSError:
                pass
            time.sleep(0.2)
        print("the cluster did not start")
        sys.exit(2)

    def stop(self):
        if self.process:
            self.process.terminate()
            try:
                self.process.wait(30)
            except subprocess.TimeoutExpired:
                self.process.kill()
            self.process = self.conn = None

    def close(self):
        self.stop()
        shutil.rmtree(self.work, ignore_errors=True)

    def call(self, path, body=None, raw=False, method=None):
        for attempt in range(2):
            try:
                self.conn = self.conn or http.client.HTTPConnection("127.0.0.1", self.port, timeout=90)
                self.conn.request(
                    method or ("GET" if body is None else "POST"),
                    path,
                    None if body is None else json.dumps(body),
                )
                answer = self.conn.getresponse()
                data = answer.read()
                return answer.status, data if raw else json.loads(data)
            except (OSError, http.client.HTTPException):
                self.conn = None
                if attempt:
                    raise OSError("no answer")

    def write(self, index, ops, step=5000):
        for at in range(0, len(ops), step):
            body = {"ops": ops[at : at + step]}
            if at + step >= len(ops):
                body["wait"] = "searchable"
            for _ in range(240):
                status, answer = self.call(f"/v1/indexes/{index}/write", body)
                if status not in (429, 503):
                    break
                time.sleep(0.5)
            if status != 200:
                print("a write failed", status, answer)
                sys.exit(2)

    def put(
        self, ids, texts=None, fields=None, vectors=None, revision=1, indexes=("keyword", "dense", "token")
    ):
        def one(dims):
            return b64(np.eye(1, dims))

        if "keyword" in indexes:
            self.write(
                "keyword",
                [
                    dict(
                        op="put",
                        id=id,
                        revision=revision,
                        text=texts[n] if texts else "x",
                        fields=fields[n] if fields else {},
                    )
                    for n, id in enumerate(ids)
                ],
            )
        if "token" in indexes:
            token = one(self.token_dims)
            self.write("token", [dict(op="put", id=id, revision=revision, tokens=token) for id in ids], 10000)
        if "dense" in indexes:
            self.write(
                "dense",
                [
                    dict(
                        op="put",
                        id=id,
                        revision=revision,
                        vector=one(self.dims) if vectors is None else b64(vectors[n]),
                    )
                    for n, id in enumerate(ids)
                ],
            )

    def search(self, **request):
        request.setdefault("timeout_ms", 60000)
        for _ in range(40):
            status, answer = self.call("/v1/search", request)
            if status != 429:
                break
            time.sleep(0.25)
        return answer if status == 200 else dict(answer, status=status)

    def logs(self):
        return "".join(
            open(os.path.join(folder, name), errors="replace").read()
            for folder, _, names in os.walk(self.work)
            for name in names
            if name.endswith(".log")
        )


def b64(vector):
    return base64.b64encode(np.asarray(vector, "<f4").tobytes()).decode()
