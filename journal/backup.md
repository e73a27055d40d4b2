# Backup: rows, and seals that follow

## The problem

A restore must give the documents of one set of commits, with any number of partitions. And a court's order to seal
a filing does not lapse because the cluster was restored from the day before.

## What to copy

| Option | Verdict |
| --- | --- |
| The shards' segment files | Not built. It would be the fastest copy, but it fixes the partitions, carries dead rows, and cannot resume on another replica, whose files differ. |
| Documents through the HTTP API | Not built. Tombstones have no id to write them by, and vectors would be rounded a second time. |
| One scan of the store, streamed | The store had such a call. It had no order, so a lost replica meant starting again, and it would have held a thread for as long as the destination took. Removed in 659c6cc. |
| Pages of keys, then puts by key, under a hold | Chosen. Each call stands alone, so any replica can serve it. |

A page of keys costs a pass over the document table, so those pages are large (250,000) and apart from the pages of
puts (4 MiB). One call for both would make that pass for every 4 MiB.

## Following deletes

The first plan had the log keep its records until a follower had copied them. Those records are in the sequencer's
memory, so a follower that died would have grown it for ever, and dropping the follower would have left a gap.
But shards keep each document's highest tombstone for ever. So a follower that is too late copies the tombstones
again, and the log's records are only the cheap way. The log keeps 15,000 for it at most.

A file for each second's deletes would have made 86,400 a day, and a lost last file would have gone unnoticed. So
one small file is replaced each second. It says how far the seals reach, holds the newest deletes, and counts the
files of older ones.

A restore cannot know when the old cluster died, so it cannot tell a follower that died with it from one that died a
week before. It asks for confirmation if the seals are over an hour old. That figure is a judgement.

## Measurements

600,000 documents of the stand-in workload, in 2 partitions of one replica, restored into 3. The cluster, the load
and the command shared 4 cores of an AMD EPYC machine whose load average was about 55. All files were on tmpfs, so
neither syncs nor a network are in these times. The build was optimised, without link-time optimisation. The backup
took 645 MB in 216 files, and the shards' files 1,198 MB.

| Step | Seconds, each run | The command's peak memory |
| --- | --- | --- |
| Create, under 1,000 writes/s per index and 100 searches/s | 6.4, 8.3, 11.1 | 159-174 MB |
| Verify | 0.5 | 75 MB |
| Restore, verifying included | 9.6, 10.4, 8.9 | 141-195 MB |
| For comparison, generating and loading them over HTTP | 17.3 | |

Searches had a p99 of 88 ms during the three backups. There was no run without a backup to compare that with.
The shards' reads were about a third of all the CPU that the cluster used. The likely cause, not profiled, is that
each text is decompressed and compressed again on its way out.

## What the rolling restart found

The test restarts each node as soon as `status` shows the last one ready, as the manual says to. On two cores, two
runs of four lost their majority. The map had not yet heard that a log node had restarted, so `status` reported
its earlier run, and the test stopped a second voter. `status` now asks the voters themselves. With the test
unchanged, the next twelve runs passed.

## Slow links

The S3 client gives every request 30 s, and twelve files share the link. Against a local server paced to 500 kB/s, a backup of
1,200 filings in six files of 4 MB failed after 90 s. The client does not report an upload's progress, so a stall cannot be told from
slowness. Each transfer therefore gets 30 s plus the time that its size needs at 50 kB/s. The same backup then took 49 s to write
and 48 s to verify, which is the link's speed. The price is that a large upload which hangs is noticed only after 17 minutes.
