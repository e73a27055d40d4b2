# Limits of walls and seals: what was tried

These were listed as limits with no attempt. One model then tried each. Nobody else has checked what follows.
The three trials that were built are in [the patch](limits-of-walls-and-seals.patch), and ran as one debug build.

| Limit | Outcome |
| --- | --- |
| The log of reads lacks the filings behind a common value | [Fixed](bugs/common-values-missing-from-audit.md) |
| A restore forgets which halves were corrected | [Fixed](bugs/restore-forgets-corrections.md), for backups from level 8 on |
| A rule that ended before 0.6.0 misses other spellings | [Narrowed](bugs/old-seal-misses-an-en-dash.md). The rest has no fix |
| A revision's first vectors, if they name no text | Built. It hides every such vector |
| A filing counts in the statistics of earlier commits | Built. It changes a hold's scores |
| An import of audit logs can't tell that some are missing | Built. It fails every import after a restore |
| A new rule can't see a deleted revision | Not built. No fix is possible |
| Old receipts of `like` and `cites` | Narrowed. Most of the rest has no fix |
| Import stores a word off the page's edge, or under a distant box | Not tried again. [The earlier trial](harmless-styles.md#overlaps-numbers-and-disputed-fonts) has its numbers |

## First vectors that name no text

Take a text that passes the wall, and then its revision's first vectors, with no hash. In one history they are of that text, which is every ordinary load. In the other they are of a walled correction that is yet to come.
The cluster has received the same in both, so whatever it shows in the first it shows in the second.

The only fix is therefore to hide both. The trial does, and the bug's script then passes. But a walled caller's searches of vectors find nothing that was written without a hash, which is all that 0.6.0 ever stored.
13 of the 28 tests of walls failed, mostly with no hits. Every walled analyst would lose dense and token search from the upgrade until the corpus was encoded again, and the API says that such vectors pass until a correction.

Two lesser rules were reasoned, and not built:

- Hide them only from reads by id. Four searches [gave back a whole vector](walls.md#what-still-shows), so that closes nothing.
- Hide them until the keyword index's watermark has passed their commit. That is sound, since the correction was made before its vectors were. But it does nothing for writers with no watermark, a stalled one would hide every new filing, and a shard forgets its rows' commit times.

## Statistics of earlier commits

The trial leaves out the rows that are withheld now, at any commit. Three filings were put under a hold, and a rule then withheld one. Another's score under that hold went from 0.227 to 0.315. Without the trial it keeps its bits, as promises 6 and 8 require.

No scoring can do both: the score must equal one that counted the filing, and must not depend on it. That leaves refusing, and then each seal would end every older hold, which promise 8 forbids too. `erase` does end such holds, at an admin's word.

The first version of the trial went by the view's seals, and changed nothing. Statistics are gathered while the barrier is still being passed, so they know no seals. A real version would cost every search that wait.

## Missing audit logs

A copy from between two runs has the same bytes as the log of a gateway that stopped for good, and a restored cluster knows none of the old one's gateways. So the import can only refuse. The trial fails it whenever it can't tell: after every restore, and after a recovery while a gateway is down.

That ends the false success. But whole logs then fail too, as four tests did, and the only way on is `--logs-are-whole`. That flag also turns off the checks that do work, for a copy of a running gateway's log and for a listed gateway with none.
A runbook or a script would have to give it always, and would then miss more than it does now. So the trial was not kept.

A backup could list its cluster's gateways, which would show most missing logs. That was not built, and would not show a copy from between two runs.

## A rule and a deleted revision

Revision 1 of a filing is deleted and erased, and revision 2 is in an open docket. Promise 10 says that no file then has revision 1's fields, so the cluster is the same whichever docket that was in. A new rule on one docket must treat both alike.

It could withhold every filing that has a deleted revision. Each new rule would then hide all the redacted filings of every court, and an admin would have nothing to decide by. Hashes of the erased fields would tell the two apart, but a docket's or a party's hash confirms a guess, so the erasure would be none.

## Old receipts of `like` and `cites`

This one only withholds too much. Such a receipt has its commits, but not its source's revision. In one history revision 1 was sealed and the search began from 2. In the other it began from 1, which was sealed just after, and its hits describe a sealed text.

Only the commits of the delete and of the rows tell those apart. A restore keeps neither, level 7 has no message for them, and the store lowers old deletes' commits, which would make a later seal look earlier. So the rows' own commits are all that is left, and those are used.
A new codebook used to spoil them, since it gives every vector a new row. The receipt now goes by when the vector was written. A text that is patched or sent again unchanged could be followed in the same way, with more numbers in each standing; that was not built.
