# The keyword stage without AVX-512

**Problem.** On Zen 3 machines, which have AVX2 alone, the keyword stage of the full workload took 9.5 ms, against 3.8 on Zen 5. The dense stage was only 1.5 times dearer.
One loop, the sweep, was a fifth of a shard's CPU. It took about 125 instructions to add one strip of one sketch, and a quad's sums did not fit the 16 registers, so they were copied three times.
Five intrinsics were called as functions, from a closure that lacked the processor's features.

## What changed

| Change | Instructions for a strip |
| --- | --- |
| Two tables give the shuffle that spreads 16 cells, in place of a multiplication and moves between kinds of register | 60 to 47 |
| A row's bit selects its bound by `vpsignb`, and the last row's by the shuffle itself | 27 either way, but no blends |
| A sweep takes one strip through all its sketches, with the sums in eight registers | About 30 fewer |
| Bounds of rare postings, and the strips that they reach, have AVX2 forms | |

## Results

The keyword benchmark had 6 million real texts and 8 threads on a Zen 3 virtual machine, with a seed that nothing was tuned on. The builds took turns. All sums of scores were equal. Times are mean µs.

| Build | Words | Paragraphs | Connectors, which hardly use this code |
| --- | --- | --- | --- |
| Before | 1,880, 1,922, 1,646 | 12,340, 11,989, 9,476 | 3,491, 3,704, 3,152 |
| The four changes, with a quad's prefetches in one burst | 1,575, 1,649, 1,589 | 10,657, 10,059, 10,068 | 2,904, 3,187, 3,648 |
| **With the prefetches spread over the strips** | 1,168, 1,373, 1,559 | 7,368, 8,285, 11,317 | 2,997, 3,009, 3,691 |

The machine's speed moved by a fifth between runs. Measured against connectors, words are 20% cheaper and paragraphs 15%. The four changes were not timed apart.

**Wrong guess.** Sweeping costs more here than with AVX-512, so we expected that sweeping fewer sketches would pay. Adding 60 or 150 to the cost of a strip made words 7 and 20% dearer, in one run each.

## The roofline

A strip needs 26 vector instructions to add and about 12 to spread, which is 10 cycles on four pipes. The other 40 only find table entries and cells, and make it 13 at six instructions a cycle.
So at most a quarter of this loop is left to gain without a layout that needs no spreading.
