# A forced recovery did not mark inherited receipt keys

## Found by
An independent test of the operator's tools.

## How it showed
A restored cluster lost a filing and its seal in a forced recovery. A receipt from the old cluster then showed that filing with its snippet, in 3 runs of 3.

## Cause
The recovery noted its loss on the cluster's own receipt key alone, so the hits of other keys' receipts all counted as known.

## Fix
It marks every key. An inherited key's loss concerns all its receipts, since their eras are another cluster's.

## Test
`closure::after_a_forced_recovery_an_inherited_receipt_withholds_what_the_cluster_does_not_hold`.

## Cost
After any forced recovery, an inherited receipt withholds the filings that this cluster does not hold.

## What failed
Nothing else was tried.
