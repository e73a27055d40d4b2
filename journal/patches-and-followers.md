# Patches, and following the keyword index

## The problem

A model that tried 0.5.0 as a buyer set one field on 10,000 filings by reading 283 MB and sending it back. Two clients that each added a field both got 200, and one field was gone.
Only `tidemark import` could use the cluster's model, and it took no pipe and sent no watermark.

## A patch

The gateway reads the row at the newest commit, changes its fields without unpacking its text, and saves a whole put. The [one conditional write](one-conditional-write.md) needed nothing new from the leader.

| Question | Choice | Rejected, on paper |
| --- | --- | --- |
| The put's stamp | The patch's own, which must be above the row's | One step above the row's. A correction in transit would then win, but nothing would tell a late copy of a patch from a new one |
| A stamp that is too old | 409, unless the patch changes nothing | Comparing the row with that at the stamp's commit. A later patch that set the field back would be undone |
| The commit that is read | The barrier's newest | The watermark, which saves a wait. The leader checks only the same revision, so a patch of a replaced one would get 200 |
| A client's answer to 409 | A new stamp, unless an attempt went unanswered | Always a new stamp, which makes the retry a late copy that wins |

So a correction with a lower stamp that lands after a patch loses to it. Its writer is told, as after any other correction.

### A command has one stamp

At first each batch took its own stamp, and a new one after a 409. So a long command replaced a field that had been corrected while it ran, and said nothing.

| Option, on paper | Verdict |
| --- | --- |
| One stamp, and never a new one | Two clients that patch different fields of one filing would fail each other |
| After a 409, the client compares the fields at its first stamp with those now | A correction can land between that look and the write. A key that may only write can't look |
| The gateway compares them, given `first_stamp` | Chosen. The leader's check covers the gap, and a batch that meets no other writer pays nothing |

Values are compared, so a field that was changed and set back counts as untouched. Once the first stamp's commit has expired, every filing that was written since is left out and named.

The other callers were read for the same fault. Python's writer had it: a call that waited for its turn took the latest commit that its client knew. It now takes the first after its ops were given.
Import, `encode`, a restore and single batches already took their stamps first. A Python writer still takes its own only once it has read its iterator, since an async call reads that before it may wait.

### Its cost

`benchmarks/feeding_times.py`, with a debug build on 32 overloaded cores, gave these medians of three, in seconds:

| Opinions | HTTP | Python | Command | Reads and puts |
| --- | --- | --- | --- | --- |
| 1 | 0.06 | 0.06 | 0.15 | 0.07 |
| 2,000 (31 MB) | 6.7 | 6.2 | 4.2 | 5.0 |

The guess was that patches would be much quicker than puts. Over loopback they are not, since shards index the whole text again: importing those opinions took 4.5 s. Each batch also waits
until the last is applied, which the command hides by sending four at once. A patch saves the writer's traffic and the lost field. To save more, a shard would have to keep a row's postings when only its fields change.

## A follower

| How it finds its work | Verdict |
| --- | --- |
| `missing`, and a search with `since` | Not built. A search lists only eligible filings, so an edit of one that still lacks its other vector is in neither list, and the watermark would pass it. It also lists the follower's own writes |
| A list of the keyword index's changes | Chosen. It reuses what `since` reads, and stores nothing |

It takes its stamp before it reads the texts, so a paused follower can't replace the vector of a later text. It spares a patched filing by comparing the text with that at the last round's commit.
In the same runs, a sentence was searchable 0.41 s after its put, and 40 opinions (0.56 MB) after 18 s, with the default model on 8 threads.

### Without a bookmark

It first trusted a vector of its text's revision, and so kept a stale one after a correction. Nothing that is stored says which text a vector was made of.

| Option, on paper | Verdict |
| --- | --- |
| A hash of the text beside each vector | The cheapest to run. It changes two formats, the log's puts and backups, and every fleet would have to send it |
| Compare the times of the text and the vector | A draft's vector can land after the correction. A restore keeps no such times |
| Keep the bookmark in the cluster | A restore gives every row a new commit, so it would mean nothing there |
| Make every vector again | Chosen. Filings that lack vectors go first, and new ones go between each 32 of the rest |

That costs as much as the first encoding did, and the watermark waits for it. So after an import with models, `--trust-vectors` makes a bookmark for nothing.
A forced recovery could fall back on an older bookmark. That was not built.

## Standard input

Import checks all its input before it writes, which a stream that never ends can't wait for. So a pipe is cut into parts at its pauses. One that comes as fast as a file is one part, and is still all or nothing.
The 2,000 opinions took 5.1 s from a pipe, and 4.5 s from a file.
