//! Carries openraft's messages over `tidemark-rpc`.

use std::{sync::Weak, time::Duration};

use bytes::Bytes;
use openraft::{
    EmptyNode, RaftNetworkFactory, RaftNetworkV2,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::RPCOption,
    raft::{
        AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse,
        VoteRequest, VoteResponse,
    },
};
use tidemark_wire::Address;
use tokio::time::Instant;

use crate::{
    messages::{Canvass, Message, SnapshotPart},
    raft::{LEASE, Name, Snapshot, Types, Vote},
    replica::Replica,
};

/// For calls that wait for the peer's disk. openraft suggests one heartbeat, which a slow disk never meets.
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);
const SNAPSHOT_PART_TIMEOUT: Duration = Duration::from_secs(10);
const SNAPSHOT_PART_BYTES: usize = 1 << 20;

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

    async fn send_snapshot(
        &self,
        vote: Vote,
        snapshot: Snapshot,
    ) -> Result<SnapshotResponse<Types>, Unreachable<Types>> {
        let Snapshot { meta, snapshot: mut rest } = snapshot;
        let (checksum, mut offset) = (crc32fast::hash(&rest), 0);
        loop {
            let bytes = rest.split_to(rest.len().min(SNAPSHOT_PART_BYTES));
            let (length, last) = (bytes.len() as u64, rest.is_empty());
            let part = SnapshotPart { vote: vote.clone(), meta: meta.clone(), checksum, offset, bytes, last };
            if let Some(response) = self.send(part, SNAPSHOT_PART_TIMEOUT).await? {
                return Ok(response);
            }
            offset += length;
        }
    }
}

type Sent<T> = Result<T, RPCError<Types>>;

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Sent<AppendResult<Types>> {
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
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            response = self.send_snapshot(vote, snapshot) => Ok(response?),
        }
    }
}
