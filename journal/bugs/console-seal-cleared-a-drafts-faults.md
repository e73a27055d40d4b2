# A seal cleared a draft's faults

## Found by
A tester, a model, who used the console of e40569fe in Chromium.

## How it showed
When a cited case was sealed, “2 with a fault” became “0 with a fault”, and its findings had no mark. The list of courts still counted the filing.

## Cause
Withheld findings were dropped with their places. The courts were listed once for each page.

## Fix
A withheld finding is marked in red and counts as a fault, as it would in a new check. For an opened receipt, a new check gives its place. The courts are listed again each time that the list opens, and when a listed hit is sealed or the tab comes back into view.

## Test
In `test_console_findings.py`, `test_a_withheld_finding_is_marked_and_counts_as_a_fault`, `test_the_list_of_courts_forgets_a_sealed_filing`.

## Cost
A pass over all filings each time that the courts are listed. One check for a receipt that withholds a finding.
