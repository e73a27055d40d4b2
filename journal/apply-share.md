# A guaranteed but capped share of the CPU for applying writes

**Problem.** A burst of writes should raise lag before it raises search latency, and too many searches must not starve
writes. A bulk load should still get the whole machine.

**Options.** Nice values alone give the guarantee but no cap: three busy apply threads take what they like from the
searches. Control groups give both, but need privileges. A fixed cap would slow bulk loads. We use nice values, and
make an index's apply lane rest after any job during which a search waited over 5 ms for a thread.

**Measured** with the `apply_share` example on four cores of an AMD EPYC virtual machine, in the development profile
(the jobs spin for a set CPU time). "Nice only" is the same code with `APPLY_SHARE` at 100. Three alternating runs. Other
work shared those cores, so the tails are noisy: with no burst at all, p99 ran from 2 to 96 ms.

| Search load | Indexes in a burst | Design | Apply, % of cores | Search median, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 50% | 1 | nice only | 23-24 | 1.8, 2.5, 3.8 | 9, 37, 46 |
| 50% | 1 | with rests | 14-25 | 1.6, 2.4, 38 | 4, 18, 259 |
| 50% | 3 | nice only | 45-46 | 11, 39, 40 | 81, 83, 98 |
| 50% | 3 | with rests | 43-44 | 4.3, 4.7, 5.1 | 12, 13, 27 |
| 150% | 1 | nice only | 14-15 | queue grows | |
| 150% | 1 | with rests | 14 | queue grows | |

While the cores suffice, the two can't be told apart. When a burst would overfill them, giving up 2% of the cores cuts the
searches' median several times over. Under any search load an index keeps about its 15%.

[One queue for searches](one-queue.md#bursts-of-writes) raised the 5 ms to 15, since a batch of searches that arrives at once waits longer than 5.

**A wrong guess.** The first version (commit f11d86f) sized the rest from the job's elapsed time. Under overload a job
spends half of that waiting for a core, and the lane fell to 8-9%. The rest now follows the job's CPU time.
