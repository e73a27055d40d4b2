//! Where an index's contents came from, and what that leaves in doubt.
//!
//! An index that has only ever been fed by its writers has nothing here. A restore or a loss makes it older than its
//! commits say, and may close it to analysts. The API shows each such cause as a *stand-in* among the index's writers,
//! with a reserved name and a watermark, and an admin ends it by removing that writer.

mod door;
mod loss;
mod restored;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidemark_core::{Closure, CommitStamp, Index, Level, PerIndex, Steps, Timestamp};
use tidemark_wire::log::{Awaited, StandIn};

pub use self::{door::Door, loss::Loss, restored::Restored};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Provenance {
    /// What a restore has added to the commit numbers that clients see. The keyword index keeps those of all three.
    pub offsets: PerIndex<u64>,
    /// What restarts and forced recoveries have added to them. Each index keeps only its own.
    pub steps: PerIndex<Steps>,
    /// The ids of the clusters that this one was restored from, directly or not.
    pub ancestors: BTreeSet<u128>,
    /// The ids of the backups whose restore has begun and not ended.
    pub restoring: BTreeSet<String>,
    pub restored: Restored,
    pub loss: Loss,
    pub door: Door,
}

impl Provenance {
    pub fn closure(&self) -> Option<Closure> {
        if self.restoring.is_empty() { self.door.closure() } else { Some(Closure::Restoring) }
    }

    /// Each stand-in, with the time up to which it lets the index count as complete.
    pub fn stand_ins(&self) -> impl Iterator<Item = (StandIn, Timestamp)> {
        let restores = self.restoring.iter().map(|id| (StandIn::Restore(id.clone()), Timestamp(0)));
        let backup = self.restored.complete_through.map(|time| (StandIn::Backup, time));
        let loss = self.loss.writes_through.map(|time| (StandIn::Loss, time));
        restores.chain(backup).chain(loss)
    }

    pub fn note_backup(&mut self, through: Timestamp, awaited: Awaited, now: Timestamp) {
        self.restored = Restored { complete_through: Some(now.min(through)), awaited: Some(awaited) };
        self.door.refilled_since = Some(now);
    }

    pub fn note_watermark(&mut self, level: Level, writer: &str, watermark: Timestamp) {
        if level < Level::L6 {
            self.loss.replay_watermark(writer, watermark);
        }
        // Up to 0.3.0 a restore sent a watermark of 0, which is no sign of the writers' return.
        // Up to 0.4.0 any writer ended the wait of an index that had known none.
        if watermark > Timestamp(0) && (level < Level::L6 || self.restored.awaits(writer)) {
            self.restored.note_watermark(writer);
        }
    }

    /// Returns whether the index had that stand-in.
    pub fn end(&mut self, stand_in: &StandIn, index: Index, now: &CommitStamp) -> bool {
        match stand_in {
            StandIn::Restore(id) => {
                let had_it = self.restoring.remove(id);
                if had_it {
                    self.door.restored_at[index] = now.commit;
                    // The old cluster may have made rules until now.
                    self.door.refilled_since = Some(now.time);
                }
                had_it
            }
            StandIn::Backup => {
                self.door.note_caught_up(now);
                self.restored.awaited = Some(Awaited::Admin);
                self.restored.complete_through.take().is_some()
            }
            StandIn::Loss => self.loss.accept(now.commit),
        }
    }

    /// Takes an admin's word that writers are back, even if watermarks had ended their stand-in before. Returns whether it was
    /// the last that was awaited. A late copy of it finds nothing awaited.
    pub fn stop_awaiting_admin(&mut self) -> bool {
        let are_all_back = self.restored.complete_through.is_none() && self.loss.writes_through.is_none();
        are_all_back && self.restored.awaited.take().is_some()
    }

    /// Takes the stand-ins out of `writers`, where the snapshots and ticks of formats 1 to 5 put them.
    pub fn take_stand_ins(&mut self, writers: &mut BTreeMap<String, Timestamp>) {
        writers.retain(|name, &mut watermark| {
            match StandIn::named(name) {
                Some(StandIn::Restore(id)) if watermark == Timestamp(0) => _ = self.restoring.insert(id),
                Some(StandIn::Backup) => self.restored.complete_through = Some(watermark),
                Some(StandIn::Loss) => self.loss.writes_through = Some(watermark),
                Some(StandIn::Restore(id)) => {
                    self.restoring.remove(&id);
                    return true;
                }
                None => return true,
            }
            false
        });
    }
}
