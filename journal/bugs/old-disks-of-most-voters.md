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

## What remains, and why
- **Nobody who saw the commit is there.** The disks and processes are then exactly those of a cluster that lost power before the batch was sent.
  That one must resume, so this one does. The same holds for the moments until a witness has started and spoken.
- **A client's session does not close the cluster.** Anyone with a key could make one up.
- **A session that has since been merged with a later one** no longer names the lost commit. Sessions merge by the larger number.
- **Clocks that went back with the disks** make the gap too short, since nothing else tells how long the lost history ran. Shards still notice by their hashes.

## Test
In the simulation's `old_disks.rs`: `a_session_is_refused_once_most_voters_old_disks_have_lost_its_commit`, `a_shard_that_has_seen_a_lost_commit_closes_the_cluster` and
`a_gateway_that_has_seen_a_lost_commit_closes_the_cluster`. `a_power_cut_skips_numbers_but_keeps_sessions_and_views_and_the_cluster_open` is the control.

## Cost
Commit numbers skip 50 for each second of an outage that ends in a roll call, which includes a leader's quick restart. It takes two more ticks.
A backup's follower copies the shards' tombstones again after a gap, and every replica reads that one record from the log, not from a peer.

## What failed
- A hash in the session would change its form, and could not be merged.
- Skipping only in the numbers that clients see would have left every log line and metric with other numbers than the API, after any restart.
- Skipping at every election is simpler, but would push the gaps that matter off the list.
- With the skip, a sole voter's old disk gets *ahead* of the true log at once, and shards that polled it would have stopped for good. They now
  take a record that does not follow from their own only from a voter that a barrier has settled on.
