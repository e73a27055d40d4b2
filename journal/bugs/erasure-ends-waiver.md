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

A later check of a record found what is left, and open: sealing revision 1 of a filing that is waived at revision 5 ends the waiver, though nothing new is missing
(`earlier_seal_ends_waiver.py`). A waiver ends whenever the sealed revision rises.
