# An edit into a sealed docket was deleted for ever during the sweep, but only veiled after it

## Found by
A model that read the table of verdicts in the docs.

## How it showed
A public revision was edited into a docket while its rule was being swept. The filing was deleted for ever, and its correction was lost.

## Cause
A sweep passes over a veiled filing. So any edit that overtook it was deleted, in case the filing had been in the docket all along.

## Fix
Screening reads the row that the edit replaces, and deletes the filing only if that matches too, as the sweep would.

## Test
`refills::an_edit_that_overtakes_a_sweep_…`, and a story of the seals crate.

## Cost
One more read, for a matching put under a held revision.
