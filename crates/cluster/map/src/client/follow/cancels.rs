//! Shards remember that a split was cancelled, since a forced recovery may bring back a map in which it goes on.
//!
//! They then cancel it again, unless the leader knows that the split was begun after the recovery. A shard forgets
//! a cancel once it sees any map that is neither the cancel's nor such a one.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_env::{Lane, state_file};
use tidemark_wire::{map::ClusterMap, splits::Splits};
use tokio::time::{Instant, timeout};

use crate::{AdminError, admin::cancel_split_again, client::Shared};

const PATH: &str = "cancelled-split";
const VERSION: u32 = 1;
/// For the disk or the leader. The node's map stands still meanwhile.
const PATIENCE: Duration = Duration::from_secs(1);

/// Part of the stored format.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Sight {
    /// How many recoveries had been forced.
    era: u64,
    splits: Splits,
}

impl Sight {
    /// What a cancel makes of it, if it shows a split that can be cancelled.
    fn after_cancel(self) -> Option<Self> {
        (self.splits.other? > self.splits.serving)
            .then_some(Self { splits: Splits { other: None, ..self.splits }, ..self })
    }
}

#[derive(Default)]
pub(super) struct Cancels {
    last: Option<Sight>,
    /// The last sight of the split that was cancelled.
    cancelled: Option<Sight>,
    is_loaded: bool,
}

impl Cancels {
    pub async fn review(&mut self, shared: &Shared, map: &ClusterMap, era: u64) {
        let now = Sight { era, splits: map.splits };
        let before = self.last.replace(now);
        if !self.is_loaded && (era > 0 || now.splits != Splits::default()) {
            self.load(shared).await;
        }
        if before.and_then(Sight::after_cancel) == Some(now) {
            return self.save(shared, before).await;
        }
        let Some(cancelled) = self.cancelled.filter(|it| it.after_cancel() != Some(now)) else { return };
        if cancelled.splits == now.splits && cancelled.era < era {
            let (log_nodes, deadline) = (shared.log_nodes(), Instant::now() + PATIENCE);
            // After a success the next map shows the cancel, which is then noted for this era.
            match cancel_split_again(&shared.rpc, &log_nodes, map.settings.partitions, deadline).await {
                Ok(()) => tracing::warn!(
                    "a forced recovery had brought back a cancelled split, which is cancelled again"
                ),
                Err(AdminError::Invalid(_)) => {}
                Err(_) => return,
            }
        }
        self.save(shared, None).await;
    }

    async fn load(&mut self, shared: &Shared) {
        let disk = shared.env.disk();
        let load = shared.env.run(Lane::Raft, move || state_file::load(&*disk, PATH, VERSION));
        let Ok(loaded) = timeout(PATIENCE, load).await else { return };
        self.is_loaded = true;
        match loaded {
            Ok(cancelled) => self.cancelled = cancelled,
            Err(error) => tracing::warn!(%error, "cannot read the note of a cancelled split"),
        }
    }

    /// A failure is left at that, since every other shard has the same note.
    async fn save(&mut self, shared: &Shared, cancelled: Option<Sight>) {
        (self.cancelled, self.is_loaded) = (cancelled, true);
        let disk = shared.env.disk();
        let save = shared.env.run(Lane::Raft, move || match cancelled {
            Some(sight) => state_file::save(&*disk, PATH, VERSION, &sight),
            None => disk.remove(PATH).and_then(|()| disk.sync_dir("")),
        });
        if let Ok(Err(error)) = timeout(PATIENCE, save).await {
            tracing::warn!(%error, "cannot save the note of a cancelled split");
        }
    }
}
