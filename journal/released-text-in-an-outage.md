# A released text is listed as withheld while its shards are down

It stays open. The text stays shown, and the answer also lists it in `unchecked`. `tests/bugs/open/released_text_is_listed_as_withheld.py` shows it.

## Why
A gateway tests each text against the rules, and learns from the shards whether an admin has released that very text. Only the shards keep releases. So while they are down, a released text and a new match look the same.

## What was tried
[The patch](released-text-in-an-outage.patch) lists an unchecked put only in `unchecked`. The script then passes, but `a_match_is_withheld_and_its_batch_is_saved_while_its_shard_is_down` fails: the writer of a new match is no longer told that it is withheld, and Python's `write` no longer raises. That is promised, and it is the common case, so the patch is worse than the bug.

## What else was considered
| Option | Why not |
| --- | --- |
| Refuse such a batch until the shards answer | Writes must go on while shards are down |
| A gateway remembers the releases that it has seen | Another gateway, or a restarted one, would answer as now |
| The keyword sequencer keeps a hash of each release | It would work for releases from level 8 on. But its state and every snapshot would grow with each release, for good |
