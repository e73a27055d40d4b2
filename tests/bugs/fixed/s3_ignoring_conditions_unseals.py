"""A store that ignores `If-Match` takes a backup and a follower, and a late write then takes a seal out of the backup.

The store is a mock in this process, and every address is the mock's. The control's store honours conditions.
Refusing the store passes."""

import hashlib
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from nodes import BIN, HOST, Cluster
from tools_lib import CONTROL, main

PORT, PLACE = 7850, "s3://bucket/weekly"
URL = f"http://{HOST}:{PORT}"
ENV = {
    "AWS_ACCESS_KEY_ID": "mock",
    "AWS_SECRET_ACCESS_KEY": "mock",
    "AWS_ALLOW_HTTP": "true",
    "AWS_ENDPOINT": URL,
    "AWS_METADATA_ENDPOINT": URL,
}
objects, late, delays = {}, [], threading.Event()


def tag(path):
    return f'"{hashlib.md5(objects[path]).hexdigest()}"' if path in objects else None


def put(path, body, if_match, if_none_match):
    if CONTROL and ((if_match and if_match != tag(path)) or (if_none_match and path in objects)):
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
        self.answer(200, objects[self.path]) if self.path in objects else self.answer(404)

    do_HEAD = do_GET

    def do_DELETE(self):
        objects.pop(self.path, None)
        self.answer(204)

    def do_PUT(self):
        write = (
            self.path,
            self.rfile.read(int(self.headers["Content-Length"])),
            self.headers["If-Match"],
            self.headers["If-None-Match"],
        )
        if self.path.endswith("/seals") and delays.is_set() and not late:
            late.append(write)
            return time.sleep(120)
        self.answer(put(*write))


def command(*arguments):
    return subprocess.run([BIN, *arguments], env=ENV, capture_output=True, text=True, timeout=120)


def case():
    threading.Thread(target=ThreadingHTTPServer((HOST, PORT), Store).serve_forever, daemon=True).start()
    old = Cluster()
    old.load([{"id": "public"}, {"id": "sealed"}])
    made = command("backup", "create", PLACE, "--join", old.join)
    if made.returncode:
        assert not CONTROL and "condition" in made.stderr, made.stderr
        return False
    delays.set()
    follower = subprocess.Popen(
        [BIN, "backup", "follow", PLACE, "--join", old.join],
        env=ENV,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    end = time.monotonic() + 60
    while not late and time.monotonic() < end:
        time.sleep(0.05)
    follower.kill(), follower.wait()
    assert late, "the follower did not write"
    old.write("keyword", [{"op": "delete", "id": "sealed", "revision": 1}], wait="searchable")
    followed = command("backup", "follow", PLACE, "--join", old.join, "--once")
    assert followed.returncode == 0, followed.stderr
    status = put(*late[0])
    old.stop()
    new = Cluster()
    restored = command("restore", PLACE, "--join", new.join, "--accept-missing-seals")
    assert restored.returncode == 0, restored.stderr
    new.open()
    assert new.ready(60)
    shown = sorted(
        hit["id"] for hit in new.must("POST", "/v1/search", {"text": "filing", "timeout_ms": 30000})["hits"]
    )
    print(f"the late write got {status}, and the restored cluster shows {shown}")
    return shown != ["public"]


main(case)
