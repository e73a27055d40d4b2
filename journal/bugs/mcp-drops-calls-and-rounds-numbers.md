# `mcp` never answered some calls, and rounded long numbers

## Found by
A tester, a model, on e40569fe.

## How it showed
A call with half of a surrogate pair, or a byte that is not UTF-8, got no answer. A filter with a number of 24 digits found other filings than the API does, and `structuredContent` rounded such a field.

## Cause
The library's transport drops a line that it can't parse, and reads the others into values whose numbers have 64 bits.

## Fix
The command reads the lines itself. It answers an unreadable request with an error, and gives the API's parser a filter's own text. A result with such a number has no `structuredContent`.

## Test
`test_long_numbers_stay_whole_and_a_call_that_cannot_be_read_is_answered`, in `python/tests/test_mcp.py`.

## Cost
A call with a filter is parsed twice.
