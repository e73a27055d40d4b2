# A count disagreed with the filings that it led to

## Found by
An independent test of the console, by a model that used it in Chromium as an analyst would.

## How it showed
After a seal, "15 filings match" stood over 14 hits. The 4 filings of `ca9` opened as 5, with one of `CA9`, and a court with a comma and quotes in its name opened as none.

## Cause
Only the first page was counted. A count's link typed the court into a box that ignores case and had no way to write a quote.

## Fix
Each further page counts again, and so does the seal of a listed hit. If the commits have expired by then, the count is taken away with a reason.
A court in quotes is exact, and a doubled quote stands for one. The links and the list to choose from use that form. A court that is counted only
because a filing has it beside the searched one gets no link, since no filter asks for both.

## Test
In `test_console_filters.py`, `test_a_count_follows_a_seal` and `test_a_courts_count_opens_the_filings_that_were_counted`.

## Cost
A counted search pays for its count on every page. A court typed in quotes no longer matches in another case.

## What failed
Nothing.
