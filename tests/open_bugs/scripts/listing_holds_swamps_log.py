"""With 10,000 holds on one key, a rush of GET /v1/holds takes gigabytes on the log nodes and stalls every write."""

import collections
import http.client
import os
import re
import sys
import threading
import time

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
import nodes

control, CLIENTS = "--control" in sys.argv, 200
label = "Brief in 24-1138" if "--short" in sys.argv else "x" * 1000


def together(count, work):
    return [
        thread
        for thread in [threading.Thread(target=work, daemon=True) for _ in range(count)]
        if not thread.start()
    ]


try:
    c = nodes.Cluster(logs=3)
    c.load([dict(id="a")])
    for thread in together(
        200, lambda: [c.must("POST", "/v1/holds", {"ttl_seconds": 3600, "label": label}) for _ in range(49)]
    ):
        thread.join()
    assert len(c.must("GET", "/v1/holds")["holds"]) >= 9800
except Exception as error:
    print("set-up failed:", repr(error))
    sys.exit(2)


def memory(node):
    return int(re.search(r"VmHWM:\s+(\d+)", open(f"/proc/{node.child.pid}/status").read())[1]) >> 10


before, end = [memory(node) for node in c.logs], time.time() + 15
answers, longest = collections.defaultdict(collections.Counter), collections.defaultdict(float)


def repeat(name, call, pause):
    while time.time() < end:
        began = time.time()
        answers[name][call()] += 1
        longest[name] = round(max(longest[name], time.time() - began), 1)
        time.sleep(pause)


def listing():
    link = http.client.HTTPConnection(c.gateways[0].http, timeout=30)
    try:
        link.request("GET", "/v1/status" if control else "/v1/holds")
        reply = link.getresponse()
        while reply.read(1 << 20):
            pass
        return reply.status
    except (OSError, http.client.HTTPException):
        return 0
    finally:
        link.close()


threads = together(
    1,
    lambda: repeat(
        "deletes",
        lambda: c.call("POST", "/v1/indexes/dense/write", {"ops": [dict(op="delete", id="z", revision=1)]})[
            0
        ],
        0.1,
    ),
)
threads += together(1, lambda: repeat("searches", lambda: c.search(text="filing")[0], 0.1))
threads += together(CLIENTS, lambda: repeat("listings", listing, 1))
while any(thread.is_alive() for thread in threads) and sum(map(memory, c.nodes)) < 9000:
    time.sleep(0.1)
after = [memory(node) for node in c.logs]
for name in list(answers):
    print(name, dict(answers[name]), "longest", longest[name], "s")
print("log nodes' peak MB: before", before, "after", after, "; gateway", memory(c.gateways[0]))
sys.exit(
    int(
        max(after) > 1500
        or longest["deletes"] > 3
        or any(code not in (200, 429) for name in ("deletes", "searches") for code in answers[name])
    )
)
