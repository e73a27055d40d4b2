# A leader that could not reach the shards confirmed no write

## Found by
A tester, a model, on e40569fe.

## How it showed
With one voter cut from the shards and another down or restarted, every write to the indexes that it led got 503, while all nodes showed `ready`.

## Cause
The fence called shards only directly. So did an erasure's survey.

## Fix
Both go through another log node once a direct call has gone unanswered. That needs level 8, since earlier log nodes can't pass these calls on.

## Test
`lasting_faults::a_leader_that_is_cut_from_the_shards_confirms_and_erases_while_another_voter_is_down`, in the simulation.

## Cost
The first call over a link that drops packets still waits 2 s for the fence, and 30 s for a survey.
