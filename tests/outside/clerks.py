"""The clerks who correct filings and seal by filter. Each story has a new filing that nobody else writes."""

import random
import time

from corpus import INDEXES, LAST_DRAFT, MISFILED, PREFIX, Change, Json, docket
from run import Run, numbers

HOLD_SECONDS = 3600
REVISITED = 20


def amend(run: Run) -> None:
    while not run.stop.wait(random.uniform(0, 1)):
        story = Story(run)
        random.choice((story.correct, story.veil_past, story.veil_arrival, story.seal_present))()
        docs = random.sample(run.source.amended, min(REVISITED, len(run.source.amended)))
        run.search(run.query() | {"filter": dockets(docs), "session": run.saved})
        run.read(random.choice(INDEXES), docs, {"session": run.saved})


def dockets(docs: list[int]) -> Json:
    return {"docket": [docket(doc, draft) for doc in docs for draft in (0, MISFILED)]}


class Story:
    def __init__(self, run: Run) -> None:
        self.run = run
        self.doc = run.source.add_amended()
        self.is_stamped = random.random() < 0.7
        self.sealed_docket = {"docket": docket(self.doc, MISFILED)}
        self.stamps: dict[tuple[str, Change], Json] = {}
        self.lost: set[tuple[str, Change]] = set()
        # Each search that may have shown the filing, and the notes with which to repeat it.
        self.sightings: list[tuple[Json, Json]] = []

    def correct(self) -> None:
        """Drafts of one revision. Those with stamps arrive in any order, and the highest stamp wins."""
        puts = [(index, Change(self.doc, 1, 0, draft)) for draft in (0, 2, LAST_DRAFT) for index in INDEXES]
        if self.is_stamped:
            self.stamps = {(index, change): self.run.stamp(index) for index, change in puts}
            # Of two equal stamps either may win, and nothing promises each empty write a commit of its own.
            if len({(index, str(stamp)) for (index, _), stamp in self.stamps.items()}) < len(puts):
                return
            random.shuffle(puts)
        for index, change in puts:
            self.send(index, change)
        self.cite()
        self.send_late_copies()

    def veil_past(self) -> None:
        """A misfiled revision is corrected, and then its docket is sealed. Only the correction stays."""
        self.put(INDEXES, 1, 0)
        self.put(INDEXES, 2, MISFILED)
        replaced = time.monotonic()
        self.put(random.choice((INDEXES, INDEXES[:1])), *random.choice(((2, 2), (3, 0))))
        extent = random.choice(({"through": 2}, {"through": 3}, {"forever": True}))
        self.order(extent, veils=[Change(self.doc, 2, 0, MISFILED)], replaced=replaced)
        self.look()
        self.send_late_copies()

    def veil_arrival(self) -> None:
        """Under a rule, a put that keeps its revision is veiled and not stored. A correction follows."""
        # An erasure would remove the uncorrected filing's rows, at a commit that the model can't know.
        if not self.run.no_erasure.acquire(blocking=False):
            return
        try:
            self.put(INDEXES, 1, 0)
            self.order({"forever": True})
            self.send("keyword", Change(self.doc, 1, 0, MISFILED), is_stored=False)
            self.look()
            self.put(INDEXES[:1], 1, 2)
        finally:
            self.run.no_erasure.release()
        self.send_late_copies()

    def seal_present(self) -> None:
        """A filing that matches now is deleted through a revision, and the next one brings it back."""
        self.put(INDEXES, 1, MISFILED)
        self.order({"through": 1}, docs=[self.doc])
        self.look()
        self.put(INDEXES, 2, 0)
        self.send_late_copies()

    def put(self, indexes: tuple[str, ...], revision: int, draft: int) -> None:
        for index in random.sample(indexes, len(indexes)):
            self.send(index, Change(self.doc, revision, 0, draft))
        self.cite()

    def send(self, index: str, change: Change, is_stored: bool = True, is_copy: bool = False) -> None:
        run = self.run
        if (index, change) not in self.stamps:
            corrects = any((to, sent.put) == (index, change.put) for to, sent in self.stamps)
            self.stamps[index, change] = run.stamp(index) if self.is_stamped or corrects else {}
        stamp = self.stamps[index, change]
        body = {"ops": run.pool.ops(index, [change])} | stamp
        body |= {"wait": "searchable"} if random.random() < 0.3 else {}
        summary = {
            "changes": [change] if is_stored else [],
            "is_copy": is_copy,
            "waits": "wait" in body,
        } | stamp
        notes = {} if is_stored else {"veils": [change]}
        if stamp and not self.is_stamped and not is_copy:
            # A retry of the draft has no stamp, and may land between this stamp and its batch.
            summary["may_lose"] = (index, change) not in self.lost
        record = run.write(index, body, summary, **notes)
        if summary.get("may_lose") and record["status"] == 200 and record["answer"].get("lost"):
            self.lost.add((index, change))
            self.stamps[index, change] = run.stamp(index)
            self.send(index, change, is_stored)

    def send_late_copies(self) -> None:
        """As a proxy might, each with the stamp that it first had, if any."""
        for index, change in random.sample(list(self.stamps), 3):
            self.send(index, change, is_copy=True)
            self.run.read(index, [self.doc], {"session": self.run.saved}, after_copy=True)
        self.look()

    def order(self, extent: Json, **notes: Json) -> None:
        body = {"filter": self.sealed_docket} | extent
        notes["sweep"] = next(self.run.serial)
        while True:
            record = self.run.insist("order", "POST", "/v1/seal-orders", body, **notes)
            if record["status"] != 200 or not record["answer"]["cursor"]:
                return
            body = body | {"cursor": record["answer"]["cursor"]}

    def query(self) -> Json:
        """A search that finds the filing if it is eligible."""
        while "text" in (body := self.run.query()):
            pass
        return body | {"filter": dockets([self.doc]), "total": True}

    def cite(self) -> None:
        run = self.run
        body = self.query() | {"receipt": True, "session": run.saved}
        notes = {}
        if random.random() < 0.1:
            terms = {"ttl_seconds": HOLD_SECONDS, "label": PREFIX, "session": body["session"]}
            hold = run.client.call("hold", "POST", "/v1/holds", terms, key=None)
            if hold["status"] == 200:
                body["at"] = hold["answer"]["at"]
                notes["hold"] = hold["n"]
        record = run.search(body, **notes)
        if record["status"] == 200:
            self.sightings.append((record, notes))
            run.held += [record] if notes else []
        time.sleep(random.uniform(0, 0.5))

    def look(self) -> None:
        """Asks for the filing by every route, now and as it was."""
        run = self.run
        for old, notes in self.sightings:
            run.repeat(old, **notes)
            run.reopen(old)
            for index, commit in numbers(old["answer"]["session"]).items():
                has_session = index != "keyword" and random.random() < 0.5
                texts = {"session": f"{numbers(run.saved)['keyword']}.0.0"} if has_session else {}
                run.read(
                    index, [self.doc], {"at": commit, **texts}, key=random.choice([None, *run.analyst_keys])
                )
        run.get(self.doc, run.saved)
        run.read(random.choice(INDEXES), [self.doc], {"session": run.saved})
        run.search(self.query() | {"session": run.saved})
