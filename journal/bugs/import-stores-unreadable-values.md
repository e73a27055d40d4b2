# Import stored dates, numbers and lists that no filter could find

## Found by
An independent test of reports and files.

## How it showed
Eight spellings such as `02APR2019`, `1 250` and `.5` were imported in silence and matched no range. Lists in brackets, and a
quoted cell after a space, kept their punctuation, so a seal by that field missed them. A column with values and no name was
dropped.

## Cause
The checks listed bad spellings and let the rest through. Lists were split only at semicolons, and a quote opened a cell only as
its first byte.

## Fix
In a column whose name says dates or quantities, a text with a digit must have the one form that filters read. A list may be JSON,
and other brackets are refused. So are a quote after a space until `--quotes` says what it is, cells such as `'Arden'`, `="02134"`
and `\N`, and a column with no name unless it holds row numbers. A `--type` format with a time now keeps the time, which would
else be midnight.

## Test
In `formats`: `a_column_of_dates_or_quantities_takes_one_form`, `another_programs_syntax_is_not_stored_as_a_value` and
`a_column_with_no_name_may_hold_only_row_numbers`.

## Cost
More files need an option. A column that is wholly in an unknown form, under a name that says nothing, is still taken as text.

## What failed
Taking any name with a date's word in it would refuse `filed_in` = `ca1`, so the last word decides.
