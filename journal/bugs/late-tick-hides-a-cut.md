# A tick that a cut held up hid the cut from staleness

## Found by
An independent test of views and staleness.

## How it showed
The voters were cut apart for 3 s while all clocks went back 20 s. For one commit afterwards, staleness was 3 s too low.

## Cause
The leader stamped a tick as the cut began and committed it afterwards. Barriers had just shown it absent, so the gateway took its
stamp for fresh, and only the next tick booked the lost time.

## Fix
A commit that comes over 250 ms after its predecessor is also placed from the last commit that the gateway timed well, by the gap
between their stamps. A commit that is newer than the latest barrier is no fresher in its writers and missing documents than the
one which that barrier showed.

## Test
`a_tick_that_a_cut_held_up_hides_none_of_the_cut_though_every_clock_was_set_back`, and
`an_election_adds_nothing_to_the_age_of_the_commit_that_ends_it` against overstating.

## Cost
A gateway keeps up to 4,096 more stamps for each index.

## What failed
Dating every commit from before its predecessor would be exact, but adds up to 125 ms to every idle answer and a whole election to
the commit that ends it. That left a hold-up under 250 ms to the wall clocks, which was
[a bug of its own](slow-leader-understates-staleness.md).
