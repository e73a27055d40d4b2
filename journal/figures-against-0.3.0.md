# Figures against 0.3.0 and Qdrant

There were two aims. A real-text search under writes should take at most half of the CPU of 0.3.0 (`34e5082`). At 1,000 searches a second,
a search of the stand-in should take at most a seventh of Qdrant's CPU, where it had taken 1/4.5.

Every build is a plain `cargo build --release`, on a fresh 32-core virtual machine whose host has other tenants. The real text is made by
`benchmarks/opinions.py` from a quarter of the Supreme Court's opinions (CC0; CourtListener, by Free Law Project).

## Against 0.3.0

`34e5082` and `d669fdb4` took turns on a Zen 3 EPYC (family 25, model 1), which has no AVX-512. Each run had a new cluster of one partition: a shard on 8 cores,
and a log node and a gateway on 8 more. The generator ran on those and a further 8. It was 0.3.0's for both builds, and so was the checker.

    tidemark bench load --documents 10000000 --near-duplicates 25000
    tidemark bench run --writes 15000 --searches 600 --seconds 60 --warm-up 40 --checks 6

Between the two commands, 0.3.0 rested for 180 s. The new build rested for 60 s, to save time.

| Runs 1, 2, 3 | 0.3.0 | `d669fdb4` |
| --- | --- | --- |
| **CPU ms a search** | **11.15**, 41.1, 58.5 | **6.08, 5.83, 6.05** |
| Of that, keyword | 5.68, 4.91, 6.25 | 3.55, 3.38, 3.59 |
| Dense | 3.27, 32.6, 38.9 | 1.82, 1.66, 1.72 |
| CPU µs a write | 49.8, 70.8, 84.9 | 54.0, 50.8, 58.1 |
| Searches missed | 1.3%, 75%, 83% | None, none, not recorded |
| p50, ms | 44.5, missed, missed | 17.8, 16.2, 19.2 |
| p99, ms | Missed in all | 51.5, 49.2, 53.2 |
| Writes searchable with p99 under 1 s | In none | In all |
| Memory that can't be paged out, bytes a document | 480, 515, 538 | 569, 576, 568 |
| Loading, s | 90, 89, 73 | 122, 109, not recorded |

0.3.0 was overloaded in its last two runs, probably because its dense rows were still moving after the load. The ratio of the medians, 0.15, therefore says little about a search.
Against its first run, a search takes **0.54 of the CPU, so the aim of a half is not shown to be met**. Statistics and the three stages alone take 0.60.

The report divides a shard's CPU outside its named tasks between searches and writes. It gave that to the searches in 0.3.0's first run, at 1.07 ms each, and to the writes in the
new build's runs, at 6.5-7.9 µs each. This flatters the new build's searches, and without it a write costs about the same in both.

The new build met the limits for recall and an exact keyword stage in every run. Its lowest overlap with the exact top 10 was 57 of 60.
**Its third run failed another check**, "a candidate is skipped": the answer to `(urge! OR since) /s (filed! OR mont!)` lacked documents 1822907 and 8271437. As loaded, both have this passage:

> … several months prior to the date the murder was committed.2 The memorandum for the United States in opposition to the granting of the writ urged …

0.3.0's checker splits text by 0.3.0's rules, whose source ends no sentence at `committed.2`. Now [a sentence ends](../docs/words.md#sentences-and-paragraphs) before a footnote's number,
so the answer is right to leave them out. In a cluster of 2,000 documents, `2a2edf87`, `5a15351e` and `6f2ff2e7` all leave them out too, and find them with `AND` in place of `/s`.
The large run was not repeated with the new checker.

## Beside Qdrant

This section and the next two are of `348f5f86`, from one run of [run.sh](figures-against-0.3.0/run.sh). **The machine was a Zen 3 EPYC (family 25, model 1), which has no AVX-512.**
The earlier figures are from machines that have it. The three jobs had cores of their own, but overlapped in time, and so shared memory and cache.

The engines, settings and checks are those of [benchmarks/peers](../benchmarks/peers/README.md), at a million documents with no writes. Tidemark had five cores and 1,000 searches a second.
Qdrant Edge 0.9.0 serves one call at a time, so it had one core and 55 a second (60 in the warm-up). They took turns at trials of 10 s, and nothing else ran during the third.

| CPU ms a search | Warm-up | Trial 1 | Trial 2 | Trial 3 | Dense recall: plain; filtered |
| --- | --- | --- | --- | --- | --- |
| Tidemark | 2.22 | 2.50 | 2.13 | 2.71 | 0.965; 0.987 |
| Qdrant Edge | 12.8 | 14.8 | 17.7 | 18.5 | 0.955; 0.957 |
| Share | 1/5.7 | 1/5.9 | 1/8.3 | 1/6.9 | |

The medians give 1/7.1, but two trials of three miss a seventh, so **the aim is not shown to be met**. Qdrant grew dearer with each trial, and we don't know why.
On other machines it [took 6.8-12.7 ms](peers.md), and Tidemark's earlier figure at this rate was 2.8. So most of the change from 1/4.5 is in Qdrant's figure.

Offered 3,000 searches a second, the five cores answered 2,308, at 2.14 ms each.

## Each kind of search

`tidemark bench kinds` ran three times, from 60 to 100 s after loading 4 million documents into two partitions on 8 cores, with the new seed 80417.
The figures are CPU ms in statistics and the three stages.

| Real text | Runs 1, 2, 3 | Of that, keyword | Dense | `255d95b`, on [another machine](peers.md#against-2dc3b9e-on-the-same-day) |
| --- | --- | --- | --- | --- |
| Plain words | 4.6, 3.9, 3.8 | 1.8, 1.7, 1.7 | 2.7, 2.0, 1.9 | 2.6, 3.1, 2.8 |
| A pasted paragraph | 11.1, 12.0, 11.0 | 9.2, 9.9, 9.0 | 1.7, 1.9, 1.7 | 6.7, 8.0, 7.9 |
| Connectors and roots | 3.7, 3.6, 3.6 | 2.5, 2.8, 2.8 | 0.5, 0.6, 0.6 | 3.2, 3.6, 3.5 |
| Phrases among words | 0.9, 1.2, 1.1 | 0.7, 0.9, 0.8 | 0.2, 0.2, 0.2 | 1.3, 1.4, 1.4 |
| A citation | 0.7, 1.0, 0.9 | 0.5, 0.8, 0.7 | 0.1, 0.1, 0.1 | 0.9, 1.0, 0.9 |
| A quoted passage | 0.4, 0.5, 0.5 | 0.4, 0.5, 0.5 | 0.0, 0.0, 0.0 | 0.6, 0.7, 0.6 |
| **The mix** | **3.3, 4.3, 3.3** | 1.9, 2.5, 1.9 | 1.2, 1.6, 1.2 | 2.6, 3.0, 2.9 |

Plain words, paragraphs and the mix are dearer than the earlier figures. No older build ran on this machine, so this run can't tell its share in that from ours.
The build is from before the keyword stage's AVX2 kernels of `e14b3b7d` and `94b7672d`. A codebook was being trained during the first run's mix.

## Through each interface

One call at a time went over loopback to a million real documents in two partitions, with cluster and client on the same 8 cores. The searches have text and snippets, and no vectors.
Each figure is the median of 21 calls, in each of three rounds. The queries are new, so these don't compare with earlier tables. Importing was not timed.

| Elapsed ms | HTTP | CLI, with its start | Python |
| --- | --- | --- | --- |
| Two words, 10 hits | 4.3, 2.0, 1.8 | 19.2, 10.9, 11.1 | 5.3, 3.7, 2.5 |
| 200 words of four letters or more, 1,000 hits | 33, 27, 20 | 48, 38, 35 | 52, 42, 39 |
| A count and facet of 975,000 | 5.2, 5.3, 6.3 | 15.7, 15.2, 14.3 | 7.4, 7.4, 6.5 |
