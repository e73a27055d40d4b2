# One rule for stamps and outcomes

## The problem
Testers, who were models, showed a piped import and a waiting Python call undoing confirmed corrections. Each writer had its own rule for when to take a stamp, and each took it late in some case.
Writers also forgot attempts that had gone unanswered, and so reported "not saved" for batches that were.

## The rule
1. A writer takes its stamp before it reads or waits.
2. If that stamp comes late, it is set back by the most commits that the delay can hold, one for each 20 ms, but not below a commit that the writer knew when it began.
3. To replace its own put of the same revision, a writer takes the stamp that this put won with, plus one. After a loss it raises nothing.
4. After an unanswered attempt, no refusal means "not saved".

The third is a compare-and-swap with no help from the cluster. An index keeps what it holds on a tie. So whoever has replaced a put with stamp 40 has 41 or more, and a put with 41 loses to it.

## What else was considered
None of these was built.

| Option | Why not |
| --- | --- |
| A fresh stamp for a repeated line, after reading the filing | A correction can land between the read and the put, and a writer's key may not read |
| The commit in which the earlier line landed | It beats a correction that took its stamp just before that commit and landed after it |
| A distinct empty write for each Python call, in order | Of 1,000 calls that begin together, the last would get its stamp 20 s late |
| Reading an `AsyncWriter`'s iterator after the stamp | A generator over a buffer that the caller then clears would lose its ops |
| Setting every stamp back | A correction would often lose to the draft that was acknowledged just before it |

## What remained
Both gaps were [closed or narrowed later](puts-that-name-their-start.md).

A stamp counts as on time if its write is sent within 0.5 s and answered within 4 s. A correction that is made wholly within that wait can still be replaced.
Puts are ordered by when their writers began. So a writer replaces the put of one that began earlier, even if that put landed after it began. Patches compare commits, and have no such gap.
