# From a file of opinions to three stages

**Problem.** A filing is searchable only when all three indexes hold it, and a newcomer has only text. Something must
make the vectors, in minutes, and a cited search that sends its text again next year must get the same scores.

## Which vectors

ColBERTv2 is the obvious token model, but it encodes 2.7 KB/s on a core: three core-hours for 2,000 opinions. MiniLM
has to run anyway for the dense vector, at 22 KB/s, and its outputs for each token come free. We tried those as token
vectors, reranking the union of BM25's and the dense vector's top 100 on SciFact. BM25 alone has nDCG@10 0.6634.

| Dimensions kept | A vector for each place (339 a document) | The mean for each distinct piece (160) |
| --- | --- | --- |
| 384 | 0.7168 | 0.7219 |
| 192 | 0.7158 | 0.7205 |
| 128 | 0.7188 | **0.7172** |
| 64 | 0.7024 | 0.7091 |

With 300 queries the top three rows are the same. We took 128 and the mean for each piece, at a sixth of the bytes.
It also solves long filings: the typical opinion has about 4,096 pieces and the longest over 100,000, but distinct pieces
grow slowly, so the whole text counts and none is cut off. The dense vector gains from every window too: 0.6548, against
0.6308 for the first alone. We chose on the set that we report, which flatters the figure slightly. We did not run
ColBERTv2 on it.

We feared that MaxSim would put the longest opinions first. For 20 model-written questions, opinions over 20,500
characters (2% of them) took 10% of the top ten places, against 7% under BM25.

## Which code runs the model

| One core, MiniLM, three alternating runs | 13 pieces | About 860 pieces |
| --- | --- | --- |
| candle 0.11 | 12.5-13.4 ms | 513-535 ms |
| Our forward pass | 3.8-4.8 ms | 200-202 ms |

We began our own for the bits, not the speed. candle's matrix library picks kernels by instruction set and cuts its
sums by the size of the L1 cache, and promises no order. One changed bit can change a quantised query, and with it a
cited ranking. We could not make it happen: with four threads, and on valgrind's emulated processor, candle gave the
same bits. So the gain is a guarantee, which a test checks across instruction sets, and 2.5 times the speed. The price
is 600 lines, and BERT models only. The candle timing was a throwaway call of its stock BERT, and was not committed.

The first kernel was plain loops over arrays, left to the compiler: 575 ms, with a bounds check and a spill beside
each multiply. Removing the checks made it 10 s, because the compiler then chose to vectorise the wrong loop. Naming the
registers ended the guessing.

`hf-hub` brings about 220 crates to fetch six files, so a small HTTP client does it.

## Text on a cluster with no models

Refusing it would break a keyword fleet that uses import. Filling in zeros by default would score filings as zero once
real vectors are in use, which is the fault that the intersection exists to prevent. So import feeds the keyword index,
asks the cluster what is missing, and says so with the two remedies. An empty search says the same.

## Reading the input twice

Encoding takes so long that a bad line near the end must not be found there. The first pass checks everything, and its
hash names the bookmark, so a bookmark can't be applied to an edited file. It costs a second parse: 723 MB takes 6 s of
CPU in all, in an import of 10 s.

## The figures of 0.1.0

On a shared AMD EPYC with AVX-512. The first two rows are medians on one core, from
`cargo run --release -p tidemark-encoder --example encoding_speed CACHE default [TOKEN_MODEL]`.

| | `default` | `default,colbert-ir/colbertv2.0` |
| --- | --- | --- |
| A question of 11 words | 4-5 ms | 64 ms |
| Filings | 22 KB/s | 2.7 KB/s |
| Importing 2,000 opinions (30 MB) with `--threads 8` | 259 s, 27 core-minutes, 423 MB | About 3 core-hours (projected) |
| A three-stage search of them, one at a time over HTTP | Median 20 ms; 3 ms with `keyword_only` | |

Filings are searchable as they arrive, the first within seconds. At 6,000 searches/s, encoding with the default
would take about 30 more gateway cores.

nDCG@10 on the 300 test claims of SciFact (Wadden and others, 2020), with the default model and 100 candidates:

| BM25 alone | Three stages | The same pipeline in exact floats, in Python |
| --- | --- | --- |
| 0.6634 | 0.7172 | 0.7172 |

```sh
python benchmarks/scifact.py target/release/tidemark SCIFACT_FOLDER    # about 3 minutes on 8 cores
```

SciFact is biomedical, and was also used to choose the token vectors' form. [ranking.md](../docs/ranking.md#quality-and-cost) has figures for law.
A longer filing has more token vectors to match, which favours it a little.

The encoder's tests compare it with sentence-transformers and colbert-ai, to within 2e-5 a value. They use tiny random
models, and also the two real ones if `TIDEMARK_TEST_MODELS` names a folder to download them to.
