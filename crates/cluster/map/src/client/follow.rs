//! Keeps the node's copy of the map current, by long polls that bring only what changed.

pub(super) mod cancels;

use std::{sync::Arc, time::Duration};

use tidemark_wire::{
    Address,
    map::{ClusterMap, MapUpdate, Role, WatchMap},
};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::{JoinError, Shared, levels, membership::Membership};
use crate::checksum;
use cancels::Cancels;

/// Also bounds how long a voter that has been cut off from the others can leave this node's map stale.
const POLL_WAIT_MS: u32 = 3000;
const POLL_TIMEOUT: Duration = Duration::from_millis(POLL_WAIT_MS as u64 + 2000);
/// How long a voter may take to send a map that the leader has. One that has been retired gets no more.
const LAG_PATIENCE: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Returns only if the node cannot join.
pub(super) async fn run(shared: &Shared) -> JoinError {
    let mut published: Option<watch::Sender<Arc<ClusterMap>>> = None;
    let mut base: Option<Arc<ClusterMap>> = None;
    let mut base_era = 0;
    // Nodes start at different voters, and stay with one for as long as it keeps up.
    let mut choice = shared.env.random() as u16 as usize;
    // Until a heartbeat has been answered there may be no cluster, and nothing to ask for.
    let _ = shared.leader_version.subscribe().wait_for(Option::is_some).await;
    let (mut has_been_ready, mut was_answered) = (false, false);
    let mut cancels = Cancels::default();
    loop {
        if let Some(map) = base.as_ref().filter(|_| shared.me.role == Role::Shard) {
            cancels.review(shared, map, base_era).await;
        }
        if !has_been_ready && published.is_some() && shared.report.lock().ready {
            has_been_ready = true;
            let membership = shared.membership.lock().clone().expect("joining has saved it");
            membership.mend_missing_copy(&shared.env).await;
        }
        let mut voters = shared.log_nodes();
        voters.extend(shared.leader.lock().clone().filter(|leader| !voters.contains(leader)));
        let source = &voters[choice % voters.len()];
        let known = base.as_ref().map_or(0, |map| map.version);
        let request = WatchMap { known, wait_ms: POLL_WAIT_MS };
        let reply = tokio::select! {
            biased;
            reply = shared.rpc.call(source, &request, Instant::now() + POLL_TIMEOUT) => reply.ok(),
            // Never twice in a row, since it may be this node's link that is slow.
            () = until_outdated(shared, known), if was_answered => None,
        };
        was_answered = reply.is_some();
        let leader_version = *shared.leader_version.borrow();
        let era = shared.era.followed.get().unwrap_or_default();
        // A seed may lead a forced log of its own.
        let reply = reply.filter(|update| update.as_ref().is_none_or(|update| update.era == era));
        match reply {
            // Starting afresh must not take the map back to a lagging voter's.
            Some(Some(update))
                if base.is_some() || leader_version.is_some_and(|least| update.map.version >= least) =>
            {
                base = apply(base.as_deref(), update).map(Arc::new);
                base_era = era;
                if let Some(map) = base.clone()
                    && let Err(error) = publish(shared, source, map, &mut published).await
                {
                    return error;
                }
            }
            // Across a forced recovery, two maps can have the same version.
            Some(None) if leader_version == Some(known) => {
                let leader = shared.leader.lock().clone();
                if era != base_era || leader.is_some_and(|leader| !shared.saved_voters().contains(&leader)) {
                    base = None;
                }
            }
            // A whole poll after we got this version, the leader has an older one: a forced recovery undid it.
            Some(None) if leader_version.is_some_and(|version| version < known) => base = None,
            _ => {
                // The next in turn may have been retired too.
                let leader =
                    shared.leader.lock().clone().filter(|_| leader_version > Some(known) && known > 0);
                let leaders_place =
                    voters.iter().position(|voter| Some(voter) == leader.as_ref() && voter != source);
                choice = leaders_place.unwrap_or(choice + 1);
                sleep(RETRY_PAUSE).await;
            }
        }
    }
}

async fn until_outdated(shared: &Shared, known: u64) {
    let _ = shared.leader_version.subscribe().wait_for(|version| *version > Some(known)).await;
    sleep(LAG_PATIENCE).await;
}

/// The map after `update`, or `None` if the update was made for another map than `base`.
fn apply(base: Option<&ClusterMap>, update: MapUpdate) -> Option<ClusterMap> {
    let mut map = update.map;
    if !update.whole {
        let unchanged = base?.members.iter().filter(|member| map.member(&member.address).is_none());
        map.members.extend(unchanged.cloned().collect::<Vec<_>>());
        map.members.sort_by(|a, b| a.address.cmp(&b.address));
    }
    (checksum(map.members.iter()) == update.checksum).then_some(map)
}

async fn publish(
    shared: &Shared,
    source: &Address,
    map: Arc<ClusterMap>,
    published: &mut Option<watch::Sender<Arc<ClusterMap>>>,
) -> Result<(), JoinError> {
    if !shared.remnants.fit(map.cluster, shared.me.role) {
        return Err(JoinError::UnknownFolder);
    }
    if !shared.rpc.set_cluster(map.cluster) {
        return Err(JoinError::ForeignFolder(source.clone()));
    }
    if let Some(level) =
        [map.level.spoken, map.level.rules].into_iter().find(|&it| !shared.env.program().speaks(it))
    {
        return Err(levels::refusal(&shared.env, level));
    }
    shared.env.learn_level(map.level.spoken);
    // The folder is tied to the cluster before the node can put any of the cluster's data in it.
    let voters =
        map.members.iter().filter(|member| member.voter).map(|member| member.address.clone()).collect();
    let membership = Membership { cluster: map.cluster, role: shared.me.role, voters };
    shared.forced_voters.lock().clear();
    let previous = shared.membership.lock().replace(membership.clone());
    if previous.as_ref() != Some(&membership)
        && let Err(error) = membership.save(&shared.env).await
    {
        if previous.is_none() {
            return Err(error);
        }
        tracing::warn!(%error, "the new voters could not be saved; a restart will rely on the seeds");
    }

    if let Some(published) = published {
        published.send_replace(map);
    } else if map.member(&shared.me.address).is_some_and(|me| me.role == shared.me.role) {
        tracing::info!(cluster = format_args!("{:032x}", map.cluster), "joined the cluster");
        let receiver = published.insert(watch::Sender::new(map)).subscribe();
        shared.joined.send_replace(Some(Ok(receiver)));
    }
    Ok(())
}
