# A workload that does not flatter

## The problem

2dc3b9e held 6,000 searches/s of the stand-in on 64 cores, and under 850 of a trial with legal queries and vectors that follow
the words. The stand-in has 4,096 clean topics, so a query's neighbours lie in a few cells. Its queries are a few words drawn from
one document, with no phrases, roots or connectors. Tuning to it had stopped telling us anything.

## What we built

Documents are windows of 118 million words of Supreme Court opinions, so 20 million of them overlap about sixteen times. Vectors
are weighted means of static embeddings, which cost microseconds to make; a real encoder would take 18 ms for each.

| Choice | Why | What it costs |
| --- | --- | --- |
| The text is stored as three-byte numbers of chunks, and mapped | 420 MB with the embeddings, shared by a run's four processes, and no decoding at the start | Checking 20 million documents, in three passes, takes about 1,300 core-seconds |
| A search carries its meaning beside its text | The checker needs no parser, so a parser's fault shows as a wrong answer | The generator can only write what that small form holds |
| The checker splits text with the product's code | A second copy of the rules for initials, hyphens and sentences would test our copying, not the index | A fault in those rules is invisible here. `text`'s own tests cover them |
| Dense recall under a phrase is judged in the pass over the text | The first checker skipped it, which left 40% of legal searches unjudged | A vector is made for every match |

Its first run, before the queries' faults were mended, flagged unquoted citations and nothing else: 1,571 hits without the
citation, and a recall of 0.43 for that kind.

## The release on it

64 cores, 20 million documents, one run. CPU in ms for a search over both partitions, from `tidemark bench kinds --each 500`:

| Kind | Statistics | Keyword | Dense | All |
| --- | --- | --- | --- | --- |
| Plain words, in the first minute of searches after the load | 0.1 | 12.4 | 82.8 | 198 |
| A pasted paragraph | 0.1 | 35.9 | 15.8 | 59 |
| Connectors | 7.0 | 75.8 | 59.1 | 149 |
| Phrases | 0 | 5.9 | 10.8 | 24 |
| A citation | 0 | 2.8 | 11.8 | 20 |
| A quoted passage | 0.1 | 6.0 | 8.8 | 19 |
| The mix | 1.1 | 17.8 | 16.3 | 42 |

Under full writes it answered about 600 a second, and p99 was already 717 ms there. The release reads words by older rules, so
the checker flags its scores in the fourth digit. Those runs time it, and do not count.

## False alarms in the checker

- **201 missed deletes at 80 million documents.** Each compared the clocks of two load generators that were 70 ms apart, where the
  checker allowed 50. A batch is stamped between its sending and its answer, which bounds each generator's lead. The checker now
  allows what it measures. `the_parts_clocks_are_compared_as_their_writes_show` plants a lead of 70 ms, which passes, and a delete
  that is really 10 ms overdue, which is caught with or without the lead. The old allowance let that through. The records of
  the large run are gone, so this shows the mechanism and not those 201 answers.
- **`--phrases 1`, `--proximity 1`, `--writes 1`.** A figure with nothing to count failed the run: the top 10's overlap, since the
  dense stage went unjudged under a phrase, and fresh neighbours, when there were none.
- **Gateways at 0.01 ms a search.** Only those that were asked were counted. They now stand for the rest.

## "Staleness is understated" on a starved machine

One run in 41 gave this alarm after two other causes had been mended. The check was then changed so that a writer
counts only from the commit that acknowledged its first batch. A second reading, without that run's record, found:

- **It is as strict.** The two rules differ only if that batch was sent twice, and only for views from before its acknowledged commit. The cluster may
  rightly know nothing of the writer there, and missing documents are still held against it. A test pins the commit at which the writer starts to count.
- **A real fault is unlikely, but not ruled out.** With one clock, staleness is at least the time since the stage's `source_time`, which is no later than any known
  writer's watermark. So the alarm needs a writer that the view does not know, a missing document that was overlooked, or an error in the benchmark's own clock.
- **There was such an error.** The benchmark read the monotonic clock and then the wall clock. A thread that is put aside between the two runs ahead by that long for
  the whole run, and the check allows 2 ms. It takes the tightest of three readings. Neither cause was seen to happen.
