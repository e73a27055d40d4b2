"""A waiver granted after a seal covers revisions that came after its `through`. --control: 18 edits in place of 68."""

import time

import nodes
from known_lib import CONTROL, judge, run


def edit(cluster, revision):
    """The token index gets none of them."""
    for index in ("keyword", "dense"):
        cluster.write(index, [cluster.put(index, "edited", revision)])


def main():
    cluster = nodes.Cluster()
    edit(cluster, 1)
    time.sleep(0.005)
    through = nodes.stamp(time.time())
    time.sleep(0.005)
    edit(cluster, 2)
    time.sleep(5)
    for revision in range(3, 20 if CONTROL else 70):
        edit(cluster, revision)
        time.sleep(0.25)
    cluster.write("keyword", [{"op": "delete", "id": "edited", "revision": 1}], wait="searchable")
    cluster.must("POST", "/v1/indexes/token/waiver", {"reason": "scans with no text", "through": through})
    time.sleep(1)
    code, answer = cluster.search(text="filing", max_staleness_ms=2000)
    assert code in (200, 503), answer
    return judge("a search that allows 2 s of staleness is refused", code == 503, answer)


run(main)
