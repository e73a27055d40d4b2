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
A segment that has a double past 64 bits has its fields indexed again in memory when it is opened.
A rule that an earlier release made on such a number has only the double, and goes on sealing its neighbours until it is made again.

## What failed
Refusing such a number would lose the deletes of its batch. Refusing large doubles in filters would have made the rules in old backups unreadable.
Keeping them as 128-bit integers failed on the way back, as a rule's filter is written as JSON and its id would change.

The first fix left old data to an upgrade step, and an independent test of it showed that this was worse than the bug: an old row was no longer found by its
own number, `n<N` sealed it, and an old rule sealed nothing more. Old rows are now indexed again from their JSON, and old rules judge by the old reading too.
The tests are in the store's `formats.rs` and the log's `screen.rs`.

A range still rounded numerals of over 38 digits, and long fractions, so a seal by range covered their neighbours. A numeral is now compared with a bound
digit by digit, unless either was given as a double: `doubts.rs::a_range_tells_numbers_of_over_38_digits_apart`.

Sorting rounded them too, and long fractions. A sort key now has the digits themselves: `numerals_sort_by_all_their_digits`. Adding the digits after the
nearest double would not do, as a long fraction's distance from that double is unknown.
