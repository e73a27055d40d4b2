# What the corrections of 0.3.0 cost

0.2.0 (a9b040c) and 4464d05 took turns, three runs each, on an otherwise idle machine with 32 AMD EPYC cores:

    benchmarks/one-machine.sh 500000 3750 1000 50 --warm-up 60 --checks 40 --seed 1

| Median (range) | 0.2.0 | 4464d05 | Change |
| --- | --- | --- | --- |
| CPU a search, µs | 3,833 (3,650-4,344) | 4,233 (4,013-4,310) | +10%, inside the old range |
| CPU a write, µs | 172.7 (168.5-174.8) | 181.9 (180.1-183.6) | +5%, with no overlap |
| p50, ms | 10.6 (10.5-11.5) | 11.8 (11.3-12.0) | +11% |
| p99, ms | 23.7 (21.9-26.1) | 25.5 (24.2-25.7) | +8%, inside the old range |
| The host's CPU for the whole run, s | 748 (727-782) | 765 (757-784) | +2%, inside the old range |
| Top-10 overlap with exact floats | 0.986-0.990 | 0.974-0.984 | Lower in every run; 0.95 is required |

The checks of the answers passed in all six runs, and recall@100 was 0.976 or more. No run counts by the benchmark's own rule, which needs three minutes of steady
compaction. The rate was fixed, so this says nothing of capacity. The fixes were not timed one by one, and the lower overlap was not traced.
