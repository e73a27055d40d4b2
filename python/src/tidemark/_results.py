"""The API's answers. `docs/api.md` says what each field means."""

import logging
from dataclasses import dataclass
from datetime import datetime
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from ._findings import Citation, Unchecked
from ._session import Commits, Index

Json = dict[str, Any]


def _time(text: str | None) -> datetime | None:
    return None if text is None else datetime.fromisoformat(text)


@dataclass(frozen=True, slots=True)
class Stage:
    commit: int
    commit_time: datetime
    source_time: datetime | None
    missing_since: datetime | None
    staleness_ms: int
    deletes_through: int
    left_out: int | None
    """`None` only in a refusal."""


def stages_from(stages: dict[Index, Json]) -> dict[Index, Stage]:
    return {
        index: Stage(
            stage["commit"],
            datetime.fromisoformat(stage["commit_time"]),
            _time(stage["source_time"]),
            _time(stage["missing_since"]),
            stage["staleness_ms"],
            stage["deletes_through"],
            stage["left_out"],
        )
        for index, stage in stages.items()
    }


@dataclass(frozen=True, slots=True)
class Snippet:
    text: str
    highlights: list[tuple[int, int]]
    """Each is a slice of `text`."""
    elsewhere: tuple["Snippet", ...] = ()
    """If the search asked: more passages, each with a part of the query that this one lacks."""

    @classmethod
    def from_json(cls, snippet: Json) -> "Snippet":
        highlights = [(start, end) for start, end in snippet["highlights"]]
        return cls(snippet["text"], highlights, tuple(map(cls.from_json, snippet.get("elsewhere", ()))))


@dataclass(frozen=True, slots=True)
class Passage:
    text: str
    highlights: list[tuple[int, int]]
    """Each is a slice of `text`."""
    start: int
    end: int
    """With `start`, the slice of the filing's text that this is."""
    page: int | str | None
    """The page on which it begins, if that is sure. Only a page such as `364A` is a string."""
    last_page: int | str | None = None
    """The page on which it ends, if that is a later one."""
    reporter: str | None = None
    """The one of the filing's citations that `page` belongs to."""
    part: Literal["majority", "concurrence", "dissent"] | None = None
    """Whose opinion it is from. None where the text does not say, or says both."""

    @classmethod
    def from_json(cls, passage: Json) -> "Passage":
        highlights = [(start, end) for start, end in passage["highlights"]]
        source = (passage.get(key) for key in ("page", "last_page", "reporter", "part"))
        return cls(passage["text"], highlights, passage["start"], passage["end"], *source)


@dataclass(frozen=True, slots=True)
class Hit:
    id: str
    score: float
    scores: dict[Index, float | None]
    revisions: dict[Index, int]
    fields: Json
    snippet: Snippet | None
    reason: str | None = None
    """Why the legal ranking put it ahead of the rest, such as `cited_case`."""
    passages: tuple[Passage, ...] = ()
    """If the search asked. The best is first."""

    @classmethod
    def from_json(cls, hit: Json) -> "Hit":
        found = hit.get("snippet")
        snippet = Snippet.from_json(found) if found else None
        passages = tuple(map(Passage.from_json, hit.get("passages", ())))
        always = {key: hit[key] for key in ("id", "score", "scores", "revisions", "fields")}
        return cls(**always, snippet=snippet, reason=hit.get("reason"), passages=passages)


@dataclass(frozen=True, slots=True)
class SearchWarning:
    code: str
    message: str
    field: str | None = None


@dataclass(frozen=True, slots=True)
class Page:
    hits: list[Hit]
    stages: dict[Index, Stage]
    oldest_commit_time: datetime
    staleness_ms: int
    cursor: str | None
    cut_at: int | None = None
    """The number of `candidates`, if the ranking was cut there. More documents may then match."""
    receipt: str | None = None
    total: int | None = None
    facets: dict[str, dict[str, int]] | None = None
    facets_cut: list[str] | None = None
    """The fields of `facets` that have more values than the 1,000 that it lists."""
    understood: str | None = None
    """The search's text as it was read. Sent again with the same `syntax`, it gives the same answer."""
    warnings: tuple[SearchWarning, ...] = ()
    """Why the search may have found nothing by mistake, such as a misspelt field. Each is also logged."""
    folded: int | None = None
    """If the search asked: how many matches `collapse` leaves out."""

    @property
    def at(self) -> Commits:
        """The pinned commits. Pass them as `at` to `search` or `hold`, or as `since` for what is new."""
        return Commits(**{index: stage.commit for index, stage in self.stages.items()})

    @classmethod
    def from_json(cls, page: Json) -> "Page":
        hits = [Hit.from_json(hit) for hit in page["hits"]]
        oldest = datetime.fromisoformat(page["oldest_commit_time"])
        stages = stages_from(page["stages"])
        asked = {
            key: page.get(key) for key in ("receipt", "total", "folded", "facets", "facets_cut", "understood")
        }
        warnings = tuple(
            SearchWarning(it["code"], it["message"], it.get("field")) for it in page.get("warnings", ())
        )
        # A script that prints only `total` must not show a bare 0.
        for warning in warnings:
            logging.getLogger("tidemark").warning("%s", warning.message)
        return cls(
            hits,
            stages,
            oldest,
            page["staleness_ms"],
            page["cursor"],
            page["cut_at"],
            warnings=warnings,
            **asked,
        )


@dataclass(frozen=True, slots=True)
class Checked:
    """It says nothing of whether a case is good law."""

    citations: list[Citation]
    unchecked: list[Unchecked]
    stages: dict[Index, Stage]
    staleness_ms: int
    receipt: str | None = None

    @property
    def at(self) -> Commits:
        """The pinned commits. Pass them as `at` to repeat the check, or to `hold`."""
        return Commits(**{index: stage.commit for index, stage in self.stages.items()})

    @classmethod
    def from_json(cls, checked: Json) -> "Checked":
        citations = list(map(Citation.from_json, checked["citations"]))
        unchecked = list(map(Unchecked.from_json, checked["unchecked"]))
        stages = stages_from(checked["stages"])
        return cls(citations, unchecked, stages, checked["staleness_ms"], checked.get("receipt"))


@dataclass(frozen=True, slots=True)
class OpenedReceipt:
    request: Json
    hits: list[Hit]
    withheld: list[int]
    """The places in the answer, from 1, of what is left out of `hits`, or for a check out of `citations`."""
    stages: dict[Index, Stage]
    citations: list[Citation] | None = None
    """Only for a check, as `unchecked` is."""
    unchecked: list[Unchecked] | None = None

    @property
    def at(self) -> Commits:
        """The answer's commits. Pass them as `since` to list what is new."""
        return Commits(**{index: stage.commit for index, stage in self.stages.items()})

    @classmethod
    def from_json(cls, opened: Json) -> "OpenedReceipt":
        hits = [Hit.from_json(hit) for hit in opened["hits"]]
        is_check = "citations" in opened
        citations = list(map(Citation.from_json, opened["citations"])) if is_check else None
        unchecked = list(map(Unchecked.from_json, opened["unchecked"])) if is_check else None
        stages = stages_from(opened["stages"])
        return cls(opened["request"], hits, opened["withheld"], stages, citations, unchecked)


@dataclass(frozen=True, slots=True)
class Document:
    id: str
    text: str
    fields: Json
    revisions: dict[Index, int]
    stages: dict[Index, Stage]

    @classmethod
    def from_json(cls, found: Json) -> "Document":
        return cls(
            found["id"], found["text"], found["fields"], found["revisions"], stages_from(found["stages"])
        )


@dataclass(frozen=True, slots=True)
class Held:
    """A document as one index has it. A sealed revision has no content."""

    id: str
    revision: int | None
    deleted_revision: int | None
    text: str | None
    fields: Json | None
    vector: NDArray[np.float32] | None
    tokens: NDArray[np.float32] | None
    veiled: bool = False
    """The content is withheld but not sealed, so an admin can still release it."""

    @classmethod
    def from_json(cls, held: Json) -> "Held":
        vector, tokens = (
            np.array(held[key], np.float32) if key in held else None for key in ("vector", "tokens")
        )
        return cls(
            held["id"],
            held["revision"],
            held["deleted_revision"],
            held.get("text"),
            held.get("fields"),
            vector,
            tokens,
            held.get("veiled", False),
        )


@dataclass(frozen=True, slots=True)
class WithheldPut:
    """A put that is saved, but not shown until an admin says that its filing is public."""

    id: str
    revision: int
    cause: str
    rule: str | None = None


@dataclass(frozen=True, slots=True)
class Saved:
    commit: int
    commit_time: datetime
    superseded: list[str] | None
    withheld: tuple[WithheldPut, ...] = ()
    unchecked: tuple[str, ...] = ()
    lost: tuple[str, ...] = ()

    @classmethod
    def from_json(cls, saved: Json) -> "Saved":
        withheld = tuple(
            WithheldPut(it["id"], it["revision"], it["cause"], it.get("rule"))
            for it in saved.get("withheld", ())
        )
        time, unchecked = datetime.fromisoformat(saved["commit_time"]), tuple(saved.get("unchecked", ()))
        return cls(
            saved["commit"], time, saved.get("superseded"), withheld, unchecked, tuple(saved.get("lost", ()))
        )


@dataclass(frozen=True, slots=True)
class Hold:
    id: str
    label: str
    at: Commits
    expires: datetime
    bytes: int | None
    owner: str | None = None
    created: datetime | None = None

    @classmethod
    def from_json(cls, hold: Json) -> "Hold":
        expires = datetime.fromisoformat(hold["expires"])
        at, created = Commits(**hold["at"]), _time(hold["created"])
        return cls(hold["id"], hold["label"], at, expires, hold.get("bytes"), hold["owner"], created)
