"""A batch without `land_within` that the network holds up lands after its retry, and undoes a correction."""

import json
import socket
import sys

import nodes

cluster = nodes.Cluster()
draft = cluster.put("keyword", "a", text="draft")
body = json.dumps({"ops": [draft]}).encode()
host, port = cluster.gateways[0].http.split(":")
with socket.create_connection((host, int(port))) as slow:
    slow.sendall(
        b"POST /v1/indexes/keyword/write HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n"
        % len(body)
        + body[:-1]
    )
    cluster.write("keyword", [draft])
    cluster.write("keyword", [cluster.put("keyword", "a", text="corrected")])
    if "--control" not in sys.argv:
        slow.sendall(body[-1:])
        slow.recv(4096)
session = cluster.write("keyword", [])["session"]
held = cluster.must("POST", "/v1/indexes/keyword/read", {"ids": ["a"], "session": session})["documents"][0]
print("the filing now says:", held["text"])
sys.exit(int(held["text"] != "corrected"))
