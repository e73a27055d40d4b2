//! Shows how far the store is with rebuilding the keyword files of an earlier version.

use std::time::Duration;

use tidemark_core::Index;
use tidemark_env::Lane;
use tidemark_store::{Store, StoreConfig, StoreError};
use tokio::{sync::watch, time::sleep};

use crate::shard::Shard;

/// Between two notes of the progress.
const PAUSE: Duration = Duration::from_millis(250);
/// One in this many notes goes to the log too.
const LOGGED_ONE_IN: u32 = 40;

pub(super) async fn migrate(shard: &Shard, config: StoreConfig) -> Result<(), StoreError> {
    let (disk, memory_bytes) = (shard.env.disk(), shard.config.memory_bytes);
    let (report, mut progress) = watch::channel(None);
    let job = move || Store::migrate(&disk, &config, memory_bytes, &|it| _ = report.send(Some(it)));
    let show = async {
        let mut notes = 0;
        while progress.changed().await.is_ok() {
            let Some(migration) = *progress.borrow_and_update() else { continue };
            shard.health.set_migration(Some(migration));
            if notes % LOGGED_ONE_IN == 0 {
                tracing::info!(
                    migration.rows_left,
                    migration.rows,
                    "rebuilding the keyword index from its stored text"
                );
            }
            notes += 1;
            sleep(PAUSE).await;
        }
        std::future::pending().await
    };
    let outcome = tokio::select! {
        biased;
        outcome = shard.env.run(Lane::Io(Index::Keyword), job) => outcome,
        never = show => never,
    };
    let last = *progress.borrow();
    // A shard that waits for room goes on saying so.
    shard.health.set_migration(last.filter(|it| it.lacking_bytes > 0));
    if let (Ok(()), Some(migration)) = (&outcome, last) {
        tracing::info!(migration.rows, "rebuilt the keyword index");
    }
    outcome
}
