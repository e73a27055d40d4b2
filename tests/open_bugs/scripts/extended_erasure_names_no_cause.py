"""An erasure that took in later seals goes on, and no node is `waiting`. --control: no later one falls due."""

import os
import time
from pathlib import Path

import nodes
from known_lib import CONTROL, judge, run
from lost_writes import until


def prepare(cluster):
    cluster.nodes.append(nodes.Node("log", "spare", cluster.folder))
    for log in (cluster.logs[0], cluster.nodes[-1]):
        log.extra = ["--erase-every", "12h" if CONTROL else "80s"]


def main():
    cluster = nodes.Cluster(replicas=2, init=["--retention", "2s"], prepare=prepare)

    def erasure():
        return cluster.must("GET", "/v1/erasures/latest")

    def waiting():
        return [node["cause"] for node in erasure()["nodes"] if node["state"] == "waiting"]

    # The spare can't note the erasure while a folder has that file's name.
    obstacle = cluster.nodes[-1].data + "/erased"
    os.makedirs(obstacle + "/full")
    cluster.load([{"id": "a"}])
    cluster.write("keyword", [{"op": "delete", "id": "a", "revision": 1}])
    cluster.must("POST", "/v1/erasures", {})
    assert until(lambda: len(causes := waiting()) == 1 and "disk" in causes[0], 70), erasure()
    cluster.shards[1].kill()
    log = Path(cluster.logs[0].log)
    assert CONTROL or until(lambda: "the other nodes go on" in log.read_text(), 150)
    os.removedirs(obstacle + "/full")
    time.sleep(15)
    is_explained = erasure()["phase"] != "cleaning" or waiting()
    return judge("an unfinished erasure names what it waits for", is_explained, erasure())


run(main)
