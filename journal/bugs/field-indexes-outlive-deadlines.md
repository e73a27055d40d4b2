# Making a field's indexes, sorting, and looking up cases ran past the deadline

## Found by
A model that read the code.

## How it showed
By reading: the first search of a large field took a core until its index was whole, and others waited on it.

## Cause
The indexes were made in one piece inside a `OnceLock`. A segment's values were sorted in one call. A search in a field also joined and sorted a copy of a word's list for each phrase.

## Fix
Searches make the indexes together, a step at a time, and keep the work of one that stops. Sorts merge short runs. A search in a field marks its candidates in a bitmap. Each loop over cases asks whether to stop.

## Test
`searches_that_each_stop_at_once_make_a_fields_indexes_between_them` and `a_sort_of_few_long_values_can_be_stopped_throughout`. The loops over cases have none of their own.

## Cost
A merge in each sort of over a few thousand values.
