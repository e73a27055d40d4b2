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

## With the later fixes

The same command on the same kind of machine, again three runs each in turn:

| Median (range) | 0.2.0 | fe0624a | Change |
| --- | --- | --- | --- |
| CPU a search, µs | 3,740 (3,698-3,948) | 4,129 (3,872-4,233) | +10% |
| CPU a write, µs | 182.0 (175.9-185.3) | 199.9 (196.6-221.0) | +10%, with no overlap |
| p50, ms | 10.8 (10.7-11.1) | 11.8 (11.0-12.1) | +9% |
| p99, ms | 23.6 (22.7-23.9) | 26.0 (24.2-27.4) | +10%, with no overlap |
| The host's CPU for the whole run, s | 745 (732-749) | 818 (777-839) | +10%, with no overlap |
| Top-10 overlap with exact floats | 0.974-0.980 | 0.986-0.992 | |

The clearest rises are the dense stage, from 1,589 to 1,839 µs a search, and the gateway's part of a write, from 32 to 38 µs. The checks of the answers passed in all six runs.
0.2.0's overlap was lower this time than above, so that figure varies by more than the two builds differ. The stand-in has no legal syntax, so the new rules for words were not timed in searches.

## With deeper dense searches

Again the same command, three runs each in turn:

| Median (range) | 0.2.0 | c3449db | Change |
| --- | --- | --- | --- |
| CPU a search, µs | 3,763 (3,623-3,836) | 4,973 (4,924-5,024) | +32% |
| Of that, dense | 1,632 (1,510-1,671) | 2,487 (2,455-2,543) | +52% |
| Of that, keyword | 891 (848-933) | 1,004 (997-1,041) | +13% |
| CPU a write, µs | 190 (157-195) | 200 (190-208) | +5%, with overlap |
| p50, ms | 10.6 (10.4-11.0) | 13.1 (12.6-13.1) | +24% |
| p99, ms | 22.7 (22.3-24.6) | 28.3 (27.9-28.4) | +25% |
| The host's CPU for the whole run, s | 749 (728-749) | 860 (841-873) | +15% |
| Dense recall@100, with no filter | 0.975-0.982 | 0.989-0.996 | |

The checks of the answers passed in all six runs. Most of the new cost is [codebook version 5](bugs/recall-after-later-seals.md), which makes every search look further for the sake
of replays after many seals. It was not timed alone, nor on 20 million documents, where the dense stage weighs differently. The token stage and the gateway also rose by 12-15%, which was not traced.

## With dated requests and the new trim

| Median (range) | 0.2.0 | 69d8a47 | Change |
| --- | --- | --- | --- |
| CPU a search, µs | 4,240 (4,178-4,246) | 5,337 (4,925-5,883) | +26% |
| Of that, dense | 1,772 (1,712-1,798) | 2,606 (2,497-3,006) | +47% |
| CPU a write, µs | 173 (156-194) | 209 (191-209) | +20%, with a little overlap |
| Of that, the gateway | 31 (27-34) | 39 (37-40) | +26% |
| p50, ms | 11.1 (11.1-11.9) | 13.5 (13.0-14.9) | +22% |
| p99, ms | 27.1 (23.6-27.3) | 28.2 (27.3-33.5) | +4% |
| The host's CPU for the whole run, s | 769 (734-810) | 884 (879-951) | +15% |
| Memory that can't be paged out, bytes a document | 3,271 (3,106-3,307) | 3,645 (3,580-3,722) | +11% |

The checks of the answers passed in all six runs. 0.2.0 itself was slower than in the runs above, so the smaller figures for searches show no gain. The whole run's cost is the same 15%.
The rise for writes was not traced; 0.2.0's own figure varies by as much.

## At the end

| Median (range) | 0.2.0 | 0bfcbbc | Change |
| --- | --- | --- | --- |
| CPU a search, µs | 3,670 (3,589-3,972) | 5,066 (5,017-5,209) | +38% |
| Of that, dense | 1,540 (1,535-1,654) | 2,460 (2,436-2,467) | +60% |
| CPU a write, µs | 171 (168-201) | 191 (179-211) | +12%, with overlap |
| p50, ms | 10.3 (10.2-11.5) | 13.0 (12.6-13.8) | +26% |
| p99, ms | 22.3 (22.0-24.1) | 29.3 (27.4-31.6) | +31% |
| The host's CPU for the whole run, s | 716 (710-808) | 857 (857-910) | +20% |
| Memory that can't be paged out, bytes a document | 3,286 (3,286-3,584) | 3,590 (3,541-3,675) | +9% |
| Dense recall@100, with no filter | 0.980-0.982 | 0.992-0.995 | |

The checks of the answers passed in all six runs. The new code's own figures are within 3% of c3449db's for a search, so the last three ratios, +32%, +26% and +38%, differ mostly by the machine's day.
Two thirds of the rise for a search is the deeper dense search. The commits after 0bfcbbc touch seals, restores and handovers, and not searches or writes. Each import also waits 2 s at its end, which this benchmark does not see.
