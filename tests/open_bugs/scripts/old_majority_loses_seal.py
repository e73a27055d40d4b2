"""Two of three voters return with old disks after all nodes died; an acknowledged seal and put vanish with no refusal.

--control: only one returns with an old disk."""

import os
import shutil
import signal
import time

import nodes
from known_lib import CONTROL, judge, run, until


def main():
    cluster = nodes.Cluster(logs=3, replicas=2)
    cluster.load([dict(id="sealed"), dict(id="open")])
    time.sleep(7)
    for node in [cluster.logs[2], *cluster.shards]:  # One rack goes first, so that no shard saves the seal.
        node.kill()
    rolled_back = cluster.logs[: 1 if CONTROL else 2]
    for node in rolled_back:
        node.signal(signal.SIGSTOP)
        shutil.copytree(node.data, node.data + ".old")
        node.signal(signal.SIGCONT)
    time.sleep(3)
    saved = cluster.write(
        "keyword", [{"op": "delete", "id": "sealed", "revision": 1}, cluster.put("keyword", "open", 2)]
    )
    for node in cluster.nodes:
        node.kill()
    for node in rolled_back:
        shutil.rmtree(node.data)
        os.rename(node.data + ".old", node.data)
    for node in cluster.nodes:
        node.start()
    print("all ready:", cluster.ready(30))

    def search():
        return cluster.search(text="filing", session=saved["session"], max_staleness_ms=2000)

    until(lambda: search()[0] == 200, 30)
    code, answer = search()
    hits = {hit["id"]: hit["revisions"]["keyword"] for hit in answer.get("hits", [])}
    return judge(
        f"saved in commit {saved['commit']}; a search with that session",
        code != 200 or hits == {"open": 2},
        (hits, nodes.commits(answer)) if code == 200 else answer,
    )


run(main)
