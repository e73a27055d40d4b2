# The Cluster tab called refused puts taken

## Found by
An independent test of the console, by a model that used it in Chromium as an analyst would.

## How it showed
With two of three log nodes stopped, Puts said "taken" while they got 503. With one filing half delivered, an index was "1.3 minutes behind" beside a lag of 0 ms.

## Cause
The column knew only of throttling. Staleness was given with no cause, next to a figure that covers just one of its three causes.

## Fix
Puts are "refused" without a leader or a majority of voters. The warning names the cause of the staleness, and the column is "Lag once saved".

## Test
`test_console_cluster.py`.

## Cost
None.

## What failed
Nothing.
