# A misspelt value beside a right one got no warning

## Found by
A model that read the docs' limits.

## How it showed
`{"court": ["ca1", "ca 9"]}` gave the hits of one court, in silence. So did a misspelt alternative under `$any`, and a list of over 32 values under `$not`.

## Cause
Hits were taken to show that the whole filter was sound.

## Fix
A first page checks each value of a list that its hits lack, and each condition under `$any` or `$not`. One call asks one partition about them all, and the others are asked only about what it lacks.

## Test
`test_what_the_hits_cannot_show_to_be_misspelt_gets_a_warning`.

## Cost
One more round to one partition, unless the hits have all the list's values.
