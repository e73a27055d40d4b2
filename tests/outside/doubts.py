"""A rule deletes its match, and only doubts one whose writer is behind the rule."""

import math
from collections.abc import Iterator

from corpus import Json, number
from model import Verdict, seconds
from writers import WRITERS_PER_INDEX


def reached(write: Json) -> float:
    return float(seconds(write["request"]["watermark"]) - write["request"]["lead_ms"] / 1000)


class Doubts:
    def __init__(self, records: list[Json]) -> None:
        self.writes = [it for it in records if it["kind"] == "write" and it["index"] == "keyword"]
        # When the rule for each document was made, on the cluster's clock.
        self.created: dict[int, float] = {}
        for rule in (it for it in records if it["kind"] == "rule"):
            made = seconds(rule["answer"]["rule"]["created"]) if rule["status"] == 200 else math.inf
            for doc in rule["docs"]:
                self.created[doc] = min(made, self.created.get(doc, math.inf))

    def withheld(self, record: Json) -> Iterator[Verdict]:
        for put in record["answer"].get("withheld", []):
            doc = number(put["id"])
            # An earlier put of the filing may have raised the doubt.
            earlier = (it for it in self.writes if it["start"] < record["end"])
            puts = (it for it in earlier if any(row[0] == doc and row[1] for row in it["request"]["changes"]))
            least = min(map(self.least_watermark, puts), default=math.inf)
            created = self.created.get(doc, -math.inf)
            yield "sealed.doubted", put["cause"] == "rule" and least < created, (put, least, created)

    def least_watermark(self, write: Json) -> float:
        """Its own, or else the least that may have been some writer's last."""
        if "watermark" in write["request"]:
            return reached(write)
        marked = [it for it in self.writes if "watermark" in it["request"] and it["start"] < write["end"]]
        possible = []
        for writer in range(WRITERS_PER_INDEX):
            own = [it for it in marked if it["request"]["writer"] == writer]
            saved = (it["start"] for it in own if it["status"] == 200 and it["end"] < write["start"])
            last = max(saved, default=-math.inf)
            possible += [it for it in own if it["start"] >= last or it["status"] != 200]
        return min(map(reached, possible), default=math.inf)
