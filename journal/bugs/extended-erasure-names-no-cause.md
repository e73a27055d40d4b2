# An erasure that took in later seals did not say what it waited for

## Found by
An independent test of the fix that lets a held-up erasure take in later seals.

## How it showed
The hold-up ended while one of two replicas was down. Every live node was `erased`, and the phase stayed `cleaning`. It claimed too little, never too much.

## Cause
The leader waited for the later goal, which only it knew. The gateway asks the nodes about the recorded one.

## Fix
The leader asks the nodes that lack the later goal about the recorded one too, and finishes once they have that. The next erasure is then due, and shows its own waits.

## Test
`an_erasure_that_took_in_later_seals_finishes_once_its_own_are_gone` in the simulation.

## Cost
A second call to each such node, twice a second, while an erasure is extended.

## What failed
A second roll call for the recorded goal was dropped before it was written. It would wait twice for a silent node, and the shards' turns would run out.
