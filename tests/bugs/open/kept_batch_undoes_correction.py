"""A proxy keeps the whole of a batch without `land_within`. It lands after its retry, and undoes a correction."""

import http.client
import json
import sys

import nodes

cluster = nodes.Cluster()
draft = cluster.put("keyword", "a", text="draft")
kept = json.dumps({"ops": [draft]})
cluster.write("keyword", [draft])
cluster.write("keyword", [cluster.put("keyword", "a", text="corrected")])
if "--control" not in sys.argv:
    proxy = http.client.HTTPConnection(cluster.gateways[0].http)
    proxy.request("POST", "/v1/indexes/keyword/write", kept)
    proxy.getresponse()
session = cluster.write("keyword", [])["session"]
held = cluster.must("POST", "/v1/indexes/keyword/read", {"ids": ["a"], "session": session})["documents"][0]
print("the filing now says:", held["text"])
sys.exit(int(held["text"] != "corrected"))
