# Staleness was judged before an answer's slow work

## Found by
Independent tests of recorded histories and of views.

## How it showed
Beside large reads, a search with a receipt understated staleness by up to 1.4 s, and the receipt kept that figure. A read of 100
MiB was sent up to half a second past its limit.

## Cause
The stages were worked out before the wait for a thread that makes the receipt, and before a read's vectors became JSON.

## Fix
`Judged` ages the stages from the moment of their verdict. A read is checked again once it is encoded. A large receipt is compressed
on its thread without the stages, which are its last key. They are aged and added when the thread is done, and only encryption is
left. So it has the same figures as its answer, and nothing has to be foreseen.

## Test
`staleness::the_time_that_a_large_receipt_takes_counts_in_the_answer_and_in_the_receipt` in the simulation, and
`staleness::a_read_that_passes_its_limit_while_it_is_encoded_is_refused` on a cluster.

## Cost
A receipt over 64 KiB adds 20 ms to the reported staleness. A large read with a tight limit is refused
after its work is done.

## What failed
Ageing only the answer was considered and dropped, as the receipt would have kept the low figure.

The first fix stamped a receipt ahead, with an allowance for its making, and made it again with twice the time taken if that was too
small. After a stall the second try was quick, so the answer overstated staleness by twice the stall, where the promise is under 1 s.
`staleness::a_gateway_that_stalls_over_a_large_receipt_overstates_staleness_by_under_a_second` shows it. Waiting until the
stamped moment would have been right too, and would have tripled each stall.
