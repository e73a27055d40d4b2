# Checking the promises from outside

## Writes of unknown outcome

After a timeout a batch may have landed in any later commit, or may land minutes later from a paused gateway.
Every BM25 score depends on it, through N and df.

| Option | Why not |
| --- | --- |
| Allow both outcomes for each such batch | A failed leader leaves nine in doubt at once, and a minute of faults about 200. The states multiply, and a torn batch looks like two allowed outcomes. |
| Read the batch's own documents back | Other writers deliver the same revisions, and later ones hide them. |
| A receipt document in each batch | Chosen. A binary search with `at` gives the exact commit. |

These were weighed on paper; only the last was built. A fresh receipt for every batch would leave 200,000
tombstones in half an hour, so a writer keeps one until an outcome is unknown. A receipt that is always a delete
would mean that no batch of puts alone is ever tested. One that is a plain put would be missing from the other two
indexes, and make everyone's searches stale. So it is sealed in another index first, and then put.

## More than one right answer

Vector scores have a tolerance, and a delete in flight may apply or not. The model could have been exact by taking
`deletes_through` as the whole truth, but that is how this server works, not what it promises. Each document gets a
best and a worst rank instead. Repeats must match to the bit unless a possible candidate was sealed in between.
With several deletes a second that excuses nearly every repeat, so a third of the documents are never deleted, and
30% of the searches filter on them.

## BM25 among others' documents

The check's words are its own, so it knows df, but not N or the mean length. Fitting both to each answer's hits
fails for short lists, and would absorb real errors. Two fixed documents of 1 and 60 words, searched at the same
commits, give both by a straight line. It costs a second search for each keyword search.

## Watermarks on a shared cluster

An index's source time is its slowest writer's. A check that stalls on a paused gateway would make every user's
answers stale, and one that is killed would do so for good. So it sends watermarks only on a cluster of its own.

## What the runs found

- A read at one index's commit got `view_expired` when another index lagged past the retention. It took benchmark
  load, a 5 s retention and faults together to show it.
- On real machines the search p99 rose from 80 ms to 200-300 ms after a minute, faults or not. The first guess was the
  log nodes, which were near 100% CPU. The history said otherwise: only dense searches filtered on the run's name
  slowed, from 16 to about 95 ms at the median. Replaced rows had pushed the filter's matches past the point at which they
  are listed at once. Commit 0420011 counts row tests towards listing, and with it the median stayed under 22 ms.
- The benchmark reported understated staleness from the moment that a gateway's clock was set back. Undoing the
  skews had left the servers 10-47 ms behind the writers' clock, which is the one that watermarks are in. The check
  cannot see that, since it uses no wall clock; the benchmark can. It is now a stated limit.
- The oracle raised one false alarm, found in simulation: two batches in one commit with different content for one
  revision. Such answers go unjudged, and the source now avoids making them. Before that, 2-9% of answers were
  unjudged in long runs, and after it none of 81,102.

## A corpus large enough to be approximate

Both checkers used about a hundred documents of their own. Under 16,384 rows a partition has no codebook, and a filter on
a hundred documents leaves nothing to approximate. So promise 8 had passed millions of checks without meeting the code
most likely to break it. The benchmark has the size, but never repeats a search.

| Option | Why, or why not |
| --- | --- |
| More documents in the small run | Its model copies a dictionary for each state, and scores in plain Python. |
| Compare replicas with each other under the benchmark's load | Finds differences, but not an answer that is wrong on all of them. |
| A seeded stream and a pool of contents, scored with numpy | Chosen. A history names ranges of the stream, and a search takes about 25 ms to judge against every document. |

The large run asks for every candidate as a hit. A repeat then has an excuse only if one of its own hits may have been
sealed, which at 120 deletes a second leaves most repeats to be compared bit for bit.

### What it found

- **A seal changed a replay that it was no part of.** Two of 9,265 approximate repeats lost an unsealed hit. In each, a
  near miss (ranks 19 and 82) had been sealed since, which widened the probe and found a better neighbour. The first
  attempt to reproduce it showed nothing, because it sealed the missed neighbours too. Sealing only worse ones lost a hit in
  13 of 100 replays, and after 297b642 in none.
- **That fix changes some answers once.** Of 1,200 searches that 0.1.0 ran on a hold after later seals, 12 differ under the new
  program, alike on every replica. Before the fix none did. `upgrade.py` still fails on them, from 0.1.0 only. Searches
  first run before the seals replay unchanged.
- **Staleness was understated by 375 ms** in 2 of 31,328 stages, after every clock went back 4 s while a link was slow.
  Commit times stand still until the clock catches up, so a lead that a writer measures then is too small by the time that its
  batch lands. With a step of 10 s and a writer 12 s behind, 2.4 s was reported, and after 2982e0d 14.3 s.
- **An emptied `membership` file fitted every cluster,** since only the bytes that were left were compared. With a wrong
  `--join` a shard replaced another cluster's store. This came from reading the change, not from a run; db67caa mends it.

The first proxy for partitions looked up each connection's caller in `/proc` as it arrived. That was slow enough for the
nodes to time out and connect again, without end. It now looks up all callers at once, and only during a fault.
