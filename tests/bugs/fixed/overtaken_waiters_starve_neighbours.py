"""600 batches wait 30 s for a full gateway, half are overtaken, and the log's leader restarts. Puts of new ids then wait 10 s and get 503.
--control: the log's leader lives. OVERTAKEN=n: every n-th is overtaken."""

import collections
import http.client
import json
import os
import re
import resource
import sys
import threading
import time

import nodes

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
PATH, MANY, STEP = (
    "/v1/indexes/keyword/write",
    int(os.environ.get("MANY", 600)),
    int(os.environ.get("OVERTAKEN", 2)),
)
try:
    c = nodes.Cluster(logs=3, gateways=2)
    c.write("keyword", [c.put("keyword", "first")])
except Exception as error:
    print(repr(error))
    sys.exit(2)
g, counts, slowest = c.gateways[1], collections.Counter(), [0]


def connect():
    link = http.client.HTTPConnection(g.http, timeout=90)
    link.connect()
    return link


def send(link, id):
    link.request("POST", PATH, json.dumps({"ops": [c.put("keyword", id, text="draft")]}).encode())
    return link


def note(kind, link):
    reply = link.getresponse()
    body = json.loads(reply.read())
    counts[kind, reply.status, re.sub(r"\d+", "N", body.get("error", {}).get("message", ""))[:120]] += 1


def together(job, items):
    threads = [threading.Thread(target=job, args=(it,)) for it in items]
    for it in threads:
        it.start()
    return threads


pool = [connect() for _ in range(8)]
limit = resource.prlimit(g.child.pid, resource.RLIMIT_NOFILE)
resource.prlimit(g.child.pid, resource.RLIMIT_NOFILE, (400, limit[1]))
idle = [connect() for _ in range(320)]
waiting, end = [send(connect(), f"w{n}") for n in range(MANY)], time.time() + 28


def load(name):
    while time.time() < end:
        c.write("keyword", [c.put("keyword", f"{name}-{time.time()}")])


for it in together(load, range(3)):
    it.join()
c.write("keyword", [c.put("keyword", f"w{n}", text="corrected") for n in range(0, MANY, STEP)])
address = c.must("GET", "/v1/status")["indexes"]["keyword"]["leader"]
if "--control" not in sys.argv:
    leader = next(it for it in c.logs if it.address == address)
    leader.kill()
    leader.start()
c.write("keyword", [c.put("keyword", "back")])
time.sleep(3)
end = time.time() + 3


def steady(link):
    while (start := time.time()) < end:
        note("new id, open connection", send(link, f"{id(link)}-{start}"))
        slowest.append(time.time() - start)


threads = together(steady, pool)
time.sleep(0.2)
resource.prlimit(g.child.pid, resource.RLIMIT_NOFILE, limit)
for n, link in enumerate(waiting):
    note("new id, waited" if n % STEP else "overtaken", link)
for it in threads:
    it.join()
for key, count in sorted(counts.items()):
    print(count, key)
print(f"slowest put on an open connection: {max(slowest):.1f} s")
sys.exit(int(any(kind != "overtaken" and code != 200 for kind, code, _ in counts)))
