# Old dashes showed as boxes, and Cite copied footnotes' calls

## Found by
A tester, a model, who used the console of e40569fe in Chromium.

## How it showed
1,039 of the tutorial's 2,645 opinions showed U+0097 as a box. Cite copied it, and calls such as `[6]`. Parallel citations had no space after their comma.

## Cause
Those texts have Windows-1252's signs as control characters. A field's several values were joined as JavaScript does by default.

## Fix
The console shows and copies U+0080 to U+009F as Windows-1252 has them. Cite leaves out calls, and adds “(footnote omitted)”. Values are joined by a comma and a space.

## Test
In `test_console_findings.py`, `test_old_dashes_calls_and_parallel_citations_read_as_a_lawyer_writes_them`.

## Cost
None. The stored text is unchanged.
