"""Which revisions a request must not show, and which it may leave out: the sealed, and the withheld.

A rule withholds a filing once one of its texts matches. An admin's release ends that, from the release's
commit on, so an earlier view stays without the filing.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, replace

import numpy as np
from corpus import DRAFTS, Change, Flags, Json, version_of
from model import RETENTION_SECONDS, Model, State, Verdict, reported
from rules import FOREVER, Call, Rule, Settlement
from run import numbers


@dataclass(frozen=True)
class Withholding:
    doc: int
    through: int
    # It may hold from when it was sent, and must from when it was acknowledged.
    began: Call
    # The text that a rule caught, unless a settlement left this.
    version: int | None = None
    release: Settlement | None = None


class Withholdings:
    """All that a history's rules, puts and settlements add up to."""

    def __init__(self, model: Model) -> None:
        self.model = model
        self.rules: dict[int, list[Rule]] = defaultdict(list)
        for rule in model.rules:
            for doc in rule.docs:
                self.rules[doc].append(rule)
        self.of: dict[int, list[Withholding]] = defaultdict(list)
        for doc, texts in self.texts().items():
            for rule in self.rules[doc]:
                self.of[doc] += self.caught(rule, doc, texts)
        for settlement in model.settlements:
            self.of[settlement.doc] = list(self.settled(settlement))
        self.all = [it for own in self.of.values() for it in own]

    def texts(self) -> dict[int, dict[int, Call]]:
        """The first put of each version, for the documents that a rule names."""
        texts: dict[int, dict[int, Call]] = defaultdict(dict)
        for batch in self.model.batches["keyword"]:
            for change in (Change(*row) for row in batch.request["changes"]):
                if change.put and change.doc in self.rules:
                    known = texts[change.doc].get(change.version, Call())
                    first = min(known.sent, batch.sent), min(known.acknowledged, batch.acknowledged)
                    texts[change.doc][change.version] = Call(*first)
        return texts

    def caught(self, rule: Rule, doc: int, texts: dict[int, Call]) -> Iterator[Withholding]:
        for version, put in texts.items():
            if rule.matches(doc, version % DRAFTS) and put.sent < rule.lifted.acknowledged:
                both = max(rule.made.acknowledged, put.acknowledged)
                # A sweep can't read a text that has expired or been sealed.
                replaced = min((it.sent for other, it in texts.items() if other > version), default=math.inf)
                is_sure = (
                    both < min(rule.lifted.sent, replaced + RETENTION_SECONDS)
                    and self.model.sent.through(both).deletes[doc] < version // DRAFTS
                )
                began = Call(max(rule.made.sent, put.sent), both if is_sure else math.inf)
                yield Withholding(doc, rule.through, began, version)

    def settled(self, settlement: Settlement) -> Iterator[Withholding]:
        """The filing's withholdings, once this settlement is counted."""
        for it in self.of[settlement.doc]:
            if settlement.finding == "sealed" or it.release or it.began.sent > settlement.call.sent:
                yield it
                continue
            yield replace(it, release=settlement)
            if settlement.finding == "public":
                yield Withholding(it.doc, min(it.through, settlement.revision - 1), it.began)
        if settlement.finding == "sealed":
            yield Withholding(settlement.doc, FOREVER, settlement.call)

    def must(self, it: Withholding, record: Json, commit: float) -> bool:
        """`commit` is the latest keyword commit that the request may have gone by."""
        if it.began.acknowledged > record["start"]:
            return False
        if it.release is None or it.release.call.sent > record["end"]:
            return True
        if it.release.in_doubt:
            return commit <= self.model.seen["keyword"].highest_by(it.release.call.sent)
        return commit < it.release.commit

    def may(self, it: Withholding, record: Json, commit: float) -> bool:
        """`commit` is the earliest."""
        return it.began.sent < record["end"] and (it.release is None or commit < it.release.commit)


class Seals:
    """Each document's highest revision that a request must hide, and the highest that it may."""

    def __init__(self, withholdings: Withholdings, record: Json) -> None:
        model = withholdings.model
        self.withholdings, self.model, self.record = withholdings, model, record
        self.must_delete = model.acknowledged.through(record["start"]).deletes
        self.may_delete = model.sent.through(record["end"]).deletes
        self.must, self.may, self.ever = (
            self.must_delete.copy(),
            self.may_delete.copy(),
            self.may_delete.copy(),
        )
        earliest, latest = self.keyword_commits()
        for it in withholdings.all:
            for highest, applies in (
                (self.must, withholdings.must(it, record, latest)),
                (self.may, withholdings.may(it, record, earliest)),
                (self.ever, it.began.sent < record["end"]),
            ):
                if applies:
                    highest[it.doc] = max(highest[it.doc], it.through)
        self.ruled = model.ruled_at < record["start"]

    def keyword_commits(self) -> tuple[float, float]:
        """The range of the keyword commit that decides which releases count."""
        record = self.record
        if record["kind"] != "write" and (stage := reported(record).get("keyword")):
            return stage["commit"], stage["commit"]
        in_session = numbers(record["request"].get("session", "0.0.0"))["keyword"]
        return max(in_session, self.model.readable["keyword"].highest_by(record["start"])), math.inf

    def shown(self, doc: int, hit: Json) -> Iterator[Verdict]:
        lowest, evidence = min(hit["revisions"].values()), (doc, hit["revisions"])
        yield "sealed.shown", lowest > self.must_delete[doc], evidence
        yield "sealed.rule", not self.ruled[doc], doc
        if self.must[doc] > self.must_delete[doc]:
            yield "withheld.shown", lowest > self.must[doc], evidence

    def may_cover(self, doc: int, hit: Json) -> bool:
        return bool(min(hit["revisions"].values()) <= self.may[doc])

    def rules_over(self, doc: int, hit: Json) -> list[Rule]:
        """Those that match a cited text. A receipt withholds it, unless searches show that very text."""
        revision, draft = divmod(version_of(hit), DRAFTS)
        rules = self.withholdings.rules.get(doc, [])
        return [rule for rule in rules if rule.matches(doc, draft) and revision <= rule.through]

    def surely_public(self, keyword: State) -> Flags:
        """The documents with no delete at all, whose text in this state has never been withheld."""
        return np.asarray((self.may_delete == 0) & ((self.ever == 0) | (keyword.puts > self.ever)))
