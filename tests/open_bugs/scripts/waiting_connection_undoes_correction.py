"""A batch that waits for a connection to a full gateway undoes a correction. --control: there are no idle clients."""

import http.client
import json
import resource
import socket
import time

import nodes
from known_lib import CONTROL, judge, run


def main():
    cluster = nodes.Cluster()
    gateway = cluster.gateways[0]
    host, port = gateway.http.split(":")
    # The correction will use this write's connection.
    cluster.write("keyword", [])
    resource.prlimit(gateway.child.pid, resource.RLIMIT_NOFILE, (256, 256))
    idle = [socket.create_connection((host, int(port))) for _ in range(0 if CONTROL else 300)]
    time.sleep(2)
    late = http.client.HTTPConnection(gateway.http, timeout=30)
    late.request(
        "POST", "/v1/indexes/keyword/write", json.dumps({"ops": [cluster.put("keyword", "a", text="draft")]})
    )
    time.sleep(3)
    cluster.write("keyword", [cluster.put("keyword", "a", text="corrected")])
    for link in idle:
        link.close()
    late.getresponse()
    read = {"ids": ["a"], "session": cluster.write("keyword", [])["session"]}
    text = cluster.must("POST", "/v1/indexes/keyword/read", read)["documents"][0]["text"]
    return judge("the corrected filing", text == "corrected", text)


run(main)
