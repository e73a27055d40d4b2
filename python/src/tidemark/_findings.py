"""What a check says of a draft. Each `start` and `end` is a slice of it. `docs/briefs.md` has the rules."""

from dataclasses import dataclass
from typing import Any, Literal


@dataclass(frozen=True, slots=True)
class QuotedSource:
    start: int
    end: int
    """With `start`, a slice of the filing's text."""
    text: str


@dataclass(frozen=True, slots=True)
class Quotation:
    start: int
    end: int
    status: Literal["found", "not_found"]
    page: int | str | None
    pin: Literal["right", "wrong"] | None
    """None if either page is unknown."""
    part: Literal["majority", "concurrence", "dissent"] | None
    last_page: int | str | None = None
    source: QuotedSource | None = None
    """The filing's own words. For a quotation that is not found, those that are most like it."""

    @property
    def has_fault(self) -> bool:
        return self.status != "found" or self.pin == "wrong"

    @classmethod
    def from_json(cls, quotation: dict[str, Any]) -> "Quotation":
        always = {key: quotation[key] for key in ("start", "end", "status", "page", "pin", "part")}
        found = quotation.get("source")
        source = QuotedSource(found["start"], found["end"], found["text"]) if found else None
        return cls(**always, last_page=quotation.get("last_page"), source=source)


@dataclass(frozen=True, slots=True)
class Citation:
    start: int
    end: int
    citation: str
    """The full citation that it is or stands for."""
    status: Literal["found", "name_differs", "not_found"]
    id: str | None
    title: str | None
    quotation: Quotation | None
    """The nearest of its quotations, unless another has a fault."""
    other_quotations: tuple[Quotation, ...] = ()
    pin: Literal["wrong"] | None = None
    """`wrong`, if the case has no such page."""
    other_year: int | None = None
    """The filing's year, if the draft's is more than one off."""
    name_in_doubt: bool = False
    """With `name_differs`: the name resembles the title, so it is no fault, and `unchecked` lists it."""

    @property
    def has_fault(self) -> bool:
        """False does not mean that all of it was tested. The answer's `unchecked` lists what was not."""
        is_misquoted = self.quotation is not None and self.quotation.has_fault
        is_unfound = self.status != "found" and not self.name_in_doubt
        return is_unfound or self.pin == "wrong" or self.other_year is not None or is_misquoted

    @classmethod
    def from_json(cls, citation: dict[str, Any]) -> "Citation":
        always = {key: citation[key] for key in ("start", "end", "citation", "status", "id", "title")}
        quotation = Quotation.from_json(citation["quotation"]) if citation["quotation"] else None
        others = tuple(map(Quotation.from_json, citation.get("other_quotations", ())))
        faults: dict[str, Any] = {key: citation.get(key) for key in ("pin", "other_year")}
        faults["name_in_doubt"] = citation.get("name_in_doubt", False)
        return cls(**always, quotation=quotation, other_quotations=others, **faults)


@dataclass(frozen=True, slots=True)
class Unchecked:
    """What a reader must still check. It may be part of a citation that has no fault."""

    start: int
    end: int
    kind: Literal["citation", "quotation"]
    reason: str | None = None
    """`name`, `page`, `year`, `court`, `part`, `parallel` or `altered`, or `other_source` for no case's."""

    @classmethod
    def from_json(cls, unchecked: dict[str, Any]) -> "Unchecked":
        return cls(unchecked["start"], unchecked["end"], unchecked["kind"], unchecked.get("reason"))
