//! What an operator asks of the map. Any process with an [`Rpc`] can make these calls.

use std::time::Duration;

use tidemark_rpc::{CallError, Rpc};
use tidemark_wire::{
    Address, Call, Refusal,
    map::{Administer, NodeAction, Settings},
};
use tokio::time::Instant;

use crate::leader_finder::LeaderFinder;

/// Long enough for one commit on slow disks.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    /// Asking again won't help.
    #[error("{0}")]
    Invalid(String),
    #[error(
        "the cluster already exists, with {} partitions and {} replicas; init runs only once, and new nodes just join",
        .0.partitions, .0.replicas
    )]
    AlreadyExists(Settings),
    /// The change may or may not have been made. Asking again is safe.
    #[error("the log nodes did not answer; {address}: {cause}")]
    Unavailable { address: Address, cause: CallError },
}

/// Drains, undrains or forgets the node at `address`. It returns once the decision is saved; the map shows
/// how a drain is getting on.
pub async fn administer(
    rpc: &Rpc,
    log_nodes: &[Address],
    address: Address,
    action: NodeAction,
    deadline: Instant,
) -> Result<(), AdminError> {
    ask_leader(rpc, log_nodes, &Administer { address, action }, deadline).await
}

async fn ask_leader<C: Call>(
    rpc: &Rpc,
    log_nodes: &[Address],
    request: &C,
    deadline: Instant,
) -> Result<C::Reply, AdminError> {
    if log_nodes.is_empty() {
        return Err(AdminError::Invalid("name at least one log node".into()));
    }
    let mut finder = LeaderFinder::new(rpc.clone(), log_nodes.to_vec());
    loop {
        let (address, cause) = match finder.attempt(request, ATTEMPT_TIMEOUT).await {
            Ok(reply) => return Ok(reply),
            Err((_, CallError::Refused(Refusal::Invalid(reason)))) => {
                return Err(AdminError::Invalid(reason));
            }
            Err(failure) => failure,
        };
        if finder.rejection_among(log_nodes).is_some() || Instant::now() >= deadline {
            return Err(AdminError::Unavailable { address, cause });
        }
    }
}
