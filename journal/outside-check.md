# One outside check, and what it found

## The problem

`tests/outside` had a driver and a judge for 60 documents, and another pair for 60,000. Each made checks that the other
lacked, neither knew of receipts or seal rules, and no script ran them.

## The choice

One driver keeps both populations in one cluster: sixty busy documents that searches reach by a filter, and a bulk of any
size. A batch is recorded as triples of document, put and delete, so late and repeated deliveries need no shared seed. The
small pair's mode for a cluster with other users went, since it had to guess the BM25 statistics and `tidemark check` covers it.

A seal rule deletes at a commit that no client is told. The judge treats it as a batch of unknown outcome, which has landed
by the `deletes_through` of the next answer.

## Runs

These were debug builds of d397996 on a busy 32-core machine, with their data in memory. Each lasted seven minutes.

| | 3 voters, 6 shards, 50,000 documents | 5 voters, 7 shards, 2,000 documents |
| --- | --- | --- |
| Kills; pauses | 5; 3 | 5; 4 |
| Partitions, some one-way; slow links | 7; 2 | 6; 2 |
| Empty, old, damaged or swapped disks; cloned voters | 14; 2 | 14; 1 |
| Changes of the clocks, by up to a minute | 0 | 15 |
| Searches and pages judged; receipts reopened | 10,589; 2,505 | 9,991; 2,372 |
| Acknowledged batches | 8,365 | 7,163 |
| Wrong hits, or acknowledged writes lost | 0 | 0 |
| Stages whose staleness was overstated by over 1 s | 4 of 11,930 | Not judged |

The four came from requests that had waited out a 5 s cut of their gateway: 10,963 ms where 5,715 was true. A gateway waited
for a tight measure only during a request's first second. The first response was wrong: it documented the limit, and had the judge
hold only prompt answers to the bound. b286e88 gave that wait its own second, except in a request's last 500 ms. With the judge
restored, 130 s of cuts (`--faults cut_many --seed 42`) still showed 2 stages in 5,183, both answered after more than 1.5 s of their 2 s.
Since f6be576 such a request waits or gets 503, and the same run showed none in 5,178. That wait was still bounded by half of the
timeout, for fear of refusing every request on a link that is always slow, and it ended 400 ms after the cut even if no commit had come. Both left
overstated answers. The bound went once the doubt was measured properly: from the last barrier that lacked the commit to the commit's own time, and not to
the barrier that showed it. A slow link does not lengthen that.

A release build with the first speed work (batched gateways, sketches, the log's archive) passed 4.2 million checks in seven minutes of faults
and wrong clocks.

## Upgrades at size

`upgrade.py` replaced nodes one by one, so it went with rolling upgrades. The frozen cluster that took its place has 34,000 documents, and
does not wait for a new codebook. So the script was run once more, changed to stop all nodes together, from 2dc3b9e to d65d08c with 100,000
documents. It replayed 1,200 held searches on each replica alone, before and after the new program trained a codebook. None of 7,200 differed.

## What the runs missed

A script outside the runs found the one loss. A copy of a shard's folder, started with the original's `--advertise` while the
original was down, reported checkpoints that let the log be trimmed. The original could then never catch up, with no disk lost.
Clones had been handled for voters alone. The map's leader calls each new process back before it counts its checkpoints.
A shard could have called its own address instead, but it cannot tell an original that is down from a router that lets no machine call itself.
