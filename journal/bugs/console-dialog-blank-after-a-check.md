# After a check, every filing opened blank

## Found by
A tester, a model, who used the console of e40569fe in Chromium.

## How it showed
Once a draft had been checked, a filing or Cite was an empty window until a reload.

## Cause
Findings that are out of view are marked as not checked for seals, and the style sheet hid the dialog if anything had that mark.

## Fix
Only the list of hits that is on show can hide the dialog.

## Test
In `test_console_findings.py`, `test_a_filing_opens_after_a_check`.

## Cost
None.
