"""After the upgrade from 0.1.0, a search under a hold quotes other passages than it did.
--control: the cluster is restarted with 0.1.0 instead."""

import os

import nodes
from operator_lib import CONTROL, run, start_all, stop_all

FILLER = " ".join(f"word{n}" for n in range(120))
TEXT = (
    f"It is the gambling business that the statute names. {FILLER} "
    f"Whoever owns an illegal gambling business, or another gambling business, or a third gambling business, shall be fined. {FILLER}"
)


def main():
    new, nodes.BIN = nodes.BIN, os.environ["RELEASED"]
    cluster = nodes.Cluster()
    cluster.load([dict(id="a", text=TEXT)])
    at = cluster.must("POST", "/v1/holds", {"ttl_seconds": 86400})["at"]

    def search():
        return cluster.must(
            "POST", "/v1/search", {"text": "it is the gambling business", "snippets": True, "at": at}
        )["hits"]

    before = search()
    stop_all(cluster)
    nodes.BIN = nodes.BIN if CONTROL else new
    start_all(cluster)
    after = search()
    print("before:", before[0]["snippet"], "\nafter: ", after[0]["snippet"], sep=" ")
    return before != after


run(main)
