"""Writes and searches a corpus large enough for codebooks and merges, and records it for judge_large.py."""

import argparse
import itertools
import math
import random
import time
from collections import deque
from datetime import UTC, datetime
from functools import partial
from threading import Event

import numpy as np
from corpus import INDEXES, Json
from drive import connect, delete, merge, pinned, shared_arguments, supervise
from history import Client
from stream import (
    COURTS,
    DENSE_DIMS,
    POOL,
    PREFIX,
    TOKEN_DIMS,
    WRITERS,
    Pool,
    Stream,
    normalised,
    packed,
    units,
    variant,
)

BATCH_CHANGES = 4000
# How far each fleet's clock is ahead, in seconds. The token fleet sends no watermarks.
CLOCK_LEADS = {"keyword": 0.0, "dense": 2.0}
HOLD_SECONDS, HOLD_EVERY_SECONDS, CITED_SEARCHES = 3600, 45, 12
FORMS = ('"{0} {1}" {2}', "{0} AND {2}", "{0} {1} NOT {2}", "{0} /3 {2}", "{0} +2 {1}", "{0}! {1}")


def timestamp(seconds: float) -> str:
    return datetime.fromtimestamp(seconds, UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def query(pool: Pool) -> Json:
    """A search whose hits are all of its candidates, so that each stage can be judged whole."""
    rng, source = np.random.default_rng(), random.randrange(POOL)
    stages = random.choice(("k", "k", "d", "d", "kd", "kdt", "kdt"))
    body: Json = {"candidates": random.choice((5, 10, 10, 30, 100))}
    body["limit"] = body["candidates"] * (2 if "kd" in stages else 1)
    if "k" in stages:
        words = pool.text(source)
        if random.random() < 0.3:
            first = random.randrange(len(words) - 2)
            body["text"] = random.choice(FORMS).format(*words[first : first + 3])
        else:
            body["text"] = " ".join(random.choices(words, k=random.choice((1, 2, 3, 5, 8, 20))))
    if "d" in stages:
        noise = random.choice((0.5, 0.5, 0.5, 20)) * units(rng, DENSE_DIMS)
        body |= {"vector": packed(normalised(pool.vectors[source] + noise)), "exact": random.random() < 0.1}
    if "t" in stages:
        body["tokens"] = packed(units(rng, 2, TOKEN_DIMS))
    if random.random() < 0.25:
        body["filter"] = {"court": [f"c{random.randrange(COURTS)}" for _ in range(random.randint(1, 2))]}
    if random.random() < 0.2:
        year = int(pool.years[source])
        body.setdefault("filter", {})["year"] = {"gte": year, "lte": year + random.randrange(10)}
    return body | ({"same_revision": True} if random.random() < 0.1 else {})


class Writer:
    """Delivers its share of the stream to one index, in order, and sends each batch until it is saved."""

    def __init__(self, run: "LargeRun", index: str, number: int) -> None:
        self.run, self.index, self.number, self.position = run, index, number, 0
        self.cluster_clock: float | None = None

    def deliver(self, through: int, source_time: float | None = None) -> None:
        changes = self.run.stream.batch(self.index, self.number, self.position, through)
        ops = []
        for doc, put, deleted in zip(*(column.tolist() for column in vars(changes).values()), strict=True):
            if deleted:
                ops.append(delete(f"{PREFIX}{doc}", deleted))
            if put:
                ops.append(self.run.put(self.index, doc, put))
        summary: Json = {"writer": self.number, "first": self.position, "end": through}
        body: Json = {"ops": ops}
        if source_time and self.index in CLOCK_LEADS and not self.run.options.no_watermarks:
            assert self.cluster_clock is not None
            own_clock = self.run.wall_clock + CLOCK_LEADS[self.index]
            summary |= {"watermark": timestamp(own_clock + source_time), "source": source_time}
            body |= {"writer": f"{PREFIX}{self.number}", "complete_through": summary["watermark"]}
            body["clock_lead_ms"] = max(0, math.ceil((own_clock - self.cluster_clock) * 1000))
        if ops or "writer" in body:
            self.save(body, summary)
        self.position = through

    def save(self, body: Json, summary: Json) -> None:
        run, path = self.run, f"/v1/indexes/{self.index}/write"
        notes = {"index": self.index, "batch": next(run.serial), "request": summary}
        while time.monotonic() < run.give_up:
            record = run.client.call("write", "POST", path, body, **notes)
            if record["status"] == 200:
                made = datetime.fromisoformat(record["answer"]["commit_time"]).timestamp()
                self.cluster_clock = made - record["end"]
                run.saved[self.index, self.number] = record["answer"]["session"]
                return
            time.sleep(0.2)

    def load(self) -> None:
        while self.position < self.run.options.documents:
            self.deliver(min(self.position + BATCH_CHANGES, self.run.options.documents))

    def follow(self) -> None:
        run, options = self.run, self.run.options
        while not run.stop.wait(
            random.uniform(1, 4) if random.random() < 0.005 else random.uniform(0.05, 0.2)
        ):
            due = options.documents + int((time.monotonic() - run.began) * options.changes)
            through = min(due, self.position + BATCH_CHANGES, len(run.stream.docs))
            self.deliver(through, run.began + (through - options.documents) / options.changes)


class LargeRun:
    def __init__(self, client: Client, options: argparse.Namespace, shape: Json) -> None:
        self.client, self.options = client, options
        self.pool, self.stream = Pool(shape["seed"]), Stream(**shape)
        self.stop, self.give_up, self.serial = Event(), math.inf, itertools.count()
        self.wall_clock, self.began = time.time() - time.monotonic(), math.inf
        self.writers = [Writer(self, index, number) for index in INDEXES for number in range(WRITERS)]
        self.saved = {(writer.index, writer.number): "0.0.0" for writer in self.writers}
        self.searches: deque[Json] = deque(maxlen=1500)
        self.cited: list[tuple[Json, Json]] = []

    def put(self, index: str, doc: int, revision: int) -> Json:
        op = {"op": "put", "id": f"{PREFIX}{doc}", "revision": revision}
        return op | self.pool.content(index, variant(revision))

    def session(self) -> str:
        return merge(*self.saved.values())

    def search(self, body: Json, **notes: Json) -> Json:
        return self.client.call("search", "POST", "/v1/search", body, **notes)

    def load(self) -> None:
        for writer in self.writers:
            writer.load()
        while self.search(query(self.pool) | {"session": self.session()})["status"] != 200:
            time.sleep(0.5)
        self.began = time.monotonic()
        print("loaded", flush=True)

    def analyst(self) -> None:
        while not self.stop.wait(random.expovariate(1 / self.options.think)):
            draw = random.random()
            if draw < 0.45 or not self.searches:
                body = query(self.pool) | ({"session": self.session()} if draw < 0.1 else {})
                limit = {"max_staleness_ms": random.choice((500, 2000))} if random.random() < 0.2 else {}
                if (record := self.search(body | limit))["status"] == 200:
                    self.searches.append(record)
            elif draw < 0.8:
                old = self.searches[-random.randint(1, min(len(self.searches), random.choice((5, 1500))))]
                self.search(pinned(old), repeats=old["n"])
            elif draw < 0.95 and self.cited:
                hold, old = random.choice(self.cited)
                self.search(pinned(old), repeats=old["n"], hold=hold["n"])
            else:
                docs = random.choices(self.stream.docs[: self.writers[0].position][-20_000:], k=20)
                self.read(random.choice(INDEXES), docs)

    def read(self, index: str, docs: Json, **notes: Json) -> Json:
        body = {"ids": [f"{PREFIX}{doc}" for doc in docs], "session": self.session()}
        keep = partial(summarise_read, self.pool, index)
        return self.client.call("read", "POST", f"/v1/indexes/{index}/read", body, keep, index=index, **notes)

    def cite(self) -> None:
        terms = {"ttl_seconds": HOLD_SECONDS, "label": PREFIX}
        while not self.stop.wait(HOLD_EVERY_SECONDS if self.cited else 1):
            hold = self.client.call("hold", "POST", "/v1/holds", terms)
            for _ in range(CITED_SEARCHES if hold["status"] in (200, 201) else 0):
                record = self.search(query(self.pool) | {"at": hold["answer"]["at"]}, hold=hold["n"])
                if record["status"] == 200:
                    self.cited.append((hold, record))

    def list_missing(self) -> None:
        while not self.stop.wait(2):
            index = random.choice(INDEXES)
            self.client.call("missing", "GET", f"/v1/indexes/{index}/missing", index=index)

    def read_back(self) -> None:
        count = int(self.stream.docs[: max(writer.position for writer in self.writers)].max()) + 1
        for index, first in itertools.product(INDEXES, range(0, count, 1000)):
            docs = range(first, min(first + 1000, count))
            while self.read(index, docs, final=True)["status"] != 200 and time.monotonic() < self.give_up:
                time.sleep(0.5)


def summarise_read(pool: Pool, index: str, answer: Json) -> Json:
    """Content is too large to record, so each entry keeps whether it is that of its revision, or None."""
    rows = []
    for entry in answer["documents"]:
        right = None
        if entry.keys() & {"text", "fields", "vector", "tokens"}:
            place = variant(entry["revision"] or 0)
            if index == "keyword":
                right = {key: entry.get(key) for key in ("text", "fields")} == pool.content(index, place)
            else:
                got = np.array(entry["vector" if index == "dense" else "tokens"])
                sent = (pool.vectors if index == "dense" else pool.tokens)[place]
                right = got.shape == sent.shape and bool(np.linalg.norm(got - sent, axis=-1).max() <= 0.02)
        rows.append([entry["revision"] or 0, entry["deleted_revision"] or 0, right])
    return answer | {"documents": rows}


def arguments() -> argparse.ArgumentParser:
    parser = shared_arguments(__doc__)
    parser.add_argument("--documents", type=int, default=60_000, help="loaded before the run")
    parser.add_argument("--changes", type=float, default=1000, help="changes a second; a fifth are appends")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--no-watermarks", action="store_true")
    return parser


def begin(options: argparse.Namespace) -> LargeRun:
    later = int(options.seconds * options.changes)
    shape = {"seed": options.seed, "loaded": options.documents, "later": later}
    run = LargeRun(connect(options, {"shape": shape}), options, shape)
    run.load()
    return run


def main() -> None:
    options = arguments().parse_args()
    run = begin(options)
    jobs = [run.cite, run.list_missing, *[run.analyst] * options.analysts]
    supervise(run, jobs + [writer.follow for writer in run.writers])
    run.read_back()
    run.client.close()


if __name__ == "__main__":
    main()
