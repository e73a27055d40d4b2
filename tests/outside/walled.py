"""Analysts whose keys have filters, and the checks of what they are shown.

A document's court and year change with each version, so documents cross these walls all the time.
Searches are judged as any other, with the wall as a further filter.
Vectors count only beside their own revision's text.
"""

import random
from collections.abc import Iterator
from functools import lru_cache

import numpy as np
from corpus import DRAFTS, INDEXES, LAST_DRAFT, Flags, Json, Numbers, Pool, number
from model import Model, State, Verdict, seconds
from run import Run, commits, numbers

HIDDEN_COURT, FIRST_YEAR = 3, 2010
# A gateway may pin older commits than another did, while a replica that had the newer ones is replaced.
SPREAD_SECONDS = 30
# The first hides a few documents, and the second most.
WALLS = {"wal": {"$not": {"court": f"c{HIDDEN_COURT}"}}, "wes": {"year": {"gte": FIRST_YEAR}}}


def is_walled(record: Json) -> bool:
    return record.get("key") in WALLS


def passing(pool: Pool, key: str, places: Json) -> Flags:
    passes: Flags = pool.courts[places] != HIDDEN_COURT if key == "wal" else pool.years[places] >= FIRST_YEAR
    return passes


def unscored(
    pool: Pool, model: Model, record: Json, states: dict[str, State], by_hashes: bool
) -> tuple[Flags, Flags]:
    """The documents whose vectors a search may pass over for a correction, and those that it must."""
    may, must = np.zeros((2, model.documents), bool)
    scored = [index for key, index in (("vector", "dense"), ("tokens", "token")) if key in record["request"]]
    if not is_walled(record) or not scored:
        return may, must
    oldest = min(seconds(stage["commit_time"]) for stage in record["answer"]["stages"].values())
    for index in ("keyword", *scored):
        versions = states[index].versions
        # At level 7, a correction binds only until every index has a later commit.
        is_recent = by_hashes or versions > model.dated[index].through(oldest).versions
        may |= (versions % DRAFTS > 0) & is_recent
        must |= versions != states["keyword"].versions
    is_named = pool.names_text(np.arange(model.documents))
    return np.where(is_named, must, may), is_named & must


def moves(pool: Pool, model: Model, record: Json, doc: int, version: int) -> tuple[bool, bool]:
    """Whether a later text may have taken the filing behind the wall, and whether one surely has."""
    least, most = (int(it[doc]) for it in present_texts(model, record["start"], record["end"]))
    if not is_walled(record) or most <= version:
        return False, False
    later = [it for it in range(max(least, version + 1), most + 1) if it % DRAFTS <= LAST_DRAFT]
    fails = ~passing(pool, record["key"], pool.place(doc, np.array(later)))
    return bool(fails.any()), bool(fails.all()) and least > version


def all_moves(pool: Pool, model: Model, record: Json, keyword: State) -> tuple[Flags, Flags]:
    """The same for every document of a state."""
    may, must = np.zeros((2, model.documents), bool)
    if is_walled(record):
        most = present_texts(model, record["start"], record["end"])[1]
        for doc in np.flatnonzero(most > keyword.versions).tolist():
            may[doc], must[doc] = moves(pool, model, record, doc, int(keyword.versions[doc]))
    return may, must


@lru_cache(maxsize=4)
def present_texts(model: Model, start: float, end: float) -> tuple[Numbers, Numbers]:
    """Each document's lowest and highest version at the commit that a fresh search would pin."""
    searchable = model.readable["keyword"].highest_by(start - SPREAD_SECONDS)
    return model.saved["keyword"].through(searchable).versions, model.received["keyword"].through(
        end
    ).versions


def may_hide(pool: Pool, model: Model, record: Json, doc: int) -> bool:
    """False if every index had just one revision during a read or a get, and its one text passes.

    A read of vectors reports no keyword commit, so any correction may have come after that.
    """
    if not is_walled(record):
        return False
    if record.get("index") in ("dense", "token") and model.sent.through(record["end"]).versions[doc] % DRAFTS:
        return True
    session = numbers(record["request"]["session"])
    saved = {index: model.saved[index].through(session[index]) for index in INDEXES}
    text = int(saved["keyword"].versions[doc])
    is_settled = text == model.received["keyword"].through(record["end"]).versions[doc] and all(
        state.held[doc] == model.sent.through(record["end"]).puts[doc] for state in saved.values()
    )
    return not (is_settled and passing(pool, record["key"], pool.place(doc, text)))


def hides(record: Json, hit: Json) -> bool:
    fields = hit["fields"]
    hidden = {"wal": fields["court"] == f"c{HIDDEN_COURT}", "wes": fields["year"] < FIRST_YEAR}
    return is_walled(record) and (hidden[record["key"]] or len(set(hit["revisions"].values())) > 1)


def mixed_commits(run: Run) -> Json:
    """Commits of different times, which pair a filing's text with vectors from its other side of the wall."""
    earlier = [*list(run.searches)[-random.choice((10, 300)) :], *run.held[-1:]]
    return {"at": {index: commits(random.choice(earlier)["answer"])[index] for index in INDEXES}}


def work(run: Run, key: str, think: float) -> None:
    """Its answers stay out of the run's lists, since others would repeat them without the wall."""
    while not run.stop.wait(random.expovariate(1 / think)):
        draw, docs = random.random(), [*list(run.source.busy), *random.choices(run.source.bulk, k=30)]
        if draw < 0.5:
            body = run.query() | (mixed_commits(run) if random.random() < 0.4 else {"session": run.saved})
            first = run.client.call("search", "POST", "/v1/search", body, key=key)
            if first["status"] == 200 and draw < 0.15:
                run.repeat(first, key=key)
        elif draw < 0.65 and run.receipts:
            run.reopen(random.choice(run.receipts), key=key)
        elif draw < 0.85:
            run.read(random.choice(INDEXES), random.sample(docs, 10), {"session": run.saved}, key=key)
        else:
            run.get(random.choice(docs), run.saved, key=key)


def read(pool: Pool, model: Model, record: Json) -> Iterator[Verdict]:
    """A read of vectors reports no keyword commit, so any text since its session's may have passed."""
    least = model.saved["keyword"].through(numbers(record["request"]["session"])["keyword"]).versions
    most = model.received["keyword"].through(record["end"]).versions
    for id_, revision, deleted, draft in record["answer"]["documents"]:
        doc = number(id_)
        texts = range(max(int(least[doc]), DRAFTS), int(most[doc]) + 1)
        if record["index"] == "keyword" and revision:
            shown = revision * DRAFTS + (draft or 0)
            texts = range(shown, shown + 1)
        if not any(passing(pool, record["key"], pool.place(doc, version)) for version in texts):
            yield "walls.read", (revision, deleted, draft) == (0, 0, None), (doc, revision)
        own = range(revision * DRAFTS, revision * DRAFTS + LAST_DRAFT + 1)
        if revision and not any(passing(pool, record["key"], pool.place(doc, version)) for version in own):
            yield "walls.read", False, (doc, revision)
