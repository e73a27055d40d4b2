# A spare that died while it became a voter stopped all writes

## Found by
An independent test of the log.

## How it showed
A voter died, and then its successor, while it copied the keyword log. 75 s later every seal got 503, though each group had a majority and a
second spare was ready. No command helped.

## Cause
The groups change side by side, and the map's ends first. A newcomer could be swapped only while the map's group lacked it. And a
sequencer wanted clocks from most of the voters of all groups pooled, which was three of four with two alive.

## Fix
- A sequencer needs the clocks of a quorum of its own group.
- Any chosen voter that is dead can be swapped during a change, and the attempt under way is dropped at once.
- With no spare the change is given up, if the map's group has not taken the newcomer. Otherwise `admin voters` is accepted while a
  chosen voter is down. A change is also given up if a forced recovery has made voters of other nodes.

## Test
`voter_changes::a_newcomer_that_dies_between_two_groups_stops_no_write_and_is_replaced` and
`voter_changes::a_growth_whose_newcomer_dies_is_given_up_if_nobody_can_stand_in`.

## Cost
None.

## What failed
The first test slowed the newcomer's link to part the groups, and passed with the fix taken out. It now cuts the newcomer from the
keyword leader alone.
