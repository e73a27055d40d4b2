"""16 writers send nothing but new words to a shard that has 2 GiB, and the gateway is restarted meanwhile.

The shard must outlive that and its own restart, and puts must end by being refused for the distinct words.
$FILINGS is the size of a batch, in filings of 100,000 words.
"""

import itertools
import os
import resource
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from nodes import Cluster, Node

WRITERS, FILINGS, WORDS = 16, int(os.environ.get("FILINGS", 15)), 100_000
MEMORY_BYTES = 2 << 30


class SmallNode(Node):
    def start(self) -> None:
        usual = resource.getrlimit(resource.RLIMIT_DATA)
        resource.setrlimit(resource.RLIMIT_DATA, (MEMORY_BYTES, usual[1]))
        super().start()
        resource.setrlimit(resource.RLIMIT_DATA, usual)


def limit_shard(cluster: Cluster) -> None:
    cluster.shards[0].__class__ = SmallNode


cluster = Cluster(prepare=limit_shard)
shard, gateway, numbers = cluster.shards[0], cluster.gateways[0], itertools.count()


def write() -> int:
    """Returns how many words were saved."""
    saved, end = 0, time.monotonic() + 240
    while time.monotonic() < end and shard.child.poll() is None:
        texts = {
            n: " ".join(f"w{n}x{word}" for word in range(WORDS)) for n in itertools.islice(numbers, FILINGS)
        }
        ops = [cluster.put("keyword", f"filing-{n}", text=text) for n, text in texts.items()]
        code, answer = cluster.call("POST", "/v1/indexes/keyword/write", {"ops": ops})
        saved += FILINGS * WORDS * (code == 200)
        if "distinct words" in str(answer):
            return saved
        time.sleep(0.5 * (code != 200))
    sys.exit("the shard died" if shard.child.poll() else "puts were never refused")


with ThreadPoolExecutor(WRITERS) as pool:
    writers = [pool.submit(write) for _ in range(WRITERS)]
    time.sleep(30)
    gateway.kill()
    gateway.start()
    print(f"{sum(writer.result() for writer in writers):,} words were acknowledged")
time.sleep(20)
if shard.child.poll() is not None:
    sys.exit("the shard died")
shard.kill()
shard.start()
sys.exit(0 if cluster.ready(120) else "the shard did not come back")
