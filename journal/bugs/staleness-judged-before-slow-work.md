# Staleness was judged before an answer's slow work

## Found by
Independent tests of recorded histories and of views.

## How it showed
Beside large reads, a search with a receipt understated staleness by up to 1.4 s, and the receipt kept that figure. A read of 100
MiB was sent up to half a second past its limit.

## Cause
The stages were worked out before the wait for a thread that makes the receipt, and before a read's vectors became JSON.

## Fix
`Judged` ages the stages from the moment of their verdict. A read is checked again once it is encoded. A large receipt is stamped
on its thread, with an allowance for its own making, and is made again if that was too small. So it has the same figures as its
answer.

## Test
`staleness::the_time_that_a_large_receipt_takes_counts_in_the_answer_and_in_the_receipt` in the simulation, and
`staleness::a_read_that_passes_its_limit_while_it_is_encoded_is_refused` on a cluster.

## Cost
A receipt over 64 KiB adds 20 ms, and 30 ms a megabyte, to the reported staleness. A large read with a tight limit is refused
after its work is done.

## What failed
Ageing only the answer was considered and dropped, as the receipt would have kept the low figure.
