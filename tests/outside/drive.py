"""Writes and searches through the public API, and records a history for judge.py. It causes no faults."""

import argparse
import heapq
import itertools
import random
import signal
import string
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from corpus import COLOURS, INDEXES, WORDS, Corpus, Json, pack, unit_vector
from history import Client

LIVE_DOCUMENTS = 60
WRITERS_PER_INDEX = 2
BATCH_CHANGES = 25
HOLD_SECONDS = 200
# Only rejected batches name this revision, so it must never be seen.
POISON = 2**40


def merge(*sessions: str) -> str:
    columns = zip(*(session.split(".") for session in sessions), strict=True)
    return ".".join(str(max(map(int, column))) for column in columns)


def commits(answer: Json) -> dict[str, int]:
    return {index: answer["stages"][index]["commit"] for index in INDEXES}


def delete(doc: str, revision: int) -> Json:
    return {"op": "delete", "id": doc, "revision": revision}


class Run:
    def __init__(self, client: Client, corpus: Corpus, options: argparse.Namespace) -> None:
        self.client, self.corpus, self.options = client, corpus, options
        self.stop = threading.Event()
        self.give_up = float("inf")
        self.lock = threading.Lock()
        self.serial = itertools.count()
        self.revisions: dict[str, int] = {}
        self.live: deque[str] = deque()
        self.pending: dict[str, list[tuple[float, int, list[Json]]]] = {index: [] for index in INDEXES}
        self.acknowledged = "0.0.0"
        self.searches: deque[Json] = deque(maxlen=1500)
        self.held: deque[tuple[Json, Json]] = deque(maxlen=6)

    def source(self) -> None:
        """Makes changes, and hands each to the three indexes late, out of order and sometimes twice."""
        while not self.stop.wait(random.expovariate(self.options.changes)):
            draw = random.random()
            if len(self.live) < LIVE_DOCUMENTS or draw < 0.03:
                self.live.append(f"{self.corpus.run}-{len(self.revisions)}")
                self.edit(self.live[-1])
                if len(self.live) > LIVE_DOCUMENTS:
                    self.seal(self.live.popleft(), INDEXES)
            elif draw < 0.06:
                self.seal(random.choice(self.live), random.sample(INDEXES, random.randint(1, 3)))
            else:
                self.edit(random.choice(self.live), redact_in=random.choice(INDEXES) if draw < 0.09 else None)

    def edit(self, doc: str, redact_in: str | None = None) -> None:
        revision = self.revisions[doc] = self.revisions.get(doc, 0) + 1
        for index in INDEXES:
            redaction = [delete(doc, revision - 1)] if index == redact_in else []
            self.deliver(index, [*redaction, self.corpus.put(index, doc, revision)])

    def seal(self, doc: str, indexes: list[str] | tuple[str, ...]) -> None:
        for index in indexes:
            self.deliver(index, [delete(doc, self.revisions[doc])])

    def deliver(self, index: str, ops: list[Json]) -> None:
        with self.lock:
            for _ in range(2 if random.random() < 0.05 else 1):
                due = time.monotonic() + random.uniform(0, self.options.lag)
                heapq.heappush(self.pending[index], (due, next(self.serial), ops))

    def writer(self, index: str) -> None:
        while not self.stop.wait(random.uniform(0.05, 0.4)):
            ops: list[Json] = []
            with self.lock:
                queue = self.pending[index]
                while queue and queue[0][0] < time.monotonic() and len(ops) < BATCH_CHANGES:
                    ops += heapq.heappop(queue)[2]
            if ops and self.save(index, ops):
                self.after_write(index, ops)

    def save(self, index: str, ops: list[Json]) -> bool:
        batch = next(self.serial)
        while time.monotonic() < self.give_up:
            body = {"ops": ops} | ({"wait": "searchable"} if random.random() < 0.1 else {})
            record = self.client.call(
                "write", "POST", f"/v1/indexes/{index}/write", body, index=index, batch=batch
            )
            if record["status"] == 200:
                with self.lock:
                    self.acknowledged = merge(self.acknowledged, record["answer"]["session"])
                return True
            time.sleep(0.2)
        return False

    def after_write(self, index: str, ops: list[Json]) -> None:
        """Looks for sealed revisions, and for the write, at the moment when a fault is likeliest to show."""
        sealed = [op["id"] for op in ops if op["op"] == "delete"]
        if sealed:
            showing = [old for old in list(self.searches)[-200:] if sealed[0] in hit_ids(old)]
            probes: list[Callable[[], object]] = [
                lambda: self.repeat(random.choice(showing)) if showing else None,
                lambda: self.read(random.choice(INDEXES), {"ids": sealed}),
                lambda: self.client.call("get", "GET", f"/v1/documents/{sealed[0]}", doc=sealed[0]),
            ]
            for probe in random.sample(probes, len(probes)):
                probe()
        if random.random() < 0.3:
            commit = int(self.acknowledged.split(".")[INDEXES.index(index)])
            self.read(index, {"ids": [op["id"] for op in ops], "at": commit - random.choice((0, 0, 1))})
        if random.random() < 0.03:
            bad = [self.corpus.put(index, ops[0]["id"], POISON), delete(ops[0]["id"], 0)]
            self.client.call("bad_write", "POST", f"/v1/indexes/{index}/write", {"ops": bad}, index=index)

    def read(self, index: str, body: Json, **notes: Json) -> Json:
        return self.client.call("read", "POST", f"/v1/indexes/{index}/read", body, index=index, **notes)

    def search(self, body: Json, **notes: Json) -> Json:
        return self.client.call("search", "POST", "/v1/search", body, **notes)

    def query(self) -> Json:
        rng, corpus = random.Random(), self.corpus
        body: Json = {"filter": {"outside_run": corpus.run}, "candidates": rng.choice((3, 6, 10))}
        body["limit"] = body["candidates"]
        stages = rng.choice(("k", "k", "d", "kd", "kt", "kdt", "kdt"))
        if "k" in stages:
            count = rng.randint(1, 3) if self.options.alone else 1
            body["text"] = " ".join(corpus.word(rng.randrange(WORDS)) for _ in range(count))
        if "d" in stages:
            body |= {"vector": pack(unit_vector(rng, corpus.dense_dims)), "exact": rng.random() < 0.5}
        if "t" in stages:
            body["tokens"] = [pack(unit_vector(rng, corpus.token_dims)) for _ in range(2)]
        if "k" in stages and "d" in stages:
            body["limit"] *= 2
        if rng.random() < 0.4:
            body["filter"]["outside_colour"] = rng.sample(COLOURS, rng.randint(1, 2))
        return body | {flag: True for flag in ("same_revision", "snippets") if rng.random() < 0.15}

    def analyst(self) -> None:
        session = "0.0.0"
        while not self.stop.wait(random.expovariate(1 / self.options.think)):
            if random.random() < 0.3:
                session = merge(session, self.acknowledged)
            if not self.live:
                continue
            record = self.act(session)
            if record and record["status"] == 200 and "session" in record["answer"]:
                session = merge(session, record["answer"]["session"])

    def act(self, session: str) -> Json:
        draw = random.random()
        limit = {"max_staleness_ms": random.choice((150, 400, 1000, 5000))} if random.random() < 0.3 else {}
        docs = list(self.live)
        if draw < 0.5 or not self.searches:
            return self.fresh_search(self.query() | limit | ({"session": session} if draw > 0.1 else {}))
        if draw < 0.65:
            return self.repeat(self.earlier(), limit)
        if draw < 0.7:
            mixed = {index: commits(self.earlier()["answer"])[index] for index in INDEXES}
            return self.search(self.query() | {"at": mixed})
        if draw < 0.74 and self.held:
            hold, cited = random.choice(self.held)
            return self.repeat(cited, hold=hold["n"])
        if draw < 0.88:
            body = {"ids": random.sample(docs, min(5, len(docs))), "session": session} | limit
            return self.read(random.choice(INDEXES), body)
        doc = random.choice(docs)
        return self.client.call(
            "get", "GET", f"/v1/documents/{doc}?session={session}", doc=doc, session=session
        )

    def earlier(self) -> Json:
        searches = list(self.searches)
        return random.choice(searches[-random.choice((5, 50, len(searches))) :])

    def fresh_search(self, body: Json) -> Json:
        record = self.search(body)
        if record["status"] != 200:
            return record
        self.searches.append(record)
        if random.random() < 0.1:
            self.page(record)
        if not self.held or record["end"] - self.held[-1][0]["end"] > HOLD_SECONDS / 6:
            terms = {"ttl_seconds": HOLD_SECONDS, "label": self.corpus.run, "at": commits(record["answer"])}
            hold = self.client.call("hold", "POST", "/v1/holds", terms)
            if hold["status"] in (200, 201):
                self.held.append((hold, record))
        return record

    def repeat(self, old: Json, extra: Json = None, **notes: Json) -> Json:
        return self.search(pinned(old) | (extra or {}), repeats=old["n"], **notes)

    def page(self, whole: Json) -> None:
        body = pinned(whole) | {"limit": random.randint(2, 5)}
        previous = None
        for _ in range(30):
            record = self.client.call("page", "POST", "/v1/search", body, whole=whole["n"], previous=previous)
            if record["status"] != 200 or not record["answer"]["cursor"]:
                return
            body = {key: value for key, value in body.items() if key != "at"}
            body["cursor"], previous = record["answer"]["cursor"], record["n"]
            time.sleep(random.uniform(0, 0.1))

    def read_back(self) -> None:
        """Reads every document from every index through every gateway."""
        docs = list(self.revisions)
        for url, index, first in itertools.product(self.client.urls, INDEXES, range(0, len(docs), 200)):
            body = {"ids": docs[first : first + 200], "session": self.acknowledged}
            while self.read(index, body, url=url, final=url)["status"] != 200:
                if time.monotonic() > self.give_up:
                    break
                time.sleep(0.5)

    def clean_up(self) -> None:
        for index in INDEXES:
            self.save(index, [delete(doc, revision) for doc, revision in self.revisions.items()])
        for hold, _ in self.held:
            self.client.call("release", "DELETE", f"/v1/holds/{hold['answer']['id']}")


def hit_ids(record: Json) -> list[str]:
    return [hit["id"] for hit in record["answer"]["hits"]]


def pinned(old: Json) -> Json:
    body = {key: value for key, value in old["request"].items() if key not in ("session", "max_staleness_ms")}
    return body | {"at": commits(old["answer"])}


def shared_arguments(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("history", type=Path, help="the .jsonl.gz file to write")
    parser.add_argument("--url", required=True, help="every gateway, joined by commas")
    parser.add_argument("--key-file", type=Path, help="a file that holds an admin key's secret")
    parser.add_argument("--ca", help="the PEM certificate to trust")
    parser.add_argument("--seconds", type=float, default=60, help="SIGINT or SIGTERM ends the load early")
    parser.add_argument("--patience", type=float, default=180, help="seconds allowed for the last reads")
    parser.add_argument("--analysts", type=int, default=6)
    parser.add_argument("--think", type=float, default=0.1, help="an analyst's mean pause in seconds")
    return parser


def arguments() -> argparse.Namespace:
    parser = shared_arguments(__doc__)
    parser.add_argument("--alone", action="store_true", help="the keyword index holds nothing of others'")
    parser.add_argument("--changes", type=float, default=15, help="changes a second")
    parser.add_argument("--lag", type=float, default=0.4, help="the longest delay of a delivery in seconds")
    parser.add_argument("--dense-dims", type=int, default=64)
    parser.add_argument("--token-dims", type=int, default=32)
    return parser.parse_args()


def connect(options: argparse.Namespace, header: Json) -> Client:
    key = options.key_file.read_text().strip() if options.key_file else None
    header = header | {"began": time.time() - time.monotonic()}
    return Client(options.url.split(","), key, options.ca, options.history, header)


def supervise(run: Json, jobs: list[Callable[[], None]]) -> None:
    """Runs each job on a thread until the time is up, a signal comes or one of them fails."""
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda *_: run.stop.set())
    with ThreadPoolExecutor(len(jobs)) as pool:
        tasks = [pool.submit(job) for job in jobs]
        end = time.monotonic() + run.options.seconds
        while time.monotonic() < end and not run.stop.is_set() and not any(task.done() for task in tasks):
            time.sleep(1)
            run.client.flush()
        run.give_up = time.monotonic() + run.options.patience
        run.stop.set()
    for task in tasks:
        task.result()


def main() -> None:
    options = arguments()
    name = "out" + "".join(random.choices(string.ascii_lowercase, k=6))
    corpus = Corpus(name, options.dense_dims, options.token_dims)
    run = Run(connect(options, {"corpus": vars(corpus), "alone": options.alone}), corpus, options)
    writers = [partial(run.writer, index) for index in INDEXES * WRITERS_PER_INDEX]
    supervise(run, [run.source, *writers, *[run.analyst] * options.analysts])
    run.read_back()
    run.give_up = time.monotonic() + options.patience
    run.clean_up()
    run.client.close()


if __name__ == "__main__":
    main()
