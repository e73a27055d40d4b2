# A put with a value in doubt stopped its batch, and left its filing public

## Found by
Testers (models) of the fix that made rules notice such values.

## How it showed
Under a rule for `24-cv-1138`, a batch with a put in `24-CV-1138` got 409. Its other puts were not saved, and the filing's earlier revision stayed public, even after a seal of that spelling.

## Cause
The cluster had no state between shown and sealed, so it could only refuse.

## Fix
The put is stored under a doubt, and the answer lists it in `withheld`. Sweeps see doubted rows. A put that has lost anyway raises no doubt.

## Test
`seal_rules::doubts::a_seal_over_http_…`, and `put_in_doubt_stops_its_batch.py` and `put_in_doubt_leaves_filing_public.py` in `tests/bugs/fixed`.

## Cost
An admin must settle the filing.
