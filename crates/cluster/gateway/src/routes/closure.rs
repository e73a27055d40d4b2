//! Keeping analysts out of a cluster that may have lost seals, and letting them in again.
//!
//! Only the routes that show content refuse, and new holds.
//! Writes, rules and seals by filter are how the seals come back.

use std::time::Duration;

use futures::future::join_all;
use tidemark_api::{ApiError, Closed, OpenRequest};
use tidemark_core::{Closure, WholeThrough};
use tidemark_wire::{
    Address,
    map::{Member, NodeState, Role},
    recovery::OwesHandover,
};
use tokio::time::{Instant, sleep};

use crate::{
    audit::Audit,
    error::{from_log, unavailable},
    gateway::Gateway,
    ingest::SUBMIT_TIMEOUT,
    services::Services,
    view::{READ_TIMEOUT, Views},
};

/// Enough for the replicas to pass a recovery that has only just been forced.
const HANDOVER_PATIENCE: Duration = Duration::from_secs(15);
const HANDOVER_POLL: Duration = Duration::from_millis(250);

pub(super) fn described(closure: Closure, whole: Option<WholeThrough>) -> Closed {
    let lost = whole.map_or_else(String::new, |whole| {
        format!(". It may lack the seals after {}, and the writes after {}", whole.seals, whole.writes)
    });
    match closure {
        Closure::SealsMayBeLost(since) => Closed {
            since: Some(since),
            message: format!(
                "the cluster is closed, because a forced recovery, a restore or old disks at {since} may have lost seals. Once \
                 they have been made again, an admin runs `tidemark open`{lost}"
            ),
        },
        Closure::Restoring => Closed {
            since: None,
            message: "the cluster is closed until its restore ends. If `tidemark restore` has stopped, run it again"
                .into(),
        },
    }
}

impl Views {
    /// As of the latest barrier.
    pub(super) fn closed(&self) -> Option<Closed> {
        self.barriers.latest_closure().map(|(closure, whole)| described(closure, whole))
    }

    pub(crate) fn check_open(&self) -> Result<(), ApiError> {
        let closed =
            self.barriers.seen().and_then(|seen| Some(described(seen.terms.closure?, seen.whole_by_clock)));
        closed.map_or(Ok(()), |closed| Err(unavailable(closed.message)))
    }
}

impl Gateway {
    pub async fn open(&self, OpenRequest { since }: OpenRequest) -> Result<(), ApiError> {
        let audit = Audit::begin("open the cluster", format!("closed since {since}"));
        let Services { log, views, .. } = self.services()?;
        let open = async {
            let seen = views.pass_within(READ_TIMEOUT).await?;
            match seen.terms.closure {
                None => Ok("it was open"),
                // It is earlier if a first try has reached only some of the indexes.
                Some(Closure::SealsMayBeLost(closed)) if closed <= since => {
                    let down = wait_for_handovers(self.services()?).await?;
                    if self.finish_sweeps().await?.unswept > 0 {
                        return Err(unavailable("seals by filter are still being swept; try again"));
                    }
                    // After a mere restore, no shard knows more than the log.
                    if seen.terms.whole_through.is_some() && !down.is_empty() {
                        return Err(unavailable(format!(
                            "these shards are down, and may hold the last record of lost seals: {}. Start them, or run \
                             `tidemark admin forget` for each whose disk is gone",
                            down.join(", ")
                        )));
                    }
                    log.open(closed, Instant::now() + SUBMIT_TIMEOUT).await.map_err(from_log)?;
                    // So that /readyz on this gateway agrees at once.
                    views.pass_within(READ_TIMEOUT).await?;
                    Ok("opened")
                }
                Some(closure) => Err(ApiError::invalid(described(closure, seen.whole_by_clock).message)),
            }
        };
        audit.around(open, |outcome| (*outcome).into()).await.map(drop)
    }
}

/// Fails unless every running shard says that it has given back what only it holds, which may be deletes and doubts.
/// Returns the shards that were not asked, since they are down.
async fn wait_for_handovers(Services { rpc, map, keeper, .. }: &Services) -> Result<Vec<Address>, ApiError> {
    let began = Instant::now();
    loop {
        let map = map.borrow().clone();
        let waiting = keeper.shards_awaiting_adoption(Instant::now() + READ_TIMEOUT).await;
        if !waiting.is_empty() {
            return Err(unavailable(format!(
                "these shards may hold lost seals, which they can give back only after `tidemark admin adopt`: {}",
                waiting.join(", ")
            )));
        }
        let may_owe = async |shard: &Member| {
            let owes = rpc.call(&shard.address, &OwesHandover, Instant::now() + READ_TIMEOUT).await;
            owes.unwrap_or(true).then(|| shard.address.to_string())
        };
        let (running, down): (Vec<_>, Vec<_>) =
            map.with_role(Role::Shard).partition(|shard| shard.state != NodeState::Down);
        let owing = Vec::from_iter(join_all(running.into_iter().map(may_owe)).await.into_iter().flatten());
        if owing.is_empty() {
            return Ok(down.iter().map(|shard| shard.address.clone()).collect());
        } else if began.elapsed() >= HANDOVER_PATIENCE {
            return Err(unavailable(format!(
                "these shards may hold lost seals that they have yet to give back to the log: {}. Try again once they \
                 are ready; their logs say what they wait for",
                owing.join(", ")
            )));
        }
        sleep(HANDOVER_POLL).await;
    }
}
