# A seal by filter passed over values that it could not read

## Found by
An independent test of the documented limits.

## How it showed
`seal --where fee=12.50 --forever` exited 0 and left a filing with the number 12.5. A seal of the year 1950 left one with the date `4/2/1950`.

## Cause
Filters compare what they can read, and everything else is no match. For a search that is right. For a seal it hid the fact that nobody had judged the
filing.

## Fix
A listing can ask for the filings in doubt: those that don't match, but would by another reading of a date or number. `seal` seals what surely
matches, then names those and fails.

## Test
`doubts.rs`, and `values::a_seal_fails_and_names_the_filings_that_it_could_not_judge` on real processes.

## Cost
A seal by filter lists once more. It goes on failing until the filings in doubt are sealed or corrected, or the filter leaves them out. A rule does
not seal such filings as they arrive.

## What failed
One idea was that a numeral match a stored number by value. Then a seal of docket `1.10` would take docket 1.1 for good.

The first fix doubted only the spellings that import recognises, and an independent test of it found six common dates that passed in silence, such as `20190402`.
Now whatever has a digit and can't be compared is in doubt.

It also left out booleans, as an independent test of import noticed. A CSV's `TRUE` is stored as true, so `seal --where minor=TRUE` passed over it. That is now in doubt too.
Matching it instead would have changed what stored rules seal, and what holds replay.
