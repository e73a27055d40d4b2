# Back lost the place in a filing or a draft

## Found by
A tester, a model, who used the console of e40569fe in Chromium.

## How it showed
After a citation in a filing or a Found link in a long draft, Back went to the snippet or the top.

## Cause
Only lists of hits kept their place.

## Fix
Each step of the dialog keeps how far it was scrolled, and so do the findings.

## Test
In `test_console_findings.py`, `test_back_returns_to_the_citation_that_was_followed_in_a_filing`, `test_back_returns_to_the_finding_that_was_followed_in_a_draft`.

## Cost
None.
