# A writer saved one filing with another's vector

## Found by
A reading of the client, and then an independent test of it.

## How it showed
A fleet reused its NumPy buffer and its dict of fields. After an outage, the kept put was sent with the next filing's content, and acknowledged.

## Cause
Unsaved ops were kept by reference and encoded again at each attempt.

## Fix
A writer copies each put's arrays and fields as it takes it.

## Test
`test_writer.py::test_ops_that_are_kept_do_not_change_with_the_callers_buffers`.

## Cost
A call's vectors are in memory twice until it returns.

## What failed
Encoding at once would be cheaper, but an op that can't be encoded would then drop the rest of its call, and the next watermark would pass them.

An independent test of the fix found that very fault in the copying: a value that can't be copied, such as a generator, dropped the ops behind it. It is now kept as it is.
