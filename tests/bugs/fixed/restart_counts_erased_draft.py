"""A withheld draft is redacted, and an erasure removes it. Meanwhile the public revision is edited, and the shard restarts.
The erasure then counts the filing as withheld, which fails `erase --wait`. With --control the shard does not restart.
An erasure waits 30 s for commits to expire, so this takes about 40 s."""

from commands import until
from tools_lib import CONTROL, Cluster, main


def case():
    cluster = Cluster(init=["--retention", "5s"])
    cluster.file("a", 1, "The informant is Smith", "7")
    cluster.client("seal", "--where", "docket=7", "--through", "1", "--yes")
    cluster.file("a", 2, "The informant is redacted", "7")
    cluster.client("erase", "--yes")

    def erasure():
        return cluster.must("GET", "/v1/erasures/latest")

    assert until(lambda: erasure()["phase"] != "deleting", 60)
    cluster.file("a", 3, "The informant is redacted. Denied", "7")
    assert until(
        lambda: any(it["role"] == "shard" and it["state"] == "erased" for it in erasure()["nodes"]), 90
    )
    assert erasure()["withheld"] == 0
    (shard,) = cluster.shards
    if not CONTROL:
        shard.child.terminate()
        shard.child.wait(60)
        shard.start()
        assert cluster.ready(60)
    assert until(lambda: erasure()["withheld"] is not None, 30)
    counted = erasure()["withheld_ids"]
    print("the shard has erased the draft, and the erasure counts", counted)
    return bool(counted)


main(case)
