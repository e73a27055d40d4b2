# Erasure: make sealed rows into garbage, through the log

## The problem

A seal hid a filing, but its content could stay for ever. A merge for garbage waits until a tenth of an index is dead, so one
sealed row in a quiet archive never went. A row that only another index had deleted was not even dead. The log's archive
kept batches for a day, and an open file of batches stayed while any of its batches was wanted. In the simulation, 90 s after a
delete in the token index alone, decoding the files found the text, a word, a field and both vectors on every shard and in the archive.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| A row that another index sealed | Each replica drops it when it likes | Wrong. BM25 counts it at the pinned commit, so replicas would differ, and its later delete reads its text again |
| | Blank its text, and keep its word counts | The counts are the words that only it had |
| | **Commit the same delete in this index** | Chosen. The row dies at a numbered commit on every replica, and searches need no new code |
| Where the erasure's state lives | In the command | An interrupted command leaves it half done, and a returning node has nobody to ask |
| | In commit records | Changes the hash chain's format |
| | **In the keyword sequencer's state, outside the records** | Chosen. Its leader repeats the recorded phase |
| How a shard knows that it is clean | Look through its rows at each start | Under steady deletes every file always has sealed garbage, so each start would rewrite everything. Limiting it to rows that died by the cut fails too: after a restart, a row whose successor was dropped seems to die later |
| | A marker file | Is not copied with the files, or kept with an old manifest |
| | **The cut, in the manifest** | Chosen |
| The log's batches | Rewrite them without the sealed puts | Would work while a partition has one live replica. But log nodes know no seals, and a replay would build other states. Not built |
| | **Close the files, and wait for trimming** | Chosen. It costs 35 s under writes, and waits for two live replicas |
| A hold that sees only the vectors of a filing sealed before it | End it | The first version did. Its scores would not have changed, and any hold placed between two indexes' deletes is such a hold |
| | Drop the rows | `read` would report the revision on some replicas and not on others |
| | **Replace the vectors by zeros** | Chosen. With 100,000 documents, a trained codebook and 1,705 such rows, 240 searches at the hold (plain, filtered, reranked, exact) gave the same hits and scores before and after |
| Centroids | Train again at each erasure | Moves every row, and holds would still keep the old codebook |
| | **Never publish a centroid of under three rows** | Chosen |

## What was wrong

- **Centroids were taken to be averages.** k-means starts from rows that are served worst, which are outliers, and leaves a centroid alone if
  no other row joins it. With one outlier in 20, the closest centroid had a cosine of 1.0 with its row.
- **Batches expire by commits, not by time.** 1,500 commits take an idle index 187 s, so the leader makes empty commits, which takes 30 s.
- **That was not enough.** A restarted log node does not know which of its batches were trimmed, and waits for them all to expire. One of the first 80
  seeds left such a node catching up for over a minute. Each node now hurries its own files. That seed and 60 new ones then passed.
- **A replica that is behind a hold** sees rows as alive that had ended by the hold's commits, and would have had that hold ended. The survey now waits for them.
- **Repeated restarts of the log once held an erasure in `expiring` for 337 s.** That was taken for a fault, but the code explains it; the run was not repeated. A new leader does not know which commits searches were
  given just before, so for one retention it keeps the last 660 s readable (`a_new_leader_expires_nothing_that_searches_may_have_been_given_just_before`). That bounds the delay, too.

## Cost

One run: 200,000 stand-in documents (470 MB a replica) on 3 replicas, 60 searches/s and 400 writes/s per index, in a development build on a
machine that other work overloaded. The erasure took 97 s: 62 s until the commits had expired, 22 s for the three replicas to rewrite in turn, and
the rest for the log. Searches' p99 in 10 s windows was 87-104 ms during the rewriting, and 48-136 ms at other times. The checker found no broken promise.
It has not been measured at 20 million documents.
