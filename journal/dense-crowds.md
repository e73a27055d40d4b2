# Crowds in the dense stage, and what is left of its steady cost

**Problem.** At full size the Dump shed 25% of its searches and the Mass seal 58%. In a calm cluster the stage took 1.8 ms a search, against a limit near 1.

**Method.** The store's `partition` benchmark on a Zen 5 whose load average was 60 to 160, in thread CPU. One partition had 4 million real documents, 25,000 of them near-duplicates.
`--dump 150000` seals those, adds 150,000 more, and gives them to the token index last. One search in three aims at the crowd. It is at rest, has one seed, and no trainer gives the dump a cell.
Two runs of one build differ by up to 30%, so only large ratios mean anything here. The lists' digests, taken after the gateway's inquiry, were equal in every run that had them.

## Results

Mean µs of an aimed search, in two runs before and two after. The later two are of successive builds. Other searches took 300 to 570 throughout.

| The crowd | Before | After |
| --- | --- | --- |
| 25,000, whole | 682; 512 | 540; 712 |
| 25,000, sealed | 1,045; 948 | 973; 1,054 |
| 150,000 that the token index lacks | 172,000; 227,000 | 3,870; 3,370 |
| … plain words and no filter | 12,500; 12,600 | 3,210; 2,830 |
| … phrases | 929,000; 1,246,000 | 8,320; 7,140 |
| 150,000, whole | 5,150; 4,540 | 1,290; 1,340 |

Where half of 600,000 filings are a tight crowd, a real cluster's aimed search fell from 110 ms to 14-17, and an exact one from 37 to 13-15.

## What each change did

| Change | By itself |
| --- | --- |
| Sifting from both planes, with a set of the documents that an index lacks | Plain words at a missing crowd: 12.5 ms became 2.9. At a whole one, 2.2 became 1.0. The two were not timed apart |
| Listing a phrase's matches once tests find too few | Phrases at a missing crowd: 888 ms became 10 |
| Scoring a row once for both entries, and giving up a batch of cells by a sample | The tight crowd: 1.46 times an exact search became 1.0-1.3 |
| Giving up cells during the opening, and listing by the tests' yield | About a tenth at a missing crowd, which is within the noise |
| Asking about seals after the cards | Other searches after a mass seal were 1.1 and 1.5 times as dear as before it, and then 1.0 to 1.2. The profile's 8-9% is the better measure |
| Keeping lists from one search to the next | **4.7% of a calm plain search** |
| No look-up of the table's rows among the gone ones | **1.2%** |

The last two took turns within one process, under writes, with 7,000 searches each. Identical settings differed by 0.5%.

**Wrong guess.** We expected sifting to be the whole cure. The mean hardly moved, since one aimed search in thirty took seconds for another reason. Its samples were in a hash map, and we first blamed the hash.

## Options for missing rows

| Option | Verdict |
| --- | --- |
| Judge each, as before | It takes the entry's lock, so eight searches pass 150,000 cache lines back and forth |
| A set for each view | Not built. Views change every few searches |
| A set that writers keep | Not built. Every new document would pay three cache misses in a calm cluster |
| **A set that searches fill, and any change to an entry clears** | Chosen. Each 64 documents share a bound on their births, so a view that trails can use it |
| Sampling the passing entries for sealed ones, and then looking up all | Dropped. A look-up by document misses the cache, and the segments have the same bits in row order |

## The steady cost

**The aim of a fifth was missed:** plain searches gained 6%. Under writes, with 440 µs a search, before those gains:

| Part | % |
| --- | --- |
| Listing cells, and weighing their sketches | 27 |
| Records and cards of the entries that pass | 9 |
| Finding, scoring and testing their rows | 21 |
| Exact searches among few matches, and their sample | 25 |
| Allocating and copying, within all of those | 8 |

No line had over 9% of the samples, and the dearest are prefetches. These took turns too, with 7,800 to 11,800 searches each. The [patch](dense-crowds-trials.patch) has their switches.

| Trial | Time, over the usual |
| --- | --- |
| Asking for a fine plane as soon as its row is hopeful | 1.055 |
| A direct-mapped table of found rows | 1.00 |
| Cards with no loop of loads, or with no prefetches | 1.01; 1.02 |
| A first batch of 4, 5 or 12 entries for each leader, not 7 | 1.00; 0.99; 1.03 |
| A guess for 12 or 16 entries a leader, not 24 | 0.99; 0.99 and 1.01 |
| Entering at 256 or 2,048 waiting entries, not 512 | 1.00; 1.01 |
| Columns asked for twice as early; with no burst for their pages | 1.02; 1.01 |

So what stands in the way is the number of lines that the rule asks for. Reading fewer takes a new rule, and [made-up details](dense-juries.md) have no recall to spare.

## Left

- A missing crowd still costs about 20 ns a row, half of it in the table before its cells are given up. Reading its coarse planes alone takes 2.
- Aimed phrases go through the cards or links of all their matches, at 35 ns each or more.
- Exact copies whose sketch promises less than their score are still tested one by one. Their merit ties, and no list has them until the pass ends. `copies_whose_sketch_promises_too_little_are_sifted_in_bulk` is expected to fail.
- **A real Mass seal is no cheaper.** Two clusters ran side by side, each with one partition, 500,000 documents and 25,000 sealed. The stage took 3.1 ms a search before these changes and 3.3 after, in one run.
  That is three times the figure at rest. The later shard's profile is led by unpacking documents' entries, at about 10%, and a real Dump's had 13%. Which documents those are is not traced.
  Searches that are pinned before the seal may be the cause, since [a lone partition widens by itself](mass-seals.md#pinning-again). The full-size run also still had the Dump's 300,000.
