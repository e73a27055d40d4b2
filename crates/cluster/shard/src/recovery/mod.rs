//! Keeps a store open, whatever state the disk is in.
//!
//! A shard's data is only a cache of the log and of its peers. An old disk is a checkpoint from which the
//! shard follows the log. An empty or damaged one, or one older than the log, is refilled. In every case the
//! shard answers nothing until it has applied what the log held when it opened. A copy of another partition is
//! never taken for damage: see [`custody`]. Only after a loss in the log is it more than a cache: see [`handover`].

mod copy;
mod courier;
mod custody;
mod debts;

mod handover;
mod kept;
mod migration;
mod parcels;
mod refill;
#[cfg(test)]
mod samples;

use std::{convert::Infallible, sync::Arc, time::Duration};

use custody::Custody;
pub(crate) use debts::{Debts, add_routes};
use futures::{
    FutureExt,
    future::{select_all, try_join},
};
use handover::WithoutPeer;
pub(crate) use handover::has_parcels;
use tidemark_core::{Commit, Index, Partition, SlotRange};
use tidemark_env::Lane;
use tidemark_store::{Store, StoreConfig, StoreError, Tier};
use tidemark_wire::map::Report;
use tokio::time::{Instant, sleep};

use crate::{
    erasure,
    follow::{self, ancestry, rejoin, tree},
    health::{self, Task},
    parking,
    peers::parents::Parents,
    replica::{Ended, Replica},
    rewriting::{self, Cleaned},
    shard::Shard,
    training, upkeep,
};

const PAUSE: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub(crate) async fn run(shard: &Shard) -> Result<Infallible, StoreError> {
    tokio::select! {
        biased;
        outcome = use_disk(shard) => outcome,
        never = health::watch(shard) => match never {},
        never = refill::tell_of_whole_log(shard) => match never {},
    }
}

async fn use_disk(shard: &Shard) -> Result<Infallible, StoreError> {
    let custody = Custody::claim_disk(shard).await?;
    tokio::select! {
        biased;
        outcome = keep_open(shard, &custody) => outcome,
        never = custody.tend_kept_copies() => match never {},
        never = custody.catch_up_kept_copies() => match never {},
    }
}

async fn keep_open(shard: &Shard, custody: &Custody<'_>) -> Result<Infallible, StoreError> {
    let (mut lender, mut must_rejoin) = (None, false);
    // The partition whose files may hold commits that the log has lost. The shard does not leave it until it knows.
    let mut unsettled = custody.partition_in_use().await;
    let mut just_cleaned = None;
    loop {
        // How far an erasure had got says nothing of any later store, which may be a peer's copy.
        let cleaned = just_cleaned.take();
        let partition = match unsettled {
            Some(partition) => partition,
            None => wait_for_partition(shard, custody).await,
        };
        shard.debts.set_store_spent(false);
        custody.claim_unless_served(partition).await;
        stand_down(shard, "the shard is opening its files".into());
        let slots = shard.map().slots(partition);
        custody.switch_to(slots).await?;
        // The shard has nothing else to do, so opening takes the cores that searches will have.
        let most_threads = shard.env.load(Lane::Search).threads;
        let config = StoreConfig { most_threads, ..store_config(shard, slots).staggered(shard.env.random()) };
        let disk = shard.env.disk();
        let open = async {
            parking::fetch_back(shard).await?;
            migration::migrate(shard, config).await?;
            shard.env.run(Lane::Io(Index::Keyword), move || Store::open(disk, config)).await
        };
        let opened = open.await.map_err(Ended::from);
        shard.health.set_stuck(Task::Open, matches!(opened, Err(Ended::Store(StoreError::Io { .. }))));
        let ended = match opened {
            Ok(store) if lender.is_none() && refill::spares_the_log(shard, &store, partition).await => {
                Ended::Empty
            }
            Ok(store) => {
                let replica = Replica::new(store, partition, slots, Parents::new(lender.take()));
                run_replica(shard, replica, must_rejoin || rejoin::is_unfinished(shard).await, cleaned).await
            }
            Err(ended) => ended,
        };
        match ended {
            Ended::Empty => {}
            Ended::Reassigned | Ended::Replacing(..) | Ended::NewWords => {
                tracing::info!(reason = %ended, "the shard has stopped serving")
            }
            _ => tracing::warn!(reason = %ended, "the shard has stopped serving"),
        }
        stand_down(shard, ended.to_string());
        must_rejoin = matches!(ended, Ended::Recovered);
        let keeps_files = matches!(
            ended,
            Ended::Recovered
                | Ended::Rejoined
                | Ended::NewWords
                | Ended::Replacing(..)
                | Ended::Diverged(..)
                | Ended::Store(StoreError::Io { .. } | StoreError::FailedRead { .. })
        );
        unsettled = keeps_files.then_some(partition);
        shard.debts.set_store_spent(!keeps_files);
        match ended {
            Ended::Reassigned | Ended::Recovered | Ended::Rejoined | Ended::NewWords => {}
            Ended::Replacing(swap, goal) => {
                just_cleaned = rewriting::replace_file(shard, partition, *swap, goal).await
            }
            Ended::Store(error @ (StoreError::Newer { .. } | StoreError::Mismatch(_))) => return Err(error),
            Ended::Store(StoreError::Io { .. } | StoreError::FailedRead { .. }) => sleep(RETRY_PAUSE).await,
            Ended::Store(StoreError::Damaged { .. })
            | Ended::LeftBehind(_)
            | Ended::Empty
            | Ended::Superseded => lender = refill::refill(shard, partition, slots, None).await,
            Ended::Unreadable { file, .. } => {
                sleep(RETRY_PAUSE).await;
                lender = refill::refill(shard, partition, slots, Some(&file)).await
            }
            Ended::Diverged(index, commit) => until_recovered(shard, index, commit).await,
        }
    }
}

fn store_config(shard: &Shard, slots: SlotRange) -> StoreConfig {
    let map = shard.map();
    let config = StoreConfig::new(slots, map.settings.dense_dims.into(), map.settings.token_dims.into());
    StoreConfig {
        level: map.level.words_of(&shard.address),
        is_first_trainer: slots == map.slots(0.into()),
        ..config
    }
}

/// The files may be the last copy of saved writes, so nothing is done with them until an operator forces a recovery.
async fn until_recovered(shard: &Shard, index: Index, commit: Commit) {
    let log = shard.log.afresh();
    loop {
        sleep(RETRY_PAUSE).await;
        if log
            .recoveries(index, 0.into(), Instant::now() + RETRY_PAUSE)
            .await
            .is_ok_and(|it| it.resumed() > commit)
        {
            return;
        }
    }
}

fn stand_down(shard: &Shard, reason: String) {
    *shard.replica.write() = Err(reason);
    shard.report(Report::default());
}

async fn wait_for_partition(shard: &Shard, custody: &Custody<'_>) -> Partition {
    loop {
        if let Some(partition) = shard.partition() {
            return partition;
        }
        *shard.replica.write() = Err("the shard is a spare".into());
        shard.health.set_stuck(Task::Open, false);
        if has_parcels(shard).await {
            // The log may have no room for them until this shard is a replica again.
            let assigned = async {
                while shard.partition().is_none() {
                    sleep(PAUSE).await;
                }
            };
            tokio::select! {
                biased;
                () = handover::saved_parcels(shard, None) => {}
                () = assigned => {}
            }
            continue;
        }
        // It opens no store, and so can't rewrite files that an erasure has missed. It is not ready until they are gone.
        let has_files = custody.has_files().await;
        let is_overdue = has_files && erasure::has_missed_one(shard).await;
        let must_go = is_overdue || custody.has_obsolete_store().await || shard.erasure.has_turn();
        if must_go && shard.partition().is_none() {
            custody.put_away().await;
        }
        let is_obsolete = custody.has_obsolete_store().await;
        shard.debts.set_store_spent(!is_obsolete);
        // Once it is ready, an operator may open the cluster, or throw away its disk if it is draining.
        let is_needed = is_obsolete || custody.owes_handover().await;
        shard.report(Report { ready: !is_overdue && !is_needed, ..Report::default() });
        sleep(if has_files { 5 * PAUSE } else { PAUSE }).await;
    }
}

async fn serve(shard: &Shard, replica: &Arc<Replica>, cleaned: Option<Cleaned>) -> Ended {
    if let Err(ended) = ancestry::check(shard, replica).await {
        return ended;
    }
    let mut tasks = vec![
        // First, so that the replica has parents before it asks for anything.
        tree::keep_place(shard, replica).boxed(),
        become_ready(shard, replica).boxed(),
        ancestry::watch(shard, replica).boxed(),
        upkeep::report(shard, replica).boxed(),
        migration::until_turn(shard, replica).boxed(),
        upkeep::scrub(shard, replica).boxed(),
        erasure::erase(shard, replica, cleaned).boxed(),
        training::train(shard, replica).boxed(),
        // A large merge lasts for many checkpoints, whose files would slow the gathering stages.
        upkeep::compact(shard, replica, Index::Keyword, Tier::NewFiles).boxed(),
        upkeep::compact(shard, replica, Index::Dense, Tier::NewFiles).boxed(),
    ];
    for index in Index::ALL {
        tasks.push(follow::follow(shard, replica, index).boxed());
        tasks.push(upkeep::checkpoint(shard, replica, index).boxed());
        tasks.push(upkeep::compact(shard, replica, index, Tier::Disk).boxed());
    }
    select_all(tasks).await.0
}

async fn run_replica(shard: &Shard, replica: Replica, must_rejoin: bool, cleaned: Option<Cleaned>) -> Ended {
    tracing::info!(partition = replica.partition.number, commits = %replica.state().applied, "opened the store");
    shard.membership.update_report(|report| report.words = replica.store.level().formats().words);
    let replica = Arc::new(replica);
    // With parcels, the shard shows what they wait for instead.
    if must_rejoin || !has_parcels(shard).await {
        *shard.replica.write() = Ok(replica.clone());
    }
    let ended = if shard.partition() != Some(replica.partition) {
        Ended::Reassigned
    } else if must_rejoin {
        rejoin::rejoin(shard, &replica).await
    } else {
        serve(shard, &replica, cleaned).await
    };

    stand_down(shard, ended.to_string());
    replica.close();
    shard.erasure.note_closed(&replica.store);
    let ended = keep_last_copies(shard, &replica, ended).await.unwrap_or_else(|failed| failed);
    shard.health.forget_checkpoints();
    until_unused(replica).await;
    ended
}

/// A merge or checkpoint that had started still runs. The store's files may not be changed or moved until it ends.
async fn until_unused(replica: Arc<Replica>) {
    let store = Arc::downgrade(&replica.store);
    drop(replica);
    while store.strong_count() > 0 {
        sleep(PAUSE).await;
    }
}

/// Makes safe what a stopped replica has and the log may have lost. Returns what is to become of its files.
async fn keep_last_copies(shard: &Shard, replica: &Replica, ended: Ended) -> Result<Ended, Ended> {
    match ended {
        Ended::Recovered | Ended::Diverged(..) => {
            rejoin::save(shard, replica).await?;
            handover::unsaved_seals(shard, replica).await?;
        }
        Ended::Superseded => handover::all_that_peers_lack(shard, replica, WithoutPeer::Rejoin).await?,
        // No record shows a loss to a replica which the log has left behind.
        Ended::LeftBehind(_) if follow::check_kept(shard, replica).await?.must_rejoin() => {
            ancestry::check(shard, replica).await?;
            handover::all_that_peers_lack(shard, replica, WithoutPeer::Wait).await?
        }
        Ended::Reassigned if follow::check_kept(shard, replica).await?.must_rejoin() => {
            rejoin::save(shard, replica).await?;
            handover::unsaved_seals(shard, replica).await?;
            handover::all_that_peers_lack(shard, replica, WithoutPeer::Rejoin).await?
        }
        _ => {}
    }
    Ok(ended)
}

/// Marks the replica ready once searches would cost it no more than its peers.
async fn become_ready(shard: &Shard, replica: &Arc<Replica>) -> Ended {
    let warm_up = async || {
        let store = replica.store.clone();
        shard.env.run(Lane::Background, move || store.warm_up()).await.map_err(Ended::from)
    };
    let steps = async {
        // After a long absence, what was warmed at first is out of date.
        try_join(catch_up(shard, replica), warm_up()).await?;
        if shard.open_replica().is_err() {
            // The log makes room for the parcels once there is a second copy, which only a ready replica lends.
            tokio::select! {
                biased;
                () = handover::saved_parcels(shard, Some(replica)) => {}
                () = until_no_peer_is_ready(shard, replica.partition) => {}
            }
            *shard.replica.write() = Ok(replica.clone());
        }
        warm_up().await
    };
    if let Err(ended) = steps.await {
        return ended;
    }
    tracing::info!(commits = %replica.state().applied, "the shard has caught up");
    replica.update(|state| state.caught_up = true);
    if has_parcels(shard).await {
        handover::saved_parcels(shard, Some(replica)).await;
    }
    std::future::pending().await
}

async fn until_no_peer_is_ready(shard: &Shard, partition: Partition) {
    while shard.ready_replicas(partition).iter().any(|peer| *peer != shard.address) {
        sleep(PAUSE).await;
    }
}

/// Returns once the replica has applied a recent commit of each index, as their leaders know them.
async fn catch_up(shard: &Shard, replica: &Replica) -> Result<(), Ended> {
    let lag_bound = Duration::from_millis(shard.map().settings.lag_bound_ms);
    for index in Index::ALL {
        loop {
            let asked = Instant::now();
            let Ok(status) = shard.log.status(index, asked + RETRY_PAUSE).await else {
                sleep(PAUSE).await;
                continue;
            };
            let saved = status.saved;
            replica.until(|state| state.applied[index] >= saved.commit).await;
            if replica.contradicts(index, saved.commit, saved.hash) {
                let seen = replica.store.stamp(index, saved.commit).unwrap_or(saved);
                shard.env.spawn(shard.log.afresh().report_loss(index, seen));
                return Err(Ended::Diverged(index, saved.commit));
            }
            if asked.elapsed() < lag_bound + shard.config.apply_delay[index] {
                break;
            }
        }
    }
    Ok(())
}
