# Cursors went on from commits that a forced recovery had lost

**Found by** a tester (a model), with `sweep_goes_on_past_lost_page` and `cursor_outlives_lost_seals`. The last two rows were its leads.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A seal reported success, and 2,000 of its filings were shown | Its cursor went on after a page whose deletes were lost | The cursor names the log's last step, and the sweep starts again after another |
| A held search's pages repeated and skipped hits | Only a cursor's `at` was checked, and not its seals | 410 |
| A later page of what is new got 400, "damaged" | A lost `since` was reset before the cursor, which is bound to it, was read | 410 |
| A cursor swept for a rule whose lift may have been lost | Only the gateways' own sweeps waited for `seals confirm` | 503 until the rules are confirmed |

A gateway's own sweep keeps its place in memory, so the log also refuses the end of any sweep that began before its last step.

**Test.** `forced_recovery::cursors` in the simulation.

**Cost.** One more barrier for each page of a seal.
