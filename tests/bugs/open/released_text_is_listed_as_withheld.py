"""A released text is sent again while the shards are down. The answer lists it in `withheld`, although it stays shown.
With --control the shards stay up."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main


def case():
    cluster = Cluster()
    cluster.everywhere(("a", 1, "motion", "24-1"))
    cluster.seal("docket=24-1")
    cluster.release("a")
    assert cluster.text("a") == "motion"
    (shard,) = cluster.shards
    stamp = cluster.write("keyword", [])["commit"]
    if not CONTROL:
        shard.kill()
    answer = cluster.write(
        "keyword", [cluster.put("keyword", "a", 1, "motion", {"docket": "24-1"})], stamp=stamp
    )
    if not CONTROL:
        shard.start()
    assert cluster.ready(60)
    text = cluster.text("a")
    print(f"the put was answered with {answer}, and a read gives {text!r}")
    assert text == "motion"
    return bool(answer.get("withheld"))


main(case)
