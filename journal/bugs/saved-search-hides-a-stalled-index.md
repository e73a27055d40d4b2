# A saved search said "0 new filings" while an index was a day behind

## Found by
A tester, a model, on e40569fe.

## How it showed
Five new filings matched, and the token index lacked them. `search --bookmark` printed only that nothing was new.

## Cause
It printed the answer's warnings, and dropped its stages.

## Fix
It warns of an index that is over 10 s behind. A single run also warns of any filing that was left out.

## Test
`test_a_bookmark_says_when_an_index_is_behind`, in `python/tests/test_since.py`.

## Cost
None.
