# One level, and one migration

## The problem

A hold lasts up to ten years, and promised the same answer. So each release kept every earlier misreading: six generations of word rules, three grammars
for queries, two ways to page passages, three forms of cursor and seven dense rules. Age was told in five ways. [Several](bugs/hold-read-in-a-new-way.md)
[bugs](bugs/hold-of-0.2.0-has-no-warning.md) came from the imitation itself, and it never was exact: old holds already had the warning `may_differ`.
Fixing `§ 10(a)` would have taken a seventh generation beside the six.

A receipt contains its answer, so it needs no imitation. Now a hold keeps filings, and a receipt keeps the answer.

## How old rows get new words

| Option | Verdict |
| --- | --- |
| The live resplit of 0.5.0, which puts each row again through the log | It can't reach a held row that has died, which is just what a hold keeps. It doubles the index under a hold, and needs the old rules until it ends |
| Rebuild in the background while serving | Until it ends, replicas answer differently, or both sets of rules must stay |
| Rebuild at opening, after the document table is loaded | It could drop unreadable rows, at most a tenth. But it needs the table's memory too, and a store that can open old postings |
| **Rebuild each file before the store opens** | Chosen. Old postings, sketches and field columns need no reader at all |

The new file is renamed over the old one, so the manifest changes only once, at the end. A test cuts the power at each change to the disk.

The first plan was to keep each file's order of rows and copy the store's sections as they were. That fails, because rows are ordered by their number of words, which
the new rules change. So the rebuilt parts go through the ordinary merge, as its only input, and that carries over keys, versions and facts.

Parts take somewhat more than the file. On the disk they would need more room than a shard keeps free, and in memory they may not fit. So they stay in memory unless that is short and the
disk is not. If both are short, memory is not bounded by more than the largest file, which is at most 12% of the store.

A text that made the new splitter panic would stop the migration. Indexing it with no words was considered and refused: a stop loses nothing, and a silent miss is a wrong answer.

### What it costs

Version 0.5.0 made a shard of 2.1 million keyword rows, each 400 to 800 characters of a real opinion, with three fields. They lay in 21 files of 1,793 MiB, the largest of 178 MiB.
The migration ran in a development build, on 32 cores that other work kept at a load of 106 to 133.

| | Measured | For ten million, in proportion |
| --- | --- | --- |
| Time | 42 s | 200 s |
| CPU | 71 s | 340 s |
| Most memory that can't be paged out | 433 MiB | It grows with the largest file |
| Most disk | 1,928 MiB | One more file |
| Size afterwards | 1,795 MiB | |

It used only 1.7 cores on average, since each file's last merge has one thread, and files go one at a time to bound the disk. Even one core would be within ten minutes, so files were not overlapped.
A first run of the same size took 289 s at a load of about 180, while other tests had priority; in proportion that is 23 minutes. Files of gigabytes, which have some hundred parts, were not measured.

That first run also logged only three times, because the log counted finished parts. It now goes by the clock.

## Old resplits are ignored

Replicas of 0.5.0 may have stopped on either side of a directive to resplit. One has a row that died and was born again, and the other never will. After the migration both lives
have the same words, so every commit has the same statistics. A put of an equal version loses to the held row with or without the move, and saved searches go by the writer's commit.
A stored cluster whose two replicas stopped like that gives the bits of a new cluster, on each replica.

With no row left for it, the live resplit was deleted, with the two guards that splits needed for it. An upgrade with no stop may want it back, for rows that are alive:
it is in the commit before "Rebuild older keyword files from their text".

## Dense rules

Rules 1 to 5 let each partition stop for itself, so a split had to list the holds that it would change. Rule 6 stopped at cells that a filter had emptied, and a test pinned its recall at under 0.5.
All six are gone, and a search under such a codebook is exact.

Filing rows under an old codebook had to stay. During the move to a new codebook the old cells are probed, so a replica that replays an old log must put each row where its peers did.
To check that the deletion changed nothing else, digests of rule 7 during a move from each earlier version were recorded with the code of 0.5.0. They are unchanged.

An erasure still ends the holds that use a codebook of 0.1.0, although no answer needs its centroids any more. Dropping those from the files was not tried.

## What stays of the old ways to tell age

The sequencer still branches on a tick's level, and a record still knows whether it has the form from before 0.5.0, since replays must give the same hashes.
Its snapshots keep three old commit numbers. The warning comes for every search at older commits, since to know that an answer is the same would take the old rules.
