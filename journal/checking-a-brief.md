# Checking a brief, and following citations

## The problem

A model that tried 0.5.0 as a buyer could find a case, but not test a draft against it. An invented citation gave hits and no warning.
Of 399 real quotations, 66% were found as phrases. A lawyer files what is reported as found, so a wrong "found" is the worst outcome.

## Where it runs

| Option | Verdict |
| --- | --- |
| Search each quotation as a phrase, split at its gaps | Not built. The buyer got 89% so, but a phrase takes `State` for `State's`, and can't see what a gap hides |
| A new call, so that shards match quotations | Not built. It would save sending the texts, and be one more read that seals and walls must bind |
| The gateway looks cases up and reads their texts by the existing calls | Chosen. A brief with 100 cases takes 0.3 s |
| A stored graph of citations, for `cites` | Not built. A search for the case's own citations agrees with a plain count for 1,233 of 1,234 citing opinions, and inherits commits, seals and receipts |

A check's receipt keeps the cited filings as ordinary hits, so the code that withholds hits serves it unchanged.

## What was learnt

- **A search's test of names is too kind.** It lets parties change sides, and lets `Bank` stand for anyone. A brief has its own, stricter test. That calls about 0.9% of real citations misnamed, often for a title's own slips.
- **A name that is half read is worse than one that is not read.** `Stark v. Bank of Alabama at Mobile` was cut at `at`, and `Mobile` then passed as a short name. So did the `&C.` of a title, as an initial of `Cardegna`.
- **Most misses are real differences.** Justices change plurals and articles, and scans have `statues` for `statutes`. Forgiving one letter would find most of those, and also every changed plural. It was not tried.
- **Slip opinions lose the hyphen at a line's end.** So a line's end now agrees with any gap. With fixes to blocks and to names that have commas, that took quarter 1 from 89.5% to 93.8%. The three were not measured apart.
- **Random changes of a word miss the dangerous ones.** The benchmark showed 0.2% found. A model that wrote its own cases then passed `[The trial court] err[ed]` against `did not err`, `not [not]`, and a dropped `(but not after 1990)` under `(cleaned up)`.
  Every bracket and ellipsis is now compared with the words that it stands for, at a quotation's ends too, and the closest match decides. Brackets can still swap `must` for `may`.

## Measured

[`benchmarks/briefs.py`](../benchmarks/briefs.py) shares no code with the product, though one model wrote both. It sends whole opinions as drafts, against all 64,069 of github.com/brianwc/bulk_scotus.
The rules were tuned on quarters 1 and 2. Quarter 0 was run once before the fixes for negations, and quarter 3 once after them.

| | Quarter 0 | Quarter 3 |
| --- | --- | --- |
| Real quotations found | 955 of 1,013 (94.3%) | 936 of 1,000 (93.6%) |
| Of those with brackets | 94.0% | 87.6% |
| Found with one word changed | 0 of 1,012 | 1 of 994 |
| Invented citations found | 0 of 1,000 | 1 of 1,000 |
| Right pages called wrong | 3 of 858 | 1 of 859 |
| Real citations called misnamed | 0.87% | 1.36% |
| Citing opinions of 100 cases that agree | 1,233 of 1,234 | 1,301 of 1,303 |
| A brief with 100 citations, at worst | 0.43 s | 0.57 s |

The changed word that passed was in a running head. The invented citation that passed was `State of Mississippi v. Addison`, for the title `Commonwealth v. Addison`. That was fixed afterwards, with a test.

Two later runs took drafts of 1965-1984, which no rule had met. The first found an invented citation: `Caldwell v. Richard Miller`, for `C.L. Norvell, Sheriff, St. Lucie Jail v. Richard Miller`.
Any word with a dot or an apostrophe could stand for any name that had its letters in order, so `St.` was `Stewart` too. Initials, known abbreviations and forms of under three letters no longer can.

| `--years 1965 1984` | `--quarter 2 --seed 77`, before that fix | `--quarter 1 --seed 78`, after it |
| --- | --- | --- |
| Real quotations found | 943 of 1,008 (93.6%) | 949 of 1,002 (94.7%) |
| Found with one word changed | 0 of 1,007 | 0 of 1,002 |
| Invented citations found | 1 of 3,000 | 0 of 6,000 |
| Right pages called wrong | 2 of 877 | 1 of 886 |
| Real citations called misnamed | 1.67% | 1.58% |
| Citing opinions of 100 cases that agree | 1,352 of 1,353 | Not run |
| A brief with 100 citations, at worst | 0.43 s | 0.89 s, in a debug build |

Only the Supreme Court's opinions were measured, and no lawyer's brief. The quotations are those that a citation follows at once. How good the hits of `like` are was not measured.

## Times

These are medians in milliseconds, from [`benchmarks/research_times.py`](../benchmarks/research_times.py). They are of a debug build with two partitions, on 32 Zen 3 cores that were overloaded with other work.

| | HTTP | Python | Command | MCP |
| --- | --- | --- | --- | --- |
| One citation | 38 | 38 | 207 | 94 |
| 103 citations of 102 cases, each with a quotation | 394 | 405 | 762 | 619 |
| 950,000 characters, with 1,592 citations of 308 cases | 2,594 | 1,928 | 2,196 | 2,041 |
| [`cites`](../docs/related.md), counted and sorted, with 15 citing | 64 | 69 | 491 | 120 |
| The same with 270 | 186 | 112 | 495 | 96 |
| `like` an opinion of 61,000 characters | 51 | 50 | 204 | 62 |
| The same of 213,000 | 53 | 70 | 175 | 77 |

## Notes, and marks that never close

A quotation that calls a note such as `[3]` now goes with the citation that this note begins with, unless its own sentence has one. In 286 opinions with such notes, 49 more quotations got a citation.
A model read 18 of them. The cases' texts were not compared, since the sample had no citations to find them by.
That reading showed an older fault: `30 Stat. 494` was taken for `30 St at 494`, and `§ 924(c)(1)` for a volume and a page, so each was a case that is not found. Over 200 quotations in that sample had such a source.
An opening mark that nothing closes is listed as unchecked. That added 228 to 4,839 such entries, mostly statutes quoted over several paragraphs.
