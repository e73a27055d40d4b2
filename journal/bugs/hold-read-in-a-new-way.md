# A search under a hold of 0.3.0 found other hits than were cited

## Found by
An independent test of the new grammar of citations, before its release.

## How it showed
A query is parsed when it is searched, so every corrected reading also applied at old commits. On 2,000 opinions, `judgment AND Fed. R. Civ. P. 56` had 7 hits in 0.3.0 and 11 afterwards,
and nothing in the answer said why. Promise 8 says that a hold repeats.

## Options

| Option | Verdict |
| --- | --- |
| State it in the changelog, as 0.2.0 did | Whoever checks a citation does not read the changelog |
| Refuse a query whose reading has changed | To know that it has changed takes the old grammar, and with that the answer can be given |
| Keep a frozen copy of the whole parser | Exact, but over 2,000 lines |
| Keep only the old shapes and grouping, behind the shared lexer and parser | Chosen. It is about 200 lines |

## Fix
Each sequencer notes the last commit that an earlier release made. A search whose `at` is no later is read by the old grammar, and warns if today's reading would differ.
The mark is on commits and not on holds, so a hold that is placed again at the same commits repeats too. A gateway asks the log for it once, at the first such search whose text has two readings.

## Test
The old reading was compared with 0.3.0's own parser on 30,000 real sentences, and on 60,000 fragments with a number or a `v.`, alone, quoted or beside an operator. Every query that 0.3.0 took had the same bytes.
None of them had a PDF reader's hyphen, which made-up inputs then showed to differ. So the old reading also splits words by the old rules.
`earlier_readings.rs` keeps some digests in the text crate, and a file of that name among the cluster's tests searches 0.3.0's stored cluster.

## What remains
A search that is answered at an old commit in the first moments after the upgrade has the new reading, and repeating it with `at` gives the old one, with the warning.
