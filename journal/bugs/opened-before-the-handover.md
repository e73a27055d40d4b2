# A cluster could be opened before its shards had given back lost deletes

## Found by
A model that tested the fixes of splits on real processes.

## How it showed
A forced recovery forgot a split. The children's shards became spares, and showed as `ready` before they had handed over. The opened cluster showed deleted filings and lacked confirmed ones until they had.

## Cause
Only a draining spare waited for its kept copies, and opening asked no shard.

## Fix
No spare is ready while it owes a handover. Opening asks every running shard, about its store in use and its parcels too, and is refused with the names of those that owe one.
A shard that is down, or whose slots no running shard serves, still hands over later.

## Test
`splits::a_cluster_stays_closed_until_the_children_of_a_forgotten_split_have_handed_over`, in the simulation.

## Cost
Opening waits up to 15 s for handovers, and then gets 503. It adds the call `OwesHandover`.
