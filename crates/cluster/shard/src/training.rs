//! Keeps the dense codebook fit for the data.
//!
//! A hash partition is a uniform sample of the cluster, so one replica of partition 0 trains for all. What it
//! decides goes through the log as a directive. Shards ignore directives that don't fit their state, so it
//! does no harm if two replicas both think that the job is theirs.

use std::{sync::Arc, time::Duration};

use tidemark_core::{Commit, Index, SLOTS};
use tidemark_env::{Lane, give_way};
use tidemark_log::Submission;
use tidemark_vector::{Assignment, Brake, Corpus, Directive, Policy, Settler, Trainer};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    replica::{Ended, Replica},
    shard::Shard,
    usage::Work,
};

const PAUSE: Duration = Duration::from_secs(1);
/// A step that takes longer has waited behind a bulk load, which the move must outpace.
const LONGEST_REST: Duration = Duration::from_millis(500);
const FOLLOW_UP_PAUSE: Duration = Duration::from_millis(500);
/// A load overshoots the brake by what it brings in this time.
const BRAKE_PAUSE: Duration = Duration::from_millis(50);
/// What a put takes in a batch beside its vector, at the least.
const PUT_BYTES: u64 = 40;
const SUBMIT_PATIENCE: Duration = Duration::from_secs(10);

/// Strays are settled beside the trainer, as they would pile up during a long training.
pub(crate) async fn train(shard: &Shard, replica: &Replica) -> Ended {
    let dims = usize::from(shard.map().settings.dense_dims);
    let crew = replica.store.crew();
    let trainer = Trainer::new(dims, shard.env.random()).with_crew(crew).starting_from(&*replica.store);
    let settler = Settler::new(dims, shard.env.random()).with_crew(crew);
    let brake = settler.brake();
    tokio::select! {
        biased;
        ended = direct(shard, replica, trainer) => ended,
        ended = direct(shard, replica, settler) => ended,
        ended = watch_brake(shard, replica, brake) => ended,
    }
}

fn has_job(shard: &Shard, replica: &Replica) -> bool {
    replica.partition == shard.map().serving().partition(0)
        && shard.ready_replicas(replica.partition).first() == Some(&shard.address)
}

/// Keeps the replica's word to the gateways current: whether dense puts must wait for cells.
async fn watch_brake(shard: &Shard, replica: &Replica, brake: Brake) -> Ended {
    let put_bytes = PUT_BYTES + 2 * u64::from(shard.map().settings.dense_dims);
    let slots = u64::from(replica.slots.end - replica.slots.start);
    loop {
        if !has_job(shard, replica) {
            replica.update(|state| state.awaits_cells = false);
            sleep(PAUSE).await;
            continue;
        }
        let seen = replica.state();
        let waiting = (seen.waiting_bytes.dense / put_bytes * slots / u64::from(SLOTS)) as usize;
        let store = replica.store.clone();
        let brake = brake.clone();
        let is_on = move || brake.is_on(&*store, waiting);
        let awaits_cells = shard.meter.run(Lane::Io(Index::Dense), Work::Train, is_on).await;
        if awaits_cells != seen.awaits_cells {
            tracing::info!(awaits_cells, "dense puts start or stop waiting for cells");
            replica.update(|state| state.awaits_cells = awaits_cells);
        }
        sleep(BRAKE_PAUSE).await;
        replica
            .until(|state| state.sealed.dense > seen.sealed.dense || state.applied.dense > seen.applied.dense)
            .await;
    }
}

/// Steps a policy while this replica has the job, and commits its directives.
async fn direct(shard: &Shard, replica: &Replica, mut policy: impl Policy + Send + 'static) -> Ended {
    let started = Instant::now();
    let mut documents = replica.store.documents();
    loop {
        if !has_job(shard, replica) {
            sleep(PAUSE).await;
            continue;
        }
        // The step stops if this future is dropped.
        let waiting = Arc::new(());
        let (store, waiter, now) = (replica.store.clone(), Arc::downgrade(&waiting), started.elapsed());
        let env = shard.env.clone();
        let step = move || {
            let stop = || {
                give_way();
                waiter.strong_count() == 0
            };
            let backlog = policy.backlog(&*store);
            (env.as_upkeep(backlog, || policy.decide(&*store, now, &stop)), backlog, policy)
        };
        let (directive, backlog);
        (directive, backlog, policy) = shard.meter.run(Lane::Background, Work::Train, step).await;
        if let Err(error) = replica.store.ensure_sound() {
            return error.into();
        }
        let documents_before = std::mem::replace(&mut documents, replica.store.documents());
        let Some(directive) = directive else {
            sleep(PAUSE).await;
            continue;
        };
        let is_tolerance = matches!(directive, Directive::Tolerate { .. });
        // If the index is not growing, the last step itself made the lag, and more at once would hold up writes.
        let is_loading = replica.store.is_behind() && documents > documents_before + documents_before / 200;
        let sends_ahead = backlog > 1.0 && is_loading;
        let Some(mut commit) = send(shard, directive).await else {
            sleep(PAUSE).await;
            continue;
        };
        if sends_ahead {
            commit = send_follow_ups(shard, replica, &mut policy, commit).await;
        }
        // The trainer can decide its next step without a new tolerance in place.
        if !is_tolerance {
            rest_after(shard, replica, commit, backlog).await;
        }
    }
}

/// Sends a policy's next steps while its `first` still waits behind a load's writes, as each would otherwise wait that
/// long in turn. Returns the last commit.
async fn send_follow_ups(
    shard: &Shard,
    replica: &Replica,
    policy: &mut impl Policy,
    first: Commit,
) -> Commit {
    let mut last = first;
    while timeout(FOLLOW_UP_PAUSE, replica.until(|state| state.applied.dense >= first)).await.is_err()
        && let Some(directive) = policy.follow_up()
        && let Some(commit) = send(shard, directive).await
    {
        last = commit;
    }
    last
}

/// Returns the directive's commit, if it was saved.
async fn send(shard: &Shard, directive: Directive) -> Option<Commit> {
    match directive {
        Directive::Install { .. }
        | Directive::Move { below: Assignment::SHARES.., .. }
        | Directive::Tolerate { .. } => {
            tracing::info!(%directive, "sending a codebook directive")
        }
        _ => tracing::debug!(%directive, "sending a codebook directive"),
    }
    let submission = Submission { directives: vec![directive.encode()], ..Submission::default() };
    let saved = shard.log.submit(Index::Dense, submission, Instant::now() + SUBMIT_PATIENCE).await;
    let saved =
        saved.inspect_err(|error| tracing::warn!(%error, "a codebook directive was not saved; trying again"));
    Some(saved.ok()?.commit)
}

/// Waits until this replica has applied a commit, and as long again, which leaves each shard time for any writes.
///
/// Every replica takes a step at the same commit, and can't stand inside it. So the steps give way here, for all of them.
async fn rest_after(shard: &Shard, replica: &Replica, commit: Commit, backlog: f64) {
    let saved = Instant::now();
    replica.until(|state| state.applied.dense >= commit).await;
    if !replica.state().awaits_cells {
        let step = saved.elapsed().min(LONGEST_REST);
        sleep(step).await;
        shard.env.give_way_after(step, backlog).await;
    }
}
