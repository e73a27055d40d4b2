//! The keys that receipts are encrypted with. The map's Raft group keeps them, and backups carry them.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidemark_core::{Index, PerIndex, Timestamp};

use crate::Call;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ReceiptKey {
    pub secret: [u8; 32],
    pub losses: Losses,
}

impl ReceiptKey {
    pub fn new(secret: [u8; 32]) -> Self {
        Self { secret, losses: Losses::default() }
    }
}

impl fmt::Debug for ReceiptKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("ReceiptKey").field("losses", &self.losses).finish_non_exhaustive()
    }
}

/// A forced recovery, or a restore that accepted missing seals. If a receipt from before it cites a revision that the
/// cluster has never known, that revision may have been sealed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    /// The time of each index's last commit that was kept.
    pub kept_through: PerIndex<Timestamp>,
    /// It concerns the receipts of earlier eras. Every forced recovery begins a later one.
    pub before_era: u64,
}

impl Loss {
    /// A restored cluster has a key of its own, so every receipt of an inherited key is concerned.
    fn of_restore(kept_through: PerIndex<Timestamp>) -> Self {
        Self { kept_through, before_era: u64::MAX }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredLosses", into = "StoredLosses")]
pub struct Losses(Vec<Loss>);

impl Losses {
    pub fn add(&mut self, loss: Loss) {
        if !self.0.contains(&loss) {
            self.0.push(loss);
        }
    }

    /// Notes the commits of the backup by which the key left its cluster, as a loss that concerns no receipt.
    pub fn note_backup(&mut self, backed_up: PerIndex<Timestamp>) {
        self.add(Loss { kept_through: backed_up, before_era: 0 });
    }

    /// What [`Self::note_backup`] noted.
    pub fn backup(&self) -> Option<PerIndex<Timestamp>> {
        self.0.iter().find(|loss| loss.before_era == 0).map(|loss| loss.kept_through)
    }

    /// Adds a loss in a cluster that has inherited the key. That cluster's times say nothing of the receipts: its clock is
    /// another, and its writers may have been behind. It is only known to have had what the key's backup had.
    ///
    /// Versions before 0.3.0 noted no backup. Then nothing is known to be kept, so a hit needs exactly its cited revision.
    pub fn add_as_inherited(&mut self) {
        self.add(Loss::of_restore(self.backup().unwrap_or_default()));
    }

    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|loss| self.add(loss));
    }

    /// The time through which an index has kept the commits of an era, or `None` if there has been no loss since.
    pub fn kept_through(&self, index: Index, era: u64) -> Option<Timestamp> {
        self.0.iter().filter(|loss| era < loss.before_era).map(|loss| loss.kept_through[index]).min()
    }
}

/// The forms that rings and backups hold. Only the last is written.
#[derive(Serialize, Deserialize)]
enum StoredLosses {
    None,
    Restore(PerIndex<Timestamp>),
    List(Vec<Loss>),
}

impl From<StoredLosses> for Losses {
    fn from(stored: StoredLosses) -> Self {
        Self(match stored {
            StoredLosses::None => Vec::new(),
            StoredLosses::Restore(kept_through) => vec![Loss::of_restore(kept_through)],
            StoredLosses::List(losses) => losses,
        })
    }
}

impl From<Losses> for StoredLosses {
    fn from(losses: Losses) -> Self {
        Self::List(losses.0)
    }
}

/// To the map's leader: completes the ring of keys, and returns it. Sending it again changes nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompleteRing {
    /// Becomes the cluster's own key, if it has none yet.
    pub candidate: ReceiptKey,
    /// The ring of a cluster that this one is restored from. A key that the ring has only adds its losses.
    pub inherited: Vec<ReceiptKey>,
}

impl Call for CompleteRing {
    const METHOD: u16 = 220;
    /// The cluster's own key is first, and makes its receipts. The others only open them.
    type Reply = Vec<ReceiptKey>;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loss_vouches_for_an_inherited_receipt_only_as_far_as_its_keys_backup_is_known() {
        let mut losses = Losses::default();
        losses.add_as_inherited();
        assert_eq!(losses.kept_through(Index::Keyword, 0), Some(Timestamp(0)));

        let mut losses = Losses::default();
        losses.note_backup(PerIndex::from_fn(|_| Timestamp(500)));
        assert_eq!(losses.kept_through(Index::Keyword, 0), None);
        losses.add_as_inherited();
        assert_eq!(losses.kept_through(Index::Keyword, 0), Some(Timestamp(500)));
    }
}
