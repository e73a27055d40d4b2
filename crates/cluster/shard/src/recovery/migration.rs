//! Rebuilding the keyword files for a level with other words: when, and how far it is.

use std::time::Duration;

use tidemark_core::Index;
use tidemark_env::Lane;
use tidemark_store::{Store, StoreConfig, StoreError};
use tidemark_wire::shard::Migration;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::{
    replica::{Ended, Replica},
    shard::Shard,
};

/// Between two notes of the progress.
const PAUSE: Duration = Duration::from_millis(250);
const LOG_PAUSE: Duration = Duration::from_secs(10);

/// Ends a replica whose words are no longer wanted.
pub(super) async fn until_turn(shard: &Shard, replica: &Replica) -> Ended {
    let own = replica.store.level();
    loop {
        sleep(PAUSE).await;
        let level = shard.map().level.clone();
        let wanted = level.words_of(&shard.address);
        if wanted <= own || wanted.has_words_of(own) {
            continue;
        }
        // Searches need the old words until the log has switched, which comes a moment after the map has.
        let has_switched = async || {
            shard
                .log
                .status(Index::Keyword, Instant::now() + 4 * PAUSE)
                .await
                .is_ok_and(|it| it.level >= wanted)
        };
        if level.rebuild_first.contains(&shard.address) || has_switched().await {
            return Ended::NewWords;
        }
    }
}

pub(super) async fn migrate(shard: &Shard, config: StoreConfig) -> Result<(), StoreError> {
    let (disk, memory_bytes) = (shard.env.disk(), shard.config.memory_bytes);
    let (report, progress) = watch::channel(None);
    let job = move || Store::migrate(&disk, &config, memory_bytes, &|it| _ = report.send(Some(it)));
    let show = async {
        let mut next_log = Instant::now();
        loop {
            sleep(PAUSE).await;
            let Some(migration) = *progress.borrow() else { continue };
            shard.health.set_migration(Some(migration));
            if Instant::now() >= next_log {
                let Migration { rows_left, rows, .. } = migration;
                tracing::info!(rows_left, rows, "rebuilding the keyword index from its stored text");
                next_log = Instant::now() + LOG_PAUSE;
            }
        }
    };
    let outcome = tokio::select! {
        biased;
        outcome = shard.env.run(Lane::Io(Index::Keyword), job) => outcome,
        never = show => never,
    };
    let last = *progress.borrow();
    // A shard that waits for room goes on saying so.
    shard.health.set_migration(last.filter(|it| it.lacking_bytes > 0));
    if let (Ok(_), Some(migration)) = (&outcome, last) {
        tracing::info!(rows = migration.rows, "rebuilt the keyword index");
    }
    outcome.map(drop)
}
