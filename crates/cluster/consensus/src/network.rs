//! Carries openraft's messages over `tidemark-rpc`.

use std::{sync::Weak, time::Duration};

use bytes::Bytes;
use openraft::{
    EmptyNode, EntryPayload, RaftNetworkFactory, RaftNetworkV2,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::RPCOption,
    raft::{
        AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse,
        VoteRequest, VoteResponse,
    },
};
use tidemark_wire::Address;
use tokio::time::{Instant, sleep};

use crate::{
    messages::{AppendPart, Canvass, Message, SnapshotPart},
    parts::{Leaving, Pace, Part},
    raft::{Encoded, Entry, LEASE, Name, Snapshot, Types, Vote},
    replica::Replica,
};

/// For calls that wait for the peer's disk. openraft suggests one heartbeat, which a slow disk never meets.
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);
const SNAPSHOT_PART_TIMEOUT: Duration = Duration::from_secs(10);

/// A link of 1 Mbit/s carries this in about a heartbeat.
const UNPACED_BYTES: usize = 16 << 10;

/// A refill sends about this much in one message, which is what a change of leader can waste.
const REFILL_BYTES: usize = 128 << 10;

/// Weak, since the replica owns the Raft that owns this.
pub(crate) struct Network(pub Weak<Replica>);

impl RaftNetworkFactory<Types> for Network {
    type Network = Peer;

    async fn new_client(&mut self, target: Name, _: &EmptyNode) -> Peer {
        Peer { replica: self.0.clone(), address: target.0 }
    }
}

pub(crate) struct Peer {
    replica: Weak<Replica>,
    address: Address,
}

impl Peer {
    async fn send<M: Message>(&self, message: M, timeout: Duration) -> Result<M::Reply, Unreachable<Types>> {
        let replica =
            self.replica.upgrade().ok_or_else(|| Unreachable::from_string("this node has stopped"))?;
        replica
            .send(&self.address, message, Instant::now() + timeout)
            .await
            .map_err(|error| Unreachable::new(&error))
    }

    /// Sends the messages that `wrap` makes of the parts of `whole`, and returns the response to the last.
    async fn send_in_parts<R, M: Message<Reply = Option<R>>>(
        &self,
        whole: Bytes,
        timeout: Duration,
        wrap: impl Fn(Part) -> M,
    ) -> Result<R, Unreachable<Types>> {
        let mut leaving = Leaving::new(whole);
        let mut pace = Pace::new(self.replica.upgrade().and_then(|it| it.round_trip_to(&self.address)));
        loop {
            let sent = Instant::now();
            if let Some(response) = self.send(wrap(leaving.next_part(&pace)), timeout).await? {
                return Ok(response);
            }
            sleep(pace.note(sent.elapsed())).await;
        }
    }
}

fn command_bytes(entry: &Entry) -> usize {
    match &entry.payload {
        EntryPayload::Normal(command) => command.0.len(),
        _ => 0,
    }
}

/// Whether the entries are long, and begin with one that a majority has committed without the peer.
fn is_refill(request: &AppendEntriesRequest<Types>) -> bool {
    request.entries.first().is_some_and(|first| Some(&first.log_id) <= request.leader_commit.as_ref())
        && request.entries.iter().map(command_bytes).sum::<usize>() > UNPACED_BYTES
}

type Sent<T> = Result<T, RPCError<Types>>;

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        mut request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Sent<AppendResult<Types>> {
        if is_refill(&request) {
            // The reply says how far the peer has come, and Raft sends the rest next.
            let mut bytes = 0;
            request.entries.retain(|entry| {
                let has_room = bytes < REFILL_BYTES;
                bytes += command_bytes(entry);
                has_room
            });
            return Ok(self
                .send_in_parts(Encoded::of(&request).0, WRITE_TIMEOUT, AppendPart)
                .await?
                .map_err(Into::into));
        }
        let timeout = if request.entries.is_empty() { LEASE } else { WRITE_TIMEOUT };
        Ok(self.send(request, timeout).await?.map_err(Into::into))
    }

    async fn vote(&mut self, request: VoteRequest<Types>, _: RPCOption) -> Sent<VoteResponse<Types>> {
        Ok(self.send(Canvass { request, trial: false }, WRITE_TIMEOUT).await?)
    }

    async fn pre_vote(&mut self, request: VoteRequest<Types>, _: RPCOption) -> Sent<VoteResponse<Types>> {
        Ok(self.send(Canvass { request, trial: true }, LEASE).await?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Sent<TransferLeaderResponse<Types>> {
        Ok(self.send(request, WRITE_TIMEOUT).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let Snapshot { meta, snapshot } = snapshot;
        let wrap = |part| SnapshotPart { vote: vote.clone(), meta: meta.clone(), part };
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            response = self.send_in_parts(snapshot, SNAPSHOT_PART_TIMEOUT, wrap) => Ok(response?),
        }
    }
}
