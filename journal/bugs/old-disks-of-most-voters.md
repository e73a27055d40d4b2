# Most voters returned with old disks, and a seal vanished even for its own session

## Found by
It was known from reading the code. An independent test showed it on real processes.

## How it showed
One voter and the shards went down, and the other two took a seal. All stopped, and those two came back from copies 3 s older.
A search with the seal's own session reported that very commit, and showed the sealed filing.

## Cause
No disk had a trace of the commit, and idle commits used its number again within seconds. A session is only three numbers.
A shard or gateway that had seen the commit refused for itself, but told nobody, so other replicas and gateways went on.

## Fix
- A log can go back only through a roll call. A new leader that has seen one skips every number that a lost history had time to use,
  and barriers list the gaps. A session in a gap gets 400 with `unknown_session`, on writes too, and an `at` gets 410.
- A shard or gateway that has seen a lost commit closes the cluster, as a forced recovery does.
- The skip is announced by a tick of its own, and confirmed before the next commit. Otherwise a barrier's ceiling could be below a commit that exists,
  and staleness would be understated.

The third voter was already heard: a roll call needs every member, and takes the most advanced log.

## What a second independent test found
| How it showed | Cause | Fix |
| --- | --- | --- |
| The forced recovery that followed said to repeat the seals since *now*, so the sealed filing came back | The log commits on after the gap, and the times came from its newest commit | Each gap keeps the times of the commit before it, and a witness names its commit to all three indexes |
| A witness that returned a minute late copied a peer, and the cluster stayed open | The log had trimmed past the gap, so no record contradicted it | A replica that is left behind checks the gaps first |
| With most clocks a year fast, every restart skipped 2^30 numbers | Commit times are held back, so the same year was counted each time | The state keeps the clock of the last skip |
| With clocks a minute slow, nothing was skipped | The time since the last commit counted as 0 | Clocks that are behind the last commit skip 1,000 numbers |
| After a recovery that lost nothing, searches with a staleness limit stayed refused | The steps left out `staleness accept-loss` | The steps and the refusal name it. Naming every voter does not prove that nothing was lost, so the mark stays |

Later, a witness came to [keep what it had](last-copy-refilled.md), and to speak even after a recovery. A gateway that had seen a loss
heeded no more barriers, so its status never showed the closure; it now keeps their terms for the status alone.

## What remains, and why
- **Nobody who saw the commit is there.** The disks and processes are then exactly those of a cluster that lost power before the batch was sent.
  That one must resume, so this one does. The same holds for the moments until a witness has started and spoken.
- **A client's session does not close the cluster.** Anyone with a key could make one up.
- **A session that has since been merged with a later one** no longer names the lost commit. Sessions merge by the larger number.
- **Clocks that went back with the disks** can still make the gap too short, since nothing else tells how long the lost history ran. Shards still notice by their hashes, unless the log has left them behind.
  A second look found nothing better. A longer blind skip only moves the limit, and a clock that went back to just *after* the last commit looks like a quick restart.
  A random skip of millions would make a clash unlikely, but a few hundred restarts would then take the numbers past 32 bits.
  Version 0.4.0 closed this for sessions and `at`, by [a jump in only the numbers that clients see](../commit-numbers-that-jump.md).

## Test
In the simulation's `old_disks.rs`: `a_session_is_refused_once_most_voters_old_disks_have_lost_its_commit`, `a_shard_that_has_seen_a_lost_commit_closes_the_cluster` and
`a_gateway_that_has_seen_a_lost_commit_closes_the_cluster`. `a_power_cut_skips_numbers_but_keeps_sessions_and_views_and_the_cluster_open` is the control.
The four tests after it cover the first four rows of the table.

## Cost
Commit numbers skip 50 for each second of an outage that ends in a roll call, which includes a leader's quick restart. It takes two more ticks.
A backup's follower copies the shards' tombstones again after a gap, and every replica reads that one record from the log, not from a peer.

## What failed
- A least skip at *every* roll call was dropped before any code: a lost history with a restart in it could then outrun the gap, with right clocks.
- A hash in the session would change its form, and could not be merged.
- Skipping only in the numbers that clients see would have left every log line and metric with other numbers than the API, after any restart.
- Skipping at every election is simpler, but would push the gaps that matter off the list.
- Two calls took a lost session without a word: a hold, as an independent test of the core saw, and a read of another index than the one that had lost the commit. Both now refuse it, as a search does.
  The first fix left such a read without `unknown_session` if the commit had never existed, so the Python client kept its session for ever.
- With the skip, a sole voter's old disk gets *ahead* of the true log at once, and shards that polled it would have stopped for good. They now
  take a record that does not follow from their own only from a voter that a barrier has settled on.
