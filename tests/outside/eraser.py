"""The admin who erases. An erasure commits deletes that no client sent, so reads must find their commits."""

import itertools
import time
from bisect import bisect_left

from corpus import INDEXES, Json, number
from run import Run, numbers

READ_IDS = 1000
LAND_WITHIN = 100
# More commits than an index makes between two that the writers are told of.
JUMP = 100_000


class Eraser:
    def __init__(self, run: Run, pause: float) -> None:
        self.run, self.pause = run, pause

    def work(self) -> None:
        while not self.run.stop.wait(self.pause):
            self.erase()

    def erase(self) -> None:
        """Begins an erasure and follows it to its end. An unanswered attempt may begin another later."""
        run, traced = self.run, None
        with run.lock:
            since, known = numbers(run.saved), {index: dict(run.newest[index]) for index in INDEXES}
        record = self.begin()
        while record["status"] == 200:
            erasure = record["answer"]
            if erasure["phase"] != "deleting" and erasure["number"] != traced:
                traced = erasure["number"]
                for index in INDEXES:
                    since[index] = self.trace(index, since[index], self.suspects(known[index]))
            if erasure["phase"] == "finished" or time.monotonic() > run.give_up:
                return
            time.sleep(0.5)
            record = run.insist("erasure", "GET", "/v1/erasures/latest", None)

    def begin(self) -> Json:
        """An erasure that would end a hold needs `land_within`, and so each attempt needs a new session."""
        run, batch = self.run, next(self.run.serial)
        while True:
            commit = run.stamp("keyword").get("stamp", 0)
            bound = {"session": f"{commit}.0.0", "land_within": LAND_WITHIN}
            record = run.client.call("erase", "POST", "/v1/erasures", bound, batch=batch)
            if record["status"] == 200 or time.monotonic() > run.give_up:
                return record
            time.sleep(0.2)

    def suspects(self, known: dict[int, tuple[int, int]]) -> list[int]:
        """The documents of which an index may have held a sealed revision, given its last put and delete."""
        sealed = ((doc, *known.get(doc, (0, 0)), seal) for doc, seal in dict(self.run.source.sealed).items())
        return [doc for doc, put, delete, seal in sealed if put <= seal and delete < seal]

    def trace(self, index: str, since: int, docs: list[int]) -> int:
        """Reads the documents at each commit after `since` with a delete that no acknowledgement explains."""
        run = self.run
        marker = run.insist("admin", "POST", f"/v1/indexes/{index}/write", {"ops": []})
        if marker["status"] != 200:
            return since
        last = int(marker["answer"]["commit"])
        unexplained = {
            doc: revision
            for doc, revision in self.deletes(index, docs, last).items()
            if revision and run.delete_commits.get((index, doc, revision), last + 1) > last
        }
        commits = self.commits(index, since, last) if unexplained else []
        while unexplained:
            doc, revision = unexplained.popitem()

            def has_it(commit: int, doc: int = doc, revision: int = revision) -> bool:
                return self.deletes(index, [doc], commit).get(doc, 0) >= revision

            place = bisect_left(commits, True, lo=1, hi=len(commits) - 1, key=has_it)
            previous, commit = commits[place - 1 : place + 1]
            before = self.deletes(index, docs, previous)
            # If the commit before has expired, the deletes may have come at any commit since.
            after = self.deletes(index, docs, commit, spread_after=previous if before else since)
            for doc, revision in after.items():
                if before.get(doc, 0) < revision:
                    run.delete_commits[index, doc, revision] = commit
                    if unexplained.get(doc) == revision:
                        del unexplained[doc]
        return last

    def commits(self, index: str, first: int, last: int) -> list[int]:
        """Every commit from `first` to `last`. A restart of the log skips numbers, which then get 410."""
        with self.run.lock:
            known = sorted({first, last} | {c for c in self.run.commits[index] if first < c < last})

        def exists(commit: int) -> bool:
            return bool(self.deletes(index, [0], commit))

        commits = [first]
        for low, high in itertools.pairwise(known):
            if high - low > 2 * JUMP:
                above = range(low + 1, low + JUMP)
                commits += above[: bisect_left(above, True, key=lambda commit: not exists(commit))]
                below = range(high - JUMP, high)
                commits += below[bisect_left(below, True, key=exists) :]
            else:
                commits += range(low + 1, high)
            commits.append(high)
        return commits

    def deletes(self, index: str, docs: list[int], commit: int, **notes: Json) -> dict[int, int]:
        """Each document's highest deleted revision at the commit, or nothing if that has expired."""
        rows = []
        for first in range(0, len(docs), READ_IDS):
            while True:
                record = self.run.read(index, docs[first : first + READ_IDS], {"at": commit}, **notes)
                if record["status"] == 200:
                    break
                if record["status"] == 410 or time.monotonic() > self.run.give_up:
                    return {}
                time.sleep(0.2)
            rows += record["answer"]["documents"]
        return {number(id_): deleted for id_, _, deleted, _ in rows}
