# What the new seals, stamps and words cost

**Question.** 0.3.0's corrections cost 38% more CPU a search. Did 0.4.0's do the like?

34e5082 and 81beebf ran in turn, three times each, on 16 AMD EPYC cores, with a quarter of the opinions as real text:

    benchmarks/one-machine.sh 300000 3000 500 20 --warm-up 15 --checks 3

| | 34e5082 | 81beebf |
| --- | --- | --- |
| CPU a search, µs | 3,935, 5,364, 4,215 | 4,291, 4,689, 4,749 |
| Of that, the keyword stage | 1,191, 1,336, 1,222 | 1,070, 1,173, 1,054 |
| Of that, the dense stage | 1,747, 1,762, 1,663 | 1,385, 1,696, 1,871 |
| CPU a write, µs | 373, 288, 365 | 185, 219, 202 |
| p99, ms | 27.0, 27.4, 26.2 | 22.1, 25.2, 25.1 |
| Dense recall@100, of one to three answers | 1.000, 0.995, 0.987 | 0.990, 0.975, 0.973 |

A search's median is 11% higher, which is inside the earlier build's range. Two of that build's runs gave no CPU to the shards' calls, which the other four put at
740 to 900 µs a search. Those two have the dearest writes, so the report probably charged it there, and **the fall in a write's cost is overstated**.

The runs are short, and another benchmark used the machine's other 16 cores. They rule out a large regression and no more. Recall needs a larger sample, and the full size has not been run.
