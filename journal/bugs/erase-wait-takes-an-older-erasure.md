# `erase --wait` succeeded on an earlier erasure's result

## Found by
An independent test of the operator's tools.

## How it showed
A forced recovery lost erasure 2 while the command waited for it. The command printed that erasure 1 had finished and exited 0, with the sealed word still
on disk, in 3 runs of 3.

## Cause
The command polled for the latest erasure, and never compared it with its own. The Python client did the same.

## Fix
Both accept only their own erasure, by its number and its time, or one with a higher number. Otherwise they fail and say to erase again.

## Test
`closure::a_wait_for_an_erasure_fails_if_a_forced_recovery_loses_it`, and `test_lost_erasure.py`.

## Cost
None.

## What failed
Nothing else was tried.
