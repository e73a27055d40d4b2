# Who speaks in a passage, and whose page it is

## The problem

A model that tried 0.5.0 as a buyer got *Apprendi*'s best passage from the dissent, unmarked. So were 58 of its 300 passages.
*Heller*, 554 U.S. 570, gave a passage "at 2827", which is a page of S. Ct. And *Cage v. Louisiana* had clear marks and no pages.

## Parts

| Option | Verdict |
| --- | --- |
| Read the parts at import, and store them | Not built. It needs a new format, and filings that are put over HTTP would lack them |
| A classifier of sentences | Not built. It can't say when the text does not say, and a wrong part is worse than none |
| Read the headings when a hit's passages are made | Chosen. It covers every stored filing, and a search without passages does none of it |

A heading counts only if it is a whole sentence of names and listed words, since opinions speak of each other in the same words.
What is like a heading and is not understood ends the opinion before it, and has no part. Three things were learnt from real opinions:

- Footnotes are gathered after all the opinions, so the last dissent would take the Court's notes. A note goes with the opinion that calls its label, in order.
- Some headings stand in mid-paragraph, after `It is so ordered.` So every sentence is tried, and not only every paragraph.
- A plurality's opinion and `dissenting in part` are neither. They get null.

## Reporters

A mark does not name its reporter. The first one comes soon after the first page of one of the filing's citations, and the caption decides between two that fit.
That needs the citation field on the shard, so the query that makes passages now names it, as its role was at the pinned commit.

A page whose reporter is unknown was at first to be given with a null. But beside a filing's only citation it reads as that citation's page, which is the bug again. So a filing with citations gives no other pages.

*Cage* had no pages because both its marks stand within quotations, which may bring another opinion's marks along. Its citation, 498 U.S. 39, vouches for `*40`.
A wrong guess was that this explained the other such opinions. Of the 13 that were left in the tuning set, most had every mark after a capitalised word, as a cited `Commentaries *137` has. The citation vouches for those too.

## Measured

[`benchmarks/passages.py`](../benchmarks/passages.py) takes the truth from the HTML and from slip opinions' running heads, and shares no code with the product. The same model wrote both, and both read headings, so a heading that neither knows goes unseen.
The rules and the check were tuned on eighth 1 of github.com/brianwc/bulk_scotus, and then run once on eighth 2.

| | Eighth 1, before the last fixes | Eighth 2 |
| --- | --- | --- |
| Opinions | 3,672 | 3,640 |
| Passages | 58,972 | 59,123 |
| With a part | 49,054 | 49,096 |
| With one that is wrong or not confirmed | 280 (0.57%) | 224 (0.46%) |
| From dissents, and marked | 4,993 of 5,237 (95.3%) | 4,644 of 4,956 (93.7%) |
| With a page, all of which have a reporter | 48,145 | 49,048 |
| With a wrong reporter | 0 | 0 |
| With a wrong page | 2 | 8 |
| Opinions with marks and no page | 13 of 3,061 | 6 of 3,086 |

In most of the disagreements that were read in eighth 1, the check had missed a heading. They still count against the product.
The first run gave 2.79%, because the check looked for form feeds in slip opinions that have none. Other courts' opinions were not measured.
