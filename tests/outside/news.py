"""Which documents a search with `since` must count as new, and which it may."""

import numpy as np
from corpus import Flags
from model import Batch, Model, State, joined, versions


def surely_new(model: Model, index: str, since: int, state: State) -> Flags:
    """Those whose version the index can't have had at `since`."""
    had = model.saved[index].through(since).plus(joined(model.unsure(index, since)))
    return np.asarray(state.versions > had.versions)


def possibly_new(model: Model, index: str, since: int, commit: int, state: State) -> Flags:
    def may_have_won(batch: Batch) -> bool:
        if batch.request.get("is_copy"):
            return False
        if not batch.in_doubt:
            return since < batch.commit <= commit
        # An unanswered attempt may land at any later time, but it loses to its own retry.
        return batch.after < commit and since < batch.commit

    return put_by(list(filter(may_have_won, model.batches[index])), state)


def possibly_released(model: Model, since: int, commit: int, state: State) -> Flags:
    """Those that an admin's decision between these keyword commits may have brought back."""
    flags = np.zeros(len(state.versions), bool)
    for it in model.settlements:
        earliest = model.seen["keyword"].highest_by(it.call.sent) + 1 if it.in_doubt else it.commit
        flags[it.doc] |= it.finding != "sealed" and since < it.commit and earliest <= commit
    return flags


def put_by(batches: list[Batch], state: State) -> Flags:
    """The documents of which one of the batches put the very version that the state has."""
    changes = joined(batches)
    docs = changes[:, 0]
    flags = np.zeros(len(state.versions), bool)
    flags[docs[versions(changes) == state.versions[docs]]] = True
    return flags
