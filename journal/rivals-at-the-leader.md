# The leader keeps apart two puts whose order is in doubt

This design has been [replaced](bugs/order-from-timing.md).

## The problem
With [dating by the voters](dating-by-voters.md), writers that send no `stamp` were less protected than in 0.3.0.

1. A correction lay unread in a paused gateway, and took the stamp of the pause's start. Its draft reached another gateway during the pause, and landed after the correction
   had been answered. The correction's look-ups had both come too early, and the draft, whose stamp was exact, made none.
2. On real processes, 2 of 3,902 corrections lost, for a cause that was only guessed.
3. A batch got 503 if most voters restarted while it waited, and a sound correction got 503 if the leader died just after its draft.

`tests/bugs/fixed/abandoned_draft_beats_correction.py` shows the second, and prints the pauses around each loss. 2a2edf87 lost 4 of 2,530 corrections. In all four, the draft and its correction,
25 ms apart, had both lain in one gateway during a pause of 40 or 70 ms. Waits of under 100 ms were not dated, so the two got the stamps of their reading, in either order.

The common cause is that a gateway judged alone. A look-up sees what has landed, and nothing stopped a rival from landing just afterwards.

## The design
Every batch has bounds on the stamp that it is due. Its order carries them, with a hash of each put's key and revision. The leader is the one place that every put passes in a known order,
so it checks the second of two against the first. It knows no content: a suspect goes back to its gateway, which asks the shards, and either answers 503 or sends it again
as clear through a later commit. That loop ends, since only puts whose bounds overlap can make it a suspect again.

A correction C that gets 200 then can't lose to a draft D that came 20 ms or more before it:

- If both stamps are exact, C's is higher.
- If D had landed when C came, C's stamp is above that commit.
- Otherwise, if D's stamp can reach C's, the bounds overlap, and whichever lands second is refused.

So any lower bound is now safe, however poor. That ends both needless 503s: where the voters can't tell, the gateway uses the newest commit that it, the session or any one voter knew of.
It also lets every wait be dated. [The limit of 100 ms](bugs/late-batches-that-still-win.md#a-wait-of-under-100-ms) was there because a doubt cost a look-up, and was judged by commits alone.

| Option | Why not. All were judged on paper |
| --- | --- |
| A fence: after a held-up batch lands, every lower stamp must look first | It needs no hashes. But in a burst most batches are held up, so each would wait for the shards several times |
| Hashes only for batches in doubt, and for others on demand | It adds no byte to an exact batch. But one in doubt that lands second must still ask the shards. On a busy gateway most are in doubt, so short waits would have stayed undated, and the second loss open |
| Hashes in the sequencer's replicated state | The state must be bounded, so the look-up is needed anyway. It would add them to Raft's log on every voter |
| Hashes of content too, as in 0.3.0 | It hashes every text, to spare a look-up that only a retry needs |
| The store keeps both bounds, and the first to land wins | The result would depend on the order of landing, which handovers and restores don't keep |
| A batch in doubt takes the higher stamp | An abandoned draft could beat a stamped correction for good, since its retries keep their stamp |

One more hole was found by reading. A voter that had restarted, or whose roster had changed, reported its newest commit as just applied. A later request could then get fewer steps than an earlier one.
It now reports only the commits that it has seen arrive.

## Results
Old and new ran side by side, as optimised builds, on 32 cores with a load of 35 to 50 from other work.

| Load | Before | After |
| --- | --- | --- |
| The script, for 90 s: corrections lost | 7 of 5,923 | 0 of 5,797; with debug builds, 0 of 8,665 |
| The same: corrections that had to be sent again | 253 | 143 |
| 16 writers that correct their own puts in turn, for 25 s: 503s | 0 of 14,145 | 0 of 14,311 |
| 30,000 tiny dense puts/s without stamps, four runs: the three log nodes' CPU µs a put | 14.4 to 15.9 | 14.5 to 16.4 |
| The same: the gateway's | 7.6 to 8.4 | 7.7 to 8.6 |
| The same: the shard's, which did not change | 4.2 to 4.6 | 4.2 to 4.7 |
| The same: p99 of a batch | 36 to 41 ms | 45 to 54 ms |

That was the first form, whose leader put every hash into a table. The table's growth is the likely cause of the p99. The leader now keeps each batch's hashes as they came,
and indexes a commit only when a doubt reaches it. So a batch among exact ones costs 8 bytes a put, and no work for each put at the leader. That form has not been timed, nor has either in a bulk load.

## A correction that left no trace
A second tester ran the script with elections, restarts and bulk loads, and had a third of the writers go back to a text that they had saved just before the draft. 1 of 5,738 corrections lost.

That correction had lain unread since before the first text was saved, so its stamp was below that text's. Its look-up found only its own content, and it was acknowledged, though it lost to that copy.
The leader then rightly turned the draft away. But the shards showed no put since the draft came, so it was sent again and won. The argument above assumed that a put which lands can be seen.

| Option | Verdict |
| --- | --- |
| 503 for a put that would lose to its own copy | A plain retry would be refused |
| Give the whole batch its upper bound | Its other puts could beat a stamped correction for good |
| **Stamp that put one step above the copy** | Chosen. It beats only what the copy had beaten, and it gets a commit of its own that the draft's look-up finds |

`a_correction_that_lay_unread_and_restores_the_text_before_its_draft_wins` failed without this.

## No allowance after a long wait
The design above gave every batch 20 ms of allowance. 2a2edf87 gave none to one that had waited 100 ms. So a draft that waited for its connection could now undo a correction
that was sent a few milliseconds after it. `limits::a_batch_that_waited_for_its_connection…` failed in 47 of 96 runs, once the gateway accepted connections quickly enough.

The two count as simultaneous, so our first guess was that the test was wrong. But 2a2edf87 passed 24 of 24 at the same pace. A batch that may have waited 100 ms again has no allowance.

The draft then won in none of 264 runs. The test's other correction failed to land in 2 of 192, as it did with 2a2edf87. By reading, it is refused when the last probe before the queue began
is older than its own draft. A probe for each acknowledgement might end that.

## A correction between a draft's head and its body
`late_calls::a_held_up_batch_undoes_no_correction_though…` lost its correction once, on a busy machine. It sends a draft's head, has a correction acknowledged, and sends the draft's body 100 ms later.

The heads came a millisecond apart, so both were within the allowance, both stamps counted as exact, and the leader checked nothing. An exact stamp is the upper bound, which is too high by as long as the call to the voters took.
Whenever the draft's call was a few milliseconds slower than the correction's, the draft won. The same could happen with a body of up to a second late.
`a_draft_undoes_no_correction_that_was_acknowledged_between_its_head_and_its_body` slows that call in the simulation, and failed before the change. The loss was not reproduced on real processes.

| Option | Verdict. The losers were judged on paper |
| --- | --- |
| No allowance at all | The simplest rule. But two writers that put one revision at the same moment would get 503 on a quiet machine. So would a prompt correction through another gateway, unless every answer waited 20 ms |
| Count the body's time towards the 100 ms of a long wait | It passes that test, and loses the same way with a body that is 50 ms late |
| No allowance unless the whole request came within 20 ms | A busy gateway would lose the allowance just when it needs it |
| **The allowance ends at the reading of the head, if a commit may lie between that and the body's end** | Chosen. A write that came after the head then overlaps the draft or has a higher stamp, however slow any call is |

No write is now answered within 1 ms of its head. So a body that comes sooner can't have been overtaken, and small batches stay exact.
The leader's test of overlap now looks both ways, so a slow draft that is plainly earlier than its correction gets 200 and loses, as it did before.

## A correction that follows its draft through the same gateway
It got 503 if the gateway's last probe of its sockets was older than the draft. A write's answer now waits for a probe, which is one byte through a socket pair.
A gateway also remembered only its newest acknowledgement, so a later one hid the draft's. It now remembers as many as the voters do.

## A stamped copy that was refused
`late_calls::a_stamped_copy_that_was_kept_whole…` got a needless 503 in 3 of 48 crowded runs. We first took it for the correction's, and looked for stalls of the second gateway. 900 corrections, some on two crowded cores, met none.
The line number in the logs showed that it was the late copy of the stamped draft. The correction was in doubt, and the leader only asked whether its upper bound reached the copy's stamp.
The test of overlap in both directions ends that: the copy is plainly earlier, so it is saved and loses.

## A rush of suspects
When 600 held-up batches met a new leader, 156 got 429 in one run, and a new put took 5 s.

| Cause | Change |
| --- | --- |
| A shard refuses work that would wait 160 ms, and a look-up took that for final | Every look-up that a write depends on asks again until its deadline |
| Each suspect fetched content at once | They take turns with other reads of content, eight at a partition |
| Each cleared suspect became a submission of its own, ahead of the new batches | They have their own queue, and are joined again. Only a batch that is turned away three times goes alone |

Optimised builds from before and after these four fixes then ran side by side, once, at a load of 50 to 90.

| | afffe5e3 | After |
| --- | --- | --- |
| Corrections sent at once after their draft, half through another gateway: 503s | 0 of 5,934 | 0 of 5,698 |
| Four writers that keep putting other content at one revision: 503s | 4 of 2,390 | 6 of 2,367 |
| The slowest new put during the rush | 0.3 s | 0.1 s |

## Limits
**A correction through a gateway that stalls.** Take two runs. In both, gateway B does not run from time 0 to 3, and then reads a batch U with neither stamp nor session. Gateway A saves other content, S, from time 1 to 2.

1. U was sent just after time 0 and abandoned, and S corrects it.
2. U was sent just before time 3, and corrects S.

B sees the same in both, so U gets 503. The kernel's times don't help in general, since it keeps only that of a socket's newest segment.

**A stamped batch against one in doubt.** Take two runs. In both, a batch U without a stamp lies unread from time 0 to 3, and is saved. A batch S takes its stamp at time 2, and arrives at time 4.

1. U was sent at time 1, and S corrects it.
2. S is a draft that a proxy kept, and U, sent just before time 3, corrects it.

The cluster sees the same in both. Only a 503 for every batch that lay unread would avoid the choice, and a busy gateway would then refuse new filings. S wins. If a gateway already had S when U landed,
that attempt gets 503, so an abandoned one does no harm. A new leader does not do that, since stamped batches should not wait for the shards after an election.

**Old disks.** A batch that waits through a restart is refused if a recovery was forced meanwhile, or if its gateway had seen a commit that is gone. If most voters come back with old disks
and no running node can tell, it is saved. A shard that returns later may then hand over a lost draft with a higher stamp. That takes more lost disks than the promises allow.
