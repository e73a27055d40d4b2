"""A writer's calls in the order in which they were made, and what has become of each op.

An exception such as Ctrl-C may come between any two steps. So no op is ever moved: it stays in its call's
place until one assignment gives it an outcome, and what is left to send is worked out anew from those.
"""

import threading
from collections import deque
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from itertools import takewhile
from numbers import Integral
from typing import Literal, NamedTuple

from ._errors import NotSaved, TidemarkError
from ._requests import Op, Put, copied
from ._results import WithheldPut
from ._stamps import Stamp, Start


@dataclass(eq=False)
class Place:
    """A call's place in line. Its ops stay there if the call ends early, and go with the next."""

    start: Start
    entries: list["Entry"] = field(default_factory=list)
    # Whether `entries` has had all the ops that the call was given.
    is_whole: bool = False
    # Whether this call or a later one has had its turn.
    is_due: bool = False
    stamp: Stamp | None = None
    # If the call is known to fail before it has had its turn.
    failure: TidemarkError | None = None
    # Whether the call has yet to end, if a later one has its turn first. Only async calls can start so.
    is_open: Callable[[], bool] = lambda: False
    # A blocking call holds this from before it lines up until it ends.
    running: threading.Lock = field(default_factory=threading.Lock)

    def fill(self, ops: Iterable[Op]) -> None:
        self.entries = []
        self.entries.extend(Entry(copied(op), self) for op in ops)
        self.is_whole = True

    def has_unsaved_puts(self) -> bool:
        return any(not entry.outcome and isinstance(entry.op, Put) for entry in self.entries)


@dataclass(eq=False, slots=True)
class Entry:
    op: Op
    place: Place
    outcome: Literal["saved", "lost"] | WithheldPut | None = None
    was_sent: bool = False


class Queued(NamedTuple):
    entry: Entry
    # The puts that are not sent, because this one replaces them.
    replaced: list[Entry]


class Line:
    """Any thread may join. Only the call whose turn it is may use the rest."""

    def __init__(self, now: Callable[[], Start]) -> None:
        self._now = now
        self._places: list[Place] = []
        # Whether a call may have had ops that the writer never got. No watermark may pass those.
        self.has_gap = False

    def new_place(self) -> Place:
        return Place(self._now())

    def join(
        self, place: Place, ops: Iterable[Op], before_reading: Callable[[], None] = lambda: None
    ) -> None:
        try:
            self._places.append(place)
            # A call that has ended by now has not seen this place, so the start must be after it.
            place.start = self._now()
            before_reading()
            place.fill(ops)
        except BaseException:
            # This must be over before another thread's call can have its turn.
            self.keep(place, ops)
            raise

    def keep(self, place: Place | None, ops: Iterable[Op]) -> None:
        """For a call that has raised, however far it got. An iterator can't be read a second time."""
        place = place or self.new_place()
        place.is_open = lambda: False
        if not (place.is_whole or place.is_due):
            if place not in self._places:
                self._places.append(place)
            if isinstance(ops, Collection):
                place.fill(ops)

    def before(self, place: Place) -> list[Place]:
        return list(takewhile(lambda other: other is not place, self._places.copy()))

    def begin_turn(self, own: Place) -> None:
        for place in [] if own.is_due else [*self.before(own), own]:
            self.has_gap |= not place.is_whole
            place.is_due = True

    def due(self) -> list[Place]:
        return list(takewhile(lambda place: place.is_due, self._places.copy()))

    def first_waiting(self) -> Place | None:
        return next((place for place in self._places.copy() if not place.is_due), None)

    def entries(self) -> list[Entry]:
        return [entry for place in self.due() for entry in place.entries]

    def queue(self) -> deque[Queued]:
        """What is left to send. Of one id's puts with one stamp, only the last of the highest revision goes.

        So the cuts between batches change nothing. One stamp can't order two batches, and a seal rule would
        act on an old revision that came alone.
        """
        queue: list[Queued | None] = []
        positions: dict[tuple[str, int], int] = {}
        for entry in self.entries():
            if entry.outcome:
                continue
            replaced: list[Entry] = []
            if is_sound_put(entry.op) and entry.place.stamp:
                key = entry.op.id, entry.place.stamp.commit
                rival = queue[positions[key]] if key in positions else None
                # One that may have landed goes again first, or this would lose to it on a tie.
                if rival and not (rival.entry.was_sent and rival.entry.op.revision == entry.op.revision):
                    replaced = rival.replaced
                    if rival.entry.op.revision > entry.op.revision:
                        replaced.append(entry)
                        continue
                    replaced.append(rival.entry)
                    queue[positions[key]] = None
                positions[key] = len(queue)
            queue.append(Queued(entry, replaced))
        return deque(filter(None, queue))

    def discard(self, own: Place) -> list[Op]:
        self.begin_turn(own)
        dropped = [entry.op for entry in self.entries() if not entry.outcome]
        # Even a call with no ops fails, since its watermark would pass those before it.
        for place in self.due() if dropped or self.has_gap else ():
            ops = [entry.op for entry in place.entries]
            place.failure = NotSaved("discard() took back ops that this call was to save", ops)
        for place in self.due():
            # The next call reports those that lost or were withheld.
            place.entries = [entry for entry in place.entries if entry.outcome not in (None, "saved")]
            place.is_whole = True
        self.has_gap = False
        self._drop_empty_places()
        return dropped

    def forget(self, is_over: Callable[[Entry], bool]) -> None:
        for place in self.due():
            place.entries = [entry for entry in place.entries if not is_over(entry)]
        self._drop_empty_places()

    def _drop_empty_places(self) -> None:
        # The last stays, since a blocking call that joins now must find it and wait.
        for place in self.due()[:-1]:
            if not place.entries:
                self._places.remove(place)


def is_sound_put(op: Op) -> bool:
    return isinstance(op, Put) and isinstance(op.id, str) and isinstance(op.revision, Integral)
