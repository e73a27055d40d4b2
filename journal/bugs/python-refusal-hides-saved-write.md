# A saved write was reported as refused

## Found by
An independent test of the code's assumptions.

## How it showed
One gateway saved a delete and its answer was lost. The next refused the key, and the client raised 401, which means that nothing was saved.

## Cause
The earlier doubt was kept only if the later refusal was transient.

## Fix
Once an attempt may have landed, its error stands, whatever a later gateway refuses.

## Test
`test_writer.py::test_a_refusal_after_an_unknown_outcome_does_not_say_that_nothing_was_saved`.

## Cost
None.

## What failed
Nothing.
