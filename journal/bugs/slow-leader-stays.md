# A leader with slow links stayed the leader

**Found by** a test of everyday faults on real processes, with delay added to one node's links.

**How it showed.** With the leader 400 ms from every other node, the median write took 1.85 s and searches were 2.6 s stale, for as long as the fault lasted. At 200 ms a write took 0.76 s.
Only at 600 ms did the others elect a new one.

**Cause.** Raft replaces a leader that is silent, and this one was heard in time.

**Fix.** Voters greet each other four times a second. Each now times those calls, works out the round trip within which a majority answers it, and passes that on in its own answers.
A leader hands over once another voter's figure, doubled and with 50 ms added, has been below its own for 2 s.

| Risk of flapping | What prevents it |
| --- | --- |
| All links are slow | All the figures rise together |
| A busy machine, or lost packets | Only the quickest greeting of the last 3 s counts |
| Sites 30, 60 and 80 ms apart | Their figures are 30, 30 and 60 ms, which is within the margin |
| The heir would hand back | It must be ready, have a working disk, and be reached by a gateway |

On real processes, over 15 s that begin with the fault, the median write took 9 to 16 ms at delays of 300 to 500 ms, and the slowest 1.7 to 3.3 s (four runs, a debug build on a busy machine).

**What failed.** At first a slow leader sometimes found no heir. A voter counted as alive if its last answer was under a lease old, but openraft dates an answer from
the sending of its heartbeat, which on such a link is often longer ago. The limit now allows for the round trip.
On real processes it then still stayed at 400 ms, though not at 200: its lease lapsed every second or so, and each lapse began the count of 2 s again.
A fixed limit on the time of a commit was dropped before any code, since it can't tell a slow leader from a slow cluster.

**It came back: the leader won its own succession.** After unrelated changes of timing, the test failed at 500 ms. A trace showed the token index's leader hand over three times,
and lead again in terms 2 and 4. At 400 ms it did so once. openraft gives an heir one election timeout (350 to 700 ms), and then the old leader campaigns, before the others have missed it.
Why the heir did not take over was not traced. By openraft's source, it ignores the request unless it has the leader's last entry within 350 ms, which is less than one such round trip.
Now a leader that hands over does not campaign until another leads, or for 2.8 s, so the others elect one of themselves. The cost: if none of them can win, writes wait that long.

**Test.** `slow_leader` in the simulation.
