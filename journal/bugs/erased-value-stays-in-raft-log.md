# After an erasure, log nodes kept the value by which a filing was sealed

**Found by** a tester (a model), with `sealing/erased_value_stays_in_raft_log`.

**How it showed.** After `seal --where party=NAME --through 1` and `erase --wait`, every log node had the name in `raft/keyword/000000000001.log`.

**Cause.** An order goes through Raft with its filter in clear, and the cleaner took Raft's files to have no content.

**Fix.** A log node is clean only once the keyword group's segments, snapshot and set-aside files from before the cut are gone. That covers lifted rules too.
A former voter's log never reaches the cut, so it is given up. A node of 0.4.0 does this for the last finished erasure when it is upgraded.

**Test.** `erased_filters.rs` in the simulation, with a retired voter, one that is away, and one whose files were set aside.

**Cost.** One snapshot for each voter and erasure, and one when a voter joins. A voter that is away meanwhile gets a snapshot in place of entries.
A recovery can no longer be forced on former voters alone once an erasure has reached them.
