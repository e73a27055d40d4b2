"""Puts of new ids get 503 if they, or batches that they are joined with, waited for a full gateway while the log was trimmed and its leader restarted.
--control: no log node restarts. BULK=1: no fault, but 450,000 puts through another gateway in place of the restart."""

import collections
import http.client
import json
import os
import resource
import sys
import threading
import time

import nodes

PATH, CONTROL, BULK = "/v1/indexes/keyword/write", "--control" in sys.argv, os.environ.get("BULK")
try:
    c = nodes.Cluster(gateways=2)
    c.write("keyword", [c.put("keyword", "first")])
except Exception as error:
    print(repr(error))
    sys.exit(2)
g, counts, messages = c.gateways[0], collections.Counter(), set()


def send(link, id):
    link.request("POST", PATH, json.dumps({"ops": [c.put("keyword", id)]}).encode())
    return link


def note(kind, link):
    r = link.getresponse()
    body = r.read()
    counts[kind, r.status] += 1
    if r.status != 200:
        messages.add(body)


def connect():
    link = http.client.HTTPConnection(g.http, timeout=60)
    link.connect()
    return link


pool = [connect() for _ in range(8)]
resource.prlimit(g.child.pid, resource.RLIMIT_NOFILE, (400, 400))
idle = [connect() for _ in range(400)]
start = time.time()
for n in range(90 if BULK and not CONTROL else 0):
    c.must("POST", PATH, {"ops": [c.put("keyword", f"bulk{n}-{m}") for m in range(5000)]}, 1)
while time.time() < start + 47:
    c.must("POST", PATH, {"ops": [c.put("keyword", str(time.time()))]}, 1)
    time.sleep(0.2)
if not CONTROL and not BULK:
    c.logs[0].kill()
    c.logs[0].start()
c.must("POST", PATH, {"ops": [c.put("keyword", "back")]}, 1)
time.sleep(3)
end = time.time() + 2


def steady(link):
    while time.time() < end:
        note("open connection", send(link, f"{id(link)}-{time.time()}"))


threads = [threading.Thread(target=steady, args=(link,)) for link in pool]
for it in threads:
    it.start()
waiting = [send(connect(), f"new{n}") for n in range(20)]
time.sleep(0.2)
for it in idle:
    it.close()
for link in waiting:
    note("waited 0.2 s", link)
for it in threads:
    it.join()
print(dict(counts), messages)
sys.exit(int(bool(messages)))
