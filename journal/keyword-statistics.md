# BM25 statistics at any retained commit

## The problem

Every search needs exact document frequencies at its pinned commit, from every partition. Some 2,000 commits are
readable at once, a hold keeps others for days, and a restart must not change an answer. The budget is a few tens
of bytes a document.

## Options

| Option | Per query | Memory at 2.5 million documents | Held commits and restarts |
| --- | --- | --- | --- |
| Sorted changes for each commit, with sums of 32 | 1-66 µs (a prototype measured) | 155 MB and the counts | Must be stored, or counted anyway |
| A chained undo log for the whole minute | 1-426 µs (a prototype measured) | 115 MB | The same |
| Count the postings against the visible rows | About 65 µs, and a row set for each commit | Next to none | Free |
| **A short undo log, and counting beyond it** | 3-4 µs, or as counting | About 20 MB and 40 MB of counts | Free |

Counting has to exist for holds and restarts, so the history is only a cache, and it can be as short as we like.
Counting alone would add a fifth to the keyword stage. Nearly all searches pin a commit under a second old.

The log was first a fixed 2 million entries. On real machines that was a few seconds of a 5-million-document
partition. An overloaded shard pinned older commits, counting them row by row took about 6% of the machine, and so
lag fed itself. The log now has an entry for each document, totals are kept for 4,096 commits, and the store hands
over visible rows as a bitmap.

Common roots have [counts of their own](roots-and-seeks.md#the-frequency-of-a-root).

## The words of a dying row

Keeping each row's words would take about 290 B a document (a prototype measured 729 MB). We decompress the stored
text and read it again instead. New rows need no second reading, as their segment's postings have the counts.
[applying-writes.md](applying-writes.md) has the costs.

## What the gateway prepares

It compresses the text, and nothing else. zstd at level 1 takes 8 µs and turns a stand-in put of 638 B into 364 B,
on the network and on three disks; merges then copy the frame. Sending the words as well [lost](shipping-words.md).
