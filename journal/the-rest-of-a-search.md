# The rest of a search

**Problem.** Outside its two gathering stages a real-text search took about 1.8 ms of CPU, and we wanted 1.1. A write was to take a quarter less.
Most of that is in the gateway, in the shards' calls and in the log nodes, none of which does much arithmetic.

**Method.** Three log nodes on two shared cores, a gateway on four, and two shards on eight shared cores, with keys, TLS and HTTP/2, and 30,000 real-text
documents. Two such clusters ran side by side on a quiet 32-core AMD EPYC virtual machine, three times, for 7 s at each load. CPU is the threads' own, from
`/proc`. One program had a switch for each option. The same program differed by up to 20% from one minute to the next, so only large gains show.

## The profile

It is flat. Shares of a gateway that answers searches alone, on a crowded machine:

| Part | Share |
| --- | --- |
| Kernel, of which waking threads is the most | 17-24% |
| Allocator | 12-17% |
| HTTP/2 | 7-10% |
| Tokio | 8% |
| Parsing the query, citations included | 6-7%, and two fifths of about 400 allocations |
| Postcard and JSON | 7-8% |
| TLS | 4% |
| Routing and middleware | 3-4% |

The costs are cache misses. In the allocator's hottest function, 93% of the samples were on one load: the link to the next free block.

## The allocator

Mimalloc goes through a page's free blocks before it reuses one that was just freed, so each block is cold.

| Option | The allocator's share of a gateway |
| --- | --- |
| Mimalloc | 11.7% |
| Prefetching the next free block | 8.5% |
| **A stack of each thread's last freed blocks** | 3.8%, and 1.1% in the stack |

Some misses only move to the code that uses the block. In the three pairs of runs, at 1,200 searches and 6,000 writes a second an index, the stack saved the gateway 4.5, 8.6 and 4.8%, and the shards
2.5, 4.8 and 1.7%. Under writes alone it saved the gateway 2, 6 and 8%. A saturated cluster showed no gain. [An earlier try](memory.md) had looked only at a shard's searches, and found none.

## One thread while one is enough

Thousandths of a core, in each of the three runs. The writes are 6,000 a second an index, or 8,000 alone.

| Load | Runtime | Gateway | Shards' task threads | Three log nodes |
| --- | --- | --- | --- | --- |
| Writes alone | A thread for each core | 496, 521, 435 | 118, 127, 97 | 676, 592, 481 |
| | One thread | 433, 372, 392 | 95, 84, 84 | 505, 440, 459 |
| 1,200 searches/s | A thread for each core | 1,063, 985, 1,056 | 433, 409, 432 | 711, 582, 582 |
| | One thread | 833, 762, 782 | 322, 298, 311 | 556, 513, 500 |
| | Two runtimes, first thresholds | 1,220, 1,079, 1,087 | 348, 314, 331 | 640, 592, 608 |
| 4,000 searches/s, which saturates the shards | A thread for each core | 1,866, 1,789, 1,879 | 633, 612, 639 | 774, 591, 660 |
| | One thread | Saturated, with a median of 123 ms or more | | |
| | Two runtimes, first thresholds | 2,039, 2,020, 2,012 | 481, 454, 481 | 745, 663, 743 |

One thread saves a quarter, but a fixed number won't do: it caps a gateway at about 2,500 searches a second.

| Way to vary the number | Outcome |
| --- | --- |
| Several whole gateways in a process | Not built. Each has its own waves, barriers and polls, and one HTTP/2 connection can't be spread |
| Holding back a runtime's spare workers in its hooks, or with a task that blocks | Not built. By tokio's source, a worker in a hook counts as looking for work, so wake-ups are lost, and a blocked one keeps the tasks that yielded on it |
| Sending only the excess requests to other threads | Not built. Sockets, TLS and framing are nearly half of the work, so it only doubles the cap. It does nothing for the other roles |
| **Two runtimes, between which tasks move** | Uses only tokio's stable interface, and serves all three roles |

The first thresholds were wrong. They left one thread at two thirds of a core, and returned below the same figure. But the wide runtime needs 1.4 times the CPU for the same work, so a
gateway that had once gone wide stayed there. They are now 85%, and 1.4 times that. **The new thresholds have not been timed on a quiet machine**, so the gain that we expect, that of the rows for one thread, is not proven.
On a machine with four times more work than cores, the allocator and the runtimes together saved a gateway nothing at 800 searches a second (550 and 608 against 558 and 608), and the shards' task threads 23 and 16%.
Medians were 84 and 24 ms against 58 and 22. A third pair missed its searches on both sides. Under writes alone the gateway took 6% less and the log nodes 3%, once.

**The price.** Sockets stay with the narrow runtime, because dating a request, [since deleted](bugs/order-from-timing.md), rested on one queue of the kernel's reports. So on the wide runtime each packet wakes two
threads, and a gateway takes about a tenth more CPU than it did. Waking time includes waiting for a core, so nodes on a crowded machine go wide early. That is on purpose: there, a single thread saturated at a quarter of a core.
A task that runs for long without yielding holds up its node's others. It mostly did before, since tokio's spare workers do not look at the sockets while the worker that last did is busy.

## Profile-guided optimisation

`scripts/build-guided` trains on both workloads, at seed 7919, with thin LTO and one codegen unit. It was timed at seed 11, beside the plain release build of `2a2edf87`, with 300,000-400,000 real-text documents,
400 searches and 4,000 writes a second. The guided build was of `a94b78a8`, which has fixes of bugs and refactorings since then, and neither change above. The machine was crowded. CPU µs, in three runs:

| | Release | Guided |
| --- | --- | --- |
| A search | 3,114, 3,144, 3,258 | 2,810, 2,865, 2,843 |
| Its keyword stage | 915, 1,034, 883 | 830, 868, 794 |
| Its dense stage | 935, 957, 895 | 854, 875, 811 |
| Its token stage and fetch | 341, 350, 345 | 299, 299, 297 |
| A write, in all roles | 103, 109, 102 | 89, 90, 91 |

In the third run, `bench kinds` came after 25 s of rest, and each kind of search was 11-21% cheaper. In the first two it came after 4 s. There plain words, which go first, were 11 and 55% dearer, and paragraphs once 27%. We put that down to
the upkeep after the load, but did not prove it. The hard cases and long filings were not timed.

Code that never ran must not count as cold, or another processor's kernels would be compiled for size. So the profile is merged with `--sparse`, and `-pgso=false` is set. That was not timed on such a processor.
Fat LTO was not tried, since its one thread would take most of each build. A profile from the stand-in alone was built, but its comparison was spoilt: by a slip, all three load generators drove one cluster.
The stand-in has no citations, roots or paragraphs, so without real text the package is built with no profile.

## What is left

The goals were not shown to be met. A search's share of the gateway is about 330 µs on this machine, against a floor of perhaps 100. The allocator saves 5%, a profile about 10%, and one thread up to 25%; they were not timed together.
A query with connectors is parsed twice, to check that its reading parses the same, and each shard decodes it for each round. Shards' applying was not touched.

## Left alone

| Idea | Result |
| --- | --- |
| The program's code in huge pages | 5% less for the gateway and 2% for shards, in one run, which is within the noise |
| A shard's main future on the narrow thread | Not built. It would save about 1% of a core, but closing a store would then hold up every call |
| [Periodic checks that wake together](shared-beats.patch) | An idle shard woke 380 times a second in place of 425, for the same CPU. With a thread for each core it had been 500-640. Most of the rest follows the 24 commits a second of idle indexes, each of which passes through several lanes |
| Submissions 20 ms apart, not 10, once writers share them | Log nodes took 3% less, and the median acknowledgement 6 ms more, in one run on a crowded machine |
