# Back replaced a corrected draft

## Found by
A tester, a model, who used the console of e40569fe in Chromium.

## How it showed
A draft was opened from its link, corrected and checked. After a Found link and Back, the old draft was in its place.

## Cause
The address still had the old receipt, which was opened on every arrival.

## Fix
Typing takes the receipt out of the address. Back, Forward and a reload never open a receipt over typed text.

## Test
In `test_console_findings.py`, `test_back_never_replaces_a_corrected_draft`.

## Cost
A typed draft is kept in the tab's storage until a sign-out.
