# Near-duplicates in the keyword stage

## The problem

On 64 cores, searches among near-duplicates took up to 21 ms in the keyword stage, against 2.5. The hottest symbols were the collector's `offer` and its heap, so we blamed ties.
Ties were the smaller part. Copies differ by less than a one-byte bound errs, so every one is a finalist, and had its tfs read from the sketches and then from the stored lists, one by one.
Copies that another index lacks are far worse, since they never raise the threshold. Each had its positions tested and its document looked up, in every search.

## Results

Thread CPU of the keyword stage in ms, on a busy Zen 5. The store's benchmark had 600,000 real texts, at rest, and 150 aimed searches for each state. The two builds differ only in this work and in [that on conditions](conditions-plateau.md).
They ran side by side three times, and the digests of candidates and of those left out were equal. **No crowd was timed under writes, or in a cluster.**

    partition FOLDER --documents 600000 --near-duplicates 25000 --dump 150000 --searches 450 --recall 450 --opinions OPINIONS

| The searches aim at | Before | After |
| --- | --- | --- |
| 25,000 live copies | 0.85, 0.80, 0.87 | 0.52, 0.69, 0.62 |
| The same, sealed | 0.50, 0.55, 0.58 | 0.45, 0.57, 0.48 |
| 150,000 that the token index lacks | 17.3, 17.3, 17.7 | 3.5, 3.7, 3.3 |
| Of those, plain words; quoted passages | 12; 70-84 | 2.7-2.9; 6-7 |
| 150,000 live ones | 1.7, 1.9, 1.9 | 1.2, 1.3, 1.3 |
| Nothing, in the last state | 0.48, 0.50, 0.53 | 0.45, 0.49, 0.48 |

| Change, by itself | Gain |
| --- | --- |
| [Crowds are scored in columns](../crates/index/keyword/src/search/crowd.rs) | In the keyword crate alone, among 200,000 copies: words 0.66 of their time, paragraphs 0.44, phrases 0.81. Without AVX-512, among 300,000 and with the next change: 0.66, 0.50, 0.79 |
| Windows stay large while a crowd leaves the threshold alone | Words 0.66 to 0.60, and phrases 0.81 to 0.76 |
| Ties are settled by the rows' own keys | Of 20,000 exact copies, under 2,000 are judged, where all were. It was not timed alone |
| Rows [known to be missing](../crates/index/store/src/stages/unreported.rs) are dropped, before their positions are tested | The missing dump went from 15.9 to 5.3 ms, with the three above |
| A crowd's offered rows are bits | The missing dump went from 4.0 to 2.6 ms, in a quieter minute |
| With a citation among plain words, a crowd's scores serve as bounds | A third of the work, by the count in its test. It was not timed |

Ordinary searches stayed within 2%. Among texts of 1,500 words, those of two to four words became 13% cheaper.

## What failed

- **We expected about 10 ns for a missing copy, and got 35.** The copies' words make the opening guess too high, so their segments are searched twice, and each row was sought in a sorted list of those already offered.
- Taking crowds before there is a threshold made ordinary searches 1-2% dearer. So did counting six finalists in a quad as a crowd, not sixteen.
- The keys are in a section that is the first to leave memory. So they are read only where the rows that come together are at least 1 in 64, and scattered copies still go to the table.

## What is left

A live copy costs about 5 ns and a missing one 20, where reading ten words' tfs and dividing would take about 1. Nearly a third of a live one's is the sweep keeping and probing rows that it cannot tell apart.
Missing copies are still scored by every search. Leaving them to a second pass, under the threshold of those left out, should make them as cheap as live ones. That needs their rows as bits for each view, and was not built.
Copies that have a chain's words but not the chain are all tested, at about 160 ns each.
