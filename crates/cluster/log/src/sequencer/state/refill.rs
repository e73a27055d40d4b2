//! What began and ended a *refill* in 0.5.0. It decided which of that release's writes landed, so its logs need this to replay.
//!
//! One refill may have several causes. An admin who accepts a loss or a backup speaks only for that cause, so the refill goes on
//! while it has another. Saying that the writers have caught up ends them all.

use serde::{Deserialize, Serialize};
use tidemark_core::{CommitStamp, Index, Level, Timestamp};
use tidemark_seals::Kinship;
use tidemark_wire::log::{Awaited, StandIn};

use super::State;

/// Those that no stand-in shows. Earlier releases' snapshots lack them, so their ticks change neither.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct RefillCauses {
    /// It outlasts the backup's stand-in, which the writers' first watermarks end.
    restore: bool,
    /// An admin has announced one, or imported seals ahead of it.
    backfill: bool,
}

impl State {
    pub(super) fn begin_backfill(&mut self, now: Timestamp) {
        self.provenance.door.refilled_since = Some(now);
        self.refill_causes.backfill = true;
    }

    /// Bringing back this history's own orders is a step of the restore or recovery that awaits an admin, if one does.
    pub(super) fn note_import(&mut self, level: Level, kinship: Kinship, now: Timestamp) {
        let is_a_step = kinship != Kinship::Stranger && self.provenance.restored.awaited.is_some();
        self.provenance.door.refilled_since = Some(now);
        self.refill_causes.backfill |= level >= Level::L6 && !is_a_step;
    }

    pub(super) fn note_backup(&mut self, level: Level, through: Timestamp, awaited: Awaited, now: Timestamp) {
        self.provenance.note_backup(through, awaited, now);
        self.refill_causes.restore |= level >= Level::L6;
    }

    /// A call that was meant for an earlier refill does nothing.
    pub(super) fn end_refill(&mut self, through: Timestamp) {
        if self.provenance.door.refilled_since.take_if(|since| *since <= through).is_some() {
            self.refill_causes = RefillCauses::default();
        }
    }

    /// Returns whether the index had that stand-in.
    pub(super) fn end_stand_in(
        &mut self,
        level: Level,
        stand_in: &StandIn,
        index: Index,
        now: &CommitStamp,
    ) -> bool {
        let had_it = self.provenance.end(stand_in, index, now);
        self.refill_causes.restore &= *stand_in != StandIn::Backup;
        let are_all_back = !matches!(stand_in, StandIn::Restore(_)) && self.provenance.stop_awaiting_admin();
        if are_all_back && level >= Level::L6 && self.refill_causes == RefillCauses::default() {
            self.provenance.door.refilled_since = None;
        }
        had_it
    }

    /// Gives all voters one screen before the first commit of 0.5.0, from which it decides what puts land.
    ///
    /// Each has read the seals and restores of 0.3.0 and earlier from its log or from a snapshot, and those leave different times
    /// and editions. A past seal of theirs does not say whether it was imported, so any begins a refill.
    pub(super) fn upgrade_refill(&mut self, now: Timestamp) {
        let provenance = &mut self.provenance;
        if self.last_third_commit.0 > 0 {
            // The next commit's own edition is the last one's hash.
            self.seal_orders.renew_ended_edition((!self.newest.hash).max(1));
            if provenance.door.refilled_since.is_some()
                || provenance.offsets.keyword > 0
                || self.seal_orders.has_earlier_ends()
            {
                provenance.door.refilled_since = Some(now);
            }
        }
        self.refill_causes = RefillCauses {
            restore: provenance.restored.complete_through.is_some(),
            backfill: provenance.door.refilled_since.is_some() && provenance.stand_ins().next().is_none(),
        };
    }
}
