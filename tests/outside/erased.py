"""Checks of erasures: the deletes that they commit, the holds that they end, and what stays in files."""

import itertools
import json
import math
from collections.abc import Iterator
from functools import cache
from pathlib import Path

from corpus import Change, Json, number
from model import Model, Verdict
from seals import Seals

# How long a batch that got no acknowledgement may still be on its way, as in a paused gateway.
STRAY_SECONDS = 20


class Erasures:
    def __init__(self, model: Model, records: list[Json]) -> None:
        self.model, self.records = model, records
        # For each erasure, and each hold that it ended, when the driver first asked for that erasure.
        self.asked: dict[int, float] = {}
        self.ended_holds: dict[str, float] = {}
        first_attempts: dict[int, float] = {}
        for record in records:
            if record["kind"] == "erase":
                asked = first_attempts.setdefault(record["batch"], record["start"])
            if record["kind"] in ("erase", "erasure") and record["status"] == 200:
                self.asked.setdefault(record["answer"]["number"], asked)
                for hold in record["answer"]["ended_holds"]:
                    self.ended_holds.setdefault(hold["id"], asked)
        self.due = cache(self._due)

    def may_have_ended(self, hold: Json, record: Json) -> bool:
        return bool(self.ended_holds.get(hold["id"], math.inf) < record["end"])

    def spread(self, record: Json, seals: Seals) -> Iterator[Verdict]:
        """The model takes the deletes of this read on trust, so each must be one that a client sent."""
        for id_, _, deleted, _ in record["answer"]["documents"]:
            yield "erased.only_sealed", deleted <= seals.may_delete[number(id_)], (id_, deleted)

    def finishing(self) -> Iterator[Verdict]:
        followed = [r for r in self.records if r["kind"] in ("erase", "erasure") and r["status"] == 200]
        if followed:
            yield "erased.finishes", followed[-1]["answer"]["phase"] == "finished", followed[-1]["answer"]

    def _due(self, erasure: int) -> set[str]:
        """What was sealed before the erasure began, and not put again since, as traces.py names it."""
        began = self.asked[erasure]
        sealed = self.model.acknowledged.through(began).deletes
        put: set[str] = set()
        kept: set[str] = set()
        for record in self.records:
            if record["kind"] == "write":
                is_late = record["end"] + (0 if record["status"] == 200 else STRAY_SECONDS) > began
                for change in itertools.starmap(Change, record["request"]["changes"]):
                    if change.put:
                        doc = change.doc
                        may_stay = is_late or doc >= len(sealed) or change.put > sealed[doc]
                        (kept if may_stay else put).update((str(doc), f"{doc} {change.version}"))
        return put - kept

    def traces(self, path: Path) -> Iterator[Verdict]:
        """Judges what traces.py found. A search before the first erasure ends shows that it works."""
        scan = json.loads(path.read_text())
        due = self.due(scan["erasure"] or min(self.asked))
        for file, kinds in scan["files"].items():
            for kind, traces in kinds.items():
                if scan["erasure"]:
                    yield from ((f"erased.no_{kind}", trace not in due, (file, trace)) for trace in traces)
                else:
                    yield from ((f"erased.{kind}_was_there", True, None) for trace in traces if trace in due)
