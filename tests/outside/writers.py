"""The writers of a run, and the clerk who makes seal rules."""

import math
import random
import time
from datetime import UTC, datetime

from corpus import BUSY_EVERY, INDEXES, PREFIX, Change, Json, docket, name
from run import Run, commits, hit_ids, numbers

WRITERS_PER_INDEX = 2
BATCH_CHANGES = 4000
# How far each fleet's clock is ahead, in seconds. The token fleet sends no watermarks.
CLOCK_LEADS = {"keyword": 0.0, "dense": 2.0}
# Only rejected batches name this revision, so it must never be seen.
POISON = 2**30


def timestamp(seconds: float) -> str:
    return datetime.fromtimestamp(seconds, UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")


class Writer:
    """Sends each batch until it is saved."""

    def __init__(self, run: Run, index: str, number: int) -> None:
        self.run, self.index, self.number = run, index, number
        self.path = f"/v1/indexes/{index}/write"
        self.cluster_clock: float | None = None

    def follow(self) -> None:
        run = self.run
        # This finds the cluster's clock.
        self.save([])
        while not run.stop.wait(
            random.uniform(1, 4) if random.random() < 0.003 else random.uniform(0.05, 0.3)
        ):
            changes = run.source.take(self.index, BATCH_CHANGES)
            # Now and then the watermark goes back, as when a writer takes over from one that is behind.
            if self.save(changes, time.monotonic() - (3 if random.random() < 0.02 else 0)) and changes:
                self.probe(changes)

    def save(self, changes: list[Change], source_time: float | None = None) -> bool:
        run = self.run
        body: Json = {"ops": run.pool.ops(self.index, changes)}
        summary: Json = {"changes": changes, "writer": self.number}
        if source_time and self.index in CLOCK_LEADS and self.cluster_clock is not None:
            own_clock = run.client.wall_clock + CLOCK_LEADS[self.index]
            summary |= {"watermark": timestamp(own_clock + source_time), "source": source_time}
            body |= {"writer": f"{PREFIX}{self.number}", "complete_through": summary["watermark"]}
            lead_ms = max(0, math.ceil((own_clock - self.cluster_clock) * 1000))
            body["clock_lead_ms"] = summary["lead_ms"] = lead_ms
        elif not changes and self.cluster_clock is not None:
            return False
        body |= {"wait": "searchable"} if random.random() < 0.1 else {}
        # Both kinds of writer may share a filing here, since they send the same content for a revision.
        stamp = run.stamp(self.index) if self.number and changes else {}
        record = run.write(self.index, body | stamp, summary | stamp)
        if record["status"] == 200:
            made = datetime.fromisoformat(record["answer"]["commit_time"]).timestamp()
            self.cluster_clock = made - record["end"]
        return bool(record["status"] == 200)

    def probe(self, changes: list[Change]) -> None:
        """Looks for sealed revisions, and for the write, at the moment when a fault is likeliest to show."""
        run = self.run
        sealed = [change.doc for change in changes if change.delete]
        busy = [doc for doc in sealed if doc % BUSY_EVERY == 0]
        if busy or (sealed and random.random() < 0.1):
            look_for(run, busy or sealed[:5])
        if random.random() < 0.3:
            at = numbers(run.saved)[self.index] - random.choice((0, 0, 1))
            run.read(self.index, [change.doc for change in changes[-25:]], {"at": at})
        if random.random() < 0.03:
            doc = changes[0].doc
            ops = run.pool.ops(self.index, [Change(doc, POISON, 0)])
            ops.append({"op": "delete", "id": name(doc), "revision": 0})
            run.client.call("bad_write", "POST", self.path, {"ops": ops}, index=self.index)


def look_for(run: Run, sealed: list[int]) -> None:
    showing = [old for old in list(run.searches)[-200:] if name(sealed[0]) in hit_ids(old)]
    cited = [old for old in showing if "receipt" in old["answer"]]
    for probe in random.sample(("repeat", "receipt", "read", "get"), 4):
        if probe == "repeat" and showing:
            run.repeat(random.choice(showing))
        elif probe == "receipt" and cited:
            run.reopen(random.choice(cited))
        elif probe == "read":
            run.read(random.choice(INDEXES), sealed, {}, key=random.choice([None, *run.analyst_keys]))
        elif probe == "get":
            run.get(sealed[0], "0.0.0")


def canary(run: Run, url: str) -> None:
    """Shows when one gateway serves: puts a document into each index again, and searches at those commits."""
    changes = [Change(doc, 1, 0) for doc in run.source.reserve(1)]
    while not run.stop.wait(0.2):
        for index in INDEXES:
            run.write(index, {"ops": run.pool.ops(index, changes)}, {"changes": changes}, url=url)
        run.search(run.query() | {"session": run.saved}, url=url, canary=True)


def make_rule(run: Run, body: Json, docs: list[int]) -> None:
    act = next(run.serial)
    while True:
        record = run.insist("rule", "POST", "/v1/seal-rules", body, docs=docs, act=act)
        if record["status"] != 200 or record["answer"]["rule"]["swept"]:
            return
        body = body | {"created": record["answer"]["rule"]["created"]}


def make_rules(run: Run) -> None:
    """Each rule covers a filing that has arrived, one that is on its way, and one that comes later."""
    while not run.stop.is_set():
        docs = [next(run.source.busy_numbers) for _ in range(3)]
        run.source.edit(docs[0])
        if run.stop.wait(random.uniform(1, 4)):
            return
        dockets = {"docket": [docket(doc, 0) for doc in docs]}
        run.source.edit(docs[0])
        run.source.edit(docs[1])
        found = run.search(run.query() | {"filter": dockets, "receipt": True})
        time.sleep(random.uniform(0, 0.4))
        run.source.ruled.update(docs)
        make_rule(run, {"filter": dockets}, docs)
        look_for(run, docs)
        run.source.edit(docs[2])
        if found["status"] == 200:
            run.search(run.query() | {"filter": dockets, "at": commits(found["answer"])})
        run.stop.wait(1)
        run.search(run.query() | {"filter": dockets})
