# An erasure left the id of a sealed filing that a hold could see

## Found by

An independent test of the store.

## How it showed

The keyword index got a seal, someone placed an unrelated hold, and the other two indexes got the seal afterwards. `erase --wait` exited with 0, and the
filing's id was still in the dense and token files of both replicas.

## Cause

Such a row stays for the hold's sake, with zeros for its vectors. The merge that blanks it copied its id like any other's, and later erasures
passed over a row whose vectors were zeros.

## Fix

A blanked row gets an empty id. No view of the hold can show it, and a backup of that commit goes by its key. A row counts as blank only
if its id is empty too, so the next erasure cleans what 0.2.0 left. A peer's copy is judged by its manifest, and a kept copy is removed whole.

## Test

`a_sealed_row_that_a_hold_sees_loses_its_id` in the store's tests searches every file, also for a row that already had zeros. It failed before the fix.

## Cost

None.

## What failed

Nothing in the fix. The simulation has this very history, but its search for traces does not look for ids.
