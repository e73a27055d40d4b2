"""Each call's logic, free of I/O so that the blocking and the async client can share it.

A call is a generator. It yields a request to send or a number of seconds to wait, and is given the response,
or the error that came instead.
"""

import os
import random
import threading
import time
from collections.abc import Callable, Generator, Iterable, Mapping, Sequence
from datetime import datetime, timedelta
from functools import partial
from typing import Any, Literal, ParamSpec, TypeVar, Unpack, get_args
from urllib.parse import quote, urlencode

import httpx

from ._connections import Outcome
from ._errors import ApiError, NotSaved, TidemarkError, TooStale, Unreachable, Withheld
from ._landing import Landing
from ._requests import Op, Patch, Query, encode, encode_op, encode_patch, encode_write, may_have_puts, several
from ._results import Checked, Document, Held, Hold, Json, OpenedReceipt, Page, Saved, WithheldPut
from ._session import Commits, Index
from ._stamps import LATE_ANSWER_SECONDS, QUESTION_SECONDS, QUESTIONS, Stamp, Stamps, Start

P = ParamSpec("P")
T = TypeVar("T")
Call = Generator[httpx.Request | float, Outcome, T]
Wait = Literal["saved", "searchable"]

CONNECT_SECONDS = 2.0
ERASURE_POLL_SECONDS = 1.0
# Longer than a gateway takes over anything but a search: 10 s to save, and 30 s until searchable.
ANSWER_SECONDS = 45.0
SEARCH_GRACE_SECONDS = 1.0
# A gateway gives up on a read after 5 s, and lets a large one wait as long for its turn.
READ_SECONDS = 11.0
# A healthy gateway saves a write in a fraction of this. After it, another gateway is the better chance.
SAVE_SECONDS = 4.0
# A gateway's limit on the filings of one settlement.
SETTLED_AT_ONCE = 200
# Most opinions' texts then fit a gateway's limit, and few batches meet another writer's change.
PATCHED_AT_ONCE = 1000
FIRST_PAUSE_SECONDS = 0.05
LONGEST_PAUSE_SECONDS = 2.0


def path_part(text: str) -> str:
    # A dot is escaped too, or an id of ".." would be taken for a step up the path.
    return quote(text, safe="").replace(".", "%2E")


class Pauses:
    """The growing pauses between the attempts at one batch."""

    def __init__(self, patience: float, is_in_doubt: bool = False) -> None:
        self._give_up, self._next = time.monotonic() + patience, FIRST_PAUSE_SECONDS
        self.is_in_doubt = is_in_doubt
        """Whether an attempt may have been saved."""

    def after(self, error: TidemarkError) -> float:
        """The seconds to wait. It raises the error once the patience is over."""
        self.is_in_doubt |= _may_have_acted(error)
        if time.monotonic() >= self._give_up:
            raise error
        asked = error.retry_after if isinstance(error, ApiError) else None
        pause, self._next = max(asked or 0.0, self._next), min(2 * self._next, LONGEST_PAUSE_SECONDS)
        return pause * random.uniform(1.0, 1.5)

    def raise_if_in_doubt(self, error: TidemarkError) -> None:
        """A refusal says "not saved", which an earlier attempt may have made untrue."""
        if self.is_in_doubt and isinstance(error, ApiError) and error.status < 500:
            cause = str(error).replace("; nothing in the batch was saved", "")
            message = f"an attempt got no answer, and may have been saved. A later one was refused: {cause}"
            doubt = ApiError(503, error.args[1] | {"code": "unavailable", "message": message})
            doubt.transient = error.transient
            raise doubt from error


class Calls:
    """The gateways, the session, and one method for each route."""

    def __init__(
        self, urls: str | Sequence[str] | None, key: str | None, models: Mapping[Index, str] | None = None
    ) -> None:
        # An empty argument gets no default, which could send the key to another cluster.
        if urls is None:
            urls = os.environ.get("TIDEMARK_URL") or "http://127.0.0.1:7400"
        self._urls = [url.strip().rstrip("/") for url in (urls.split(",") if isinstance(urls, str) else urls)]
        if not self._urls or not all(url.startswith(("http://", "https://")) for url in self._urls):
            raise ValueError(f"a gateway's URL starts with http:// or https://, unlike in {urls!r}")
        random.shuffle(self._urls)
        key = (os.environ.get("TIDEMARK_KEY", "") if key is None else key).strip()
        # The error for a bad header would show it.
        if not (key.isascii() and key.isprintable()):
            raise ValueError("the key has a line break or another character that no API key has")
        self._headers = {"Content-Type": "application/json"} | (
            {"Authorization": f"Bearer {key}"} if key else {}
        )
        self._models = models
        self._lock = threading.Lock()
        self._landings: dict[Index, Landing] = {index: Landing() for index in get_args(Index)}
        self._stamps: dict[Index, Stamps] = {index: Stamps() for index in get_args(Index)}
        self.session = Commits()
        self._passed_over: set[tuple[Index, int]] = set()
        """Commits that the session has jumped past, and that the cluster may have lost."""

    def advance(self, session: Commits | str) -> None:
        other = Commits.parse(session) if isinstance(session, str) else session
        with self._lock:
            self._passed_over.update(self.session.before_a_jump(other))
            self.session = self.session.merge(other)

    def _give_up(self, session: Commits) -> None:
        """Starts a new session, unless another call has."""
        with self._lock:
            if self.session == session:
                self.session = Commits()
                self._passed_over.clear()

    def send(
        self,
        method: str,
        path: str,
        body: bytes = b"",
        *,
        seconds: float = ANSWER_SECONDS,
        reads: bool = False,
        writes: bool = False,
        repeatable: bool = True,
    ) -> Call[Json]:
        def attempt(url: str, limit: float) -> Call[Json]:
            return self._ask(url, method, path, body, limit)

        seconds_if_others = READ_SECONDS if reads or method == "GET" else seconds
        return self._fail_over(
            attempt, seconds, seconds_if_others, repeatable=repeatable, is_write=writes or method == "DELETE"
        )

    def _change(self, index: Index, method: str, path: str, body: Json | None = None) -> Call[Json]:
        """For a call whose late copy could undo or cover what the caller does next. `index` saves it."""

        def attempt(url: str, seconds: float) -> Call[Json]:
            def send(terms: Json) -> Call[Json]:
                if method == "DELETE":
                    return self._ask(url, method, f"{path}?{urlencode(terms)}", b"", seconds)
                return self._ask(url, method, path, encode((body or {}) | terms), seconds)

            # A gateway takes a call for a late copy if its session is older than a change that it would undo.
            yield from self._save(url, index, [], {}, seconds)
            return (yield from self._in_order(url, index, send, seconds))

        try:
            return (yield from self._fail_over(attempt, ANSWER_SECONDS, SAVE_SECONDS, is_write=True))
        except TidemarkError as failure:
            # The caller may go on with another client, which knows nothing of these attempts.
            if self._landings[index].is_in_doubt():
                try:
                    yield from self._fail_over(
                        lambda url, seconds: self._settle(url, index, seconds), ANSWER_SECONDS, SAVE_SECONDS
                    )
                except TidemarkError as error:
                    if _is_lost_session(error) or _is_lost_session(failure):
                        raise _lost_in_doubt(error if _is_lost_session(error) else failure) from failure
                    raise Unreachable(f"the call may have taken effect, or may yet ({failure})") from failure
            raise

    def _fail_over(
        self,
        attempt: Callable[[str, float], Call[T]],
        seconds: float,
        seconds_if_others: float,
        *,
        repeatable: bool = True,
        is_write: bool = False,
    ) -> Call[T]:
        """Tries each gateway once. One that fails goes to the back of the line."""
        errors: list[TidemarkError] = []
        urls = self._urls
        for place, url in enumerate(urls, 1):
            try:
                return (yield from attempt(url, seconds_if_others if place < len(urls) else seconds))
            except TidemarkError as error:
                if isinstance(error, ApiError) and (error.code != "unavailable" or error.unknown_session):
                    # A refusal says "not saved", which an earlier attempt may have made untrue.
                    if not is_write or all(map(_never_left, errors)):
                        raise
                    if error.unknown_session:
                        raise _lost_in_doubt(error) from errors[-1]
                    break
                errors.append(error)
                self._urls = sorted(self._urls, key=url.__eq__)
                if not (repeatable or _never_left(error)):
                    break
        raise errors[-1]

    def _ask(self, url: str, method: str, path: str, body: bytes, seconds: float) -> Call[Json]:
        for index, commit in sorted(self._passed_over):
            yield from self._check_kept(url, index, commit, path, seconds)
        return (yield from self._exchange(url, method, path, body, seconds))

    def _check_kept(self, url: str, index: Index, commit: int, path: str, seconds: float) -> Call[None]:
        """Raises if the commit is lost. It needs no more rights or nodes than the call to `path`."""
        check: Json = {"session": str(Commits(**{index: commit}))}
        if path == f"/v1/indexes/{index}/write":
            check["ops"] = []
        elif (
            path in ("/v1/search", "/v1/check") or path.endswith("/read") or path.startswith("/v1/documents/")
        ):
            path, check["ids"] = f"/v1/indexes/{index}/read", []
        else:
            return
        try:
            yield from self._exchange(url, "POST", path, encode(check), seconds)
        except ApiError as error:
            if error.transient:
                raise
            self._passed_over.discard((index, commit))
            if error.unknown_session:
                raise
        self._passed_over.discard((index, commit))

    def _exchange(self, url: str, method: str, path: str, body: bytes, seconds: float) -> Call[Json]:
        timeout = httpx.Timeout(seconds, connect=CONNECT_SECONDS).as_dict()
        session = self.session
        outcome = yield httpx.Request(
            method, url + path, content=body, headers=self._headers, extensions={"timeout": timeout}
        )
        if not (isinstance(outcome, httpx.Response) and outcome.is_success):
            error = _error(url, outcome)
            if _is_lost_session(error):
                self._give_up(session)
            raise error from (outcome if isinstance(outcome, Exception) else None)
        try:
            answer: Json = outcome.json() if outcome.content else {}
        except ValueError:
            raise _error(url, outcome) from None
        if "session" in answer:
            self.advance(answer["session"])
        return answer

    def search(self, text: str | None = None, **query: Unpack[Query]) -> Call[Page]:
        # Naming old commits is a choice to look back, which the session would forbid.
        session = None if query.get("at") or query.get("cursor") else str(self.session)
        seconds = (query.get("timeout_ms") or 2000) / 1000 + SEARCH_GRACE_SECONDS
        body = encode({"text": text, "session": session, "models": self._models, **query})
        return Page.from_json((yield from self.send("POST", "/v1/search", body, seconds=seconds)))

    def check_brief(
        self,
        text: str,
        *,
        receipt: bool = False,
        at: Commits | None = None,
        max_staleness_ms: int | None = None,
        timeout_ms: int = 20_000,
    ) -> Call[Checked]:
        """Tests a draft's case citations, with their names, quotations and pages, at one set of commits."""
        options = {
            "receipt": receipt,
            "at": at,
            "max_staleness_ms": max_staleness_ms,
            "timeout_ms": timeout_ms,
        }
        body = encode({"text": text, "session": None if at else str(self.session), **options})
        seconds = timeout_ms / 1000 + SEARCH_GRACE_SECONDS
        return Checked.from_json((yield from self.send("POST", "/v1/check", body, seconds=seconds)))

    def open_receipt(self, receipt: str) -> Call[OpenedReceipt]:
        """The answer that a search or a check with `receipt=True` gave, less what has been sealed."""
        answer = yield from self.send("POST", "/v1/receipts/open", encode({"receipt": receipt}), reads=True)
        return OpenedReceipt.from_json(answer)

    def write(self, index: Index, ops: Iterable[Op], *, wait: Wait = "saved") -> Call[Saved]:
        """One batch, which lands whole or not at all. `writer` takes any number of ops, and retries."""
        stamp = (yield from self.take_stamp(index, self.start(index))).commit if may_have_puts(ops) else None
        encoded = [encode_op(op) for op in ops]
        saved = yield from self.write_encoded(index, encoded, stamp=stamp, first_stamp=stamp, wait=wait)
        if saved.withheld:
            raise Withheld(list(saved.withheld))
        return saved

    def patch(self, patches: Iterable[Patch], *, patience: float = 300.0) -> Call[None]:
        """Saves any number of patches, each filing's in order. After an error, earlier batches stay saved.

        A filing whose patches would replace a field that is changed meanwhile is left as it is. The call
        saves all others, and then raises `NotSaved`.
        """
        first_stamp = yield from self._stamp_for_patches(patience)
        # One stamp can't order two batches, so a filing's patches share one.
        by_id: dict[str, list[tuple[Patch, bytes]]] = {}
        for patch in patches:
            by_id.setdefault(patch.id, []).append((patch, encode_patch(patch)))
        filings, start, size, most = list(by_id.values()), 0, PATCHED_AT_ONCE, PATCHED_AT_ONCE
        withheld: list[WithheldPut] = []
        lost: list[str] = []
        # The filings before this one were in a batch that may have been saved.
        doubted_until = 0
        while batch := filings[start : start + size]:
            ops = [op for filing in batch for _, op in filing]
            pauses = Pauses(patience, start < doubted_until)
            try:
                saved = yield from self._patch_batch(ops, first_stamp, pauses, len(batch) > 1)
            except TidemarkError as error:
                is_too_large = isinstance(error, ApiError) and error.status == 413
                if len(batch) == 1 or not (is_too_large or _needs_stamp(error)):
                    error.add_note(f"the first {start} filings are dealt with, and ops[0] is of the next")
                    pauses.raise_if_in_doubt(error)
                    raise
                doubted_until = max(doubted_until, start + len(batch) * pauses.is_in_doubt)
                size = len(batch) // 2
                most = size if is_too_large else most
                continue
            withheld += saved.withheld
            lost += saved.lost
            start, size = start + len(batch), min(2 * size, most)
        if lost:
            raise NotSaved(
                f"these patches have lost to a change that came after the call began: {lost[:10]}, "
                f"{len(lost)} filings in all. All else is saved. Send them again if they are still wanted",
                [patch for id in lost for patch, _ in by_id[id]],
            ) from (Withheld(withheld) if withheld else None)
        if withheld:
            raise Withheld(withheld)

    def _stamp_for_patches(self, patience: float) -> Call[int]:
        start, pauses = self.start("keyword"), Pauses(patience)
        while True:
            try:
                return (yield from self.take_stamp("keyword", start)).commit
            except TidemarkError as error:
                if not error.transient:
                    raise
                start = start._replace(is_late=True)
                yield pauses.after(error)

    def _patch_batch(
        self, batch: list[bytes], first_stamp: int, pauses: Pauses, can_split: bool
    ) -> Call[Saved]:
        """Takes a new stamp when another writer has come between. The first still guards the fields.

        A large batch may never find a quiet moment, so one that can be split takes only one new stamp.
        """
        stamps, is_overtaken = {"stamp": first_stamp}, False
        while True:
            try:
                if is_overtaken:
                    stamp = (yield from self.take_stamp("keyword", self.start("keyword"))).commit
                    stamps, is_overtaken = {"stamp": stamp, "first_stamp": first_stamp}, False
                return (yield from self.write_encoded("keyword", batch, **stamps))
            except TidemarkError as error:
                if _needs_stamp(error) and not (can_split and "first_stamp" in stamps):
                    is_overtaken = True
                elif not error.transient:
                    raise
                yield pauses.after(error)

    def start(self, index: Index) -> Start:
        return Start(time.monotonic(), getattr(self.session, index))

    def take_stamp(self, index: Index, start: Start) -> Call[Stamp]:
        stamps = self._stamps[index]
        while (stamp := stamps.for_call(start)) is None:
            if pause := stamps.pause_before_empty_write(start.time):
                yield pause
            else:
                yield from self.write_encoded(index, [])
        if not stamp.may_be_low:
            return stamp
        told = yield from self._ask_for_stamp(index, start)
        return stamp._replace(commit=start.later(stamp.commit, min(told, getattr(self.session, index))))

    def _ask_for_stamp(self, index: Index, start: Start) -> Call[int]:
        """A commit that had been made when the call began, or 0. No gateway of 0.6.0 can tell.

        A gateway counts from when the question reaches it. So after a late answer, as on a slow link, the
        next question asks for an earlier moment, and may take that much longer.
        """
        commit, allowance = 0, 0.0
        for _ in range(QUESTIONS):
            asked = time.monotonic()
            path = f"/v1/indexes/{index}/stamp?ms_ago={round((asked - start.time + allowance) * 1000)}"
            try:
                told: int = (
                    yield from self._fail_over(partial(self._get, path), QUESTION_SECONDS, QUESTION_SECONDS)
                )["stamp"]
            except TidemarkError:
                continue
            if (delay := time.monotonic() - asked - allowance) <= LATE_ANSWER_SECONDS:
                return max(commit, told)
            commit = max(commit, told and start.counted_back(told, delay))
            allowance += delay - LATE_ANSWER_SECONDS / 2
        return commit

    def _get(self, path: str, url: str, seconds: float) -> Call[Json]:
        return self._ask(url, "GET", path, b"", seconds)

    def write_encoded(self, index: Index, ops: list[bytes], **options: Any) -> Call[Saved]:
        """A late copy of deletes or of stamped puts does no harm, so only a watermark needs a last commit."""

        def attempt(url: str, seconds: float) -> Call[Saved]:
            def save(terms: Json) -> Call[Saved]:
                return self._save(url, index, ops, options | terms, seconds)

            return self._in_order(url, index, save, seconds) if "complete_through" in options else save({})

        patience = ANSWER_SECONDS if options.get("wait") == "searchable" else SAVE_SECONDS
        return self._fail_over(attempt, ANSWER_SECONDS, patience, is_write=True)

    def _save(self, url: str, index: Index, ops: list[bytes], options: Json, seconds: float) -> Call[Saved]:
        # The answer moves the session on, so this is the last chance to learn that its commit was lost.
        session = str(Commits(**{index: getattr(self.session, index)}))
        body = encode_write(ops, {"models": self._models, "session": session, **options})
        sent = time.monotonic()
        try:
            answer = yield from self._ask(url, "POST", f"/v1/indexes/{index}/write", body, seconds)
        except ApiError as error:
            if error.unknown_session:
                self._landings[index].forget()
            raise
        saved = Saved.from_json(answer)
        self._landings[index].note_commit(saved.commit)
        self._stamps[index].note_saved(saved.commit, sent)
        return saved

    def _settle(self, url: str, index: Index, seconds: float) -> Call[None]:
        """Returns once no earlier attempt can land, and the newest commit is known."""
        landing = self._landings[index]
        # An empty write tells the newest commit, and makes an idle index commit sooner.
        while landing.is_in_doubt() or not landing.is_recent():
            known = landing.newest
            # Only another cluster gives an earlier commit. It refuses the next session, and says why.
            if (yield from self._save(url, index, [], {}, seconds)).commit < known:
                break

    def _in_order(self, url: str, index: Index, send: Callable[[Json], Call[T]], seconds: float) -> Call[T]:
        """Sends a change once no earlier attempt can land, whether of this change or of another."""
        doubts: list[ApiError] = []
        try:
            return (yield from self._repeat_if_late(url, index, send, seconds, doubts))
        except TidemarkError as error:
            # This one says "not saved", which an earlier attempt may have made untrue.
            if doubts and not _may_have_acted(error):
                raise (_lost_in_doubt(error) if _is_lost_session(error) else doubts[-1]) from error
            raise

    def _repeat_if_late(
        self, url: str, index: Index, send: Callable[[Json], Call[T]], seconds: float, doubts: list[ApiError]
    ) -> Call[T]:
        """Adds to `doubts` each error after which the change may have been saved."""
        landing, give_up = self._landings[index], time.monotonic() + ANSWER_SECONDS
        while True:
            yield from self._settle(url, index, seconds)
            newest, land_within = landing.newest, landing.land_within()
            terms = {"session": str(Commits(**{index: newest})), "land_within": land_within}
            try:
                return (yield from send(terms))
            # This also covers a call that is cancelled or interrupted.
            except BaseException as error:
                if _is_lost_session(error):
                    landing.forget()
                if not _may_have_acted(error):
                    raise
                landing.note_unanswered(newest + land_within)
                if not isinstance(error, ApiError):
                    raise
                doubts.append(error)
                # Over a slow link, the change may have arrived after its last commit.
                yield from self._save(url, index, [], {}, seconds)
                if landing.newest <= newest + land_within:
                    raise
                landing.widen(land_within)
                if time.monotonic() >= give_up:
                    raise

    def read(self, index: Index, ids: Iterable[str], *, at: int | None = None) -> Call[list[Held]]:
        session = str(self.session) if at is None else None
        body = encode({"ids": several("ids", ids), "at": at, "session": session})
        answer = yield from self.send("POST", f"/v1/indexes/{index}/read", body, reads=True)
        return [Held.from_json(held) for held in answer["documents"]]

    def document(self, id: str) -> Call[Document | None]:
        """`None` if it is unknown, sealed, or not yet in all three indexes."""
        try:
            answer = yield from self.send("GET", f"/v1/documents/{path_part(id)}?session={self.session}")
        except ApiError as error:
            if error.code == "not_found":
                return None
            raise
        return Document.from_json(answer)

    def missing(self, index: Index, *, limit: int = 1000) -> Call[dict[str, datetime]]:
        """The oldest ids that another index holds and this one lacks, each with since when."""
        found: list[Json] = []
        after = ""
        while len(found) < limit:
            page = yield from self.send("GET", f"/v1/indexes/{index}/missing?session={self.session}{after}")
            found += page["documents"]
            if page["cursor"] is None:
                break
            after = f"&cursor={path_part(page['cursor'])}"
        return {document["id"]: datetime.fromisoformat(document["since"]) for document in found[:limit]}

    def changes(self, since: int = 0, *, cursor: str | None = None) -> Call[Json]:
        """A page of the filings that the keyword index has changed since that commit, as the API gives it."""
        body = encode({"since": since, "cursor": cursor})
        return self.send("POST", "/v1/indexes/keyword/changes", body)

    def waive(self, index: Index, reason: str, *, through: datetime | None = None) -> Call[datetime]:
        """Stops what the index has lacked since `through` (by default now) or earlier from counting."""
        body = {"reason": reason, "through": through}
        answer = yield from self._change(index, "POST", f"/v1/indexes/{index}/waiver", body)
        return datetime.fromisoformat(answer["waived_through"])

    def lift_waiver(self, index: Index) -> Call[None]:
        yield from self._change(index, "DELETE", f"/v1/indexes/{index}/waiver")

    def hold(self, label: str, lasts: timedelta, *, at: Commits | None = None) -> Call[Hold]:
        session = str(self.session) if at is None else None
        body = encode(
            {"label": label, "ttl_seconds": int(lasts.total_seconds()), "at": at, "session": session}
        )
        return Hold.from_json((yield from self.send("POST", "/v1/holds", body, repeatable=False)))

    def holds(self) -> Call[list[Hold]]:
        return [Hold.from_json(hold) for hold in (yield from self.send("GET", "/v1/holds"))["holds"]]

    def end_hold(self, id: str) -> Call[None]:
        yield from self.send("DELETE", f"/v1/holds/{path_part(id)}")

    def seal(self, filter: Mapping[str, Any], *, through: int | Literal["forever"]) -> Call[list[Json]]:
        """Makes a rule that withholds what `filter` matches, now or later, and returns once that is hidden.

        It destroys nothing, and stands until it is lifted. The result has the `id` and `revision` of each
        match so far. A filing whose revision is above `through` is still shown.
        """
        order: Json = {"filter": filter} | (
            {"forever": True} if through == "forever" else {"through": through}
        )
        answer = yield from self._change("keyword", "POST", "/v1/seal-orders", order)
        documents: list[Json] = []
        while answer["cursor"] is not None:
            body = encode(order | {"cursor": answer["cursor"]})
            answer = yield from self.send("POST", "/v1/seal-orders", body)
            documents += answer["documents"]
        return documents

    def seal_rules(self) -> Call[list[Json]]:
        """Each rule's `id`, `filter`, `created`, `swept` and any `through`, oldest first."""
        return list((yield from self.send("GET", "/v1/seal-rules"))["rules"])

    def old_seals(self) -> Call[list[Json]]:
        """The seals by filter that had ended before 0.6.0. Each withholds puts until its `id` is lifted."""
        return list((yield from self.send("GET", "/v1/seal-rules")).get("old_seals", []))

    def lift_seal_rule(self, id: str) -> Call[None]:
        """Ends a rule or an old seal. What it has withheld stays withheld."""
        yield from self._change("keyword", "DELETE", f"/v1/seal-rules/{path_part(id)}")

    def withheld(self) -> Call[list[Json]]:
        """The filings that are withheld until an admin settles them, each with its `id` and `doubts`."""
        filings: list[Json] = []
        after = ""
        while True:
            page = yield from self.send("GET", f"/v1/doubts{after}")
            filings += page["filings"]
            if page["cursor"] is None:
                return filings
            after = f"?cursor={path_part(page['cursor'])}"

    def settle(
        self, filings: Iterable[Json], finding: Literal["public", "sealed"], *, whole: bool = False
    ) -> Call[None]:
        """Settles filings as `withheld` listed them.

        "public" shows the listed revision and later ones, or with `whole` all that is not sealed. "sealed"
        seals the listed revision and earlier ones for good. It leaves a filing that has changed since, or
        that `needs_revision`, and then raises.
        """
        filings = list(filings)
        changed: set[str] = set()
        refused: set[str] = set()
        for start in range(0, len(filings), SETTLED_AT_ONCE):
            looks = [filing["look"] for filing in filings[start : start + SETTLED_AT_ONCE]]
            body = encode({"finding": finding, "whole": whole, "looks": looks})
            answer = yield from self.send("POST", "/v1/doubts/settle", body, writes=True)
            changed.update(answer["changed"])
            refused.update(answer["refused"])
        failures = [
            f"{cause}, and are not settled: {[it['id'] or it['key'] for it in filings if it['key'] in keys]}"
            for cause, keys in [
                ("these have changed since they were listed", changed - refused),
                ("these need a text under a higher revision, or `whole`", refused),
            ]
            if keys
        ]
        if failures:
            error = TidemarkError("; ".join(failures))
            error.transient = False
            raise error

    def holds_to_erase(self) -> Call[list[Hold]]:
        """The holds that `erase` would end, because they keep sealed content."""
        return [Hold.from_json(hold) for hold in (yield from self.send("GET", "/v1/erasures/holds"))["holds"]]

    def erase(
        self, *, wait: bool = False, timeout: timedelta | None = None, keep_withheld: bool = False
    ) -> Call[Json]:
        """Begins to remove all that is sealed from every node's files, and ends the holds that keep any.

        With `wait`, returns once every node that is up has done so. The result names those that are away.
        No erasure removes a withheld filing, so a wait raises if any is stored, unless `keep_withheld`.
        """
        erasure = yield from self._change("keyword", "POST", "/v1/erasures")
        return (yield from self._await_erasure(erasure, timeout, keep_withheld)) if wait else erasure

    def erasure(
        self, *, wait: bool = False, timeout: timedelta | None = None, keep_withheld: bool = False
    ) -> Call[Json]:
        """The latest erasure, with each node's state. A wait past `timeout` raises; the erasure goes on."""
        erasure = yield from self.send("GET", "/v1/erasures/latest")
        return (yield from self._await_erasure(erasure, timeout, keep_withheld)) if wait else erasure

    def _await_erasure(self, erasure: Json, timeout: timedelta | None, keep_withheld: bool) -> Call[Json]:
        began, awaited, most_withheld = time.monotonic(), erasure["number"], erasure
        while not _is_erased(erasure):
            if erasure["phase"] == "finished" and erasure.get("doubted_holds"):
                ids = [hold["id"] for hold in erasure["doubted_holds"]]
                raise TidemarkError(
                    "all is erased but an earlier version's dense codebook, which may have a sealed vector. "
                    f"To erase that too, release these holds, and erase again: {ids}"
                )
            if timeout is not None and time.monotonic() - began >= timeout.total_seconds():
                unfinished = [node for node in erasure["nodes"] if node["state"] != "erased"]
                raise TimeoutError(f"the erasure is still {erasure['phase']}: {unfinished}")
            yield ERASURE_POLL_SECONDS
            latest = yield from self.send("GET", "/v1/erasures/latest")
            is_same = (latest["number"], latest["began"]) == (erasure["number"], erasure["began"])
            if not is_same and latest["number"] <= erasure["number"]:
                raise TidemarkError(f"a forced recovery has lost erasure {erasure['number']}; erase again")
            erasure = _first_result(latest, awaited)
            # A shard of 0.6.0 soon stops counting a replaced draft, though a file may keep it.
            most_withheld = max(erasure, most_withheld, key=lambda it: it["withheld"] or 0)
        if most_withheld["withheld"] and not keep_withheld:
            raise TidemarkError(
                f"what was sealed is erased, but {most_withheld['withheld']} withheld filings are stored. "
                f"Seal them and erase again, or pass `keep_withheld=True`: {most_withheld['withheld_ids']}"
            )
        if erasure["withheld"] is None and not keep_withheld:
            raise TidemarkError(
                "the erasure has finished, but a partition without a ready replica may store withheld filings"
            )
        return erasure

    def remove_writer(self, index: Index, name: str) -> Call[None]:
        """Stops counting the watermark of a writer that has stopped for good."""
        yield from self._change(index, "DELETE", f"/v1/indexes/{index}/writers/{path_part(name)}")

    def field_roles(self) -> Call[Json]:
        """The `searchable` fields, and those that have a case's `title`, `citation` and `date`."""
        return self.send("GET", "/v1/fields")

    def change_field_roles(
        self,
        *,
        searchable: Sequence[str] | None = None,
        title: str | None = None,
        citation: str | None = None,
        date: str | None = None,
    ) -> Call[Json]:
        """Gives these roles to other fields, and returns all the roles. It needs an admin's key."""
        roles = {"searchable": searchable, "title": title, "citation": citation, "date": date}
        return self._change("keyword", "POST", "/v1/fields", roles)

    def status(self) -> Call[Json]:
        return self.send("GET", "/v1/status")


def _is_erased(erasure: Json) -> bool:
    is_finished: bool = erasure["phase"] == "finished"
    return is_finished and all(node["state"] in ("erased", "away") for node in erasure["nodes"])


def _first_result(latest: Json, awaited: int) -> Json:
    """Frequent calls keep the latest erasure unfinished for ever, but the one before it may do."""
    previous: Json | None = latest.get("previous")
    if previous and previous["number"] >= awaited and (_is_erased(previous) or previous["doubted_holds"]):
        return previous
    return latest


def _never_left(error: BaseException) -> bool:
    return isinstance(error.__cause__, httpx.ConnectError | httpx.ConnectTimeout)


def _needs_stamp(error: TidemarkError) -> bool:
    return isinstance(error, ApiError) and error.code == "needs_stamp"


def _may_have_acted(error: BaseException) -> bool:
    return not (_never_left(error) or (isinstance(error, ApiError) and error.status < 500))


def _is_lost_session(error: BaseException) -> bool:
    """Such an error comes only once, so no other may be raised in its place."""
    return isinstance(error, ApiError) and error.unknown_session


def _lost_in_doubt(lost_session: BaseException) -> ApiError:
    """Tells of a lost session without saying that the call saved nothing."""
    message = f"the call may have taken effect, and its session is lost: {lost_session}"
    return ApiError(503, {"code": "unavailable", "message": message, "unknown_session": True})


def _error(url: str, outcome: Outcome) -> TidemarkError:
    if not isinstance(outcome, httpx.Response):
        return Unreachable(f"no answer from {url}: {outcome!r}")
    try:
        error = outcome.json()["error"]
        kind = TooStale if error["code"] == "too_stale" else ApiError
        pause = outcome.headers.get("Retry-After")
        return kind(outcome.status_code, error, float(pause) if pause else None)
    except (ValueError, KeyError, TypeError):
        if outcome.status_code == 413:
            message = f"the request is too large for a proxy in front of {url}"
            return ApiError(413, {"code": "too_large", "message": message})
        return Unreachable(f"{url} answered {outcome.status_code}, but not as a Tidemark gateway does")
