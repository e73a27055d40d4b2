# A busy partition dropped a replica that it needed

**Found by** the simulation, when an unrelated change moved the order of its tasks.

**How it showed.** At 85% of three replicas' capacity, with each applying at another pace, 55 searches were shed. With twelve other seeds for the arrivals, every run missed some, from 1 to 242. So the test had passed by luck.

**Cause.** A replica that trailed by 300 ms left the rotation, unless the partition had lately been crowded, with waits of over 15 ms. The others were crowded at once, and it was wanted back. But the watermark had gone on, and it
could return only on reaching that, up to a second later. By then searches were being shed.

**Fix.** A partition is *busy* for 15 s after searches waited 2 ms on all its replicas, and then keeps a replica that trails by up to 11 marks, about 1.7 s.

| Wait | Marks | Runs of 12 with a miss |
| --- | --- | --- |
| As it was | 1 | 12 |
| 5 ms | 7 | 6 |
| 2 ms | 7 | 6 |
| 5 ms | 9 | 2 |
| 5 ms | 11 | 1 |
| 2 ms | 11 | 0, and none of 4 more. The p99 was 62 to 76 ms |

**Test.** `a_run_counts_near_capacity_although_each_replica_applies_at_another_pace`, unchanged, and `a_busy_partition_keeps_a_laggard_before_it_is_crowded`.

**Cost.** Under a load at which searches sometimes queue, a replica that stops applying holds answers back for up to 1.7 s in place of 0.3. Searches with a tighter limit on staleness [pass over it](trailing-replica-refuses-tight-limits.md). A crowded partition already allowed 3 s.
