"""What admins said in a history: the rules that they made and lifted, and how they settled filings."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from corpus import Json, docket

# Stands for all revisions.
FOREVER = 2**31 - 1


@dataclass(frozen=True)
class Call:
    """When something was first asked for, and when it was confirmed. Either may be never."""

    sent: float = math.inf
    acknowledged: float = math.inf


@dataclass(frozen=True)
class Rule:
    # In their plain spelling.
    dockets: frozenset[str]
    through: int
    made: Call
    lifted: Call

    @property
    def docs(self) -> set[int]:
        return {int(value.split("-")[1]) for value in self.dockets}

    def matches(self, doc: int, draft: int) -> bool:
        return docket(doc, draft) in self.dockets


@dataclass(frozen=True)
class Settlement:
    doc: int
    # `public`, `whole` or `sealed`.
    finding: str
    # The listed one.
    revision: int
    call: Call
    # The keyword commit that has it for sure. An attempt that got no answer may have landed before that.
    commit: float
    in_doubt: bool


def attempts(records: list[Json], *kinds: str) -> dict[int, list[Json]]:
    """The requests of these kinds, by the `act` that they are attempts or steps of."""
    grouped = defaultdict(list)
    for record in records:
        if record["kind"] in kinds:
            grouped[record["act"]].append(record)
    return grouped


def is_swept(record: Json) -> bool:
    answer = record["answer"]
    return record["status"] == 200 and (
        answer["rule"]["swept"] if record["kind"] == "rule" else not answer["cursor"]
    )


def rules(records: list[Json]) -> Iterator[Rule]:
    lifts = attempts(records, "lift")
    for act, (*_, last) in (made := attempts(records, "rule", "order")).items():
        lifted, request = Call(), last["request"]
        if tries := lifts.get(act):
            is_gone = tries[-1]["status"] in (200, 204, 404)
            lifted = Call(tries[0]["start"], tries[-1]["end"] if is_gone else math.inf)
        yield Rule(
            frozenset(value.replace("\N{EN DASH}", "-") for value in request["filter"]["docket"]),
            request.get("through", FOREVER),
            Call(made[act][0]["start"], last["end"] if is_swept(last) else math.inf),
            lifted,
        )


def settlements(records: list[Json]) -> Iterator[Settlement]:
    """Those that were not turned down, in the order in which they were sent."""
    for tries in attempts(records, "settle").values():
        last = tries[-1]
        is_answered = last["status"] == 200
        if not (is_answered and last["answer"]["changed"]):
            yield Settlement(
                last["doc"],
                last["finding"],
                last["revision"],
                Call(tries[0]["start"], last["end"] if is_answered else math.inf),
                int(last["answer"]["session"].split(".")[0]) if is_answered else math.inf,
                in_doubt=len(tries) > 1 or not is_answered,
            )
