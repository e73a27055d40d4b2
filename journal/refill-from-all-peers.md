# Refilling from all peers

## The problem

On 64 cores, an emptied shard copied 17 GB from one peer in 170 s, while the other sent nothing. That lender was the partition's only unhindered machine, and 0.9% of the searches were missed over 250 s.
If a lender failed, the copy began again from nothing.

## Options

Replicas' files differ, so the only parts that can come from different peers are the three indexes and the cold store. [That was judged unsafe](after-a-loss.md#an-empty-shard): one peer may have stacked the tombstone of a row that
another still has, opening reads no stack, and the row comes back. A test now shows that this does happen.

| Option | Verdict |
| --- | --- |
| Have the lenders make one pass over their tombstones at the same commits | It needs a new call and a wait, and a tombstone may still be carried in an index that is not taken. Not built |
| Join the lenders' warm files | The same gap. Not built |
| Look up each row's key in the stacks | Past 300 million deleted documents, each look-up reads 29 kB. Not built |
| **Sort the rows' keys, read the stacks once, and warm what matches** | Chosen. It makes the invariant from the files themselves, so it rests on no argument about how they came about |

The random test found one more trap. A stacked tombstone has forgotten its commit, so its row seemed to die before it was born, and opening overflowed. Such a row now dies at its birth.
An earlier program would not know that, which is one reason for level 8. The other is that lenders must be told of each other, to share one pace.

The total pace is as it was. Lending cost about 0.7 ms of CPU for each MB over loopback without TLS, so there was little to gain there.
What a refill mostly costs is that two replicas do the work of three until it ends.

## Measured

Three shards of two cores held 400,000 stand-in documents, in 0.8 GB, under 400 searches and 1,500 writes an index a second. The machine had a load of 90-130. One shard was emptied. Once it was ready the other two
were killed, and the benchmark checked its answers for about 50 s more. No promise was broken in any run.

| Run | Each peer sent, MB | Ready after, s |
| --- | --- | --- |
| Before | 843 and 0 | 10.5 |
| After, with no cold store | 459 and 353 | 10.7 |
| After, with 100,000 more deleted documents | 483 and 349 | 10.7 |
| The keyword index's lender is killed after 1.5 s | The other went on, and took over that index | 14.3 |
| The new program among 0.6.0's, at level 7 | 826 and 0 | 10.3 |

**So it is no faster here,** where the pace is the limit. The gain is that the busier lender reads and sends 57-58% of what it did. A copy that one lender's link or disk limits should take that much less time, which was not measured.
These runs were too noisy to show a gain to searches.

## Tests

- `random::assemblies` in the store goes on from mixed stores through random histories, against the model. It passed on 360 further seeds. It and `a_deleted_row_stays_dead_beside_a_cold_store_that_has_stacked_its_tombstone` were seen to fail without the warming.
- `refills` in the simulation has a lender that dies or hangs, an erasure during the copy, and power cuts. Its three tests that need two lenders were seen to fail with one.

## What is left

- An index is not split. Where token vectors are nine tenths of a store, as with whole opinions, one peer still sends those.
- A slow lender keeps its parts.
- The borrower needs 8 bytes of memory for each row, and reads the stacks once more. That was not timed at full size.
