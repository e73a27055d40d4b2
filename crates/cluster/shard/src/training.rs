//! Keeps the dense codebook fit for the data.
//!
//! A hash partition is a uniform sample of the cluster, so one replica of partition 0 trains for all. What it
//! decides goes through the log as a directive. Shards ignore directives that don't fit their state, so it
//! does no harm if two replicas both think that the job is theirs.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use tidemark_core::Index;
use tidemark_env::Lane;
use tidemark_log::Submission;
use tidemark_vector::{CodebookVersion, Corpus, Trainer};
use tidemark_wire::{Address, map::Role, shard::GetCodebookVersion};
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
    let mut upgraded = BTreeSet::new();
    loop {
        if replica.partition != 0 || shard.ready_replicas(0).first() != Some(&shard.address) {
            sleep(PAUSE).await;
            continue;
        }
        let (assignment, codebooks) = replica.store.assignment();
        if assignment.moved().is_none() {
            let in_use = codebooks.get(&assignment.newest()).map(|codebook| codebook.version());
            let is_safe = in_use == Some(CodebookVersion::NEWEST) || all_upgraded(shard, &mut upgraded).await;
            trainer.set_version(if is_safe { CodebookVersion::NEWEST } else { CodebookVersion::WholeCells });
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
        match shard.log.submit(Index::Dense, submission, Instant::now() + SUBMIT_PATIENCE).await {
            // Resting as long as its own replica took leaves at least half of each shard's time for writes.
            Ok(stamp) => {
                let saved = Instant::now();
                replica.until(|state| state.applied.dense >= stamp.commit).await;
                sleep(saved.elapsed()).await;
            }
            Err(error) => {
                tracing::warn!(%error, "a codebook directive was not saved; trying again");
                sleep(PAUSE).await;
            }
        }
    }
}

/// Whether every shard in the map, even one that is down, has said that it can follow the newest codebooks.
/// The first release ignores a codebook that it cannot read, and would then answer unlike its peers.
async fn all_upgraded(shard: &Shard, upgraded: &mut BTreeSet<Address>) -> bool {
    let (map, deadline) = (shard.map(), Instant::now() + PAUSE);
    let shards = || map.with_role(Role::Shard).map(|member| &member.address);
    let asked = shards().filter(|&address| !upgraded.contains(address)).map(async |address| {
        let version = shard.rpc.call(address, &GetCodebookVersion, deadline).await;
        version.is_ok_and(|version| version >= CodebookVersion::NEWEST as u32).then(|| address.clone())
    });
    let answers = join_all(asked.collect::<Vec<_>>()).await;
    upgraded.extend(answers.into_iter().flatten());
    shards().all(|address| upgraded.contains(address))
}
