# A late writer undid corrections if the log had restarted

## Found by
A tester, a model, on 2f4780d4.

## How it showed
An import, a patch and Python's writer and `patch` began while their gateway was paused. Another writer corrected their filings, and the log restarted. All four then undid the corrections, and reported success.

## Cause
A stamp that comes late is [set back](../one-rule-for-stamps.md) by subtraction. A restart makes the numbers jump by billions, so the result lay inside that step, above every earlier stamp. Only a client that knew an earlier commit could see the jump, and a command knows none.

## Fix
The gateway knows the steps. It takes a `stamp` or `first_stamp` just under the top of one to be set back, and counts on from the step's other side. The log skips a number for each 20 ms of an outage, so the count stays right.

## Test
`tests/bugs/fixed/late_stamp_lands_in_a_step.py`, and `a_stamp_that_was_set_back_into_a_step_is_counted_on_past_it`.

## Cost
Such a writer can now lose to a recent draft, as any late one can, and is told. A gateway of 0.6.0 still takes the stamp as it is.
