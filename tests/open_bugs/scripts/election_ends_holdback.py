"""A partition's token index was 75 s behind, and catches up. A change of the token leader then expires a commit that a search
was given seconds ago, so its cursor gets 410. Default retention. --control: no leader is killed."""

import time

import nodes
import views_lib


def main():
    c = nodes.Cluster(logs=3, partitions=2)
    c.load([{"id": f"d{n}"} for n in range(20)])
    shard = c.shards[0]
    shard.kill()
    shard.extra = ["--apply-delay", "token=75s"]
    shard.start()
    time.sleep(80)
    assert c.ready(60)
    first, began = c.must("POST", "/v1/search", dict(text="filing", limit=2)), time.time()
    print("first page: staleness", first["staleness_ms"])
    shard.kill()
    shard.extra = []
    shard.start()
    assert c.ready(30)
    time.sleep(3)

    def more():
        return c.search(text="filing", limit=2, cursor=first["cursor"])

    assert more()[0] == 200
    if not views_lib.CONTROL:
        leader = c.must("GET", "/v1/status")["indexes"]["token"]["leader"]
        node = next(n for n in c.logs if n.address == leader)
        node.kill()
        node.start()
    while time.time() < began + 40:
        code, answer = more()
        if code == 410:
            print(f"{time.time() - began:.0f} s after the first page:", answer)
            return True
        time.sleep(1)


views_lib.run(main)
