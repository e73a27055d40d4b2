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

## At one gateway

A later independent test of the clients needed no second gateway. With a partition stalled, `wait="searchable"` got a true 503 after 30 s. So many commits had passed that the client took the batch
for one that came too late, sent it again, and raised that attempt's 429 or 401. The first fix looked only at other gateways' errors. The earlier 503 is now raised instead, unless the later
error is a lost session, which is told only once. The test is `test_nor_does_a_refusal_of_a_second_attempt_at_the_same_gateway`.
