# A slow leader and two slow clocks made staleness too low

## Found by
An independent test of leaders with slow links. 0.2.0 has it too.

## How it showed
The keyword leader's links took 90 ms each way, and the clocks of the gateway and one follower were 60 s slow. In one run 649 of 666
searches understated their staleness, by up to 149 ms, and were answered though past `max_staleness_ms`.

## Cause
The followers settled each barrier, and a commit's monotonic age began at the last barrier that lacked it. But the leader had stamped
the tick earlier. [Under 250 ms](late-tick-hides-a-cut.md), only the wall clock covered the time between.

## Fix
A barrier now says whether the leader was among those that answered. A commit is dated from the last such barrier that lacked it, or
from the last of any kind that lacked its predecessor, whichever is later. No message or stored format changes.

## Test
`the_time_that_a_tick_takes_to_leave_a_slow_leader_counts_whatever_the_clocks_say`.

## Cost
Where the leader is seldom among the first to answer, staleness is higher by up to one gap between commits, which is 125 ms on an idle
index, and a new gateway may wait for one more commit. A gateway keeps up to 4,096 more ceilings for each index.

## What failed
These were ruled out on paper:

- Dating every commit from its predecessor adds that gap to every answer, which the tests of overstatement forbid.
- Counting on from an earlier commit by `elapsed_ms` needs a first commit that was timed rightly, and drifts.
- No use of the wall clocks is enough. A delay of 100 ms, with every clock that is read 100 ms slow, looks just like no delay.

## A stall inside the leader
The moment between a leader's stamping a tick and its own log's having it was still timed only by wall clocks, if it was under 250 ms. This was
found by reading. It did not show in five runs on real processes, each with two slow clocks and over a hundred pauses of the leader.

A leader now raises its ceiling by one before it reads the clocks for a tick, until that tick has committed or is given up. A barrier that falls in that moment
no longer dates the commit, so its age may be higher by one gap between barriers. The test is
`a_leader_that_stalls_with_a_stamped_command_does_not_vouch_that_it_is_still_to_come`.
