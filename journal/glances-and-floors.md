# Conditions: a glance before the sieve, and a floor that gained nothing

## The problem

Searches with a condition take about two fifths of the keyword stage. The aim was to halve them with no more bytes a document, since the shards had just been seen to page.

**The aim is missed.** Phrases got 5 to 14% cheaper, connectors 2% at most, and citations no cheaper.

## Where the time goes

These are means for 2,000 searches of each kind in the keyword benchmark, with 10 million real texts, on a busy Zen 5. Times are in µs, and the timers add to them.

| Kind | Candidates | Searches | All | Open | Narrow | Score or sweep | Test | Rows tested |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Connectors | Under 800 | 55% | 1,180 | 190 | 640 | 100 | 100 | 100 |
| | To 9,000 | 23% | 3,230 | 250 | 1,380 | 640 | 770 | 1,300 |
| | To 50,000 | 14% | 4,590 | 280 | 1,630 | 1,760 | 650 | 1,000 |
| | More | 8% | 9,840 | 310 | 1,340 | 5,210 | 370 | 190 |
| Phrases | Under 800 | 63% | 330 | 50 | 140 | 10 | 50 | 110 |
| | To 9,000 | 24% | 1,140 | 50 | 300 | 150 | 550 | 2,100 |
| | To 50,000 | 11% | 2,340 | 60 | 400 | 540 | 1,070 | 4,800 |
| | More | 3% | 3,270 | 50 | 380 | 10 | 1,520 | 12,000 |

The largest single loop, which sets a bit for each posting, takes 8% of a search with connectors.

**The nearer limit is instructions.** A search that is repeated at once, with its data in the caches, takes 86% of its time for connectors, 81% for phrases and 79% for a citation.
So better prefetching can spare about a fifth at most. The [estimated least](roots-and-seeks.md#the-roofline) for connectors on these lists is 1.3 ms, and they take 2.1. Half would be below it.

## What each change gained

One process ran every search once under each variant, and neighbouring searches had different variants. That repeats within 1 to 2%. The sums of the scores were equal throughout.

| Change, by itself | Connectors | Phrases | Citations | Kept |
| --- | --- | --- | --- | --- |
| A [glance](../docs/internals/conditions.md#positions) at two words, for 48 or more rows | Not timed | 768 to 663 µs, and p99 from 5.8 to 3.7 ms | 1% dearer | Yes, but not for citations |
| The same for 4 or 16 rows | | 674 µs | 2 to 3% dearer | No |
| Listing a set's rows with AVX-512 | 1.2% and 2.0% | None | None | Yes |
| A floor under the scores | None | | | As [a patch](conditions-floor.patch) |
| Setting bits in another order, by bytes, or from prepared masks with no checks | From 1% dearer to 2% cheaper | | | No |
| Unpacking a first clause only where the filter may pass a row | None | None | None | No |
| Finding all of a batch's positions before prefetching any | None | 2% dearer | 1% | No |
| Reserving buffers ahead | None | 2% dearer | None | No |
| The rough step in vector registers | | None | None | No |

The glance's prefetch of the marks' tfs was added after these runs. Waiting for those had been 2.4% of the profile of phrases.

## The floor

Segments were scored smallest first, and their best matches gave a guess at the final threshold. In the others, a candidate was dropped once its score so far and the remaining weights fell short of that.
A wrong guess had the segments scored again, which under 1% of the searches needed.

It left 34% of the candidates in searches with 9,000 to 50,000, and 12% in larger ones. Yet the mean went from 2,074 to 2,077 µs, and in another run from 2,195 to 2,196.
One run with timers showed a fifth off the largest searches. The likely causes are that the heaviest terms must still be sought for every candidate, and that the others leave no hits, so tests take longer.
Guessing for more searches or fewer, guessing higher and sweeping less changed nothing. The patch assumes 70 places, and has no test of its own.

## In a store

The partition benchmark ran the two builds in turn on a virtual machine of 32 AMD cores, under writes, with six searchers and a new seed. At rest, both stages' digests were equal.
These are the keyword stage's mean µs.

| Texts | Kind | Before | After |
| --- | --- | --- | --- |
| 5 million of 80 words | Phrases | 978, 984, 917 | 697, 622, 632 |
| | Connectors | 3,313, 3,314, 3,038 | 2,560, 2,328, 2,347 |
| | Citations | 796, 798, 732 | 596, 529, 538 |
| 80,000 of 3,000 words | Phrases | 1,232, 1,240, 1,224 | 882, 931, 926 |
| | Connectors | 4,072, 4,022, 4,035 | 3,242, 3,466, 3,429 |
| | Citations | 1,119, 1,125, 1,154 | 907, 954, 963 |

**Most of that difference is not this work's.** Citations run nearly the same code in both builds, and one build's runs at rest differed by up to 39%.
Measured against citations, phrases are 5% cheaper in short texts and 11% in long ones. Connectors are level in long texts. In short ones they are level at rest, and 5% dearer under writes, where the quicker runs made other searches too.

## What is left

- In short texts, the p99 of connectors was 1.0 to 2.0 times as high under writes as at rest. A [later look](keyword-tail.md) found 1.1 to 1.3.
- A glance for roots, groups and sentences would need the hits. By estimate it would take 5% off connectors.
- Halving takes another format, such as [forward rows](routes-through-positions.md#the-roofline-and-what-is-left) in place of short rows' positions.
