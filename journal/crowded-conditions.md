# Citations back near their cost, and a shorter tail for connectors

## The problem

The keyword stage is half of a search's CPU, and the aim was a ninth off it. Connectors and pasted paragraphs are a fifth of the searches and half of the stage.
Nobody had timed what [whole numbers and other orders](whole-numbers.md) cost citations, either.

**The aim is missed.** The mix is about 2% cheaper. Citations had become 1.2 to 1.4 times dearer than in 0.5.0, and most of that is undone. Paragraphs cost what they did.

## Method

Figures are thread CPU in the keyword benchmark, with 2 million real texts in 14 segments, on an overloaded Zen 3 virtual machine. It has AVX2 and no AVX-512.
**Nothing was timed with AVX-512, in a store, under writes or at 10 million texts.**

Two processes on different cores differed by up to 40% for the same code. So two builds ran at once on one core, which repeats to about 3%. Variants took turns in one process, which repeats to 1-2%, and their sums of scores were equal.
*One large segment* means that 88% of the rows were in one, with 14 places and the limit for few matches at 160. That stands for a fifth of a partition of 10 million.

## Results

| Mean µs, and p99 | Before | After |
| --- | --- | --- |
| Citations | 514, 484, 380 | 441, 401, 316 |
| | 3,330, 3,470, 2,860 | 2,060, 2,460, 1,490 |
| Connectors | 1,502, 1,335, 1,283 | 1,452, 1,226, 1,239 |
| | 7,460, 6,910, 6,600 | 6,420, 5,770, 5,810 |
| Phrases | 339, 450, 334 | 350, 394, 339 |
| Passages | 211, 274, 188 | 199, 276, 191 |
| Connectors, in 100,000 texts of 1,000 words | 1,406 | 1,395 |
| Citations, in those | 285 | 269 |

| Over 0.5.0's cost | Before | After |
| --- | --- | --- |
| Citations: mean | 1.31, 1.24, 1.41 | 1.08, 0.96, 1.13 |
| p99 | 2.2, 2.2, 2.2 | 1.3, 1.3, 1.4 |
| Phrases; passages, one run | 0.90; 1.06 | |

## Citations

We expected the marks to be the cost. It was the five orders of a federal citation. Each narrowed by the code's seven spellings again, and a row that one order's sieve passed had the positions of all 26 words read, `of` and `the` among them.

| Change, by itself | Gain for all citations |
| --- | --- |
| Each order has its own sieve, proof and columns, and a row goes on to the next only if it fails | Perhaps 2%. It ran only together with the next, which gave 8% |
| An order that needs all that another does is left out of narrowing | 2-12% in two runs |
| The section is shared though one order takes no ranges, and the title's number though it is part of `title 28` | About 7%, as what the others leave of the whole |
| Putting a clause of many steps later | None, and not kept |

What is left over 0.5.0 is probably four more words and some more marks to look up in each segment, and the rows that have `title`.

## Crowded conditions

A query with a root scored every candidate, since a root's positions were found on the way. Now, once a segment has over 2,048 and 1 row in 100, the plain search ranks them with the candidates as its filter.
It merges only those postings of a root's rare words that pass the filter.

| One large segment: from 1 row in | Mean µs | p99 |
| --- | --- | --- |
| Never | 595 | 4,240 |
| 32 | 599 | 2,890 |
| **100** | **582** | **2,620** |
| 200 | 594 | 3,000 |
| 400 | 622 | 3,320 |

A second run gave 607 to 601, and 4,380 to 2,760. So it is kept for the tail. A prototype with another format for rare lists had gained 14% of the mean this way, and today's lists give 1-2%.
In texts of 1,000 words it was 19% dearer, as a root's bounds are loose there. So it is used only up to a mean length of 200, and where no root has over eight common words. No length between 100 and 1,000 was timed.

## What failed

The [trials](crowded-conditions-trials.patch) apply to 417d8e4e, with their switches and timers.

Adding sketches is half of a paragraph's time with AVX2, at about 80 instructions for a strip. We took it to be bound by those, and it is not: an eighth fewer changed nothing.
Samples gather after the loads of cells and of the spreading tables.

| Trial | Paragraphs | Words |
| --- | --- | --- |
| Heads read as bytes, for about 70 instructions | From 2% cheaper to 1% dearer | None |
| Spreading from 8-byte entries by blends, for about 66 | 2% cheaper | 1% cheaper |
| Spreading each sketch one turn before it is added | 3-5% cheaper among variants. Alone, from 3% cheaper to 6% dearer in six runs | None |
| A whole quad for each sketch, with the sums in memory | 2% cheaper | 5% dearer |
| Each sketch prefetching for itself | From 4% cheaper to 1% dearer | None |
| Scattering the words in under 1 row in 160, 100 or 48, in place of their sketches | 2% cheaper, none, 8% dearer | 1% cheaper, none, 9% dearer |

For connectors, ten settings of the choices between seeking, scanning, columns and the sweep moved the mean by from 1% down to 3% up.

## The roofline

No line of a search with connectors has over 3% of its samples. In one large segment, narrowing takes 35%, scoring 40%, opening 9% and positions 13%.
The [estimated least](roots-and-seeks.md#the-roofline) on these lists is about 0.6 of their cost, and this work took 0.03 of the rest.
A sweep with AVX2 needs 9 cycles of the vector pipes for a strip, and has been timed at about 30. A ninth off the stage seems to need another format, or fewer segments.
