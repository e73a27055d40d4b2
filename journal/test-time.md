# The time that the tests take

**Problem.** `.ci/run` took 19 minutes on 32 cores. It built three times in turn, and then ran about 70 test programs one after another.

**Change.** Lints and both builds now run at once. Then nextest runs every Rust test from one queue, slowest first, beside the Python tests, the bugs' scripts and both outside checks.
The first run to have the machine mostly to itself for its tests took 699 s: 386 s of building, with the dependencies already built, and 313 s for 1,495 tests. The goal is 600 s.
On a quiet machine, with few crates to build again, it took 376 s, of which the tests took 247.

| Tried | Result |
| --- | --- |
| 40 tests at once on 32 cores, beside other work | The load average passed 600, and elections timed out. The tests do not merely wait: an idle test cluster takes 0.4 of a core. One test a core stays |
| Giving a test cluster 4 cores, so that it starts fewer threads | 148 threads in place of 378, and the same idle CPU |
| No optimisation for the cluster and tools crates | They and their tests build in 4 CPU minutes, where the whole debug build takes 74. Simulation scenarios then take minutes. It suits editing, and is not committed |

Building is what is left: 74 CPU minutes for the tests and 53 for the release. The program's own crate takes over a third of the latter.
