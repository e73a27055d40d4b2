"""Which texts count in BM25's statistics: those of the commit that are neither withheld then nor walled.

A history does not say in which commit a sweep withheld a filing. So a few texts may be in doubt, and
each score is then a range.
"""

import numpy as np
import walled
from corpus import Flags, Json, Pool
from model import State
from seals import Withholdings


def counted(
    pool: Pool, withholdings: Withholdings, record: Json, keyword: State, made_after: float
) -> tuple[Flags, Flags]:
    """The documents that surely count, and those that may. The keyword commit was made after `made_after`."""
    commit, seen = record["answer"]["stages"]["keyword"]["commit"], withholdings.model.seen["keyword"]
    possible = keyword.held > 0
    if walled.is_walled(record):
        places = pool.place(np.arange(len(possible)), keyword.versions)
        possible &= walled.passing(pool, record["key"], places)
    sure = possible.copy()
    for it in withholdings.all:
        release = it.release
        if keyword.held[it.doc] > it.through or (release and release.commit <= commit):
            continue
        if it.began.sent < seen.first_seen(commit):
            sure[it.doc] = False
        may_be_released = release and release.in_doubt and commit > seen.highest_by(release.call.sent)
        if it.began.acknowledged < made_after and not may_be_released:
            possible[it.doc] = False
    return sure, possible
