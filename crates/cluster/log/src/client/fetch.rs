//! Fetching batches: one call for each node, and other nodes for whatever that leaves missing.

use std::{borrow::Borrow, collections::BTreeMap};

use bytes::Bytes;
use futures::{StreamExt, future::OptionFuture, stream::FuturesUnordered};
use tidemark_core::{
    Commit, Index, SLOTS, SlotRange,
    record::{BatchId, BatchRef, Changes, Record},
};
use tidemark_wire::{
    Address, Link, Refusal,
    batch::{BatchError, Slice},
    log::FetchBatches,
};
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    LogClient,
    peers::{RETRY_PAUSE, patience},
};
use crate::{placement, store::REPLY_BYTES};

/// Keeps a request to 64 KiB.
pub(super) const MAX_CALL_BATCHES: usize = 4096;

/// The wait for a batch doubles with each node that is asked, up to about two thirds of a second.
const MOST_DOUBLINGS: usize = 3;

/// Checks a slice and makes it into what the caller wants.
type Reader<T> = fn(&Slice, BatchId, SlotRange) -> Result<T, BatchError>;

/// The search for one batch.
struct Wanted<'a, T> {
    batch: &'a BatchRef,
    /// The commit that names it, if archives are to be searched too.
    commit: Option<Commit>,
    found: Option<T>,
    asked: Vec<Address>,
    /// The node that was last asked, unless it has answered or is overdue, and when it will be overdue.
    awaited: Option<(Address, Instant)>,
}

impl<'a, T> Wanted<'a, T> {
    fn new(batch: &'a BatchRef, commit: Option<Commit>) -> Self {
        Self { batch, commit, found: None, asked: Vec::new(), awaited: None }
    }

    /// Holders come first. Any other node may have a repaired copy.
    fn next_source<'n>(&self, nodes: &'n [Address]) -> Option<&'n Address> {
        let untried = nodes.iter().filter(|node| !self.asked.contains(node));
        untried.min_by_key(|node| !self.batch.holders.contains(node))
    }
}

impl LogClient {
    /// What each record's batches hold for `slots`. `Expired` means that they have been trimmed, and
    /// that no log node has archived them.
    ///
    /// The deadline bounds the wait for the next batch, and moves on whenever one has arrived.
    pub async fn changes(
        &self,
        index: Index,
        records: &[impl Borrow<Record>],
        slots: SlotRange,
        mut deadline: Instant,
    ) -> Result<Vec<Changes>, Refusal> {
        let records: Vec<&Record> = records.iter().map(Borrow::borrow).collect();
        let batches = || records.iter().flat_map(|&record| record.batches.iter().map(move |it| (record, it)));
        let mut wanted =
            Vec::from_iter(batches().map(|(record, batch)| Wanted::new(batch, Some(record.stamp.commit))));
        loop {
            deadline = self.search(index, &mut wanted, slots, Slice::decode, deadline).await;
            let Some(((record, _), _)) = batches().zip(&wanted).find(|(_, batch)| batch.found.is_none())
            else {
                break;
            };
            let (commit, before) = (record.stamp.commit, Commit(record.stamp.commit.0 - 1));
            let mut failure =
                Refusal::NotReady(format!("no log node supplied a batch of {index} commit {commit}"));
            if let Err(expired @ Refusal::Expired { .. }) = self.records(index, before, deadline).await {
                if self.archived(index, before, record.previous_hash, deadline).await?.is_none() {
                    return Err(expired);
                }
                // Nothing repairs an archived batch, so it is given up at the deadline.
                failure = expired;
            }
            if Instant::now() + RETRY_PAUSE >= deadline {
                return Err(failure);
            }
            sleep(RETRY_PAUSE).await;
            wanted.iter_mut().for_each(|batch| batch.asked.clear());
        }

        let mut parts = wanted.into_iter().filter_map(|batch| batch.found);
        let merge = |record: &&Record| {
            let mut changes = Changes::default();
            for part in parts.by_ref().take(record.batches.len()) {
                changes.append(part.in_commit(record.stamp.commit));
            }
            changes
        };
        Ok(records.iter().map(merge).collect())
    }

    /// Those of the batches that any log node can supply, whole.
    pub(crate) async fn whole_batches(
        &self,
        index: Index,
        batches: &[BatchRef],
        deadline: Instant,
    ) -> Vec<Bytes> {
        let join: Reader<Bytes> = |slice, id, slots| {
            slice.verify(id, slots).map(|()| [&slice.head[..], &slice.runs[..]].concat().into())
        };
        let mut wanted: Vec<_> = batches.iter().map(|batch| Wanted::new(batch, None)).collect();
        self.search(index, &mut wanted, SlotRange::ALL, join, deadline).await;
        wanted.into_iter().filter_map(|batch| batch.found).collect()
    }

    /// Goes on until each batch is found or every node has failed to supply it. Returns the new deadline.
    async fn search<T: Send + 'static>(
        &self,
        index: Index,
        wanted: &mut [Wanted<'_, T>],
        slots: SlotRange,
        read: Reader<T>,
        mut deadline: Instant,
    ) -> Instant {
        let allowed = deadline.saturating_duration_since(Instant::now());
        let suspects = &self.indexes[index].slow_for_batches;
        let (mut calls, mut probe, mut is_link_free) = (FuturesUnordered::new(), None, false);
        while wanted.iter().any(|batch| batch.found.is_none()) {
            let now = Instant::now();
            let mut owing =
                wanted.iter().filter(|batch| batch.found.is_none()).flat_map(|batch| &batch.asked);
            let is_overdue = |batch: &Wanted<T>| batch.awaited.as_ref().is_some_and(|it| it.1 <= now);
            let is_late = wanted.iter().any(is_overdue);
            let is_arriving = is_late && owing.any(|node| self.rpc.is_receiving(node, Link::Batches(index)));
            let may_ask_another = std::mem::take(&mut is_link_free);
            if !is_late || is_arriving || may_ask_another {
                probe = None;
            } else if probe.is_none() {
                probe = Some(Box::pin(self.round_trip(index, slots, deadline)));
            }
            for batch in wanted.iter_mut().filter(|batch| is_overdue(batch)) {
                let (node, overdue) = batch.awaited.as_mut().expect("it is overdue");
                // If the slow link is the node's, the next fetch avoids it. If it is ours, a second copy would only compete.
                suspects.add(node);
                if is_arriving {
                    *overdue = now + patience(0);
                } else if may_ask_another {
                    batch.awaited = None;
                }
            }
            for (node, places) in assign(wanted, &suspects.order(&self.map(), &self.salt), slots) {
                let batches = places.iter().map(|&place| wanted[place].batch.id).collect();
                let (first, last) = (wanted[places[0]].commit, wanted[places[places.len() - 1]].commit);
                let commits = first.zip(last).map(|(first, last)| first..=last);
                let request = FetchBatches { index, batches, slots, commits };
                calls.push(async move { (self.fetch(&node, request, read, deadline).await, node, places) });
            }
            let overdue = wanted.iter().filter_map(|batch| Some(batch.awaited.as_ref()?.1)).min();
            let next_look = if probe.is_some() { Some(now + patience(0)) } else { overdue };
            let (reply, node, places) = tokio::select! {
                biased;
                finished = calls.next() => match finished {
                    Some(finished) => finished,
                    None => break,
                },
                Some(()) = OptionFuture::from(probe.as_mut()) => {
                    is_link_free = true;
                    continue;
                }
                () = sleep_until(next_look.unwrap_or(deadline)), if next_look.is_some() => continue,
            };
            let answered = reply.as_ref().map_or(places.len(), |parts| parts.len().max(1));
            let mut parts = reply.inspect_err(|_| suspects.add(&node)).unwrap_or_default().into_iter();
            for (number, place) in places.into_iter().enumerate() {
                let batch = &mut wanted[place];
                batch.awaited.take_if(|(awaited, _)| *awaited == node);
                if let Some(found) = parts.next().flatten() {
                    (batch.found, batch.awaited) = (Some(found), None);
                    deadline = Instant::now() + allowed;
                } else if number >= answered {
                    batch.asked.retain(|asked| *asked != node);
                }
            }
        }
        deadline
    }

    /// Ends once any log node has answered a call for no batches, or none will. If this node's own link is what holds up
    /// an earlier reply, that reply's first bytes come before this one. Asking for a second copy could not be taken back.
    async fn round_trip(&self, index: Index, slots: SlotRange, deadline: Instant) {
        let (map, request) = (self.map(), FetchBatches { index, batches: Vec::new(), slots, commits: None });
        let calls = placement::log_nodes(&map).map(|node| self.transfer(&node.address, &request, deadline));
        let mut replies = FuturesUnordered::from_iter(calls);
        while replies.next().await.is_some_and(|reply| reply.is_err()) {}
    }

    pub(super) async fn fetch<T: Send + 'static>(
        &self,
        node: &Address,
        request: FetchBatches,
        read: Reader<T>,
        deadline: Instant,
    ) -> Result<Vec<Option<T>>, Refusal> {
        let slices = self.transfer(node, &request, deadline).await?;
        let (FetchBatches { index, batches, slots, .. }, node) = (request, node.clone());
        let bytes = slices.iter().flatten().map(Slice::bytes).sum();
        let check = move |(slice, id): (Option<Slice>, BatchId)| {
            let read = read(&slice?, id, slots);
            read.inspect_err(|error| tracing::warn!(%node, %error, "a log node sent a bad batch")).ok()
        };
        Ok(self.compute(index, bytes, move || slices.into_iter().zip(batches).map(check).collect()).await)
    }
}

/// Gives each batch that nobody is fetching to its next source, and returns each node's share.
fn assign<T>(wanted: &mut [Wanted<T>], nodes: &[Address], slots: SlotRange) -> BTreeMap<Address, Vec<usize>> {
    let mut shares: BTreeMap<Address, Vec<usize>> = BTreeMap::new();
    for (place, batch) in wanted.iter().enumerate() {
        if batch.found.is_none()
            && batch.awaited.is_none()
            && let Some(node) = batch.next_source(nodes)
        {
            shares.entry(node.clone()).or_default().push(place);
        }
    }
    for (node, places) in &mut shares {
        places.truncate(MAX_CALL_BATCHES);
        // Slots are evenly filled on the whole, but one large document can make up most of its batch.
        let sizes = || places.iter().map(|&place| wanted[place].batch.bytes as usize);
        let even_share = sizes().sum::<usize>() * usize::from(slots.end - slots.start) / usize::from(SLOTS);
        let (now, patience) =
            (Instant::now(), patience(sizes().fold(even_share.min(REPLY_BYTES), usize::max)));
        for &place in places.iter() {
            // If several nodes are late, this one's own link is the likelier cause.
            let overdue = now + patience * (1 << wanted[place].asked.len().min(MOST_DOUBLINGS));
            wanted[place].asked.push(node.clone());
            wanted[place].awaited = Some((node.clone(), overdue));
        }
    }
    shares
}
