# Tiles: sweeping only the rows that a filter can pass

## The problem

The keyword stage was estimated at 4.5 ms of a search on 64 cores, and the aim was 2.7. Plain words and pasted paragraphs are about 60% of it.
Nearly half of all searches have a filter, and those cost *more* than the others: the same rows were swept under a lower threshold, with masks on top.

**The aim was missed for plain searches.** Filtered ones are 1.6-2.2 times cheaper in a loop, and 1.1-1.5 in a small store under writes. Unfiltered ones cost what they did.

## Method

All figures are thread CPU on a 32-core AMD EPYC virtual machine (Zen 5) that other jobs kept busy, with a quarter of the opinions as text.
The *loop* is `cargo bench -p tidemark-keyword -- searches` on 7 million documents in 14 segments, in huge pages. The builds being compared ran at once
on one core. That repeated to about 5%, so smaller differences below are only indications. The sums of scores were equal in tiled and untiled files.

## The prototype's race, on AMD

A prototype had measured 1.58x on Intel with forward rows, tile order and a folded sweep. Its design was to be dropped under 1.4x.
On 4.5 million documents and 6,000 searches, with equal lists:

| Mean µs | The product | The prototype | Gain |
| --- | --- | --- | --- |
| Words, no filter | 497 | 624 | 0.80 |
| Words: courts; years; both | 681; 756; 859 | 515; 535; 355 | 1.32; 1.41; 2.42 |
| Paragraphs, no filter | 3,098 | 4,597 | 0.67 |
| Connectors | 1,531 | 704 | 2.18 |
| Phrases | 537 | 433 | 1.24 |
| **The mix** | **859** | **712** | **1.21** |

The Intel race had 10 million documents, which favours the prototype somewhat. We kept the lists, the sketches and the sweep, and took only the order of rows.

## The design

[The manual](../docs/internals/keyword-index.md#the-order-of-rows) describes it. Four choices were ours:

- **Each merge cuts bands and slabs by rank in its own rows.** The prototype had fixed lengths and five-year periods, which suit one corpus. A merge then no longer only
  interleaves its inputs, but it already sorted each word's postings.
- **The search knows nothing of fields.** A column reports which quads it rules out, from their least and greatest values. So old files need no migration, and a wrong choice of fields costs only the gain.
- **Fields are chosen from the filters seen, and else from the data.** The counts live beside each segment's column and pass to merged segments, so nothing had to be stored or configured.
- **Prefetches follow the list of wanted quads.** An earlier trial of tile order gave 1.01x for courts. It still streamed every byte of the sketches, and made masks for every row.

## Results in the loop

| Mean µs, a seed not tuned on | Before | This code, untiled files | Tiled | Quads swept, before and after |
| --- | --- | --- | --- | --- |
| Words, no filter | 555 | 539 | 552 | 5,620; 5,700 |
| Courts | 813 | 797 | 502 | 6,220; 1,440 |
| Years | 896 | 809 | 533 | 6,250; 1,740 |
| Both | 1,028 | 989 | 459 | 5,280; 470 |
| One case | 537 | 466 | 513 | |
| 40 courts | 900 | 949 | 901 | |
| Dates that pass 50%; 1% | 764; 946 | 627; 706 | 766; 547 | |
| Paragraphs, with the workload's filters | 3,864 | 3,964 | 3,355 | 6,250; 3,820 |
| 1,024 words | 72,267 | 73,312 | 77,961 | |

The middle column stands for filters on other fields. The counts of quads are from an earlier seed.

On 600,000 filings of 1,000 words, in three seeds, the new cost was 0.99-1.00 of the old with no filter, 0.92 for courts, 1.01-1.07 for years, 0.76-0.86 for both, and 0.96-1.01 for paragraphs.

## Results in a store under writes

The store's benchmark had 2.7 million documents and two searchers, on a file system without huge pages. Old and new ran side by side three times, for 50-100 s, each on the
files that it had loaded. At rest they gave the same keyword digest. The new build, 86067e12, also has other changes to conditions and to the dense stage.

| Mean µs | Before | After | Gain |
| --- | --- | --- | --- |
| Plain, no filter | 967, 910, 1,019 | 978, 847, 988 | 0.99-1.07 |
| Plain, courts | 1,152, 1,083, 1,212 | 1,017, 878, 1,021 | 1.13-1.23 |
| Plain, years | 1,231, 1,172, 1,291 | 1,039, 885, 1,029 | 1.18-1.32 |
| Plain, both | 1,338, 1,230, 1,377 | 1,006, 850, 986 | 1.33-1.45 |
| The whole stage | 1,043, 979, 1,093 | 942, 811, 951 | 1.11-1.21 |
| The token stage, as a control | 88, 79, 86 | 89, 71, 85 | 0.99-1.12 |
| Merging on disk, for each keyword write | 9.9, 12.4, 24.3 | 7.6, 17.3, 29.0 | |

**That is far less than the loop's gain,** and the new store happened to have two segments fewer. Its files had at most 640,000 rows, so tiles were coarse and each segment's fixed cost counted for more.
The first version of tiles gained nothing overall here, with two segments more. A partition of 10 million should lie nearer the loop, but was not measured.

Merges on disk took about a sixth longer in all, which is some 2 µs a write. They also go to and fro within a band of their inputs' texts, so where memory is short those pages are no longer dropped behind the merge. That was not timed.

## What each change gained by itself

| Change | Result | Kept |
| --- | --- | --- |
| Tiles, and a sweep that passes over quads | Courts 1.2x, years 1.5x, both 1.6x. No filter: 3-6% dearer, since a band is wider than a zone was | Yes |
| Masks from each block's least and greatest value, in place of the column's index | Both: 725 to 513 µs. Finding a run's place in a rare court's sorted rows had been a binary search through cold memory | Yes |
| Prefetching every line that a quad's loads touch, not only those that hold its cells | Courts 9% | Yes |
| A quad's need rounded once, and not for each list | 1-3%. We expected 7% for paragraphs | Yes |
| A probe costed at 320 bytes, not 200 | Unfiltered words 3-5%; paragraphs level or slightly dearer | Yes |
| Masks from 1 strip in 6 alive, not 12 | 2-7% under filters | Yes |
| A table look-up for each extent, for dozens of values | 40 courts had become 15-25% dearer, and are level again | Yes |
| Bands of 30%, not 15% | Courts 8% cheaper, no filter 4% dearer | No |
| Keeping a quad's strips with no branch, where many reach ([patch](keyword-tiles-branchless.patch)) | Nothing | No |
| Streaming through a filter's long runs | Nothing, or worse | No |
| Prefetching 24 to 100 quads ahead; guessing at 1.5 deviations | Nothing | No |

## The roofline, and what is left

The sweep is bound by vector instructions. One sketch's quad takes some 24 shuffle steps, or 12 cycles. It measured 9.5 ns, of which about 7 are the inner loop, on a core that seems shared.

| 7 million rows | Sketch quads added | At 12 cycles and 3 GHz | The sweep | The whole search |
| --- | --- | --- | --- | --- |
| Words, no filter | 27,000 | 110 µs | 250 µs | 550 µs |
| Courts | 8,000 | 32 µs | 120 µs | 500 µs |
| Courts and years | 3,000 | 12 µs | 70 µs | 460 µs |

**We expected a filter that leaves a twelfth of the quads to cost a quarter as much.** About 350 µs do not shrink with the sweep: 13,000 postings of rare words, 550 tfs read from stored lists, 150 look-ups
of words, the filter's own look-ups in each segment, and 150-200 offers. No part is over a tenth. Most of their samples fall on prefetches of scattered lines, which we take to be page walks.
A store of 100,000 documents spends 150 µs on words.

Reasoned about, and not built:

| Idea | Estimate |
| --- | --- |
| Cells that hold a row's impact and not its tf, which frees the order from length altogether and makes tiles four times finer | Filtered words 20% cheaper, but 15 levels loosen every bound by about 5%, and they go stale when the mean length moves. About even |
| Settling and offering finalists only at the end, best first | 210 offers would become about 85: 4-8%. It needs a guess at the share of rows that are eligible |
| Each row's tfs of the 32 commonest words in one line | About 5%, for 32 bytes a row |
| Summing whole cells first | A sixth of the strips are alive by rows already, so nearly half would be added twice |
| Passing over rare postings in quads that a filter rules out | About 1% of plain searches |
