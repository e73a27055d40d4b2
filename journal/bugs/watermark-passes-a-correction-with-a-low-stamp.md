# A writer's watermark passed a correction that had lost to its draft

## Found by
A tester, a model, on e40569fe.

## How it showed
A Python call was interrupted before it had its stamp. The next call sent the kept put with a low stamp, and it lost to the old text. That call saved its watermark before it raised `NotSaved`, so a search with a limit on staleness showed the old text.
Two interrupted calls could also get one stamp, so that the second lost to the first.

## Cause
The watermark went with the last batch, whatever became of the puts. And a put that had been sent was dropped in favour of a later one with the same stamp, although it might have landed.

## Fix
After puts whose stamp may be too low, both clients send the watermark apart, and only if none of those has lost. A put that may have landed goes again first, and its successor takes the next stamp.

## Test
`test_no_watermark_passes_a_kept_correction_that_lost_to_its_draft` and `test_a_kept_put_replaces_the_writers_unanswered_one_that_has_landed`, in `python/tests/test_late_puts.py`. In the Rust client, `a_stamp_that_comes_after_a_failure_is_set_back_and_the_watermark_waits_for_the_outcome`.

## Cost
One more write, in such a call only.
