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
