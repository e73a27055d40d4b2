# A second look at the check, counted citations and Word's frames

A tester, a model that wrote none of these changes, tried about 100 false drafts, 110 sound ones, 30 counted queries and 23 Word files on release builds from before and after them.

## What held

- `relevance.py`, with 300 questions of each of its nine kinds on 64,069 opinions, gave the same figures on both builds.
- The court was read rightly from the heads of all 74 real First Circuit opinions, and never as the district court below.
- Forenames, bare forms and captions' words behaved, but for `Estate of Otto`, a `III` after a surname and a docket after a caption's stop. Those are mended.

## What was found, and mended

- [Brackets could add a word from anywhere in the case](bugs/check-passes-words-from-afar.md), which the earlier build had listed.
- [A dissent passed for the court's words, and a court for another state's](bugs/check-takes-any-word-for-a-dissent.md).
- [Word text was stored from under a frame that had grown](bugs/word-frame-grows-under-a-bar.md).
- Another tester found that [a count dropped a true citation](bugs/count-drops-volume-taken-for-call.md).

## What the test for page marks costs

Milliseconds of CPU for a search, over all nodes, on a busy machine. Small is about 40 filings, and large is 64,069.

| | Small, before | Small, with the test | Large, before | Large, with the test |
| --- | --- | --- | --- | --- |
| A counted citation | 7 | 15 | 10 | 74 |
| `cites` | 5 | 10 | 12 | 46 |
| 30 citations joined by `OR` | 12 | 47 | 175 | 684 |

A counted `Smith v. United States` went from 1.2 s to 4-5 s, which is past the default deadline. Part of a citation's cost was reading 999 lists in every matching filing.
A second way in the guard did not help by itself, since a nested condition loaded all its lists at once. Now each part is read only where it is needed. On release builds and a far busier machine, the three large rows then took 60, 39 and 296, against 18, 14 and 191 with no test.
**The counted name gained nothing that could be seen:** 5-6 s against 1.3 s.
Each citation still carries its own 999 spellings, and each query opens 999 lists in every segment. A mark of its own in the index would end that, but it changes the stored words.

## The changed tests

| Test | Verdict |
| --- | --- |
| `benchmarks/briefs.py`, its exit code by verbatim quotations | Fair, and about 0.4 points too kind. Of the 88 misses that it left out of one sample, about 10 looked like the scan's slips, and so were true quotations. It still fails for 1965-84 |
| The same, taking the innermost quotation and excusing a changed one that is listed | Easier than before: an inner quotation could pass for the outer one. Now the finding must cover the whole, a listing excuses nothing, and the script itself looks for changed words in the case |
| The same, leaving out doubtful names, `part` listings and interrupted quotations | Sound. The first two have lines of their own. Changing the third only changed the page between its halves |
| `the_folders_above_a_file_change_nothing` | It lost a case that is now refused on purpose, and another test asserts that |
| The two of dissents in the cluster's `briefs.rs`, and the two of the console | As strict. Their old sound drafts quoted a dissent as the court |
| The two of `Id.`, and those of `meanings.rs` | Stricter, but that `a_page_mark_is_no_volume` covers only counts. The ranked search has an expected failure of its own |

## Leads

- A judge or a court that only the sentence names is not tested, nor is `(Stahl, J.)` after the court's words.
- These sound forms are listed: `Restatement (Second) of Torts (1965)` with no section, `Acme Corp. (2015)`, `Declaration of Ann Harlow ¶ 3` where Harlow is a party, `(Ninth Cir.)` and `(1st Dep't)`.
- From reading: a count may drop `410 U.S. 113, *93 S. Ct. 705*`, where Markdown's star follows a number.
- Not tried: PDF lists, far folders, and clusters at level 7.
