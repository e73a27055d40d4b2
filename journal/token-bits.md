# Token bits

**Problem.** At a byte a dimension, a whole opinion's token vectors take 120-150 kB, seven eighths of all its bytes. The aim was at most 60 kB, with scoring no dearer.
[The manual](../docs/token-bits.md) has the measured sizes, errors and times.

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
