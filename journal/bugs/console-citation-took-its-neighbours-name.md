# A citation took its neighbour's name

## Found by
A tester, a model, who used the console of e40569fe in Chromium.

## How it showed
`Terry v. Ohio, No. 67 (U.S. 1968); Doe v. Roe, 392 U.S. 1 (1968)` was all green. With the names swapped, the sound citation was red and the other was not listed.

## Cause
The check gave a citation the name of the case before it, which had only a docket number.

## Fix
The check gives each citation its own name, and lists the name that it could not test. The console shows that in yellow.

## Test
In `test_console_findings.py`, `test_each_citation_has_its_own_name`.

## Cost
None in the console.
