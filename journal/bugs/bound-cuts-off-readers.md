# The bound on unread answers cut off clients that were reading

## Found by
A tester of that bound, a model.

## How it showed
Two HTTP/2 connections each asked for 800 filings of 100 kB, and read at 20 MB/s. Both were closed, with 20 of the 1,600 answers whole. Before the bound, all arrived.

## Cause
Each answer in pieces was charged 256 KiB, whatever its length, so 1,024 filled the bound. The only remedy was to close a connection, although it was reading.

## Fix
An answer in pieces is charged once, by its length, up to three pieces. From 192 MiB on, a connection that has 2 MiB waiting gets 429 in place of further large answers to reads.
The answer to a call that has taken effect is never replaced. Past 256 MiB a connection is still closed.

## Test
`clients_that_ask_faster_than_they_read_are_refused_and_not_cut_off`, in the gateway. It was not run without the fix, but the test beside it sends the same load as calls that can't be refused, and a connection is closed. The case above was run before and after.

## Cost
One more allocation for each HTTP/2 answer, which was not timed. The metrics count such a refusal as the answer that it replaced.
