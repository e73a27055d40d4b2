# A writer slowed for good, or never gave up

## Found by
An independent test of the clients.

## How it showed
After one filing over a limit, 4,000 filings took 130 requests and not 3. And when a new cluster took over the address while a batch was in doubt,
`write` sent empty batches without end.

## Cause
Every 413 halved the batches, and nothing made them grow. The wait for a batch in doubt ended only at a commit that the new cluster would not reach
for weeks.

## Fix
When an op is refused by itself, the batches return to full size. A commit below one already seen ends the wait, and the gateway then refuses the
batch's session and says why.

## Test
`test_writer.py::test_batches_grow_again_after_an_op_that_cannot_fit` and `test_a_write_in_doubt_is_not_waited_out_on_another_cluster`.

## Cost
None.

## What failed
Nothing.
