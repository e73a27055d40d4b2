# Voter recovery

## The problem

A log node may come back with an empty disk, or an old one that looks healthy to itself. A prototype showed what Raft
does then, on both openraft and raft-rs: with the leader down and the third voter behind, the forgetful voter elects the
one that is behind, and an acknowledged write is gone with no error. The node has forgotten two things, entries and
votes, and each is enough to lose a write. The remedy must need no operator, also after every voter loses power.

## Options

These were weighed by argument and in the model. Only the last was built.

**A fresh Raft id for each new disk.** This is the usual advice, and was the starting design. But an old disk can't be
told from a good one, so it would have to be a fresh id at *every start*: a joint change of voters in four groups for
each restart. After a power cut there is no quorum to make that change, so it would need a second, forced kind of
reconfiguration as a routine path.

**Ask a quorum of the others for their term and log.** The model refutes this with five voters in 11 steps: a
follower acknowledges an entry, loses it, and recovers from three nodes that haven't seen it; the leader still counts
the old acknowledgement and commits; those three then elect one of their own. Reading from a quorum is not enough. One
must *write* to a quorum, or read from *everyone*.

**A ballot and a floor (chosen).** The id is the address. Raft doesn't start until the node has a bound on the votes
and entries that it may have forgotten, and it then behaves as if it held them. A new entry committed by the others
gives such bounds (the write), and so does a roll call of all members (the read). What made this attractive is that the
power-cut case needs no coordinator and no special election: each node refuses candidates below its own floor, and
ordinary Raft picks the leader. A restart changes no membership, and usually writes nothing.

## What the barrier needed

The design had barrier replies carry the latest *logged* membership. Working through it showed that this is not enough
alone: a new voter can hold an entry, and the membership after it, without yet having applied either. The barrier goes by
the *applied* roster instead, and each step of a change waits until a quorum has applied the step before. An answer is
then one reading of the state machine, and the argument is two cases.

Barriers are not monotonic: one may see a commit on the leader alone that the next misses. A gateway that rejected
sessions above the barrier's commit would reject honest ones, so barriers also give a ceiling.

## Evidence

The model finds each of eight weakened rules unsafe:

| Weakened rule | What breaks |
| --- | --- |
| Trust the disk (plain Raft) | A committed entry is replaced |
| Keep the old ballot | The same, through a deposed leader |
| Admit on an entry from before the restart | The same |
| A roll call of a quorum | The same, with five voters |
| Leave a retired, still sitting leader out of the floor | The same |
| Answer barriers before applying the floor | A barrier misses an acknowledged write |
| Acknowledge at commit | The same |
| Change voters without confirming each step | The same |

With the full rules it finds nothing, in 5.5 million states at the sizes that every test run checks. Nor does it in 30
million more at the larger sizes, which include five voters with two lost disks.
A whole replacement of a voter together with an election and a lost disk did not finish in 100 s, so that is checked one
or two steps at a time. Two rules rest on argument and unit tests alone, because the model is too small to break them:
that a roll call includes learners, and that it goes by the best log's roster rather than the node's own. The model
reads a roll call at one instant; the code calls it twice to make that true.

The real code ran 5,150 seeds of 40 random faults each in a release build (2.2 million acknowledged writes), and 250
more with openraft's debug assertions on. After the fix below, none lost a write, passed a stale barrier or failed to come
back. The faults are kills, power losses (also in mid-write, and of all nodes), empty, old, damaged and full disks,
isolation, one-way cuts and changes of voters, on groups of 1, 3 and 5.

On real processes over loopback, with data in memory and a load average near 50 on 32 cores, the time from the signal to
the next acknowledged write was as follows (a debug build, three runs each):

| The keyword leader is… | Seconds |
| --- | --- |
| killed | 1.37, 1.14, 1.33 |
| paused | 1.32, 1.14, 1.27 |
| killed, and restarted with an empty folder | 1.23, 1.22, 1.26 |
| stopped gracefully | 0.05, 0.05, 0.05 |
| killed with both other voters, and all restarted | 1.55, 1.05, 1.38 |

## Wrong guesses

- **"The floor is the most advanced log."** Safe, and the model agreed, but it checks only safety. Random faults found
  the deadlock within about 200 seeds: power failed while the leader was being retired, its log was the longest, it was no
  longer allowed to campaign, and nobody else reached the floor. The floor now comes only from nodes that could
  campaign or still lead. The model shows that the second half of that is needed.
- **A floor can't be for ever.** It may be an uncommitted entry whose only holder then loses its disk. The roll is
  called again every 2 s until the node is ready.
- **"Applied" is not "on the disk".** openraft applies a committed entry before the local write ends, so a node could have
  called itself ready while its disk was still the old one. It now waits for the write.
- **The tests missed one rule.** Removing four rules from the real code in turn (the floor, the confirmation, the barrier's
  gate, the ballot) failed tests for three. A scenario for the ballot was added. That also showed that a panic inside
  openraft only restarted the replica in tests, where a release build would abort; the tests now fail on any panic.
- The barrier client first had its own pacer (commit `4ec3500`). The gateway starts a wave of searches together with each
  barrier, so it has to own the pace, and the second copy was removed.
