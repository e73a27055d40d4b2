//! Sends the node's report to the map's leader.

use std::{collections::BTreeSet, time::Duration};

use tidemark_consensus::find_earlier_log;
use tidemark_rpc::{CallError, LinkError};
use tidemark_wire::{
    Address, Refusal,
    map::{Allegiance, FindEarlierLog, Heartbeat, Role},
};
use tokio::time::{Instant, timeout};

use super::{JoinError, Shared, notes};
use crate::{
    HEARTBEAT_INTERVAL,
    keeper::strangers::{SEARCH_TIME, VOTERS_PATIENCE},
    leader_finder::LeaderFinder,
};

/// Short, so that a node gets past a silent leader before the next one takes the node for down.
const CALL_TIMEOUT: Duration = Duration::from_millis(500);

/// How often a node that can't reach a leader says so in its log.
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(10);

/// Returns only if the node is turned away before it has joined.
pub(super) async fn run(shared: &Shared) -> JoinError {
    let mut finder = LeaderFinder::new(shared.rpc.clone(), shared.log_nodes());
    let (mut answered, mut quiet_since) = (Instant::now(), Instant::now());
    let (mut map_version, mut was_draining) = (0, shared.was_draining);
    loop {
        let (report, vitals) = (shared.report.lock().clone(), *shared.vitals.lock());
        if let Some(Ok(map)) = &*shared.joined.borrow() {
            let map = map.borrow();
            map_version = map.version;
            was_draining = map.member(&shared.me.address).map_or(was_draining, |me| me.draining);
        }
        let heartbeat = Heartbeat {
            identity: shared.me.clone(),
            start: shared.start,
            map_version,
            was_draining,
            allegiance: Allegiance {
                era: shared.era.get(),
                voters: shared.saved_voters(),
                doubted: shared.witness.doubted.borrow().clone(),
                last_served: *shared.last_served.lock(),
                commits: shared.witness.commits(),
            },
            report,
            vitals,
        };
        let outcome = match finder.attempt(&heartbeat, CALL_TIMEOUT).await {
            // A log node saves no era, and must be able to follow the log that it leads. Alone it serves no client.
            Ok(reply) if reply.era > heartbeat.allegiance.era && shared.me.role != Role::Log => {
                check_sole_log(shared, &mut finder, reply.era).await.map(|()| reply)
            }
            outcome => outcome,
        };
        match outcome {
            Ok(reply) => {
                if reply.era != heartbeat.allegiance.era && shared.me.role != Role::Log {
                    notes::save(&shared.env, notes::ERA, reply.era).await;
                }
                (answered, quiet_since) = (Instant::now(), Instant::now());
                *shared.turned_away.lock() = None;
                if finder.leader().is_some_and(|leader| heartbeat.allegiance.doubted.contains(&leader)) {
                    shared.witness.forget();
                }
                shared.era.set(reply.era);
                *shared.last_served.lock() = Some(shared.env.now());
                *shared.leader.lock() = finder.leader();
                shared.leader_version.send_replace(Some(reply.version));
                shared.trim_point.send_replace(reply.trim_point);
                let _ = timeout(HEARTBEAT_INTERVAL, shared.report_now.notified()).await;
            }
            Err((asked, cause)) => {
                shared.leader_version.send_replace(None);
                match finder.rejection_among(&shared.seeds).filter(|_| !shared.has_joined()) {
                    Some((seed, LinkError::OtherCluster)) => return JoinError::ForeignFolder(seed),
                    Some((seed, error)) => return JoinError::Rejected(seed, error),
                    None if answered.elapsed() < VOTERS_PATIENCE => finder.candidates = shared.log_nodes(),
                    None => finder.candidates = shared.all_log_nodes(),
                }
                if let CallError::Refused(Refusal::Invalid(reason)) = &cause
                    && (!shared.has_joined() || answered.elapsed() >= VOTERS_PATIENCE)
                {
                    *shared.turned_away.lock() = Some((format!("{asked}: {reason}"), Instant::now()));
                }
                if quiet_since.elapsed() >= COMPLAINT_INTERVAL {
                    quiet_since = Instant::now();
                    tracing::warn!(%asked, %cause, remedy = shared.remedy(), "waiting for the log nodes");
                }
            }
        }
    }
}

/// A node begins to follow a forced log only if neither it nor that log's leader finds the earlier log still working.
/// Otherwise the recovery may have been forced by mistake, and a write that it acknowledged would be lost with it.
async fn check_sole_log(
    shared: &Shared,
    finder: &mut LeaderFinder,
    era: u64,
) -> Result<(), (Address, CallError)> {
    let leader = finder.leader().expect("it has just answered");
    let nodes = BTreeSet::from_iter(shared.all_log_nodes().into_iter().chain([leader.clone()]));
    let request = FindEarlierLog { nodes: nodes.clone(), era };
    let (by_leader, by_node) = tokio::join!(
        finder.attempt(&request, SEARCH_TIME + CALL_TIMEOUT),
        find_earlier_log(&shared.rpc, nodes, era, Instant::now() + SEARCH_TIME)
    );
    let Some(voters) = by_node.or(by_leader?) else { return Ok(()) };
    finder.pass_over();
    let reason = format!(
        "a recovery was forced there, but the earlier log still works, with the voters {}. Stop the nodes of the log that \
         is not wanted, and empty their folders",
        Vec::from_iter(voters).join(", ")
    );
    Err((leader, Refusal::Invalid(reason).into()))
}
