"""What the writers and analysts of a run share, and the requests that they make."""

import itertools
import math
import random
import threading
import time
from collections import deque
from collections.abc import Iterable

import numpy as np
from copies import Copies, may_be_copied
from corpus import (
    COURTS,
    DENSE_DIMS,
    INDEXES,
    TOKEN_DIMS,
    VOLUMES,
    Change,
    Json,
    Pool,
    name,
    normalised,
    packed,
    units,
)
from history import Client
from source import Source

FORMS = (
    *('"{0} {1}" {2}', "{0} AND {2}", "{0} {1} NOT {2}", "{0} /3 {2}", "{0} +2 {1}"),
    *("{0}! {1}", "{0}! {2}!", "{0}! /3 {2}", "{0}! +2 {1}", "{0}! AND {2}!", "{0} {1}! NOT {2}!"),
)
LISTED_FIELDS = ("court", "year")
# The other answers after which a request is not sent again.
FINAL = (("write", 409), ("lift", 204), ("lift", 404))


def numbers(session: str) -> dict[str, int]:
    return dict(zip(INDEXES, map(int, session.split(".")), strict=True))


def merge(one: str, other: str) -> str:
    return ".".join(str(max(numbers(one)[index], numbers(other)[index])) for index in INDEXES)


def commits(answer: Json) -> dict[str, int]:
    return {index: answer["stages"][index]["commit"] for index in INDEXES}


def hit_ids(record: Json) -> list[str]:
    return [hit["id"] for hit in record["answer"]["hits"]]


def pinned(old: Json) -> Json:
    dropped = ("session", "max_staleness_ms", "receipt")
    body = {key: value for key, value in old["request"].items() if key not in dropped}
    return body | {"at": commits(old["answer"])}


class Run:
    def __init__(self, client: Client, pool: Pool, analyst_keys: list[str]) -> None:
        self.client, self.pool, self.source = client, pool, Source()
        self.analyst_keys = analyst_keys
        self.stop, self.give_up = threading.Event(), math.inf
        self.lock, self.serial = threading.Lock(), itertools.count()
        self.saved = "0.0.0"
        self.copies: Copies | None = None
        self.searches: deque[Json] = deque(maxlen=1500)
        self.receipts: list[Json] = []
        # The searches that were made under holds.
        self.held: list[Json] = []
        # As acknowledged: an index's highest put and delete of each document, its commits, and each delete's.
        self.newest: dict[str, dict[int, tuple[int, int]]] = {index: {} for index in INDEXES}
        self.commits: dict[str, set[int]] = {index: set() for index in INDEXES}
        self.delete_commits: dict[tuple[str, int, int], int] = {}

    def note_saved(self, index: str, changes: list[Change], answer: Json) -> None:
        with self.lock:
            self.saved = merge(self.saved, answer["session"])
            self.commits[index].add(answer["commit"])
            for doc, put, delete, _ in changes:
                old_put, old_delete = self.newest[index].get(doc, (0, 0))
                self.newest[index][doc] = max(put, old_put), max(delete, old_delete)
                if delete:
                    self.delete_commits.setdefault((index, doc, delete), answer["commit"])

    def insist(self, kind: str, method: str, path: str, body: Json, **notes: Json) -> Json:
        """Sends a request until it succeeds or the run gives up. Its attempts share one `batch`."""
        batch = next(self.serial)
        is_copied = kind == "write" and may_be_copied(notes)
        while True:
            sender = self.copies if self.copies and is_copied else self.client
            record = sender.call(kind, method, path, body, batch=batch, **notes)
            is_final = record["status"] == 200 or (kind, record["status"]) in FINAL
            if is_final or time.monotonic() > self.give_up:
                return record
            time.sleep(0.2)

    def stamp(self, index: str) -> Json:
        """What to add to a batch whose content is fixed. It is empty only if the run has given up."""
        record = self.insist("stamp", "POST", f"/v1/indexes/{index}/write", {"ops": []}, index=index)
        return {"stamp": record["answer"]["commit"]} if record["status"] == 200 else {}

    def write(self, index: str, body: Json, summary: Json, **notes: Json) -> Json:
        """Sends a batch until it is saved or needs a stamp. The history has `summary` in its place."""
        path = f"/v1/indexes/{index}/write"
        record = self.insist("write", "POST", path, body, index=index, request=summary, **notes)
        if record["status"] == 200:
            self.note_saved(index, summary["changes"], record["answer"])
        return record

    def settle(self, doc: int, finding: str) -> bool:
        """Lists a filing and decides it, if its text is withheld. Returns whether that was taken."""
        listing = self.insist("withheld", "GET", f"/v1/doubts?id={name(doc)}", None, doc=doc)
        filings = listing["answer"]["filings"] if listing["status"] == 200 else []
        if not filings or filings[0].get("only_vectors"):
            return False
        revision, is_sealed = filings[0]["revision"], finding == "sealed"
        body: Json = {"finding": "sealed" if is_sealed else "public", "looks": [filings[0]["look"]]}
        if is_sealed:
            self.source.sealed[doc] = revision
        notes = {"act": next(self.serial), "doc": doc, "finding": finding, "revision": revision}
        body |= {"whole": True} if finding == "whole" else {}
        record = self.insist("settle", "POST", "/v1/doubts/settle", body, **notes)
        if record["status"] != 200 or record["answer"]["changed"]:
            return False
        saved = record["answer"] | {"commit": numbers(record["answer"]["session"])["keyword"]}
        self.note_saved("keyword", [Change(doc, 0, revision)] * is_sealed, saved)
        return True

    def query(self) -> Json:
        """A search whose hits are all of its candidates, so that each stage can be judged whole."""
        rng, like, is_busy = np.random.default_rng(), random.randrange(self.pool.size), random.random() < 0.5
        stages = random.choice(("k", "k", "d", "d", "kd", "kt", "kdt", "kdt"))
        body: Json = {"candidates": random.choice((3, 6, 10, 60) if is_busy else (5, 10, 10, 30, 100))}
        body["limit"] = body["candidates"] * (2 if "kd" in stages else 1)
        if "k" in stages:
            words = [f"w{n}" for n in random.sample(range(8), 5)] if is_busy else self.pool.text(like)
            body["text"] = text([word for word in words if word.startswith("w")] + ["w0", "w1"])
        if "d" in stages:
            noise = random.choice((0.5, 0.5, 0.5, 20)) * units(rng, DENSE_DIMS)
            body["vector"] = packed(normalised(self.pool.vectors[like] + noise))
            body["exact"] = random.random() < (0.5 if is_busy else 0.1)
        if "t" in stages:
            body["tokens"] = packed(units(rng, 2, TOKEN_DIMS))
        tests: Json = {"busy": True} if is_busy else {}
        if random.random() < 0.25:
            tests["court"] = [f"c{random.randrange(3 if is_busy else COURTS)}" for _ in range(2)]
        if random.random() < 0.2:
            year = int(self.pool.years[like])
            tests["year"] = {"gte": year, "lte": year + random.randrange(20)}
        flags = {flag: True for flag in ("same_revision", "snippets", "receipt") if random.random() < 0.15}
        tolerance = {"tolerate_missing": random.choice((1, 2, 100))} if random.random() < 0.3 else {}
        if random.random() < 0.25:
            body |= {"total": True, "facets": random.sample(LISTED_FIELDS, random.randint(1, 2))}
        if random.random() < 0.12:
            body["sort"] = {random.choice(LISTED_FIELDS): random.choice(("asc", "desc"))}
        return body | flags | tolerance | ({"filter": tests} if tests else {})

    def search(self, body: Json, **notes: Json) -> Json:
        record = self.client.call("search", "POST", "/v1/search", body, **notes)
        if record["status"] == 200 and "repeats" not in notes:
            self.searches.append(record)
            if "receipt" in record["answer"]:
                self.receipts.append(record)
        return record

    def repeat(self, old: Json, extra: Json = None, **notes: Json) -> Json:
        return self.search(pinned(old) | (extra or {}), repeats=old["n"], **notes)

    def reopen(self, old: Json, **notes: Json) -> Json:
        body = {"receipt": old["answer"]["receipt"]}
        return self.client.call(
            "receipt", "POST", "/v1/receipts/open", body, request={}, cites=old["n"], **notes
        )

    def get(self, doc: int, session: str, **notes: Json) -> Json:
        path = f"/v1/documents/{name(doc)}?session={session}"
        return self.client.call("get", "GET", path, request={"session": session}, doc=doc, **notes)

    def read(self, index: str, docs: Iterable[int], options: Json, **notes: Json) -> Json:
        docs = list(docs)

        def summarise(answer: Json) -> Json:
            """Content is too large to record, so each entry keeps only whether it is right."""
            rows = [
                [e["id"], e["revision"] or 0, e["deleted_revision"] or 0, self.pool.draft_in(index, doc, e)]
                for doc, e in zip(docs, answer["documents"], strict=True)
            ]
            return answer | {"documents": rows}

        body, path = {"ids": list(map(name, docs))} | options, f"/v1/indexes/{index}/read"
        return self.client.call("read", "POST", path, body, keep=summarise, index=index, **notes)


def text(words: list[str]) -> str:
    draw = random.random()
    if draw < 0.15:
        citation = f"{random.randint(1, VOLUMES)} U.S. {random.randint(1, VOLUMES)}"
        return citation if draw < 0.08 else f"{random.choice(words)} {citation}"
    if draw < 0.5:
        first = random.randrange(len(words) - 2)
        return random.choice(FORMS).format(*words[first : first + 3])
    return " ".join(random.choices(words, k=random.choice((1, 2, 3, 5, 8, 20))))
