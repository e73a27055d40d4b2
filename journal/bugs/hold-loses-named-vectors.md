# A correction took a walled analyst's vectors from under her hold

## Found by
A tester, a model, in a second look at the fixes of walls. No release has it.

## How it showed
She read a filing's vectors at her hold's commit. Its text was then corrected, on her side of the wall. The same read now found nothing, though a search under the hold still scored them.

## Cause
A read of vectors names no keyword commit, and from level 8 on it compared them only with the newest text. That is needed for vectors that name no text, but not for those that do.

## Fix
If the vectors name a text, and the newest was corrected after their commit, the read goes on to the earlier texts that are kept. The hash still decides, and the present text must still pass the wall.

## Test
`walls::drafts::a_hold_keeps_the_vectors_that_name_its_text_through_a_correction`, in the tests of a cluster.

## Cost
None.
