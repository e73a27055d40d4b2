"""A count slows with every filing ever deleted, even one that was put again. --control: the same edits with no deletes."""

import time
from concurrent.futures import ThreadPoolExecutor

import nodes
from known_lib import CONTROL, judge, run

FILINGS, REDACTED = 2_000_000, 900_000


def main():
    cluster = nodes.Cluster(init=["--retention", "5s"])

    def write(count, revision, deletes=False):
        def feed(index):
            form = cluster.put(index, "", revision)
            for first in range(0, count, 5000):
                ids = [f"f{n}" for n in range(first, first + 5000)]
                ops = [{"op": "delete", "id": id, "revision": 1} for id in ids if deletes] + [
                    {**form, "id": id} for id in ids
                ]
                cluster.write(index, ops, **{"wait": "searchable"} if first % 50000 == 45000 else {})

        list(ThreadPoolExecutor().map(feed, nodes.INDEXES))

    def count():
        """What `total` adds to a search, in ms. The best of 21, since the machine may be busy."""
        time.sleep(20)
        times = {True: [], False: []}
        for total in [True, False] * 21:
            began = time.monotonic()
            answer = cluster.must("POST", "/v1/search", dict(text="filing", total=total, timeout_ms=60000))
            times[total].append((time.monotonic() - began) * 1000)
            assert not total or answer["total"] == FILINGS
        print({total: round(min(it), 1) for total, it in times.items()})
        return round(min(times[True]) - min(times[False]), 1)

    write(FILINGS, 1)
    before = count()
    write(REDACTED, 2, deletes=not CONTROL)
    after = count()
    return judge(
        "ms that the same count takes, before and after", after < 3 * max(before, 5), (before, after)
    )


run(main)
