# A correction during a restore showed the walled draft's vectors

## Found by
A tester of [rows' pasts](restore-forgets-corrections.md), a model.

## How it showed
A backup had a walled draft, and vectors that named no text. While it was being restored, a writer sent an open correction under the same revision. A walled caller then read the draft's vectors, for good.

## Cause
The correction landed first, and so passed for its revision's first text. The restored draft lost by its stamp, and left no mark.

## Fix
After each file of texts, the restore asks which of them lost to another text. When all puts are in, it sends those filings' restored vectors once more, marked as corrected. The same text with other fields does not count.
Restoring all texts before any vector would have spared the second put, but would slow every restore.

## Test
`walls::drafts::a_correction_that_overtakes_a_restored_text_hides_the_restored_vectors`. It was not run without the fix. The case above was, as separate processes, and failed.

## Cost
From level 8 on, one more call for each file of texts, which was not timed. A [late draft outside a restore](../second-look-at-walls.md#found) still leaves no mark.
