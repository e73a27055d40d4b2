# A filter of ranges ran on past its deadline

## Found by
A tester, which was a model, sent 256 ranges over quoted numbers.

## How it showed
Eight such searches kept a shard from answering any other for about 15 s after their deadline.

## Cause
Each range tested every value that begins with a digit, and compiling a filter took no `stop`.

## Fix
A filter can be compiled only with its search's `stop`, which is asked at each condition and after every few kilobytes of values. The one-time indexes of a field are still made without one.

## Test
`each_kind_of_condition_that_goes_through_values_can_be_stopped_part_way` in the fields crate.

## Cost
One reading of the clock for each condition and segment.
