//! A former voter is forced only while a shard is looking for a leader.
//!
//! A log that was forced while the voters worked out of its sight would be a second one, which [most nodes](super::strangers)
//! shun but a new node might join. Silence can't tell lost voters from a cut, but a shard that keeps calling can.

use std::{collections::BTreeMap, time::Duration};

use tidemark_consensus::Voter;
use tidemark_wire::{
    Refusal,
    map::{Heartbeat, Role},
};
use tokio::{
    sync::broadcast,
    time::{Instant, timeout_at},
};

use crate::MapClient;

/// A shard that starts calls its seeds too, but finds a working leader sooner than this.
const SEEKING_FOR: Duration = Duration::from_secs(3);
/// A shard waits 5 s for its voters, and then calls the log nodes in turn.
const LONGEST_WAIT: Duration = Duration::from_secs(25);
/// So that the refusal arrives in time.
const REPLY_MARGIN: Duration = Duration::from_secs(1);
/// Calls beyond these are missed, and made again.
const QUEUED_CALLS: usize = 64;

/// Passes on the start of each shard that calls.
#[derive(Clone)]
pub(super) struct Seekers(broadcast::Sender<u64>);

impl Seekers {
    pub fn new() -> Self {
        Self(broadcast::Sender::new(QUEUED_CALLS))
    }

    pub fn note(&self, heartbeat: &Heartbeat) {
        if heartbeat.identity.role == Role::Shard {
            let _ = self.0.send(heartbeat.start);
        }
    }

    pub fn guard(&self, voter: &Voter, client: MapClient) {
        let seekers = self.clone();
        voter.force_only_with(move |deadline| {
            let (seekers, is_spare) = (seekers.clone(), client.is_known_spare());
            async move { if is_spare { seekers.wait_for_one(deadline).await } else { Ok(()) } }
        });
    }

    async fn wait_for_one(&self, deadline: Instant) -> Result<(), Refusal> {
        let (mut calls, mut first_calls) = (self.0.subscribe(), BTreeMap::new());
        let give_up = (deadline - REPLY_MARGIN).min(Instant::now() + LONGEST_WAIT);
        while let Ok(call) = timeout_at(give_up, calls.recv()).await {
            if call.is_ok_and(|start| {
                first_calls.entry(start).or_insert_with(Instant::now).elapsed() >= SEEKING_FOR
            }) {
                return Ok(());
            }
        }
        Err(Refusal::Invalid(
            "that node is no longer a voter, and no shard is asking it for a leader, so the voters may be working out of \
             its sight. Nothing was changed. If they are lost, start the shards with that node in --join, and run this again"
                .into(),
        ))
    }
}
