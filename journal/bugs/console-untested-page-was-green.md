# An untested page was green

## Found by
A tester, a model, who used the console of e40569fe in Chromium.

## How it showed
A true quotation of `Gideon v. Wainwright, 83 S. Ct. 792, 9999 (1963)` was green, with “0 with a fault”.

## Cause
The filing has no pages of that reporter, and the console made green whatever had no fault.

## Fix
A citation with any part that the check lists is yellow, with the reason. So is a quotation whose page is unknown, or that is not known to be the court's. The verdict is green only if nothing is yellow.

## Test
In `test_console_findings.py`, `test_what_was_not_tested_is_never_green`, `test_a_quotation_is_green_only_if_it_is_known_to_be_the_courts`.

## Cost
More is yellow, above all in filings with no page marks or headings.
