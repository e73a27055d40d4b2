# Testing upkeep, lending, the faster stages and the last fixes

The tester was a model that wrote none of this code, though it read some to choose its cases. It ran real processes of release builds from about e9f0c1d6 and 40b9e085, and of
e3c5fdd2 for comparison. The machine's 32 cores had a load of 150-590, so no figure is a timing. The faults are given as they were found.

## What was wrong

**A correction still opens walled vectors.** [The last leak](testing-walls-and-smaller-files.md) was fixed for views whose commits are over 15 s apart, by comparing revisions. With that fix, in a debug build,
a new revision stayed hidden from searches, exact searches, `like` and reads. A stamped put of the *same* revision did not.

| The filing | The walled analyst | She gets |
| --- | --- | --- |
| Is corrected into the walled matter, 18 s after her hold | Searches with the held keyword commit and today's others | The walled vector, whole, from four unit queries or from `like` |
| Was misfiled in the walled matter, and is corrected out of it | Reads its vectors under the hold | Those that it had behind the wall |

**Dense recall at 384 dimensions has no margin.** The corpus had 200,000 documents, of which 5,000 were near-duplicates, with seed 8. Each figure is unfiltered recall@100 in one run of 40-60 checked searches.

| Program | Codebook | Recall |
| --- | --- | --- |
| New, texts of 500 words | The second, before its audit | 0.988, 0.971 |
| | After an audit chose the greatest tolerance, 0.09 | **0.942** |
| New, short texts | One, of 630 kB | 0.968-0.998 in seven runs |
| New, loaded in two steps | The second, of 1.9 MB | **0.949**-0.989 in eight runs |
| e3c5fdd2, the same | The second, of 1.5 MB, and then a third | **0.949**-0.970 in eight runs |

We first took it for a fault of the new dense stage, but the old program is as close to the line. Four audits in the other runs chose tolerances of 0.032-0.046, and the 0.09 did not come again. Why it came is not known.

**Covered text was stored from 7 of 40 new files,** with exit code 0 and no warning. The last test's 16 are all caught now. Poppler or LibreOffice drew each of the 7 with the word, or in one case half of it, unreadable.

| Format | The word was |
| --- | --- |
| PDF | Under a solid bar of 0.3-point strokes; typed over until black, in two ways; under one stretched letter |
| Word | Black on a black pattern behind it; in a table row half a point high; squeezed to 1% of its width |

## What held

Where replicas were compared, each answered alone while the others were paused. They got the same keyword, dense, filtered, exact and three-stage searches, and reads of all three indexes, under holds from during and after the faults.
`tidemark bench run` wrote meanwhile, and found no broken promise.

| Of | Tried | Result |
| --- | --- | --- |
| Lending | A copy of 570-860 MB under 1,500 writes/s. Part-way, the lender was killed, or the borrower paused for longer than its loan. After the writes had ended: a paused lender, a killed borrower, and one that ran 30 ms in every 8 s | Each copy ended. 378 answers had the same bits on all three replicas |
| Full disks | Under 800 writes/s, the borrower's disk filled part-way, for 40 s. In another run the lender's did | Both recovered when room came back, and deletes went on. 159 and 106 answers had the same bits. With the lender full and the borrower stalled, puts were refused for 36 s, as documented |
| Upkeep | Shards of one core, with over 95% of dear searches refused for four minutes, under 1,500 writes/s | Disk levelled at about 500 MB, files at 27-44 and unpageable memory at 380-660 MB. A hold took 0.15 s. 106 answers had the same bits |
| Erasure under such an overload | With a load of about 200 on the machine | It finished in 103 s |
| | With a load of 300-590 | It was still rewriting after six minutes, when the run ended, and so was e3c5fdd2's beside it. We did not show that it would have finished |
| Slowed dense puts | 750,000 rows from six loaders, beside small writers, with a shard killed early | Batches of five rows were never refused. The first and last rows of all 265 acknowledged batches were there, and none of those of the 7 refused |
| The keyword sweep | 150,000-300,000 documents: a third near-duplicates, texts of 500 words, real opinions, queries of up to 120 words, and filters that pass 0.2-90% | The top 100 was exact in 440 of 440 searches |
| The dense stage | The same, at 24 and 64 dimensions | Recall was at least 0.983 |
| Token puts sent again after the upgrade | The last test's script | None is reported as lost |

## The second reading of changed tests

| Test | Was weaker, since | Then |
| --- | --- | --- |
| `running.rs`, upkeep's turn | It had no upper bound, so it passed with no turn at all. Nothing tested upkeep's priority any more | Tightened |
| `segments.rs`, a row's bytes | They had only to exceed 1-4 | Tightened |
| `scores.rs`, golden hashes | New ones replaced those of the released contents | Both are pinned |
| The outside check | A walled analyst's 404 and empty read were never judged, so a wall that hid everything passed | Tightened by its author |
| `spare_pages.rs` | One assertion asks for less on tmpfs, where `scripts/test` now puts temporary files | Reported |
| `trickle.rs`, with the falling rate | The steady writer's batches were halved, and a load's may now be refused. By reading, a writer that uses the whole rate is slowed from 10 s on | Reported |
| The new test of dear searches | Its limits were eased from 90% of capacity and 2% slow misses to 80% and 12.5%. It gets up to 11%, where the model has none | Reported |

The others are as strict as before, or follow an intended change. The test of a small disk has 75 batches for 62, which store the same bytes.

## Not tried

The falling rate of dense puts, a hung disk, herding among several gateways, a split's lending, more than one partition under these faults, and AVX-512.
