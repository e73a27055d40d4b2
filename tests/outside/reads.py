"""Checks of what one index says of given ids: a read's entries, and a write's `superseded`."""

from collections.abc import Iterator

from corpus import DRAFTS, Change, Json, name, number
from model import FOREVER, Model, Seals, State, Verdict, is_beaten
from run import numbers


def read(model: Model, record: Json, state: State, seals: Seals) -> Iterator[Verdict]:
    check = "saved.read_back" if record.get("final") else "saved.read"
    rows = record["answer"]["documents"]
    yield check, [row[0] for row in rows] == record["request"]["ids"], "ids"
    for id_, revision, deleted, draft in rows:
        doc = number(id_)
        held = int(state.held[doc])
        must_veil, may_veil = veiling(model, record, doc, state, seals)
        if record.get("key"):
            must_hide = held <= seals.must[doc] or must_veil
            allowed = {0} if must_hide else {0, held} if held <= seals.may[doc] or may_veil else {held}
            yield "sealed.looks_unknown", revision in allowed and not deleted, (doc, revision, deleted)
        else:
            got = revision, min(deleted, FOREVER)
            passed = got == (held, state.deletes[doc])
            # A sweep also deletes the vectors of what it seals, unless their index is slow to answer.
            if record["index"] != "keyword" and seals.may_be_swept[doc]:
                through = model.swept_through[doc]
                passed |= got == (held if held > through else 0, through)
            yield check, passed, (doc, revision, deleted, held, state.deletes[doc])
        if revision <= seals.must[doc]:
            yield "sealed.read", draft is None, doc
        elif must_veil:
            yield "veiled.text" if record["index"] == "keyword" else "veiled.vectors", draft is None, doc
        elif draft is not None or not (revision <= seals.may[doc] or may_veil):
            due = state.versions[doc] % DRAFTS
            stamps = "stamps.late_copy" if "after_copy" in record else "stamps.read"
            yield stamps if due else "saved.content", draft == due, (doc, draft, due)


def veiling(model: Model, record: Json, doc: int, state: State, seals: Seals) -> tuple[bool, bool]:
    """Whether a veil must keep the content back, and whether it may."""
    index, request = record["index"], record["request"]
    if not seals.may_veil[doc]:
        return False, False
    if index == "keyword":
        return state.versions[doc] <= seals.must_veil[doc], state.versions[doc] <= seals.may_veil[doc]
    newest_text = model.received["keyword"].through(record["end"]).versions[doc]
    in_session = numbers(request.get("session", "0.0.0"))["keyword"]
    readable = model.readable["keyword"].highest_by(record["start"])
    oldest_text = model.saved["keyword"].through(max(in_session, readable)).versions[doc]
    vectors = state.puts[doc] * DRAFTS
    return (
        max(vectors, newest_text) <= seals.must_veil[doc]
        or seals.must_seal_vectors(index, doc, state.versions[doc]),
        max(vectors, oldest_text) <= seals.may_veil[doc] or seals.may_seal_vectors(index, state)[doc],
    )


def superseded(model: Model, record: Json) -> Iterator[Verdict]:
    """Judges only a clerk's batch, which has one put of a filing that nobody else writes."""
    request, answer = record["request"], record["answer"]
    if "is_copy" not in request or "veils" in record:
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
    seals = Seals(model, record)
    has_lost = held > change.version
    may_be_deleted = change.put <= seals.may[change.doc]
    # Only a batch that waits need hear of a higher revision or a delete.
    if not request["waits"] and (held // DRAFTS > change.put or may_be_deleted):
        return
    if has_lost or not (may_be_deleted or change.version <= seals.may_veil[change.doc]):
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
