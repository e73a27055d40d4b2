# Searching after a loss

## The problem

On three one-core copies at 70% of their capacity, a killed shard cost 17% of the searches, an empty one 9% and one beside a busy program 5%. The empty one took 24 s to
copy 708 MB. Nothing told the operator beforehand that two copies could not carry the load.

The machine at hand had a load average of 100 on 32 cores, and missed a quarter of the searches before any fault. So the figures here are from the simulation, whose shards
have one core with the real queue. One search in fifty takes 45 ms, and the mean is 3. It has no cost for messages, writes or a returning replica's catching up, so real machines will do worse.
`benchmarks/failures.sh` measures those.

## A killed shard

| Load | Missed, with the shard away for 12 of 16 s | p99 of the answers, ms |
| --- | --- | --- |
| 55% of capacity | 0 of 8,768 | 110 |
| 70% | 139 of 11,088 | 150 |

Routing needed no change for this. Two copies at 105% must drop a twentieth of the work, and the dearest searches make up much of that. So 70% has no slack on real machines, and
the remedy is to say so beforehand: `tidemark status` divides each partition's time on searches by the cores that its survivors would have beside their writes and merges.

Searches' time is counted by the clock, not as CPU time, so a shard that shares its cores looks as full as it is. The queue's length would not do: it is near zero at 40% and at 60% alike.

## A slow shard

Two things hid one. A search's first turn counted in the mean for no more than its allowance of CPU time, so a shard with a quarter of its core understated its cost and its queue. It now
counts for up to 20 ms. And a dear search stayed where it was, since its shard still spoke. It is now hedged if a peer gets through searches over twice as fast.

| One shard has a quarter of its core | Missed | p99 before and after, ms | Over 200 ms before and after |
| --- | --- | --- | --- |
| At 30% of capacity | 0 of 2,999 | 65, 62 | At least 4, 0 |
| At 55% | 0 of 5,478 | 95, 85 | At least 10, 4 |

The two were not measured apart, and the earlier run also lacked the last change of [fair shares](fair-shares.md). The simulation never showed the 5% of the real run, whose cause is still open. One run of the script on the crowded machine missed 1.1%. A
simulated rival slows every turn evenly, while a real one takes the core in slices, and from the threads that apply writes too.

The first hedge compared a replica only with the one that would start soonest. With an empty queue that is the slow one itself, so it was never hedged once its peers were busy.

## An empty shard

| Option | Verdict |
| --- | --- |
| Read each file in pieces from all peers | Not possible. Replicas checkpoint and merge at different moments, on purpose, so their files differ |
| Take each index from another peer | Unsafe. A tombstone goes to the cold store once no index has a dead row of its document. Beside another peer's rows, the document could come back. [This was mended later](refill-from-all-peers.md) |
| One source, at the pace of all | Chosen. Gateways move searches away from a busy source, so its peers pay their part. Its own link and disk are the limit |

A faster copy would cost searches where the survivors only just cope, so each chunk gives way to a queue. Where they can't cope, the copy takes the same CPU whenever it is made, and
ends the shortage, so after a second of queueing it stops giving way. On simulated time, 320 MB from a source of one core take:

| Source | Seconds | Chunks sent into a queue, of 200 |
| --- | --- | --- |
| As before | 10 | As they come |
| One of two, with no queue | 5 | 0 |
| With a queue half of the time | 9 | 0 |
| With a queue throughout | 6 | 200 |

## Left as it was

- **Restarts.** [Opening](opening.md) is unchanged. A returning replica stays out of the rotation until it has the watermark's commits, and then gets searches by its measured cost.
- **Pinning again past a mass seal.** Not built.
