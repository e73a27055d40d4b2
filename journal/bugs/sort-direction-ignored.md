# `--sort filed:DESC` did not sort

## Found by
An independent test of searches, on real opinions.

## How it showed
The command exited 0 with the hits in the order of their ids.

## Cause
An unknown direction was taken for part of the field's name, and no filing has that field.

## Fix
The direction is read in any case, short or long, and another is refused.

## Test
`a_direction_is_read_or_refused` in the command's own tests.

## Cost
A field whose name has a colon needs `:asc` or `:desc` after it.

## What failed
Nothing.
