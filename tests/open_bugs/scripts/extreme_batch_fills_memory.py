"""One batch of 5 million field names takes a shard past its 1.5 GB to spare. --control: every filing has the same names."""

import itertools
import string

import nodes
from known_lib import CONTROL, judge, run

SPARE_MIB = 1500


def main():
    cluster = nodes.Cluster()
    names = map("".join, itertools.product(string.ascii_lowercase + string.digits, repeat=5))
    first = list(itertools.islice(names, 5000))
    ops = [
        cluster.put(
            "keyword", f"f{n}", fields=dict.fromkeys(first if CONTROL else itertools.islice(names, 5000), 1)
        )
        for n in range(1000)
    ]
    cluster.write("keyword", ops)
    cluster.must("POST", "/v1/indexes/keyword/write", {"ops": [], "wait": "searchable"}, seconds=150)
    with open(f"/proc/{cluster.shards[0].child.pid}/status") as status:
        mib = {line.split(":")[0]: int(line.split()[1]) >> 10 for line in status if line.endswith("kB\n")}
    peak = mib["VmHWM"] - mib["RssFile"]
    return judge("the shard's peak in MiB", peak <= SPARE_MIB, peak)


run(main)
