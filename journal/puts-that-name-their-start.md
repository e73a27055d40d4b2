# Puts that name their start

## The problem
A stamp says when a writer began, and the higher wins. So a pipe that began at commit 20 replaced, in silence, a correction that had taken stamp 10 and landed at 21. A tester, a model, showed it.
A stamp also counted as on time for 4 s, so a correction within that wait was replaced too. Past 4 s it was set back by one commit for each 20 ms. An idle index commits every 250 ms, so that went twelve times too far, and a new client lost to puts from before it began.

All three have one cause: nothing compared the commit at which a writer began with the commit in which the other put landed.

## The rule
A put may name its start, in `first_stamp`, as a patch does. It then replaces no other content that has landed since. The commands and clients send it.

- **It costs the usual write nothing.** The leader already turns an unstamped put away if anything has landed since a commit. The gateway asks for that check, so no message changed, and a leader of 0.6.0 makes it too.
- **If the leader has forgotten,** as for a long import, the shards say in which commit the row landed. A vector that moves to a new codebook is born again, so for the dense index they give its writer's commit.
- **A loser gets stamp 0,** and is listed in `lost`. So does a put that can't be checked, until it is sent again.
- **A writer's own put** may land after its next call began. Python then names that put's commit. A pipe's raised stamp already beats nothing else.
- **A late writer asks a gateway** which commit was the newest so many milliseconds ago. It goes by the latest that each commit can have been made. Late now means over 0.5 s.

`no_field_goes_back_while_nodes_fail` failed with the first form of that answer, which went by what the gateway had heard and by the log's elapsed time. The first guess was a leader that stopped just after it had confirmed a put through the other gateway, since elapsed time leaves out the election.
So commits are now also placed from earlier ones, by commit times and what those may have lost. But the test still failed once in 24 runs.
A log of the answers showed that they were right. The client took the higher of the answer and its own count, and a count that ends inside a jump of the numbers is far higher, yet stands for an earlier commit. It now prefers the answer there, and the test passed 72 runs of 72 at a load of about 80.

## What else was considered
None of these was built.

| Option | Why not |
| --- | --- |
| The same rule for every stamped put | The contract says that the higher stamp wins, and restores and handovers rest on that |
| A new key | Gateways of 0.6.0 refuse it. They take `first_stamp`, and ignore it for puts |
| Finding the commit by wall clocks | A leader whose clock is ahead would put the start after the correction |
| Setting every stamp back to its start | The answer is good to some milliseconds, so a correction would often lose to the draft that was confirmed just before it |
| Asking for the commit in an empty write | The writer can trust only a prompt answer, and on a slow log none is |

## What it costs
Nothing tells a late draft from a correction. So if two writers overlap on one revision, the one that lands second now loses, and is told, where the one that began later used to win.
An import [makes an exception](bugs/newer-import-keeps-older-vectors.md) for the vectors of a text that it has changed.

No cost in time shows. A tester, a model, ran release builds of 32df91d0 and 6d3d2aba in turn, three times each, on one log node, one shard and one gateway. The 32 cores had a load of 160 to 190, and the later build has other changes too, so a few percent would not show.

| Job | Before | After |
| --- | --- | --- |
| `import` of 10 filings, median of 7 | 0.21, 0.24, 0.35 s | 0.21, 0.24, 0.25 s |
| `import` of 100,000, with 80 words and both kinds of vector | 5.2, 5.5, 5.9 s | 5.6, 4.9, 6.0 s |
| The same file again | 8.3, 7.2, 8.3 s | 8.5, 6.6, 8.7 s |
| A Python writer's put, median of 100 | 42, 43, 43 ms | 43, 43, 43 ms |

On a link whose round trip is over 0.5 s, each stamp costs [two more round trips](bugs/slow-link-loses-correction.md).

## What remains
- A correction that lands in the 0.5 s before a stamp is answered can still be replaced. No writer can tell where in that wait it began.
- After an outage of the log and the gateway together, a late stamp is too early by the outage's length. The loss is reported.
- Before level 8, a put misses an older stamp's correction if the leader has forgotten it. A gateway of 0.6.0 misses them all.
