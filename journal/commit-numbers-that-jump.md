# Commit numbers that jump

## The problem

An `at` or a session is three numbers, so two histories must never use the same ones. They could in two ways.

- Most voters returned with old disks, and their clocks went back too. The log [skips the numbers](bugs/old-disks-of-most-voters.md) that a lost history had
  time to use, but it measures that time by those clocks. In the simulation a session from 140 s of lost commits was answered, with the sealed filing back.
- Two restores of one backup took their numbers from the second of the day. They shared them if they ran in one second, or if a clock was slow. For 2.8 hours after an earlier restore, the
  clock did not count at all.

## Old disks

| Option | Verdict |
| --- | --- |
| Skip a random 36-bit count of the log's own numbers | Everything else would follow by itself. But the document table is fastest while births fit 32 bits, and a file can't span more, so one restart would slow every search |
| Skip about a million of them | It only moves the limit, to between 5 hours and 3 days of lost commits. And a lost history with two restarts would outrun the gap, so that a shard which saw it might not speak up |
| Add a random 36-bit step to the numbers that clients see | Chosen. A lost number then falls in the stretch that was stepped over, or far ahead, and both are refused. Commits would need years to get there |

The price is that after a restart of the log, the API's numbers differ from those in logs and metrics. That is why this was once rejected. Errors now carry their commits as
numbers, so at least every message to a client has the client's numbers.

Three things depended on the numbers rising slowly:

- A client waits for its index to pass `land_within`, and then takes its batch for dead. A step passes that at once, so the leader refuses a bounded order from before a step.
- A write passes no barrier, so its gateway might number the commit by a step that is out of date. The leader's reply names its last step.
- A forced recovery keeps puts with stamps of the lost commits, which may have taken steps of their own. So it steps by over 2^41.

Barriers carry the last 32 stretches, and any that a hold keeps. A session from an older one asks for less, which is harmless.

A cursor has the log's own numbers, and at first only the skip guarded it. With the clocks set back, the simulation got the next page of another history. So a search's cursor now travels inside another, with the newest commits that
its page saw in both numberings. If they no longer agree, it gets 410. So does one that is over 32 restarts old, even under a hold. The cursors of listings name only a least commit, and need no guard.

## Restores

A random 36-bit offset was the first idea. But a client merges sessions by the larger number, so a session from a *higher* history must be refused, and random
offsets would make that happen after half of all second restores. The time of day keeps them in order, and 53 bits have room for only a million numbers a second.

So the clock still chooses the slot, and each index starts at its own random place in it. An `at` fits the other cluster only if all three distances agree to within the
3,000 commits that are kept. That is about 2 in 100,000 pairs of restores that share a second, and then only during one minute. A read of one index has less protection: if both clusters
go on running, the lower one reaches the other's numbers within three days.

The random place had a cost that was missed. A tiny restore takes a few tenths of a second, so two in a row shared a slot now and then. The first one's session was then higher in some index, and got 400.
Slots of a millisecond would leave no room for the random place. So a restore now lasts for a second at least.

A step in the first restored cluster can still put its numbers ahead: up to 19 hours of slots for a restart, and 25 days or more for a forced recovery. Its session is then refused as unknown, which is all that it can get, since
the second cluster can't tell it from a session whose commits old disks have lost.

## Tests

`a_lost_session_is_refused_though_the_clocks_hide_a_long_loss` in the simulation, and the unit tests of `numbering.rs` and `offsets.rs`.
