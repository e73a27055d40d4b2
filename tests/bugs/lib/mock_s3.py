"""An S3 store in this process that honours conditions. Every address that the program is given is the mock's."""

import atexit
import hashlib
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from commands import until
from nodes import BIN, HOST

PORT, PLACE = 7850, "s3://bucket/weekly"
URL = f"http://{HOST}:{PORT}"
ENV = {
    "AWS_ACCESS_KEY_ID": "mock",
    "AWS_SECRET_ACCESS_KEY": "mock",
    "AWS_ALLOW_HTTP": "true",
    "AWS_ENDPOINT": URL,
    "AWS_METADATA_ENDPOINT": URL,
}
objects, lock = {}, threading.Lock()
# What happens to the next writes of the seals file: an error's (status, code), or None for one that is kept in `late`.
faults, late = [], []


def tag(path):
    return f'"{hashlib.md5(objects[path]).hexdigest()}"' if path in objects else None


def put(path, body, if_match, if_none_match):
    with lock:
        if (if_match and if_match != tag(path)) or (if_none_match and path in objects):
            return 412
        objects[path] = body
        return 200


class Store(BaseHTTPRequestHandler):
    protocol_version, log_message = "HTTP/1.1", lambda *_: None

    def answer(self, status, body=b""):
        self.send_response(status)
        self.send_header("Content-Length", len(body))
        self.send_header("ETag", tag(self.path) or '"none"')
        self.send_header("Last-Modified", self.date_time_string())
        self.end_headers()
        self.wfile.write(body * (self.command != "HEAD"))

    def do_GET(self):
        with lock:
            self.answer(200, objects[self.path]) if self.path in objects else self.answer(404)

    do_HEAD = do_GET

    def do_DELETE(self):
        with lock:
            objects.pop(self.path, None)
        self.answer(204)

    def do_PUT(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        write = (self.path, body, self.headers["If-Match"], self.headers["If-None-Match"])
        if not (faults and self.path.endswith("/seals")):
            self.answer(put(*write))
        elif fault := faults.pop(0):
            status, code = fault
            self.answer(status, f"<Error><Code>{code}</Code><Message>Try again.</Message></Error>".encode())
        else:
            late.append(write)
            time.sleep(300)


def command(*words):
    done = subprocess.run([BIN, *words], env=ENV, capture_output=True, text=True, timeout=120)
    assert done.returncode == 0, done.stderr


def back_up_and_follow(cluster):
    """Starts the store, and returns a follower that has written to it."""
    threading.Thread(target=ThreadingHTTPServer((HOST, PORT), Store).serve_forever, daemon=True).start()
    command("backup", "create", PLACE, "--join", cluster.join)
    first = seals()
    follower = subprocess.Popen([BIN, "backup", "follow", PLACE, "--join", cluster.join], env=ENV)
    atexit.register(follower.kill)
    assert until(lambda: seals() != first, 60), "the follower did not write"
    return follower


def seals():
    with lock:
        return [body for path, body in objects.items() if path.endswith("/seals")]
