//! Sends the node's report to the map's leader.

use std::time::Duration;

use tidemark_core::Since;
use tidemark_rpc::{CallError, LinkError};
use tidemark_wire::{
    Refusal,
    map::{Allegiance, Heartbeat},
};
use tokio::time::{Instant, timeout};

use super::{JoinError, Shared};
use crate::{HEARTBEAT_INTERVAL, VOTERS_PATIENCE, leader_finder::LeaderFinder};

/// Short, so that a node gets past a silent leader before the next one takes the node for down.
const CALL_TIMEOUT: Duration = Duration::from_millis(500);

/// How often a node that can't reach a leader says so in its log.
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(10);

/// Returns only if the node is turned away before it has joined.
pub(super) async fn run(shared: &Shared) -> JoinError {
    let mut finder = LeaderFinder::new(shared.rpc.clone(), shared.log_nodes());
    let _ = shared.is_open.subscribe().wait_for(|is_open| *is_open).await;
    let (mut quiet_since, mut last_era) = (Instant::now(), shared.era.followed.get());
    let (mut map_version, mut was_draining) = (0, shared.was_draining);
    // The other log nodes only point to the leader, so it is its refusal that says what the node waits for.
    let mut last_refusal = None;
    loop {
        let era = shared.era.followed.get();
        if std::mem::replace(&mut last_era, era) != era && shared.leader.lock().is_none() {
            finder = LeaderFinder::new(shared.rpc.clone(), shared.log_nodes());
        }
        let (report, vitals) = (shared.report.lock().clone(), *shared.vitals.lock());
        if let Some(Ok(map)) = &*shared.joined.borrow() {
            let map = map.borrow();
            map_version = map.version;
            was_draining = map.member(&shared.me.address).map_or(was_draining, |me| me.draining);
        }
        let earlier_starts = if shared.has_joined() { Vec::new() } else { shared.earlier_starts.clone() };
        let heartbeat = Heartbeat {
            rehearsed: Since(shared.start),
            build: shared.env.program().into(),
            identity: shared.me.clone(),
            start: shared.start,
            map_version,
            was_draining,
            allegiance: Allegiance {
                era,
                voters: shared.saved_voters(),
                commits: shared.witness.commits(),
                earlier_starts: Since(earlier_starts),
            },
            report,
            vitals,
        };
        match finder.attempt(&heartbeat, CALL_TIMEOUT).await {
            Ok(reply) => {
                if !shared.follow_leader(era, reply.era).await {
                    continue;
                }
                (*shared.answered.lock(), quiet_since) = (Instant::now(), Instant::now());
                (*shared.turned_away.lock(), last_refusal) = (None, None);
                *shared.leader.lock() = finder.leader();
                shared.leader_version.send_replace(Some(reply.version));
                shared.trim_point.send_replace(reply.trim_point);
                let _ = timeout(HEARTBEAT_INTERVAL, shared.report_now.notified()).await;
            }
            Err((asked, cause)) => {
                shared.leader_version.send_replace(None);
                let has_lost_voters = shared.answered.lock().elapsed() >= VOTERS_PATIENCE;
                match finder.rejection_among(&shared.seeds).filter(|_| !shared.has_joined()) {
                    Some((seed, LinkError::OtherCluster)) => return JoinError::ForeignFolder(seed),
                    Some((seed, error)) => return JoinError::Rejected(seed, error),
                    None if !has_lost_voters => finder.candidates = shared.log_nodes(),
                    None => finder.candidates = shared.all_log_nodes(),
                }
                if let CallError::Refused(Refusal::Invalid(reason)) = &cause
                    && (!shared.has_joined() || has_lost_voters)
                {
                    *shared.turned_away.lock() = Some((format!("{asked}: {reason}"), Instant::now()));
                }
                let is_refusal =
                    matches!(cause, CallError::Refused(Refusal::NotReady(_) | Refusal::Invalid(_)));
                if is_refusal || last_refusal.is_none() {
                    last_refusal = Some((asked, cause));
                }
                if let Some((asked, cause)) =
                    last_refusal.take_if(|_| quiet_since.elapsed() >= COMPLAINT_INTERVAL)
                {
                    quiet_since = Instant::now();
                    tracing::warn!(%asked, %cause, remedy = shared.remedy(), "waiting for the log nodes");
                }
            }
        }
    }
}
