"""A rule is made while a lost batch stops the keyword index. The cluster must not open before it is swept.

--control: the admin waits for the sweep before opening.
"""

import shutil
import time
from pathlib import Path

import nodes
from commands import on, until
from known_lib import CONTROL, judge, run


def has_saved_a_segment(shard):
    folder = Path(shard.data) / "store/keyword"
    written = [file.stat().st_mtime_ns for file in folder.glob("*.segment")]
    return bool(written) and (folder / "manifest").stat().st_mtime_ns > max(written)


def main():
    cluster = nodes.Cluster(init=("--lag-bound", "2m"))
    log = cluster.logs[0]
    shard = cluster.shards[0]
    filings = [{"id": docket, "fields": {"docket": docket}} for docket in ("public", "sealed")]
    cluster.load(filings)
    time.sleep(8)
    # Otherwise the first batch would be lost too, and given up with the second.
    assert until(lambda: has_saved_a_segment(shard), 120)

    shard.kill()
    cluster.write("keyword", [cluster.put("keyword", "lost")])
    log.kill()
    shutil.rmtree(f"{log.data}/batches/keyword")
    log.start()
    shard.start()
    assert until(lambda: cluster.must("GET", "/v1/lost-batches")["batches"], 60)
    cluster.call("POST", "/v1/seal-rules", {"filter": {"docket": "sealed"}})
    assert [rule["swept"] for rule in cluster.must("GET", "/v1/seal-rules")["rules"]] == [False]

    on(cluster, "admin", "lost-batches", "--give-up", "--accept-data-loss")
    cluster.load([{"id": "lost"}], ["keyword"])
    if CONTROL:
        time.sleep(15)
    on(cluster, "open")
    hits = [hit["id"] for hit in cluster.must("POST", "/v1/search", {"text": "filing"})["hits"]]
    return judge("only the public filing is shown", hits == ["public"], hits)


run(main)
