# Accepting a loss ended the refill of a backfill

**Found by** a tester, a model, on real processes.

**How it showed.** Seals were imported, and the writers began to deliver their history. All log nodes then got new addresses. The recovery lost nothing, so the admin ran `staleness accept-loss` at once. The next put that an ended seal had covered was shown.

**Cause.** One time stood for every cause of a refill, and accepting any loss or backup cleared it. So a restore's refill ended that way too, once each writer had sent its first watermark.

**Fix.** The sequencer [notes the causes](../../crates/cluster/log/src/sequencer/state/refill.rs). Each acceptance ends only its own, and the command says if the refill goes on. `seals caught-up` ends them all. An import of the cluster's own or an ancestor's orders counts as a step of the restore or recovery that is under way.

**Test.** The `accepting_a_loss…` tests in the sequencer's `refills`, and `tests/bugs/fixed/accept_loss_ends_backfills_refill.py`.

**Cost.** Two bytes in the sequencer's snapshot of format 9. An admin who has both kinds of cause runs `caught-up` too.
