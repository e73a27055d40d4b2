# A batch that was past its `land_within` was told to be sent again

## Found by
An independent test that checked clients' records against the promises.

## How it showed
With a session 15 s old and `land_within: 100`, a healthy cluster answered 503 and "send it again", 5 times of 5. The same request
can never be saved.

## Cause
The log's client reports an expired order as a deadline that has passed, which gets the general advice.

## Fix
A 503 for a batch with `land_within` names that option, and says to get a newer session first.

## Test
`imports::a_request_that_was_given_longer_to_land_cannot_undo_a_correction_either`.

## Cost
None.

## What failed
Nothing else was tried.
