# Token bits

**Problem.** At a byte a dimension, a whole opinion's token vectors take 120-150 kB, seven eighths of all its bytes. The aim was at most 60 kB, with scoring no dearer.
The sizes, errors and times are [below](#size-error-and-speed).

## The options

An earlier trial in NumPy, on 1,000 whole opinions and sentences that cite them, had compared the forms. Differences in nDCG@10 under 0.01 are noise.

| Form | kB an opinion | nDCG@10 | Worst error |
| --- | --- | --- | --- |
| 8 bits | 148 | -0.001 | 0.001 |
| 4 bits after a rotation | 74 | +0.002 | 0.016 |
| **2 bits after a rotation** | 38 | -0.001 | 0.053 |
| 1 bit | 20 | -0.015 | 0.11 |
| A trained centroid and 2 bits | 40 | -0.007 | 0.031 |
| The best 128 vectors by tf-idf | 17 | -0.157 | 0.51 |

Centroids lower the error but don't rank better, and would be one more codebook for erasure to replace. The built form's worst errors, 0.012 and 0.047 on other opinions, agree with the trial's.
Its nDCG was not measured again.

## Decisions

The alternatives here were weighed by arithmetic, and not built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| The rotation | Shuffled butterflies with fixed random signs, `2 log2(width)` stages. It is exact for any even width, and needs only additions | The trial's dense matrix takes 64 MB and 16 million products a vector at 4,096 dimensions. A Hadamard transform needs a power of two, and padding 130 to 256 would double the bytes |
| The scale | The one at which a vector's product with its original is right | Least squares shrinks every good match by 12% at two bits, which would matter beside filings of eight |
| A vector that fits the levels badly | Its stored length is capped at 1.25 times its own | Uncapped, a vector that rotates to one spike is stored several times too long, and the largest allowed score overflows |
| The layout | A document's levels are cut into two or four runs, and a byte has one level of each. Unpacking is a few flat loops, and the kernels are those of eight bits | Neighbouring levels in a byte need shuffles. Kernels that multiply bytes might be twice as quick, but the query would be rounded to eight bits as well |
| Where the bits are known | Each document's header. Shards and their manifests know nothing of the setting | A form for each store would make a restore into more bits round again, and change its scores |
| A restore into fewer bits | Rounds again, and says so | Refusing would leave no way to shrink a cluster but to encode everything again |

## What it touched

Clients round token vectors to bytes on the way to a gateway. At eight bits that is harmless. At two, a change of 0.4% moves some values to another level, so a checker must repeat the client's rounding to
foretell the stored vector. `import` had the same need: it took stored vectors for another filing's if they were over 2% from its own, and so would have refused to repeat a redaction.

The settings are part of the map and of a backup's manifest, which are now formats 4 and 6. Check histories are 4, and `cluster.json` is 2.

## Size, error and speed

| Bits | Bytes a vector | A long opinion's vectors | Mean error | p99 | Most | Top ten kept | Same best hit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | dimensions + 2 | 120 kB | | | Under 0.02 | | |
| 4 | dimensions / 2 + 2 | 61 kB | 0.002 | 0.006 | 0.012 | 96% | 100% |
| 2 | dimensions / 4 + 2 | 31 kB | 0.010 | 0.027 | 0.047 | 88% | 97% |

These are of 0.4.0, apart from six bits, which came with 0.6.0. They are for 150 US court opinions from CourtListener with a mean of 3,400 words, for which the [default model](../docs/models.md) gives 922 vectors
of 128 dimensions. Twenty words from each were a query against all. An error is that of a filing's score, against floats, divided by the
query's vectors. To measure your own filings:

    cargo run --release -p tidemark-encoder --example token_bits -- ~/.cache/tidemark/models < filings.jsonl

Six bits take three quarters of the dimensions and 2 bytes a vector. On the first 3,000 characters of 60 opinions, their mean error was 0.0005 and their greatest 0.003, and 99% of the top ten were kept.

The error of a dot product falls with the square root of the dimensions, so expect about twice these errors at 32. Under eight bits, dimensions are
rounded up to a multiple of four.

| The token stage of one search, µs of CPU | 8 bits | 4 | 2 |
| --- | --- | --- | --- |
| Filings of 920 vectors of 128 dimensions; 32 query vectors | 5,800 | 5,300 | 5,300 |
| The same with 8 query vectors | 2,300 | 1,800 | 1,900 |
| Filings of 16 vectors of 32 dimensions; 8 query vectors | 69 | 73 | 69 |

Each is the median of three runs, side by side on a busy AMD EPYC virtual machine, with all files in memory. Runs differ by up to a quarter. The first row is:

    cargo bench -p tidemark-store --bench partition -- FOLDER --documents 4000 --median-words 4600 \
        --max-tokens 4096 --token-dims 128 --query-tokens 32 --searches 300 --token-bits 2

## How vectors are rounded

A vector is turned by a fixed rotation, which spreads its length evenly over its dimensions. Each value becomes the nearest of 4, 16 or 64 evenly spaced levels. One
scale for the vector makes its dot product with the original right. A query is turned likewise, and then multiplied with the levels as integers. Nothing is trained, so
[erasure](../docs/erasure.md) has no codebook to replace. The code is in [`token_bits.rs`](../crates/base/core/src/token_bits.rs).
