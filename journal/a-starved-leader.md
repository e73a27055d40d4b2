# A starved leader

## The problem

On 64 cores, a log node kept its lead for over four minutes while its host took 53-66% of its cores. Keyword writes took 1.2-3.3 s at p99, which alone stops a run from counting.

[The earlier rule](one-slow-machine.md) counts how late a voter's timers are, and needs a mean of over 6 ms. It was tuned on SIGSTOP for 30 ms at once. A scheduler takes a core for
3 or 4 ms at once, and lets a thread that has just woken go first. So half a core can go with no timer late. That run kept no record of its timers, so this cause is inferred, but one busy loop shows the same.

## Options

| Option | Verdict |
| --- | --- |
| The kernel's counter of stolen time | Only some hosts give it, and it misses quotas and other programs |
| A thread's CPU time over its waking time | Free, but without that counter stolen time counts as the thread's own |
| A lower limit on lateness | An idle machine's timers are already 1 ms late, and a woken thread is not late at all |
| The time that ticks take | A follower has none to compare with |
| Time a fixed piece of work | It would also rank processors and caches, and needs a figure for "unhindered" |
| **Read the clock for 12 ms, and add up its jumps** | Chosen. It counts whatever took the core |

The share goes into the round trip that voters already tell each other, so it needs no new message and works at level 7. A voter of 0.6.0 reports none, and may be handed a lead that it then keeps.

Three things guard against flapping. The old margins stay: the heir must be twice as quick and 50 ms more. The mean is over 64 looks, since under long slices each is all or nothing.
And work of the node's own that did not fit on its other cores is not counted, since it would follow the lead.

## Measured

Three log nodes were each bound to one core, on a machine with a load of 60-80, and had no writes. A busy loop was then bound to the keyword leader's core.

| Build | Loops | The leads |
| --- | --- | --- |
| Before, two runs | Beside the leader | Stayed for the 60 s that were watched |
| After, three runs | Beside the leader | Moved after 12.8, 12.5 and 13.7 s, and then stayed |
| After, one run | Beside all three | Stayed for 120 s |

In the simulation, `slow_leader::a_leader_that_loses_half_its_cores_in_short_slices_hands_over_within_half_a_minute` was seen to fail without the fix.
`leaders_stay_while_all_lose_the_same_share_of_their_cores` covers 30% and 50%, in slices of 3 and 15 ms.

## What it costs, and what is left

- By arithmetic, looking takes 0.6% of one core on a calm voter, and up to 5% on one that is hindered.
- A leader that loses half stays if every other voter loses over 30%.
- It has not run under a real host's theft, and the gain to writes was not timed.
