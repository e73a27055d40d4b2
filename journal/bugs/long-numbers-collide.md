# Long whole numbers were compared as doubles

## Found by
An independent test of the code's assumptions.

## How it showed
Three filings whose `case` differed in its twentieth digit were one to a filter. `seal --filter` sealed all three for good, and `seal --where` none.
Numerals of 22 digits sorted by id.

## Cause
The JSON reader gives a double for an integer past 64 bits, in fields and in filters alike. The sort key kept 16 bits of a number's distance from the
nearest double.

## Fix
Both are read from their raw JSON, and such a number is treated as the text of its digits, which filters already match and order by value. The stored
JSON is unchanged. The sort key has the whole distance.

## Test
`doubts.rs::a_long_whole_number_keeps_all_its_digits`, `values::a_seal_tells_long_numbers_apart` on real processes, and
`values_sort_by_what_they_say`.

## Cost
Filings that an earlier release indexed have only the rounded number until they are put again. A seal names them as in doubt. Ranges and sorting still
round past 38 digits.

## What failed
Refusing such a number would lose the deletes of its batch. Refusing large doubles in filters would have made the rules in old backups unreadable.
Keeping them as 128-bit integers failed on the way back, as a rule's filter is written as JSON and its id would change.
