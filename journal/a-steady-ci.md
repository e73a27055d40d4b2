# A CI that fails only for faults

All runs were on a shared machine of 32 cores at a load of 80-230, whose host took about 14% of the CPU.

## Scenarios did not repeat

One scenario's least count was 220-237 in ten runs. tokio wakes a watch channel's readers in an order that it draws from the system's randomness, as the standard library does for hash maps.
The simulator's program had always replaced that randomness, but the tests' programs had not. They now include the same file, as do the simulated tests of the log, the map and consensus. Real clocks and threads, which we had suspected too, played no part in the scenarios that we repeated.

A test repeats only with a process to itself, as under nextest, since tokio counts its runtimes. And any change to the code still draws another order, so a bound must hold for every order.
The slow misses of the dear overload show that. In six runs its three loads had 0.1%, 8.8-9.4% and 10.8-12.7%, so 12.5% for each failed by chance. Their sum was 6.3-7.1%. The bounds are now 8% for the sum, 2% for the mildest and, as a second reader asked, a seventh for each.

## The outside check of an upgrade

It missed 24 searches on two cores and 41 on all 32. Each got 503 after 1.5-2.5 s, whichever node was restarting, and one came before the first restart. Searches run at nice 5 and heavy work at 10, so other programs take their cores.

| Option | Verdict |
| --- | --- |
| A long `timeout_ms` for every search | It changes the load, and hides a pause on a quiet machine too |
| Allow a share of misses | One bad step of 21 is within any useful share |
| Excuse late searches while the machine is crowded | Alone, it would excuse a partition with no replica up |
| **The same, and the upgrade stands still until each missed search is answered** | Chosen. In the last round each node also stays down until the gateways have answered without it |

With one replica for each partition, and every miss made excusable, the check failed at the first shard that stayed down. Two runs passed with no miss to excuse, and one with seven, from shards that we paused for 3 s.
That last run is also the hole: on a crowded machine, a pause that ends by itself passes. The simulation's `upgrades` tests have no such excuse.

A run beside 14 busy loops on two cores missed no search, and raised a false alarm of another kind. A held search had other snippets after the upgrade, rightly, since they weigh words by their letters and the rehearsed level spells `w` as `vv`.
Snippets are no longer compared when only one answer has `may_differ`, and that warning is now a violation without an upgrade.

## Python

All 510 tests passed on four cores beside four busy loops. On three cores beside 15, seven of 507 failed: four missed the default deadline of 2 s, and three got `filter_unchecked`, since a gateway waits 2 s at most for those warnings.
A fixture now sends such a search again, with more time, but only while Linux shows a shortage of cores. The files that had failed then passed in one run with the same loops. Searches through the console, the MCP server or plain HTTP are not covered, and none failed.

## Tests that had been weakened

| Test | Now |
| --- | --- |
| `briefs`, `patches` | They have the default deadlines again. A large call is repeated only if it got 503 at its deadline while a node's thread waited half that time for a core. It must still fit its deadline once |
| `trickle` | The steady writer has its batches of 20 ms again. No loader is refused at the full rate, nor are five after 30 s. More are refused later, which is the falling rate's design |
| `spare_pages` | One write must leave just one page. It tries three times if the kernel has evicted both, and says that it skipped on tmpfs |

## Two cores

Below 16 cores `scripts/test` takes its steps in turn, and with no workers pytest runs the tests itself. Its logic was run on two cores with stand-ins for the tools, passing and failing. The whole suite was not.

## The open stalls

Each now has a test that is expected to fail, but for the latency of a partition that exceeds its memory. That depends on a real disk, and only `benchmarks/little-memory.sh` shows it.

- **The forced voter's old disk** did not show in 24 chosen variants. Of 60 random ones, about half reached a second recovery. Three stalled and two hung, all with the replaced voters back too. The hang comes when a recovery names survivors of two eras, and has not been traced further.
- **The erasure** was not reproduced. Its test shows the likely cause: its lane gets less than half of what another program's thread does.
- **The bulk load** stands for 8 s beside a shard whose jobs take up to 8 s. That shows the outright refusal at the bound on lag, which is only our guess at the 9 s that were seen.
