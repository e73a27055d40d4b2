"""The clerks who correct filings and seal by filter. Each story has a new filing that nobody else writes."""

import itertools
import random
import time
from collections.abc import Callable

from corpus import INDEXES, LAST_DRAFT, MISFILED, PREFIX, Change, Json, docket
from run import Run, numbers

CLERKS = 7
HOLD_SECONDS = 3600
REVISITED = 20
FINDINGS = ("public", "whole", "sealed")
# A story and its finding.
Plot = tuple[Callable[["Story", str], None], str]


def rota() -> list[list[Plot]]:
    """Every story with every finding, twice. Each clerk has few, since a slow cluster draws them out."""
    stories = (Story.withhold_past, Story.withhold_arrival, Story.withhold_present)
    plots: list[Plot] = [(story, finding) for story in stories for finding in FINDINGS * 2]
    # Only this one is sure to meet a refusal, which the run must judge.
    plots += [(Story.withhold_arrival, "public")] * 3
    random.shuffle(plots)
    return [plots[first::CLERKS] for first in range(CLERKS)]


def amend(run: Run, plots: list[Plot]) -> None:
    """Goes through its plots at least once, even if the load ends sooner."""
    for turn, (plot, finding) in enumerate(itertools.cycle(plots)):
        if run.stop.wait(random.uniform(0, 0.5)) and (turn >= len(plots) or time.monotonic() > run.give_up):
            return
        if turn % 3 == 0:
            Story(run).correct()
        plot(Story(run), finding)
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
        # The act that made the filing's rule, and that rule's id.
        self.rule: tuple[int, str] | None = None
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

    def withhold_past(self, finding: str) -> None:
        """A misfiled revision is corrected, and then its docket gets a rule."""
        self.put(INDEXES, 1, 0)
        self.put(INDEXES, 2, MISFILED)
        self.put(random.choice((INDEXES, INDEXES[:1])), *random.choice(((2, 2), (3, 0))))
        self.order(random.choice(({"through": 2}, {"through": 3}, {"forever": True})))
        self.decide(finding, 4)

    def withhold_arrival(self, finding: str) -> None:
        """Under a rule, two edits of one revision move the filing into the docket and out again."""
        self.put(INDEXES, 1, 0)
        self.order({"forever": True})
        self.put(INDEXES[:1], 1, MISFILED)
        self.put(INDEXES[:1], 1, 2)
        self.decide(finding, 2)

    def withhold_present(self, finding: str) -> None:
        """A filing matches when its docket gets a rule."""
        self.put(INDEXES, 1, MISFILED)
        self.order(random.choice(({"through": 1}, {"forever": True})))
        self.decide(finding, 2)

    def decide(self, finding: str, revision: int) -> None:
        """An admin decides, which no late copy may undo. The next revision comes, in the docket or not."""
        self.look()
        self.run.settle(self.doc, finding)
        self.cite()
        self.send_late_copies()
        if random.random() < 0.5:
            self.lift()
        self.put(random.choice((INDEXES, INDEXES, INDEXES[:1])), revision, random.choice((0, MISFILED)))
        if random.random() < 0.7 and self.run.settle(self.doc, "public"):
            self.cite()
        self.send_late_copies()

    def put(self, indexes: tuple[str, ...], revision: int, draft: int) -> None:
        for index in random.sample(indexes, len(indexes)):
            self.send(index, Change(self.doc, revision, 0, draft))
        self.cite()

    def send(self, index: str, change: Change, is_copy: bool = False) -> None:
        run = self.run
        if (index, change) not in self.stamps:
            corrects = any((to, sent.put) == (index, change.put) for to, sent in self.stamps)
            self.stamps[index, change] = run.stamp(index) if self.is_stamped or corrects else {}
        stamp = self.stamps[index, change]
        body = {"ops": run.pool.ops(index, [change])} | stamp
        body |= {"wait": "searchable"} if random.random() < 0.3 else {}
        summary = {"changes": [change], "is_copy": is_copy, "waits": "wait" in body} | stamp
        if stamp and not self.is_stamped and not is_copy:
            # A retry of the draft has no stamp, and may land between this stamp and its batch.
            summary["may_lose"] = (index, change) not in self.lost
        record = run.write(index, body, summary)
        if summary.get("may_lose") and record["status"] == 200 and record["answer"].get("lost"):
            self.lost.add((index, change))
            self.stamps[index, change] = run.stamp(index)
            self.send(index, change)

    def send_late_copies(self) -> None:
        """As a proxy might, each with the stamp that it first had, if any."""
        for index, change in random.sample(list(self.stamps), 3):
            self.send(index, change, is_copy=True)
            self.run.read(index, [self.doc], {"session": self.run.saved}, after_copy=True)
        self.look()

    def order(self, extent: Json) -> None:
        """The rule may spell the docket with another dash."""
        spelled = docket(self.doc, MISFILED).replace("-", random.choice("--\N{EN DASH}"))
        body, act = {"filter": {"docket": [spelled]}} | extent, next(self.run.serial)
        while (record := self.run.insist("order", "POST", "/v1/seal-orders", body, act=act))["status"] == 200:
            if not record["answer"]["cursor"]:
                self.rule = act, record["answer"]["rule"]["id"]
                return
            body = body | {"cursor": record["answer"]["cursor"]}

    def lift(self) -> None:
        if self.rule:
            act, rule = self.rule
            self.run.insist("lift", "DELETE", f"/v1/seal-rules/{rule}", None, act=act)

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
