"""Writes and searches an empty cluster through the public API, and records a history for judge.py."""

import argparse
import itertools
import random
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import walled
from clerks import amend, rota
from copies import Copies
from corpus import INDEXES, PREFIX, Json, Pool
from eraser import Eraser
from events import HIDING_LEVEL
from followers import SAVED, Follower
from history import Client
from run import Run, commits, merge, pinned
from writers import BATCH_CHANGES, WRITERS_PER_INDEX, Writer, canary, make_rules

BUSY_CHANGES_A_SECOND = 15
HOLD_SECONDS, HOLD_EVERY_SECONDS = 3600, 20
LAST_RECEIPTS = 200
STALENESS_LIMITS_MS = (150, 500, 1000, 5000)


class Analysts:
    def __init__(self, run: Run, think: float) -> None:
        self.run, self.think = run, think
        self.has_cited = False
        # Lists under holds whose first page has been read. The rest are read when the run ends.
        self.unfinished: list[Iterator[None]] = []

    def work(self) -> None:
        run, session = self.run, "0.0.0"
        while not run.stop.wait(random.expovariate(1 / self.think)):
            if random.random() < 0.3:
                session = merge(session, run.saved)
            record = self.act(session)
            if record["status"] == 200 and "session" in record["answer"]:
                session = merge(session, record["answer"]["session"])

    def act(self, session: str) -> Json:
        run, draw = self.run, random.random()
        limit = {"max_staleness_ms": random.choice(STALENESS_LIMITS_MS)} if random.random() < 0.3 else {}
        docs = [*list(run.source.busy), *random.choices(run.source.bulk, k=30)]
        if draw < 0.45 or not run.searches:
            record = run.search(run.query() | limit | ({"session": session} if draw > 0.1 else {}))
            if record["status"] == 200 and record["request"]["limit"] <= 30 and random.random() < 0.1:
                for _ in self.pages(record):
                    time.sleep(random.uniform(0, 0.1))
            return record
        if draw < 0.62:
            return run.repeat(self.earlier(), limit)
        if draw < 0.66:
            mixed = {index: commits(self.earlier()["answer"])[index] for index in INDEXES}
            return run.search(run.query() | {"at": mixed})
        if draw < 0.74 and run.held:
            old = random.choice(run.held)
            return run.repeat(old, hold=old["hold"])
        if draw < 0.8 and run.receipts:
            return run.reopen(random.choice(run.receipts)) if draw < 0.795 else self.open_altered()
        if draw < 0.9:
            key = random.choice([None, None, *run.analyst_keys])
            return run.read(
                random.choice(INDEXES), random.sample(docs, 10), {"session": session} | limit, key=key
            )
        return run.get(random.choice(docs), session)

    def earlier(self) -> Json:
        searches = list(self.run.searches)
        return random.choice(searches[-random.choice((5, 50, len(searches))) :])

    def pages(self, whole: Json) -> Iterator[None]:
        """Reads an answer again by pages, and yields between them."""
        body, previous = pinned(whole) | {"limit": random.randint(2, 5)}, None
        for _ in range(30):
            notes = {"whole": whole["n"], "previous": previous}
            notes |= {"hold": whole["hold"]} if "hold" in whole else {}
            record = self.run.client.call("page", "POST", "/v1/search", body, **notes)
            if record["status"] != 200 or not record["answer"]["cursor"]:
                return
            body = {key: value for key, value in body.items() if key != "at"}
            body["cursor"], previous = record["answer"]["cursor"], record["n"]
            yield

    def open_altered(self) -> Json:
        receipt = random.choice(self.run.receipts)["answer"]["receipt"]
        place = random.randrange(len(receipt) - 2)
        changed = receipt[:place] + ("B" if receipt[place] == "A" else "A") + receipt[place + 1 :]
        body = {"receipt": random.choice((changed, receipt[:place]))}
        return self.run.client.call("bad_receipt", "POST", "/v1/receipts/open", body, request={})

    def cite(self, searches: int) -> None:
        """Places holds, which another analyst then tries to see and to end."""
        run, call = self.run, self.run.client.call
        while not run.stop.wait(HOLD_EVERY_SECONDS if self.has_cited else 1):
            owner, other = random.sample(run.analyst_keys, 2) if run.analyst_keys else (None, None)
            terms: Json = {"ttl_seconds": HOLD_SECONDS, "label": PREFIX}
            terms |= {"at": commits(run.searches[-1]["answer"])} if random.random() < 0.5 else {}
            hold = call("hold", "POST", "/v1/holds", terms, key=owner)
            if hold["status"] != 200:
                continue
            if other:
                call("bad_release", "DELETE", f"/v1/holds/{hold['answer']['id']}", key=other)
            for key in {None, owner, other}:
                call("holds", "GET", "/v1/holds", key=key)
            for _ in range(searches):
                record = run.search(run.query() | {"at": hold["answer"]["at"]}, hold=hold["n"])
                if record["status"] == 200:
                    self.has_cited = True
                    run.held.append(record)
                    if record["request"]["limit"] <= 30:
                        self.unfinished.append(self.pages(record))
                        next(self.unfinished[-1], None)

    def replay(self) -> None:
        for old in self.run.held:
            self.run.repeat(old, hold=old["hold"])
        for pages in self.unfinished:
            list(pages)

    def list_missing(self) -> None:
        while not self.run.stop.wait(1):
            index = random.choice(INDEXES)
            self.run.client.call("missing", "GET", f"/v1/indexes/{index}/missing", index=index)


def load(run: Run, writers: list[Writer], documents: int) -> None:
    for first in range(0, documents, BATCH_CHANGES):
        changes = run.source.add_bulk(min(BATCH_CHANGES, documents - first))
        for writer in writers[: len(INDEXES)]:
            writer.save(changes)
    while run.search(run.query() | {"session": run.saved})["status"] != 200:
        time.sleep(0.5)
    print("loaded", flush=True)


def change(run: Run, once: Callable[[], None], rate: float) -> None:
    due = time.monotonic()
    while not run.stop.wait(0.02):
        while due < time.monotonic():
            once()
            due += random.expovariate(rate)


def catch_up(run: Run, writers: list[Writer]) -> None:
    """Advances the watermarks until a staleness limit is met, which on a busy machine none may have been."""
    while (began := time.monotonic()) < run.give_up:
        for writer in writers:
            changes = run.source.take(writer.index, BATCH_CHANGES)
            # The rules have been lifted by now, which the model does not know, so their filings are dropped.
            writer.save([c for c in changes if c.doc not in run.source.ruled], time.monotonic())
        # The first writer's watermark has aged while the others saved.
        limit_ms = max(STALENESS_LIMITS_MS) + round(1000 * (time.monotonic() - began))
        fresh = {"max_staleness_ms": limit_ms, "tolerate_missing": 100, "session": run.saved}
        if run.search(run.query() | fresh)["status"] == 200:
            return


def read_back(run: Run) -> None:
    """Lifts the rules, which must release nothing. Then asks every gateway for every document and gap."""
    listing = run.insist("admin", "GET", "/v1/seal-rules", None)
    for rule in listing["answer"]["rules"] if listing["status"] == 200 else []:
        run.client.call("admin", "DELETE", f"/v1/seal-rules/{rule['id']}")
    docs = list(run.source.revisions)
    for url, index in itertools.product(run.client.urls, INDEXES):
        for first in range(0, len(docs), 1000):
            read = partial(run.read, index, docs[first : first + 1000], {"session": run.saved})
            while read(url=url, final=url)["status"] != 200 and time.monotonic() < run.give_up:
                time.sleep(0.5)
        run.insist("search", "POST", "/v1/search", run.query() | {"session": run.saved}, url=url)
        run.insist("missing", "GET", f"/v1/indexes/{index}/missing", None, index=index, url=url, settled=True)
    for old in random.sample(run.receipts, min(len(run.receipts), LAST_RECEIPTS)):
        run.reopen(old)


def supervise(run: Run, jobs: list[Callable[[], None]], seconds: float, patience: float) -> None:
    """Runs each job on a thread until the time is up, a signal comes or one of them fails."""
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda *_: run.stop.set())
    with ThreadPoolExecutor(len(jobs)) as pool:
        tasks = [pool.submit(job) for job in jobs]
        end = time.monotonic() + seconds
        while time.monotonic() < end and not run.stop.is_set() and not any(task.done() for task in tasks):
            time.sleep(0.5)
            run.client.flush()
        run.give_up = time.monotonic() + patience
        run.stop.set()
    for task in tasks:
        task.result()


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path, help="the .jsonl.gz file to write")
    parser.add_argument("--url", required=True, help="every gateway, joined by commas")
    parser.add_argument("--key-file", type=Path, help="a file that holds an admin key's secret")
    parser.add_argument(
        "--analyst-key-files", type=Path, nargs=2, default=[], help="search keys, in files named as they are"
    )
    parser.add_argument(
        "--walled-key-files",
        type=Path,
        nargs=2,
        default=[],
        help="the same, with walled.py's names and filters",
    )
    parser.add_argument("--ca", help="the PEM certificate to trust")
    parser.add_argument("--seconds", type=float, default=60, help="SIGINT or SIGTERM ends the load early")
    parser.add_argument("--patience", type=float, default=180, help="seconds allowed for the last reads")
    parser.add_argument("--analysts", type=int, default=6)
    parser.add_argument("--think", type=float, default=0.1, help="an analyst's mean pause in seconds")
    parser.add_argument("--documents", type=int, default=60_000, help="loaded before the run")
    parser.add_argument("--changes", type=float, default=1000, help="changes a second; a fifth are appends")
    parser.add_argument("--erase-after", type=float, help="seconds before each erasure; none by default")
    parser.add_argument("--held", type=int, default=8, help="searches under each hold")
    parser.add_argument("--clerks", action="store_true", help="also correct filings and seal by filter")
    parser.add_argument("--followers", action="store_true", help="also run saved searches with `since`")
    parser.add_argument("--copies", action="store_true", help="send late batches to a second gateway too")
    parser.add_argument("--canaries", action="store_true", help="time each gateway's pauses in service")
    parser.add_argument("--wrong-clocks", action="store_true", help="some node's clock may differ from this")
    return parser.parse_args()


def main() -> None:
    options = arguments()
    shape = {"seed": random.randrange(2**32), "size": 3 * options.documents + 2000}
    keys = {path.name: path for path in options.analyst_key_files + options.walled_key_files} | {
        None: options.key_file
    }
    secrets = {key: path.read_text().strip() for key, path in keys.items() if path}
    header = {"pool": shape, "wrong_clocks": options.wrong_clocks}
    header |= {
        "clerks": options.clerks,
        "followers": options.followers,
        "walls": bool(options.walled_key_files),
    }
    client = Client(options.url.split(","), secrets, options.ca, options.history, header)
    run = Run(client, Pool(**shape), [path.name for path in options.analyst_key_files])
    status = run.insist("admin", "GET", "/v1/status", None, first_status=True)
    run.pool.names_texts = status["answer"]["level"] >= HIDING_LEVEL
    run.copies = Copies(client) if options.copies else None
    writers = [Writer(run, index, number) for number in range(WRITERS_PER_INDEX) for index in INDEXES]
    load(run, writers, options.documents)
    analysts = Analysts(run, options.think)
    jobs: list[Callable[[], None]] = [
        partial(change, run, run.source.change_busy, BUSY_CHANGES_A_SECOND),
        partial(change, run, run.source.change_bulk, options.changes),
        partial(make_rules, run),
        *(partial(amend, run, plots) for plots in rota() if options.clerks),
        *(Follower(run, search, pause).work for search, pause in SAVED if options.followers),
        *(partial(canary, run, url) for url in run.client.urls if options.canaries),
        *(partial(walled.work, run, path.name, 2 * options.think) for path in options.walled_key_files),
        *(writer.follow for writer in writers),
        partial(analysts.cite, options.held),
        *(analysts.list_missing, *[analysts.work] * options.analysts),
        *([Eraser(run, options.erase_after).work] if options.erase_after else []),
    ]
    supervise(run, jobs, options.seconds, options.patience)
    if run.copies:
        run.copies.finish()
        run.copies = None
    # One index alone gets this document, so that the last lists of missing ones are never empty.
    writers[0].save(run.source.add_bulk(1))
    read_back(run)
    catch_up(run, writers)
    analysts.replay()
    run.client.close()


if __name__ == "__main__":
    main()
