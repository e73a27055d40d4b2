# Searches during a mass seal

**Problem.** After 50,000 near-duplicates were sealed, a search cost three times a calm one, and a tenth were shed.

**Wrong guess.** We blamed the searches that are pinned just before the seal, and widen through bands of sealed rows. They are dear, but only for a second or two. A real cluster's figures by second showed that both stages
stayed two to six times as dear for as long as the run lasted. The seal is in one index, so the others keep their rows alive, and each search met all of them.

**Method.** The store's `partition` benchmark with `--cluster`: a million real-text documents in two partitions, at rest, with two thirds of the searches about the near-duplicates. The machine's speed varied twofold,
so each figure is a multiple of an ordinary search of plain words in the same run, in the same stage. Each is one run. The stages' own loops changed between the two columns too.

| Case; stage; searches | Before | After | The change |
| --- | --- | --- | --- |
| Sealed; dense; plain | 5.3 | 2.0 | The table's entries are dropped by their documents, before their cards and rows are found. By itself, in one build: 8,655 to 3,375 µs |
| Sealed; keyword; required words | 11.9 | 5.2 | Rows that are known to be gone skip the test of positions |
| Withheld; keyword; required words | 22 | 5.1 | The same |
| Withheld; dense; required words | 13 | 1.2 | A list of few matches leaves them out too |
| Half of all filings withheld; the whole search, against none | 1.8 | 1.4 | Withheld rows that are met a few at a time are remembered too. Judging one unpacks its doubts, which was 14% of a search |

In two real clusters side by side, with 800,000 documents under writes and a lagging fleet, the dense stage took 1.9 ms before the seal and 4.7 after it. With the changes it took 2.0 and 2.5. The keyword stage took 4.7 ms after the seal, and 3.9 with them.
Checked answers kept the promises in both. The machine was too crowded for latencies.

## Pinning again

If later seals have taken half of the dense list, a search that names no commits waits up to 0.3 s for the watermark to pass them, and starts again. We first counted that time from the search's arrival. In the run above
no search then had any left, since all had queued. It now counts from the moment of need, which a simulation tests, and no real cluster has. A lone partition widens by itself, and is not helped.

## Options

| Option | Verdict |
| --- | --- |
| **Sets that searches learn, by segment** | Chosen. They existed for rows, cost writes nothing, and already end with a release |
| The table retires the entries of sealed rows | Not built. It would spare the sketches too. But a withheld row can return, and the table's steps know nothing of the token index's deletes |
| A bit for each document, set when it is sealed | Not built. A search must know that the seal is at or before its pinned commits, and every delete would pay |

## Left

- **Dumps are no cheaper.** Rows that another index lacks must be judged, and that index's next commit may bring any of them, so no set stays true. With 50,000 such rows, each with an earlier revision, a search about them took
  7 to 14 times an ordinary one in each stage. New documents are quicker to judge than those.
- Sealed rows are still narrowed and scored until a merge drops them.
- With half withheld, the dense stage is 1.6 times as dear. Part of that is scanning further for as many eligible rows.
