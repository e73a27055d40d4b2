"""Checks that need to know when a zone was away or a split ran, as faults.py noted in `events.jsonl`."""

import itertools
from collections.abc import Iterable, Iterator

from corpus import Json
from model import Verdict

# The docs give two seconds for an election and no bound for the whole pause. This leaves time for one
# request that waits out the client's timeout, and is well short of the 30 s after which nodes are replaced.
LONGEST_PAUSE_SECONDS = 10
# What a check is also called when it compares an answer from after a split with one from before.
ACROSS_A_SPLIT = {
    "repeatable.identical": "split.repeat",
    "repeatable.identical_approximate": "split.repeat_approximate",
    "repeatable.pages": "split.cursor",
    "citable.hits": "split.receipt",
    "since.complete": "split.since",
}


class Events:
    def __init__(self, events: list[Json], records: list[Json]) -> None:
        self.outages = [event for event in events if event["kind"] == "zone"]
        self.splits = [event for event in events if event["kind"] == "split"]
        self.rounds = [record for record in records if "canary" in record and record["status"] == 200]
        self.has_erasures = any(record["kind"] == "erase" for record in records)

    def pause(self, outage: Json) -> float:
        """The longest that a surviving gateway took for a put into each index and a search that saw them."""
        longest = 0.0
        for url in outage["urls"]:
            ends = (r["end"] for r in self.rounds if r["url"] == url)
            during = sorted(end for end in ends if outage["start"] < end < outage["end"])
            times = [outage["start"], *during, outage["end"]]
            longest = max(longest, *(later - earlier for earlier, later in itertools.pairwise(times)))
        return longest

    def overall(self) -> Iterator[Verdict]:
        for outage in self.outages:
            pause = self.pause(outage)
            yield "zones.goes_on", pause <= LONGEST_PAUSE_SECONDS, (pause, outage)
        for split in self.splits:
            yield "split.ends", split["partitions"] == split["wanted"], split

    def across(self, origin: Json, record: Json, verdicts: Iterable[Verdict]) -> Iterator[Verdict]:
        spans = any(origin["end"] < s["start"] and s["end"] < record["start"] for s in self.splits)
        for name, passed, evidence in verdicts:
            yield name, passed, evidence
            if spans and name in ACROSS_A_SPLIT:
                yield ACROSS_A_SPLIT[name], passed, evidence

    def needed(self) -> tuple[str, ...]:
        if not self.splits:
            return ()
        # An erasure ends the holds, and their cursors with them.
        return ("split.receipt", "split.since") if self.has_erasures else tuple(ACROSS_A_SPLIT.values())
