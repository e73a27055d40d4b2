"""Checks of what one index says of given ids: a read's entries, and a write's `superseded`."""

from collections.abc import Callable, Iterator

from corpus import DRAFTS, Change, Json, name, number
from model import Model, State, Verdict, is_beaten
from seals import Seals


def read(record: Json, state: State, seals: Seals, may_be_walled: Callable[[int], bool]) -> Iterator[Verdict]:
    check = "saved.read_back" if record.get("final") else "saved.read"
    rows = record["answer"]["documents"]
    yield check, [row[0] for row in rows] == record["request"]["ids"], "ids"
    for id_, revision, deleted, draft in rows:
        doc = number(id_)
        held = int(state.held[doc])
        if record.get("key"):
            allowed = {0} if held <= seals.must[doc] else {0, held} if held <= seals.may[doc] else {held}
            allowed |= {0} if may_be_walled(doc) else set()
            yield "sealed.looks_unknown", revision in allowed and not deleted, (doc, revision, deleted)
        else:
            stored = held, state.deletes[doc]
            yield check, (revision, deleted) == stored, (doc, revision, deleted, stored)
        if revision <= seals.must_delete[doc]:
            yield "sealed.read", draft is None, doc
        elif revision <= seals.must[doc]:
            yield "withheld.text" if record["index"] == "keyword" else "withheld.vectors", draft is None, doc
        elif draft is not None or revision > seals.may[doc]:
            due = state.versions[doc] % DRAFTS
            stamps = "stamps.late_copy" if "after_copy" in record else "stamps.read"
            yield stamps if due else "saved.content", draft == due, (doc, draft, due)


def superseded(model: Model, record: Json, seals: Seals) -> Iterator[Verdict]:
    """Judges only a clerk's batch, which has one put of a filing that nobody else writes."""
    request, answer = record["request"], record["answer"]
    if "is_copy" not in request:
        return
    if answer.get("unchecked"):
        yield "stamps.superseded", not request["waits"], answer["unchecked"]
        return
    change = Change(*request["changes"][0])
    if is_beaten(record):
        # Only a draft of which an attempt went unanswered can have a copy on its way.
        drafts = (it for it in model.batches[record["index"]] if it.in_doubt and "stamp" not in it.request)
        has_copy = any(row[0] == change.doc for it in drafts for row in it.request["changes"])
        yield "stamps.superseded", has_copy, (change, answer["lost"])
        return
    held = model.saved[record["index"]].through(answer["commit"]).versions[change.doc]
    has_lost = held > change.version
    may_be_deleted = change.put <= seals.may_delete[change.doc]
    # Only a batch that waits need hear of a higher revision or a delete.
    if not request["waits"] and (held // DRAFTS > change.put or may_be_deleted):
        return
    if has_lost or not may_be_deleted:
        listed = answer.get("superseded", [])
        yield "stamps.superseded", listed == ([name(change.doc)] if has_lost else []), (change, listed)


def needs_stamp(model: Model, record: Json) -> Iterator[Verdict]:
    """Only a late copy of a draft without a stamp may be refused, once that draft has been corrected."""
    request = record["request"]
    passed = request.get("is_copy", False) and "stamp" not in request
    if passed:
        change = Change(*request["changes"][0])
        sent = (Change(*row) for batch in model.batches[record["index"]] for row in batch.request["changes"])
        passed = any(other[:2] == change[:2] and other.draft != change.draft for other in sent)
    yield "stamps.needed", passed, record["answer"]
