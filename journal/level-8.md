# Opening level 8

**Problem.** Several fixes change a message, a file or an answer, and 0.6.0 is the first release that must be left with no stop. So they need one new level, with level 7 still spoken.

**First, the evidence of 0.6.0.** No cluster of it was stored. Two are now: the plain one of `tests/stored`, and `tests/stored_level7`, which has rules, releases, patches, an erasure, holds, fifteen receipts, a followed backup and a seals file.
Its test compares what 0.6.0 recorded with this program at level 7, after `upgrade finish`, after a restart, after a restore and after an import of the seals.

**The row.** Every edit of `level.rs` rebuilds the whole workspace, so the formats that the planned fixes would touch were raised together: answers, batches, segments, manifests, Raft's files, the sequencer, the map, parcels and backups.
Words, texts and codebooks stay, since raising them makes every shard rebuild or retrain. Before the release, a format that ended up unchanged can be lowered again.

**What had to change.**

- `last_earlier_commit` rises with each level that changes answers, and walls used it to find the commits from before 0.6.0. Level 8's terms have a field for those. Where the field is absent, the old number stands in, which can only refuse more.
- A first attempt raised the sequencer's format without Raft's, and no log node started. An assertion names that.
- The simulation's operator ran the next program only, which no longer speaks the level of a node that has yet to join. It now stands for both programs' commands.
