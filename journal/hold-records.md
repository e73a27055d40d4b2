# Holds: records of changes, and a share for each key

## Records

A commit record listed every held commit whenever the set changed. While a replica is down nothing is trimmed, so the log grew
with the square of the holds, and a reply of records, whose size limit did not count held commits, passed the largest message.

A record lists the commits added and removed. Its type's first two variants encode as the old `Option` did, so old records keep their
hashes, and ticks of format 1 still make the whole list. A shard can follow changes because it applies every record in order, and saves
its set together with the commit that the set is as of.

One log node and two replicas on one busy machine; one replica killed; 9,000 holds placed and 3,000 replaced; then the replica restarted.
The new build was a debug build.

| Clients | Distinct held commits | Build | Log node's peak memory | Its folder | The replica |
| --- | --- | --- | --- | --- | --- |
| 1 | 7,823 | 2dc3b9e | 2,880 MiB | 367 MiB | Not ready after 60 s |
| 1 | 7,852 | Changes | 135 MiB | 17 MiB | Ready in 2.4 s |
| 3 | 3,706 | 2dc3b9e | 430 MiB | 46 MiB | Ready in 2.7 s |
| 3 | 3,791 | Changes | 119 MiB | 10 MiB | Ready in 1.0 s |

The run with three clients came first, and did not show the outage. Their holds shared commits, and the cost follows distinct commits, not holds.

## Room

One key could place all 10,000 holds, after which backups failed too.

| Option | Verdict |
| --- | --- |
| A small fixed number for each key | A firm whose analysts share one key has 9,000 holds today. |
| 10,000 for each key, and no total | 9,000 keys could put 90 million holds in every voter's memory. |
| 10,000 for each key, and a total | Four keys fill 40,000, and the fifth gets none. |
| The same, but a key may have only as many as are still free | Chosen. Greedy keys get 10,000, 10,000, 10,000, 5,000, 2,500 and so on, so each leaves as many as it takes. It takes about 17 of them to fill it. |

Backups are counted apart. The budget of held bytes had the same fault, since passing it refused everyone. It refuses the keys whose holds
keep at least an equal share. That costs a listing of all holds, but only while the budget is passed.
