# What a write costs, again

**The problem.** Writes took about 13 of 64 cores, and three rounds of savings had not shown in a whole cluster. The aim was three quarters of 0.5.0's CPU a write,
and half of a gateway's for a whole opinion. **Both were missed.** Applying takes 0.72 of what it did, and a whole opinion 0.63. Gateways and log nodes spend what they did on short filings.

## Where it went

Microseconds for one write to one index, over all three copies, with 20 million documents on AMD Zen 4 virtual machines. Each column is one run of the same rates of searches.
A run of the earlier build with faults took 110.3 in all, so runs differ by as much as these two do.

| | Before | With the first three changes below |
| --- | --- | --- |
| Applying: keyword, dense, token | 21.1, 11.6, 3.9 | 18.1, 9.8, 3.5 |
| Merging: keyword, dense, token | 19.8, 9.9, 3.7 | 17.3, 5.4, 2.2 |
| Checkpoints | 4.9 | 4.6 |
| Shards' calls, and training | 11.0 | 11.3 |
| Gateways | 21.6 | 22.4 |
| Log nodes | 12.8 | 15.3 |
| **All** | **120.7** | **109.9** |

With all the changes, three pairs of small clusters ran side by side on one busy machine: 200,000 documents, one copy, 3,000 writes/s an index, 30 s measured.
0.5.0 was still catching up in the first two, which makes its batches larger. So short a time holds few merges.

| Microseconds a write | 0.5.0 | Now |
| --- | --- | --- |
| Applying | 10.6; 17.1; 16.8 | 7.7; 12.7; 11.5 |
| Merging and checkpoints | 3.1; 12.6; 10.9 | 6.2; 13.6; 8.7 |
| The gateway and three log nodes | 41; 64; 145 | 45; 68; 135 |

The profiles are flat. Two costs show only on such machines. Fresh pages, which the host must fetch, were 15-30% of a shard's CPU for writes.
And half of the gateways' and log nodes' time is the kernel's, mostly for waking idle cores and ringing devices.

## What changed

| Change | Gain by itself |
| --- | --- |
| [Smaller files](fewer-bytes.md) | 6% fewer bytes to merge, and more room for garbage |
| Word statistics count [128 rows at a time](../crates/index/keyword/src/tally/coded_rows.rs), a bit for each, and births and deaths are netted | With the next, most of the gain in applying |
| A long history is searched from its end, and what it has settled is remembered | |
| Kept pages of removed files are used newest first, and only if they are still cached | Not measured alone. These machines evict idle pages, so the oldest were mostly gone |
| The allocator [keeps 96 MB](../crates/tools/cli/src/allocator/large.rs) of freed large blocks | Not measured alone. A fresh page costs 0.5-3 ns a byte, and a kept one 0.16 |
| Merges stream their rows' versions | Not measured alone. They held 64 B a row |
| Beside a table of cells, dense files keep 20% garbage | A third of their merging, by arithmetic |
| A cell that is rewritten asks only about documents that may have died there, and sorts in fewer passes | 47 to 31 ns an entry for the sorting, alone in a loop |
| Sketches are mixed in vectors | 150 to 20 ns a mix, with the same bits |
| Token vectors are rotated in 16 lanes, straight from the bytes that came, and long texts skip a trial by zstd | A gateway takes 680-810 µs for an opinion of 3,300 words at two bits, beside 1,140-1,200, in three pairs of runs |

## What was not done

| Option | Why not |
| --- | --- |
| More keyword garbage | At a limit `g`, a byte is rewritten about `(1 - 2g) / 2g` times. Going from 10% to 15% would save merges about half a core in all, and cost searches as much |
| Writing over removed files, and not into new pages | It is the cheapest by far, at 0.16 ns a byte. But it takes disk room, and erased bytes would linger |
| Longer tails for cells | Searches read tails whole |
| Fewer calls to log nodes | Batches and ticks are already paced. What is left is storing on three nodes, ordering, and checking the copies, and safety needs each |

**A wrong guess.** The first rotation in lanes took 347 µs a filing, against 235 without. The compiler had vectorised the outer loop with gathers. A barrier in that loop brought it to 100.

## What stands in the way

The floor for a shard is about 5 µs a copy, and it takes over 20. Keyword merges are the largest part. Their loops are tuned already, and rewriting less takes memory or
searches' time. Gateways, log nodes and shards' calls take 47 µs, about half of it in the kernel.
For a whole opinion, a third of the gateway's time now splits and codes its words.
