# A writer's lead was added to the staleness of older commits

## Found by
A reading of the sequencer's allowances.

## How it showed
In a unit test, one commit with a lead of 60 s gave that lead to every commit before it. A search under a hold would be that much too stale.

## Cause
Leads shared the falling step function of setbacks. A setback does age all that came before it, but a lead belongs to one commit's watermarks.

## Fix
Each commit keeps its own lead. Past eight steps, two are levelled up: those for which the error is least for their age.

## Test
`a_lead_counts_only_for_the_commits_that_have_it`. `allowances_cover_every_loss_and_lead` still shows that none is too low.

## Cost
None. The stored steps are read as before. An old commit can still get a neighbour's lead, once its step has been levelled.

## What failed
On paper, levelling by the smallest difference alone: old spikes would fill the steps, and the last commits would be raised for good.
