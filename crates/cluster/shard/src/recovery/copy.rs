//! Copies a store from the partition's ready replicas, each index from one of them.
//!
//! The log waits for a copy while it has room, but a large one can outlast that, so it runs in passes. Each fetches only the
//! files that have been written since the last, until little is left to replay. The manifests come last, and only if
//! the parts [fit](Assembly::fits). If they keep failing to, one lender sends the rest. A lender that fails costs only its own parts.

use std::{cmp::Reverse, collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, future::join_all, stream};
use parking_lot::Mutex;
use tidemark_core::{Index, Level, Partition, PerIndex, Since, SlotRange};
use tidemark_env::Lane;
use tidemark_rpc::CallError;
use tidemark_store::{Assembly, Manifests, Part, Store, StoreError};
use tidemark_wire::{
    Address, Refusal,
    map::NodeState,
    replica::{CutLentFile, LendFiles, LentFile, ReadLentFile, ReturnFiles},
};
use tokio::time::{Instant, sleep};

use super::refill::positions;
use crate::{follow::tree, peers::loans::IDLE_LIMIT, shard::Shard};

/// The kernel gives a file huge pages only if it is written in whole ones.
pub(super) const CHUNK_BYTES: u32 = 2 << 20;
const CHUNKS_IN_FLIGHT: usize = 3;
/// After a file has come at this rate, the link is no thin one, and more chunks keep it full while the peer or the disk pauses.
const FAST_BYTES_PER_SECOND: f64 = 40e6;
const FAST_CHUNKS_IN_FLIGHT: usize = 12;
pub(super) const CALL_PATIENCE: Duration = Duration::from_secs(15);
/// A merge of the largest file takes under a minute, but this one gives way to searches.
const CUT_PATIENCE: Duration = Duration::from_secs(900);
/// The longest that a loan is kept for one write to this shard's own disk. The last of a file syncs all of it.
const WRITE_PATIENCE: Duration = Duration::from_secs(120);
const SHORT_PASS: Duration = Duration::from_secs(8);
/// After this many the copy is opened as it is. If the log has moved on by then, it starts again.
const MAX_PASSES: usize = 12;
/// Parts that don't fit mostly do after their lenders' next checkpoints. They are waited for as long as the first pass took, up to this.
const FITTING_PATIENCE: Duration = Duration::from_secs(20);
const FITTING_PAUSE: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub(super) enum CopyError {
    #[error(transparent)]
    Call(#[from] CallError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Disk(#[from] std::io::Error),
}

/// Returns one of the peers that the store came from. `peers` are its [lenders](Shard::lenders), and there must be one.
pub(super) async fn from_peers(
    shard: &Shard,
    partition: Partition,
    slots: SlotRange,
    peers: Vec<Address>,
) -> Result<Address, CopyError> {
    let mut copy = Copy { shard, slots, lenders: choose_lenders(shard, partition, peers), has_begun: false };
    let outcome = copy.run().await;
    join_all(copy.lenders.iter().map(|lender| lender.give_back(shard))).await;
    outcome
}

/// As many as leave the other shards that are filling as many, and at most one for each index.
fn choose_lenders(shard: &Shard, partition: Partition, mut peers: Vec<Address>) -> Vec<Lender> {
    let map = shard.map();
    let others =
        map.holders(partition).filter(|it| it.state == NodeState::CatchingUp && it.address != shard.address);
    // A split's children borrow from all their parent's replicas at once, and a level 7 lender would keep the whole pace.
    let is_shared = map.partitionings().filling().is_none() && shard.env.level() >= Level::L8;
    let most = if is_shared { peers.len() / (1 + others.count()) } else { 1 };
    let mut lenders = Vec::new();
    while !peers.is_empty() && lenders.len() < most.clamp(1, Index::ALL.len()) {
        let peer = peers.swap_remove(shard.env.random() as usize % peers.len());
        let is_parent = map.member(&peer).is_some_and(|it| it.partition != Some(partition));
        lenders.push(Lender::new(peer, is_parent, shard.env.random_id()));
        if is_parent {
            break;
        }
    }
    lenders
}

struct Copy<'a> {
    shard: &'a Shard,
    slots: SlotRange,
    lenders: Vec<Lender>,
    /// The old store has been removed.
    has_begun: bool,
}

struct Lender {
    peer: Address,
    is_parent: bool,
    loan: u128,
    /// What it sends.
    parts: Vec<Part>,
    /// All that it has lent for this pass, and the manifests of those once the pass has ended.
    files: Vec<LentFile>,
    manifests: Arc<Manifests>,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    /// Those of its files that are on the disk.
    have: Vec<LentFile>,
    /// The last file that was asked for. The lender has let go of those before.
    reached: Option<String>,
    is_sending: bool,
    is_fast: bool,
    writing_since: Option<Instant>,
}

impl Copy<'_> {
    async fn run(&mut self) -> Result<Address, CopyError> {
        let shard = self.shard;
        let (mut first_took, mut last_took, mut misfit_since) = (None, None, None);
        let kept_after = || positions(shard, |log| log.kept.after);
        for pass in 1.. {
            let started = Instant::now();
            self.borrow().await?;
            let kept_before = kept_after().await;
            let is_whole = self.fetch().await?;
            let took = started.elapsed();
            let patience = FITTING_PATIENCE.min(*first_took.get_or_insert(took));
            let log_waited = kept_before.is_some() && kept_after().await == kept_before;
            // In a crowd the peer relays the rest, and keeps less than the log: go on while passes get shorter.
            let gains = last_took.replace(took).is_none_or(|last| took < last / 2);
            let is_crowded =
                shard.partition().is_some_and(|partition| tree::is_crowded(&shard.map(), partition));
            let is_recent = took < SHORT_PASS || (log_waited && !(is_crowded && gains));
            if !is_whole || !(is_recent || pass >= MAX_PASSES) {
                continue;
            }
            if self.assembly(self.lender_of(Part::Tombstones)).fits()? {
                break;
            }
            let is_overdue = misfit_since.get_or_insert_with(Instant::now).elapsed() > patience;
            self.mend_misfit(is_overdue).await?;
            sleep(FITTING_PAUSE.min(patience)).await;
        }
        let (assembly, disk) = (self.assembly(self.lender_of(Part::Tombstones)), shard.env.disk());
        shard.env.run(Lane::Io(Index::Keyword), move || assembly.finish(&disk)).await?;
        Ok(self.lenders[0].peer.clone())
    }

    fn lender_of(&self, part: Part) -> usize {
        self.lenders.iter().position(|it| it.parts.contains(&part)).expect("every part has been dealt")
    }

    /// The parts as they are dealt, but with this lender's tombstones.
    fn assembly(&self, tombstones: usize) -> Assembly {
        let manifests = |lender: usize| self.lenders[lender].manifests.clone();
        Assembly {
            indexes: PerIndex::from_fn(|index| manifests(self.lender_of(Part::Index(index)))),
            tombstones: manifests(tombstones),
        }
    }

    /// Takes the tombstones from a lender whose own fit, which is mostly the last to have cooled some. Once that `is_overdue`, it
    /// keeps only the lender that has sent most.
    async fn mend_misfit(&mut self, is_overdue: bool) -> Result<(), CopyError> {
        if is_overdue {
            tracing::info!("the peers' files do not fit together, so one sends them all");
            self.lenders.sort_by_key(|it| Reverse(it.bytes_of(&it.parts)));
            for lender in self.lenders.split_off(1) {
                self.leave(lender).await?;
            }
        } else if let Some(better) =
            (0..self.lenders.len()).find(|&it| self.assembly(it).fits().is_ok_and(|fits| fits))
        {
            self.lenders.iter_mut().for_each(|it| it.parts.retain(|part| *part != Part::Tombstones));
            self.remove_stale_files().await?;
            self.lenders[better].parts.push(Part::Tombstones);
        }
        Ok(())
    }

    /// Gets each lender's latest checkpoint, and deals out the parts that have no lender.
    async fn borrow(&mut self) -> Result<(), CopyError> {
        let shard = self.shard;
        let ask = async |lender: &Lender| {
            let request = LendFiles { loan: lender.loan, slots: self.slots };
            Ok(shard.rpc.call(&lender.peer, &request, Instant::now() + CALL_PATIENCE).await?)
        };
        let listings = join_all(self.lenders.iter().map(ask)).await;
        self.keep_those_that_gave(listings, |lender, files| lender.files = files).await?;
        if !std::mem::replace(&mut self.has_begun, true) {
            shard.on_disk(Store::wipe).await?;
        }
        let is_dealt = |part: &Part| self.lenders.iter().any(|it| it.parts.contains(part));
        let mut parts = Vec::from_iter(Part::all().filter(|part| !is_dealt(part)));
        parts.sort_by_key(|part| Reverse(self.lenders[0].bytes_of(&[*part])));
        for part in parts {
            let lender = self.lenders.iter_mut().min_by_key(|it| it.bytes_of(&it.parts)).expect("one gave");
            lender.parts.push(part);
            tracing::info!(peer = %lender.peer, ?part, bytes = lender.bytes_of(&[part]), "copying from a peer");
        }
        self.remove_stale_files().await
    }

    async fn remove_stale_files(&self) -> Result<(), CopyError> {
        for lender in &self.lenders {
            let is_stale = |file: &mut LentFile| !lender.files.contains(file) || !is_in(file, &lender.parts);
            let stale = Vec::from_iter(lender.progress.lock().have.extract_if(.., is_stale));
            for LentFile { name, .. } in stale {
                self.shard.on_disk(move |disk| disk.remove(&name)).await?;
            }
        }
        Ok(())
    }

    /// Makes one pass. Returns whether all the lenders saw it through.
    async fn fetch(&mut self) -> Result<bool, CopyError> {
        let all = join_all(self.lenders.iter().map(async |lender| {
            lender.progress.lock().is_sending = true;
            let outcome = self.fetch_from(lender).await;
            lender.progress.lock().is_sending = false;
            outcome
        }));
        let outcomes = tokio::select! {
            biased;
            outcomes = all => outcomes,
            _ = join_all(self.lenders.iter().map(|lender| self.keep_loan(lender))) => unreachable!("one lends"),
        };
        let is_whole = outcomes.iter().all(Result::is_ok);
        self.keep_those_that_gave(outcomes, |lender, manifests| lender.manifests = manifests.into()).await?;
        Ok(is_whole)
    }

    /// Leaves the lenders whose calls failed. Fails if all did, or if this shard's disk has.
    async fn keep_those_that_gave<T>(
        &mut self,
        outcomes: Vec<Result<T, CopyError>>,
        take: impl Fn(&mut Lender, T),
    ) -> Result<(), CopyError> {
        let mut failures = Vec::new();
        for (mut lender, outcome) in std::mem::take(&mut self.lenders).into_iter().zip(outcomes) {
            match outcome {
                Ok(given) => {
                    take(&mut lender, given);
                    self.lenders.push(lender);
                }
                Err(error) => failures.push((lender, error)),
            }
        }
        let is_own =
            |error: &CopyError| matches!(error, CopyError::Disk(_) | CopyError::Store(StoreError::Io { .. }));
        let is_fatal = self.lenders.is_empty() || failures.iter().any(|(_, error)| is_own(error));
        let mut errors = Vec::new();
        for (lender, error) in failures {
            // One that has too many loans has made none.
            if !matches!(error, CopyError::Call(CallError::Refused(Refusal::Overloaded))) {
                tracing::info!(peer = %lender.peer, %error, "a peer has stopped lending");
                lender.give_back(self.shard).await;
            }
            errors.push(error);
            if !is_fatal {
                self.remove_parts(&lender).await?;
            }
        }
        errors.into_iter().max_by_key(is_own).filter(|_| is_fatal).map_or(Ok(()), Err)
    }

    async fn leave(&self, lender: Lender) -> Result<(), CopyError> {
        lender.give_back(self.shard).await;
        self.remove_parts(&lender).await
    }

    async fn remove_parts(&self, lender: &Lender) -> Result<(), CopyError> {
        for folder in lender.parts.iter().map(|part| part.folder()) {
            self.shard.on_disk(move |disk| disk.remove(&folder)).await?;
        }
        Ok(())
    }

    /// Installs the files of the lender's parts that the disk lacks, and returns all its manifests.
    async fn fetch_from(&self, lender: &Lender) -> Result<Manifests, CopyError> {
        let mut manifests = BTreeMap::new();
        for file in &lender.files {
            let is_wanted = lender.parts.contains(&Part::of(&file.name)?);
            if Manifests::is_one(&file.name) {
                let chunks: Vec<_> =
                    self.read(lender, file).await?.map_ok(|it| it.bytes).try_collect().await?;
                manifests.insert(file.name.clone(), chunks.concat().into());
            } else if is_wanted && !lender.progress.lock().have.contains(file) {
                self.install(lender, file).await?;
            }
        }
        Ok(Manifests(manifests))
    }

    async fn install(&self, lender: &Lender, file: &LentFile) -> Result<(), CopyError> {
        let began = Instant::now();
        let mut chunks = std::pin::pin!(self.read(lender, file).await?);
        while let Some(Chunk { offset, bytes, is_last }) = chunks.try_next().await? {
            let name = file.name.clone();
            lender.progress.lock().writing_since = Some(Instant::now());
            let written =
                self.shard.on_disk(move |disk| Store::install(disk, &name, offset, &bytes, is_last)).await;
            lender.progress.lock().writing_since = None;
            written?;
        }
        let progress = &mut *lender.progress.lock();
        progress.have.push(file.clone());
        if file.bytes > u64::from(CHUNK_BYTES) * CHUNKS_IN_FLIGHT as u64 {
            progress.is_fast = file.bytes as f64 > FAST_BYTES_PER_SECOND * began.elapsed().as_secs_f64();
        }
        Ok(())
    }

    async fn read<'b>(
        &'b self,
        lender: &'b Lender,
        file: &'b LentFile,
    ) -> Result<impl Stream<Item = Result<Chunk, CallError>> + 'b, CallError> {
        lender.progress.lock().reached = Some(file.name.clone());
        let size = if lender.is_parent { lender.cut(self.shard, file).await? } else { file.bytes };
        let read = move |offset| async move {
            let sending = self.lenders.iter().filter(|it| it.progress.lock().is_sending).count();
            let request = ReadLentFile {
                loan: lender.loan,
                name: file.name.clone(),
                offset,
                length: CHUNK_BYTES,
                other_lenders: Since(sending.saturating_sub(1) as u8),
            };
            let bytes =
                self.shard.rpc.transfer(&lender.peer, &request, Instant::now() + CALL_PATIENCE).await?;
            Ok(Chunk { offset, bytes, is_last: offset + u64::from(CHUNK_BYTES) >= size })
        };
        let in_flight = if lender.progress.lock().is_fast { FAST_CHUNKS_IN_FLIGHT } else { CHUNKS_IN_FLIGHT };
        Ok(stream::iter((0..size.max(1)).step_by(CHUNK_BYTES as usize)).map(read).buffered(in_flight))
    }

    /// On a thin link, the chunks that have been asked for can take longer than the peer keeps an unused loan, and so can another
    /// lender's. A loan holds up the peer's merges and erasures, so it is left to end while this shard's own disk is stuck.
    async fn keep_loan(&self, lender: &Lender) -> Infallible {
        let is_stuck = |since: Instant| self.shard.health.is_failing() || since.elapsed() >= WRITE_PATIENCE;
        loop {
            sleep(IDLE_LIMIT / 4).await;
            let reached = lender.progress.lock().reached.clone();
            if let Some(name) = reached
                && !self.lenders.iter().any(|it| it.progress.lock().writing_since.is_some_and(is_stuck))
            {
                let nothing = ReadLentFile { loan: lender.loan, name, ..ReadLentFile::default() };
                let _ = self.shard.rpc.call(&lender.peer, &nothing, Instant::now() + IDLE_LIMIT / 4).await;
            }
        }
    }
}

struct Chunk {
    offset: u64,
    bytes: Bytes,
    is_last: bool,
}

fn is_in(file: &LentFile, parts: &[Part]) -> bool {
    Part::of(&file.name).is_ok_and(|part| parts.contains(&part))
}

impl Lender {
    fn new(peer: Address, is_parent: bool, loan: u128) -> Self {
        let (parts, files, manifests, progress) = Default::default();
        Self { peer, is_parent, loan, parts, files, manifests, progress }
    }

    fn bytes_of(&self, parts: &[Part]) -> u64 {
        self.files.iter().filter(|file| is_in(file, parts)).map(|file| file.bytes).sum()
    }

    /// Returns the size of the child's part of the file. It gives up early on a parent that is down.
    async fn cut(&self, shard: &Shard, file: &LentFile) -> Result<u64, CallError> {
        let request = CutLentFile { loan: self.loan, name: file.name.clone() };
        let mut maps = shard.map.clone();
        let is_down =
            maps.wait_for(|map| map.member(&self.peer).is_none_or(|it| it.state == NodeState::Down));
        tokio::select! {
            biased;
            bytes = shard.rpc.call(&self.peer, &request, Instant::now() + CUT_PATIENCE) => bytes,
            _ = is_down => Err(CallError::Timeout),
        }
    }

    async fn give_back(&self, shard: &Shard) {
        let deadline = Instant::now() + CALL_PATIENCE / 10;
        let _ = shard.rpc.call(&self.peer, &ReturnFiles { loan: self.loan }, deadline).await;
    }
}
