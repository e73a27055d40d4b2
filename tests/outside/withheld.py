"""Checks of what writers and admins are told of withheld filings."""

from collections.abc import Iterator

from corpus import DRAFTS, Change, Json, number
from model import Verdict, is_beaten
from seals import Seals


def told(record: Json, seals: Seals) -> Iterator[Verdict]:
    """A keyword batch's answer names its puts that are withheld, and no others."""
    answer = record["answer"]
    named = {number(put["id"]) for put in answer.get("withheld", [])}
    puts = [change for change in (Change(*row) for row in record["request"]["changes"]) if change.put]
    for doc in named:
        yield "withheld.told_truly", any(it.doc == doc and it.put <= seals.may[doc] for it in puts), doc
    excused = named | set(map(number, answer.get("superseded", []) + answer.get("unchecked", [])))
    if not is_beaten(record):
        held = seals.model.received["keyword"].through(record["end"]).versions
        for it in puts:
            if seals.may_delete[it.doc] < it.put <= seals.must[it.doc] and it.version == held[it.doc]:
                yield "withheld.told", it.doc in excused, it


def listing(record: Json, seals: Seals) -> Iterator[Verdict]:
    """The listing of a filing that no batch is on its way to."""
    doc, listed = record["doc"], [it["revision"] for it in record["answer"]["filings"]]
    held = seals.model.received["keyword"].through(record["end"]).held[doc]
    if 0 < held <= seals.must[doc]:
        yield "withheld.listed", listed == [held], (doc, listed, held)
    elif not seals.ever[doc]:
        yield "withheld.listed", not listed, (doc, listed)


def settlement(record: Json, seals: Seals) -> Iterator[Verdict]:
    """Only `public` is refused, if a rule has caught another text of that revision or a higher one."""
    doc, is_refused = record["doc"], bool(record["answer"]["changed"])
    held = seals.model.received["keyword"].through(record["end"]).versions[doc]
    rivals = [
        it
        for it in seals.withholdings.of[doc]
        if record["finding"] == "public"
        and it.version not in (None, held)
        and record["revision"] <= min(it.through, (it.version or 0) // DRAFTS)
        and it.began.sent < record["start"]
        and (it.release is None or it.release.call.acknowledged >= record["end"])
    ]
    if not rivals:
        yield f"withheld.settles_{record['finding']}", not is_refused, record["answer"]
    elif any(it.began.acknowledged < record["start"] for it in rivals):
        yield "withheld.needs_revision", is_refused, record["answer"]
