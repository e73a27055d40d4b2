"""While the leader is slow, puts of new ids get 503 with an overtaken draft. --control: no draft is overtaken."""

import http.client
import json
import signal
import time

import nodes
from known_lib import CONTROL, judge, run

PATH = "/v1/indexes/keyword/write"


def refused_neighbours(cluster: nodes.Cluster, silent: nodes.Node) -> int:
    gateway, ids = cluster.gateways[0], [f"{silent.name}-{n}" for n in range(20)]
    links = [http.client.HTTPConnection(gateway.http, timeout=30) for _ in ids]
    gateway.signal(signal.SIGSTOP)
    for link, id in zip(links, ids, strict=True):
        link.request("POST", PATH, json.dumps({"ops": [cluster.put("keyword", id, text="draft")]}))
    time.sleep(0.15)
    corrected = "other" if CONTROL else ids[10]
    cluster.must("POST", PATH, {"ops": [cluster.put("keyword", corrected, text="corrected")]}, 1)
    for log in cluster.logs:
        log.signal(signal.SIGSTOP)
    gateway.signal(signal.SIGCONT)
    time.sleep(0.7)
    for log in cluster.logs:
        if log is not silent:
            log.signal(signal.SIGCONT)
    answers = {id: link.getresponse().read() for link, id in zip(links, ids, strict=True)}
    silent.signal(signal.SIGCONT)
    time.sleep(2)
    return sum(b"other content" in answer for id, answer in answers.items() if id != corrected)


def main() -> int:
    cluster = nodes.Cluster(logs=3, gateways=2)
    cluster.write("keyword", [cluster.put("keyword", "first")])
    refused = [refused_neighbours(cluster, silent) for silent in cluster.logs]
    return judge("only the overtaken draft is refused", not any(refused), refused)


run(main)
