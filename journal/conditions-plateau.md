# A tenth off conditions, not a quarter

## The problem

Searches with connectors, phrases or citations are two in five, and over a third of the keyword stage. The aim was a quarter off them. **It is missed.** They are 3-8% cheaper in a loop, and about 10% in a store.

## Method

Thread CPU on an overloaded Zen 5. In the *loop*, two builds of the keyword crate took turns in one process, on 5 million real texts in 14 segments, in huge pages. Each search counts with the least of three or four runs. Equal builds gave 1.00 ± 0.01, and all scores were equal.
The *store* had 2 million texts in small pages. Its new build also has [crowds](keyword-crowds.md) and [fewer segments](merging-by-demand.md#a-dearer-segment). At rest the two builds shared one core, had 10 and 9 segments, and gave equal digests.

| New cost over old | Connectors | Phrases | Citations | Passages |
| --- | --- | --- | --- | --- |
| Loop, a new seed | 0.95 | 0.97 | 0.95 | 0.92 |
| Loop without AVX-512, 2.5 million | 1.00 | 0.97 | 0.97 | 0.92 |
| Loop, 100,000 texts of 1,500 words | 0.99 | 0.98 | 0.97 | 0.96 |
| Store at rest | 0.91, 0.88, 0.89 | 0.91, 0.88, 0.89 | 0.90, 0.89, 0.89 | 0.84, 0.83, 0.84 |
| Store under writes | 0.88, 0.89, 0.87 | 0.86, 0.89, 0.86 | 0.86, 0.91, 0.87 | 0.79, 0.80, 0.78 |

Under writes the dense stage, whose code was the same in both, took 0.96-0.97, so that row flatters by as much. Roots of two or three letters became up to 4% dearer.

| Change, by itself, in the loop | Gain |
| --- | --- |
| Lists' last blocks are unpacked in vectors, and bits' places are worked out there | 2-3% for connectors, which is near that run's noise |
| A guide to every fourth word, strays that keep only rows, and marks opened only beside candidates | Connectors 5%, phrases 2.5%, citations 1%. The guide takes 2 bytes a word, not half of one |
| A first word's blocks outside the filter are skipped | Phrases 1%. Connectors were 2% dearer in that run |
| A glance for citations whose rows mostly fail | Not timed alone. `1 U.S. 1` had sent 187,000 rows through the sieve, in 44 ms |

## What failed

| Trial | Result |
| --- | --- |
| Seeks that unpack twelve blocks and then search them, so that their chains of steps overlap ([patch](conditions-plateau-seeks.patch)) | None. Choosing the blocks without branches was 1-2% dearer |
| Prefetching positions in bursts ([patch](conditions-plateau-bursts.patch)) | 2-6% dearer |
| A glance for every citation | 2% dearer |
| Handing over to the plain search at half or twice as many candidates | Within 1% |
| Testing all of up to 300 or 1,600 matches, not 800 | Within the store's noise |

The patches are against working copies with trial switches, and may not apply as they are.

We took setting bits to be bound by its instructions. In a small loop, vectors took it from 0.53 to 0.37 ns a posting, and gathering bits took 0.65-0.9.

## What stands in the way

In the loop, before this work, a search with connectors took 1,000 µs:

| Step | µs | Amount |
| --- | --- | --- |
| Opening | 117 | 225 lists and 5,600 strays |
| Narrowing | 367 | 128,000 bits set, and 655 KB of bitmaps |
| Scoring | 203 | 3,000 candidates, and 12,000 probes of bitmaps |
| Positions | 164 | 350 rows |
| Ranking, sweeps and filters | 150 | |

By estimate that reads 37,000 cache lines, or 450 µs at 12 ns each, and no loop has over 7% of the samples. Trials that spared instructions and no lines gained nothing. A quarter off needs fewer lines, and so another format.
