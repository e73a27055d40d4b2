//! Keeps the dense codebook fit for the data.
//!
//! A hash partition is a uniform sample of the cluster, so one replica of partition 0 trains for all. What it
//! decides goes through the log as a directive. Shards ignore directives that don't fit their state, so it
//! does no harm if two replicas both think that the job is theirs.

use std::{sync::Arc, time::Duration};

use tidemark_core::Index;
use tidemark_env::Lane;
use tidemark_log::Submission;
use tidemark_store::Store;
use tidemark_vector::{Assignment, Directive, Settler, Trainer};
use tokio::time::{Instant, sleep};

use crate::{
    replica::{Ended, Replica},
    shard::Shard,
    usage::Work,
};

const PAUSE: Duration = Duration::from_secs(1);
/// A step that takes longer has waited behind a bulk load, which the move must outpace.
const LONGEST_REST: Duration = Duration::from_millis(500);
const SUBMIT_PATIENCE: Duration = Duration::from_secs(10);

/// Strays are settled beside the trainer, as they would pile up during a long training.
pub(crate) async fn train(shard: &Shard, replica: &Replica) -> Ended {
    let dims = usize::from(shard.map().settings.dense_dims);
    let threads = shard.env.load(Lane::CatchUp).threads;
    let mut trainer = Trainer::new(dims, shard.env.random()).with_threads(threads);
    let mut settler = Settler::new(dims, shard.env.random());
    tokio::select! {
        biased;
        ended = direct(shard, replica, move |store, now, stop| trainer.step(store, now, stop)) => ended,
        ended = direct(shard, replica, move |store, _, stop| settler.step(store, stop)) => ended,
    }
}

/// Steps a policy while this replica has the job, and commits its directives.
async fn direct(
    shard: &Shard,
    replica: &Replica,
    mut policy: impl FnMut(&Store, Duration, &dyn Fn() -> bool) -> Option<Directive> + Send + 'static,
) -> Ended {
    let started = Instant::now();
    loop {
        if replica.partition != 0 || shard.ready_replicas(0).first() != Some(&shard.address) {
            sleep(PAUSE).await;
            continue;
        }
        // The step stops if this future is dropped.
        let waiting = Arc::new(());
        let (store, waiter, now) = (replica.store.clone(), Arc::downgrade(&waiting), started.elapsed());
        let step = move || (policy(&store, now, &|| waiter.strong_count() == 0), policy);
        let directive;
        (directive, policy) = shard.meter.run(Lane::Background, Work::Train, step).await;
        if let Err(error) = replica.store.ensure_sound() {
            return error.into();
        }
        let Some(directive) = directive else {
            sleep(PAUSE).await;
            continue;
        };
        match directive {
            Directive::Install { .. }
            | Directive::Move { below: Assignment::SHARES.., .. }
            | Directive::Tolerate { .. } => {
                tracing::info!(%directive, "sending a codebook directive")
            }
            _ => tracing::debug!(%directive, "sending a codebook directive"),
        }
        let submission = Submission { directives: vec![directive.encode()], ..Submission::default() };
        match shard.log.submit(Index::Dense, submission, Instant::now() + SUBMIT_PATIENCE).await {
            // Resting as long as its own replica took leaves each shard time for writes.
            Ok(stamp) => {
                let saved = Instant::now();
                replica.until(|state| state.applied.dense >= stamp.commit).await;
                sleep(saved.elapsed().min(LONGEST_REST)).await;
            }
            Err(error) => {
                tracing::warn!(%error, "a codebook directive was not saved; trying again");
                sleep(PAUSE).await;
            }
        }
    }
}
