"""Every node dies, and two of three voters return with old disks. A confirmed seal and put vanish, with no refusal.

--control: only one returns with an old disk, and then the search must be answered."""

import os
import shutil
import signal
import time

import nodes
from commands import start_spare, until
from known_lib import CONTROL, judge, run


def main():
    cluster = nodes.Cluster(logs=3, replicas=2)
    cluster.load([{"id": "sealed"}, {"id": "open"}])
    start_spare(cluster)
    time.sleep(7)
    # One rack goes first, so that no shard saves the seal.
    for node in [cluster.logs[2], *cluster.shards]:
        node.kill()
    rolled_back = cluster.logs[: 1 if CONTROL else 2]
    for node in rolled_back:
        node.signal(signal.SIGSTOP)
        os.waitpid(node.child.pid, os.WUNTRACED)
        shutil.copytree(node.data, node.data + ".old")
        node.signal(signal.SIGCONT)
    time.sleep(3)
    seal = {"op": "delete", "id": "sealed", "revision": 1}
    saved = cluster.write("keyword", [seal, cluster.put("keyword", "open", 2)])
    for node in cluster.nodes:
        node.kill()
    for node in rolled_back:
        shutil.rmtree(node.data)
        os.rename(node.data + ".old", node.data)
    for node in cluster.nodes:
        node.start()

    def search():
        code, answer = cluster.search(text="filing", session=saved["session"], max_staleness_ms=2000)
        return code == 200 and answer

    answer = until(search, 60)
    if not answer:
        return judge("the search is refused", not CONTROL, cluster.search(text="filing"))
    hits = {hit["id"]: hit["revisions"]["keyword"] for hit in answer["hits"]}
    return judge("a search with the seal's session", hits == {"open": 2}, hits)


run(main)
