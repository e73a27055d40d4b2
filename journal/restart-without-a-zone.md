# Restarting a voter while a zone is down

## The problem

A zone was lost, and the cluster served on two of three voters. One of those two was then stopped and started with its own disk. For the 45 s that were watched, every search
and seal got 503, although a majority was running. Five voters did the same once a zone had taken two.

[Recovery](voter-recovery.md) treats every start as if the disk were old. Admission needs a majority without the restarted voter, and a roll call needs everyone. Neither was there.

## After a crash, no rule is safe

Call the voters A, B and C, and let any two be able to commit. C is cut off for a few seconds in both of these histories:

| History 1 | History 2 |
| --- | --- |
| A is lost at once | A and B acknowledge a seal, and then A is lost |
| B crashes, and returns with its own disk | B crashes, and returns with its disk from before the seal |

B and C hold the same bytes and get the same messages in both. So if they go on in history 1, they go on in history 2, and show a sealed filing. History 2 has only one lost disk,
which the promises cover. The model check finds it in nine steps when a roll call may count the restarted voter (`a_majority_that_counts_a_restarted_voter_loses_a_write`).

Any way out must add a fact that differs between the histories, or stop A and B from being a majority.

## Options

| Option | What it covers | What it costs |
| --- | --- | --- |
| A mark on the disk at a clean stop | Nothing. A copy of that disk has the mark too | |
| Trust a leader that never restarted | Nothing. C may have been the leader in both histories | |
| Drop a silent voter from the roster, leaving B and C | Stops and crashes, once that is done | If A was only cut off, and returns as B fails, A and C can't go on. That stops a running majority which serves today |
| Ask shards and gateways what they saw | Most real cases, but with no proof: they may have been cut off with C | A wrong answer, rarely |
| **A farewell in the others' memory** | Every planned restart, even onto an old disk | Two more calls at a stop, which take up to 0.5 s while a voter is silent |
| **The operator's word, `admin trust-disks`** | Crashes and power cuts | One command. If the word is wrong, it is as with old disks on most voters |

The last two were built. The others were weighed by argument alone.

A farewell must be good for one successor only. Otherwise B could return, commit with A alone, and return again with the older disk on the same farewell. The obvious way to end it,
when the successor asks for it, misses a successor that was admitted by a leader and never asked. But every message already spreads each process's claim to its address, so a keeper
honours a farewell only towards the very next claim.

## Evidence

The model has a clean stop and the taking of a farewell as steps. It finds no fault in 2.2 million states at the sizes of every test run, or in 7.4 million more at the larger ones, which have
five voters, three restarts, and each step of a voter's replacement. It refutes a farewell that is honoured late in 11 steps, and one that is left with too few voters in 11.
The rule that a new roster ends a farewell rests on argument, since breaking it takes two replacements, and the model has one.

In the simulation, `zones.rs` stops and starts every surviving voter twice with a zone destroyed, once onto an old disk. It also plays history 2 after a used farewell, and checks that the two voters wait.
