# A second look at the check of briefs

A model that wrote none of [the check that fails closed](a-check-that-fails-closed.md) sent about 100 false drafts and 11 sound ones to a real cluster over HTTP.
It also gave the command 18 shapes of block in 6 layouts of PDF, and most of them as text, Markdown and Word. Python and `mcp` pass on the same answer, and only their own tests were run.

## What held

No invented volume, reporter or docket number passed, in 15 unusual reporters. No false block passed as text, Markdown or Word.
A counted search found each of 33 awkward names by its own words, at level 8.

## What passed `--strict`, and is mended

- [False quotations of a case were taken for a law's or the record's](bugs/check-takes-case-quotation-for-other-source.md).
- [Brackets could swap any noun, and add any words](bugs/check-lets-brackets-swap-nouns.md).
- [A middle initial bore out an invented word of a name](bugs/check-takes-initial-for-a-word.md).
- [Three kinds of block in PDF files were not seen](bugs/check-misses-blocks-in-pdf.md).

| On 5,901 long opinions since 1970, `--quarter 2 --seed 90` | Before | After |
| --- | --- | --- |
| True quotations found, of 608 | 90.6% | 87.8% |
| Those with brackets, of 142 | 82.4% | 73.9% |
| Full citations found, of 1,643 | 98.2% | 97.9% |
| Real citations called faulty, of about 4,090 | 0.78% | 0.85% |

So `benchmarks/briefs.py` now misses its aim of 90% on this sample. Nearly all of 56 listed quotations that were read do replace or add a word, as `[Washington's]` for `Georgia's` does.

## Still open

Each has a test that is expected to fail.

- The command of 0.6.0 fails only on faults, so it passes a name that the new gateway lists as doubtful.
- An `Id.` that the writer means for a case, after a cite of the record, gives its quotation to the record.
- A lesser word of a party passes for its name: `John v. Mary` for `John Smith v. Mary Jones`.
- Counted, `Citizens to Preserve Overton Park v. Volpe` also matches `citizens` alone. A few names in lower case do likewise. `Exceptions to Miranda v. Arizona` has the same shape, and does have a subject.

## The changed tests

- `an_id_after_another_authority_is_no_case` now pins each kind, and follows the contract. `…at_the_foot_of_its_page` is stricter.
- `a_slip_of_one_letter…` demands a listing where it demanded a find. That follows from failing closed.
- The cluster's test reads the last listing, since pages and years are now listed before it. It is as strict. Python's test only gained a date and assertions.

## Leads

A block that fills two pages in a row, files from a real word processor, and counted names at level 7 were not tried.
A quotation that is cited straight to a statute is not tested, even if a case follows in the same string.
