# Searches during a restore got part of the filings

## Found by
An independent test of the known issues.

## How it showed
During a restore of 150,000 filings, and for good once it was killed, searches got 200 with a total of 80,000 or 100,000, and `/readyz` was 200. It showed in 3 runs of 3.

## Cause
The restore marked itself only as a writer with a watermark in 1970, which refuses only searches that set a staleness limit.

## Fix
A sequencer that has this mark reports the cluster as closed, which also covers a restore that 0.2.0 left unfinished. It notes the commit that removes the mark, and no
search is pinned before that. A writer can't set the mark, and only an admin may remove it.

## Test
`closure::a_restore_keeps_analysts_out_until_it_ends_and_then_if_seals_may_be_missing`.

## Cost
Removing a writer whose name begins with `restore-` takes an admin's key.

## What failed
Nothing else was tried.
