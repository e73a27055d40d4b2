"""One bit of a cached model is bad when `init --models` runs. A gateway that downloads the true model then refuses it.
The hub is a mock in this process. With --control the cached copy is whole."""

import os
import shutil
import tempfile
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import nodes
from commands import until
from tools_lib import CONTROL, Cluster, main

MODEL = Path(__file__).resolve().parents[3] / "crates/tools/encoder/tests/models/sentence"
OPTIONS = ["--models", "firm/tiny@" + "a" * 40]


class Hub(BaseHTTPRequestHandler):
    def do_GET(self):
        file = MODEL / self.path.split("/", 5)[-1]
        body = file.read_bytes() if file.is_file() else b""
        self.send_response(200 if body else 404)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def case():
    hub = ThreadingHTTPServer((nodes.HOST, next(nodes._ports)), Hub)
    threading.Thread(target=hub.serve_forever, daemon=True).start()
    os.environ.update(HF_ENDPOINT=f"http://{nodes.HOST}:{hub.server_port}", NO_PROXY=nodes.HOST)
    Cluster(dims=None, init=OPTIONS).stop()  # It fills the cache.
    (weights,) = Path(cache).rglob("model.safetensors")
    if not CONTROL:
        content = bytearray(weights.read_bytes())
        content[-100] ^= 1
        weights.write_bytes(content)
    cluster = Cluster(dims=None, init=OPTIONS)
    (gateway,) = cluster.gateways
    gateway.kill()
    shutil.rmtree(weights.parent)
    gateway.start()
    assert until(lambda: gateway.child.poll() is not None or cluster.search(text="wheat")[0] == 200, 60)
    print(*Path(gateway.log).read_text().splitlines()[-1:])
    return gateway.child.poll() is not None


with tempfile.TemporaryDirectory() as cache:
    os.environ["TIDEMARK_CACHE"] = cache
    main(case)
