# An erasure took a document out from under its waiver

## Found by
An independent test of recorded histories.

## How it showed
Hours after a waiver, with no client writing, searches with a limit were refused for the waived document again.

## Cause
Any delete that was newer than the waiver ended it, and an erasure copies old deletes into the other indexes.

## Fix
A document leaves its waiver only if a higher revision of it is sealed than when the waiver was granted.

## Test
`a_waiver_outlasts_a_copy_of_a_delete_from_before_it`, in the store's scenarios.

## Cost
None.

## What failed
Nothing was tried and dropped.

A later check of a record found that [sealing an earlier revision](earlier-seal-ends-waiver.md) still ended a waiver.
