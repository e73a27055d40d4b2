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
