# A hundred bytes fewer for each filing

**The problem.** A shard of ten million short filings took 19-20 GB of files and 6.1 GB of heap on a machine of 32 GB. What is left holds the table of cells, the token
bits and the merges' output. With less than a sixth of the store to spare, merges keep half as much garbage and rewrite twice as much. So bytes are also CPU.

## What changed

Bytes a row just after loading 1.0-1.2 million real paragraphs, from the files' own lists of sections.

| Change | Where | Before | After |
| --- | --- | --- | --- |
| [Offsets in blocks](../crates/index/segment/src/ends.rs): a base for each block, and the narrowest width that fits | Keyword | 14 | 5.9 |
| | Dense | 4 | 1.3 |
| | Token | 12 | 3.6 |
| [Fields as templates](../crates/index/keyword/src/segment/stored_fields.rs): a file has each list of names once | Keyword | 50.5 | 20.5 |
| [Keys made from ids](../crates/index/store/src/segment/identities.rs), and not stored | Dense, which keeps four bytes to check rows by | 16 | 4 |
| | Token | 16 | 0 |
| [Scales of 16 bits](../crates/index/vector/src/token/scales.rs) | Token | 532.6 | 504.1 |
| **A row** | Keyword | 751 | 716 |
| | Dense | 198 | 184 |
| | Token | 573 | 520 |

That is 103 B a filing, or 1.2 GB of a shard under writes. Older files are read as they are, and take the new forms when they are merged.

## What was left alone

| Option | It would save | Why not |
| --- | --- | --- |
| Ids stored once | 20 B | A filing may be in any one index alone, and the indexes are merged, backed up and repaired apart. Making keys from ids saved more |
| No keys in keyword files | 16 B | Sorted pages, collapsing and sampling read the keys of every match, and hashing each id would slow them |
| Token scales of one byte, or values of seven bits | 14 or 60 B | Many clients send bytes already. Rounding those again breaks the promise that a score is within 0.02 |

**A wrong guess.** Ids looked like the waste, since each index has them. They take 10 B. The keys that are hashed from them took 16.
