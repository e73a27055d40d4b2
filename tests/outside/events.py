"""Checks that need to know of lost zones, splits and upgrades, as faults.py noted in `events.jsonl`."""

import itertools
from collections.abc import Iterable, Iterator

from corpus import Json
from history import LOST, UNSENT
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

ACROSS_AN_UPGRADE = {"citable.hits": "upgrade.receipt", "since.complete": "upgrade.since"}
SEARCHES = ("search", "page", "since")
# A search has 2 s, and a gateway gives up once its next attempt, up to 0.64 s on, would be too late.
OUT_OF_TIME_SECONDS = 1.3
# From this level on, hidden filings don't count in BM25's statistics, and a wall tests where a filing is now.
HIDING_LEVEL = 8


class Events:
    def __init__(self, events: list[Json], records: list[Json]) -> None:
        self.outages = [event for event in events if event["kind"] == "zone"]
        self.splits = [event for event in events if event["kind"] == "split"]
        self.upgrades = [event for event in events if event["kind"] == "upgrade"]
        self.calms = [event for event in events if event["kind"] == "calm"]
        self.searches = [record for record in records if record["kind"] in SEARCHES]
        self.rounds = [record for record in records if "canary" in record and record["status"] == 200]
        statuses = (r["answer"] for r in records if "first_status" in r and r["status"] == 200)
        self.first_level: int = next(statuses)["level"]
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
        for it in self.upgrades:
            before, mixed = it["levels"]
            yield "upgrade.waits", it["is_refused"] and it["versions"] == 2 and before == mixed, it
            yield "upgrade.ends", it["level"] == before + 1, it
        for search in filter(may_differ, self.searches):
            yield "upgrade.warning", any(it["start"] < search["end"] for it in self.upgrades), search["n"]
        for calm in self.calms:
            for search in self.searches:
                if calm["start"] < search["start"] and search["end"] < calm["until"]:
                    if not is_missed(search, calm["stops"]):
                        yield "upgrade.answered", True, search
                    elif was_starved(search, calm["crowded"]):
                        yield "upgrade.answered_late", search["n"] in calm["answered_again"], search
                    else:
                        yield "upgrade.answered", False, search

    def hides_from_scores(self, record: Json) -> set[bool]:
        """Whether it was answered at level 8 or later. It has both values if either may be so."""
        if self.first_level >= HIDING_LEVEL:
            return {True}
        for it in self.upgrades:
            if it["level"] >= HIDING_LEVEL and it["start"] <= record["end"]:
                return {True} if it["end"] <= record["start"] else {False, True}
        return {False}

    def score_alike(self, first: Json, later: Json) -> bool:
        """Whether two searches at the same commits had the same statistics."""
        # A search that the rise overtakes has the warning, and may still have the earlier level's scores.
        is_surely_later = all(
            may_differ(it) and self.hides_from_scores(it) == {True} for it in (first, later)
        )
        is_same_level = is_surely_later or not (may_differ(first) or may_differ(later))
        return is_same_level or self.first_level >= HIDING_LEVEL or "text" not in later["request"]

    def ends_cursor(self, previous: Json, record: Json) -> bool:
        """Whether the rules may have changed between a list's pages."""
        return any(previous["start"] < it["end"] and it["start"] < record["end"] for it in self.upgrades)

    def across(self, origin: Json, record: Json, verdicts: Iterable[Verdict]) -> Iterator[Verdict]:
        spans = any(origin["end"] < s["start"] and s["end"] < record["start"] for s in self.splits)
        is_upgraded = any(origin["end"] < it["start"] and it["end"] < record["start"] for it in self.upgrades)
        for name, passed, evidence in verdicts:
            if is_upgraded and name in ACROSS_AN_UPGRADE:
                yield ACROSS_AN_UPGRADE[name], passed, evidence
            yield name, passed, evidence
            if spans and name in ACROSS_A_SPLIT:
                yield ACROSS_A_SPLIT[name], passed, evidence

    def needed(self) -> tuple[str, ...]:
        of_upgrades = ("upgrade.answered", "upgrade.receipt") if self.upgrades else ()
        return of_upgrades + self.needed_of_splits()

    def needed_of_splits(self) -> tuple[str, ...]:
        if not self.splits:
            return ()
        # An erasure ends the holds, and their cursors with them.
        return ("split.receipt", "split.since") if self.has_erasures else tuple(ACROSS_A_SPLIT.values())


def may_differ(search: Json) -> bool:
    """Whether its answer says that commits from before an upgrade were searched by the new rules."""
    warnings = search["answer"].get("warnings", ()) if search["status"] == 200 else ()
    return any(warning["code"] == "may_differ" for warning in warnings)


def is_missed(search: Json, stops: list[Json]) -> bool:
    """A load balancer sends nothing to a gateway that is stopped. Staleness and expiry are judged apart."""
    if any(
        it["url"] == search["url"] and it["start"] < search["end"] and search["start"] < it["end"]
        for it in stops
    ):
        return False
    code = search["answer"].get("error", {}).get("code") if isinstance(search["answer"], dict) else "none"
    return search["status"] != 200 and code not in ("too_stale", "view_expired")


def was_starved(search: Json, crowded: list[tuple[float, float]]) -> bool:
    """Whether it was shed or ran out of time, with the machine short of cores for half of that time."""
    start, end = search["start"], search["end"]
    if search["status"] == 429:
        # The queue that sheds a search is from before it.
        start -= OUT_OF_TIME_SECONDS
    elif search["status"] not in (503, LOST, UNSENT) or end - start < OUT_OF_TIME_SECONDS:
        return False
    overlap = sum(max(0, min(end, last) - max(start, first)) for first, last in crowded)
    return bool(overlap >= (end - start) / 2)
