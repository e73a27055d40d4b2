//! Keeps the dense codebook fit for the data.
//!
//! A hash partition is a uniform sample of the cluster, so one replica of partition 0 trains for all. What it
//! decides goes through the log as a directive. Shards ignore directives that don't fit their state, so it
//! does no harm if two replicas both think that the job is theirs.

use std::time::Duration;

use tidemark_core::Index;
use tidemark_env::Lane;
use tidemark_log::Submission;
use tidemark_vector::Trainer;
use tokio::time::{Instant, sleep};

use crate::{
    Shard,
    replica::{Ended, Replica},
    serve::StopOnDrop,
    usage::Work,
};

const PAUSE: Duration = Duration::from_secs(1);
const SUBMIT_PATIENCE: Duration = Duration::from_secs(10);

pub(crate) async fn train(shard: &Shard, replica: &Replica) -> Ended {
    let started = Instant::now();
    let dims = usize::from(shard.map().settings.dense_dims);
    let mut trainer = Trainer::new(dims, shard.env.random());
    loop {
        if replica.partition != 0 || shard.ready_replicas(0).first() != Some(&shard.address) {
            sleep(PAUSE).await;
            continue;
        }
        let guard = StopOnDrop::default();
        let (store, stop, now) = (replica.store.clone(), guard.flag(), started.elapsed());
        let step = move || (trainer.step(&*store, now, &|| stop.is_set()), trainer);
        let directive;
        (directive, trainer) = shard.meter.run(Lane::Background, Work::Train, step).await;
        if let Err(error) = replica.store.ensure_sound() {
            return error.into();
        }
        let Some(directive) = directive else {
            sleep(PAUSE).await;
            continue;
        };
        tracing::debug!(%directive, "sending a codebook directive");
        let submission = Submission { directives: vec![directive.encode()], ..Submission::default() };
        let sent = Instant::now();
        match shard.log.submit(Index::Dense, submission, sent + SUBMIT_PATIENCE).await {
            // Resting as long as its own replica took leaves at least half of each shard's time for writes.
            Ok(stamp) => {
                replica.until(|state| state.applied.dense >= stamp.commit).await;
                sleep(sent.elapsed()).await;
            }
            Err(error) => {
                tracing::warn!(%error, "a codebook directive was not saved; trying again");
                sleep(PAUSE).await;
            }
        }
    }
}
