"""After a burst of connections and then quiet, a correction on a new connection gets 503, though its draft was acknowledged 0.6 s before it connected.
--control: no burst. It is a rare race; strace, if it is installed, widens it by delaying each return from epoll_wait by 0.5 ms."""

import collections
import http.client
import json
import os
import random
import shutil
import socket
import subprocess
import sys
import time

import nodes

CONTROL, PATH = "--control" in sys.argv, "/v1/indexes/keyword/write"
try:
    c = nodes.Cluster(gateways=3)
except Exception as error:
    print(error)
    sys.exit(2)
SLOW = shutil.which("strace")
for g in c.gateways if SLOW else []:  # Each ends with its gateway.
    subprocess.Popen(
        [
            "strace",
            "-fqq",
            "-o",
            "/dev/null",
            "-e",
            "trace=epoll_wait,epoll_pwait",
            "-e",
            "inject=epoll_wait,epoll_pwait:delay_exit=500",
            "-p",
            str(g.child.pid),
        ]
    )
time.sleep(1)
end, counts, n = time.time() + int(os.environ.get("SECS", 50)), collections.Counter(), 0
G = range(len(c.gateways))
while time.time() < end:
    n += 1
    for g in c.gateways:
        links = []
        for _ in range(0 if CONTROL else random.choice([2, 2, 3, 4, 8])):
            s = socket.socket()
            s.setblocking(False)
            s.connect_ex(("127.0.0.1", int(g.http.split(":")[1])))
            links.append(s)
            until = time.perf_counter() + random.random() * (600e-6 if SLOW else 60e-6)
            while time.perf_counter() < until:
                pass
        time.sleep(0.002)
        for s in links:
            s.close()
    time.sleep(0.02)
    c.write("keyword", [c.put("keyword", f"{n}-{g}", text="draft") for g in G])
    time.sleep(float(os.environ.get("GAP", 0.6)))
    links = [http.client.HTTPConnection(g.http, timeout=30) for g in c.gateways]
    for g in G:
        links[g].request(
            "POST", PATH, json.dumps({"ops": [c.put("keyword", f"{n}-{g}", text="corrected")]}).encode()
        )
    for link in links:
        r = link.getresponse()
        body = r.read()
        counts[r.status] += 1
        link.close()
        if r.status != 200:
            print(n, r.status, body[30:130], flush=True)
print(dict(counts))
sys.exit(int(counts[503] > 0))
