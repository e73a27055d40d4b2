//! Gives the log what only this replica has, before a forced recovery has its files replaced.
//!
//! The partition goes on from a peer, which may lack commits that this replica has and the log has lost. So the replica
//! compares itself with that peer, and a [`Courier`] writes the difference again. What a full log refuses waits in
//! [`parcels`].

use std::time::Duration;

use tidemark_core::{
    DocKey, FilingFact, Index, Level, PerIndex, PutVersion, View, limits::MAX_BATCH_OPS, record::Delete,
};
use tidemark_env::{Lane, state_file::StateFileError};
use tidemark_store::Store;
use tidemark_wire::shard::{ExportPasts, ExportPuts, GetStandings, Inventory, ReadError, Standing, Stocked};
use tokio::time::{sleep, timeout};

use super::{
    courier::{Courier, Obstacle, is_needed},
    parcels::{self, Contents, Parcel},
};
use crate::{
    replica::{Ended, Replica},
    shard::Shard,
};

/// Each page costs a pass over the document table.
const PAGE: u32 = 100_000;
const PUTS_AT_ONCE: usize = 1000;
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// Each attempt of a kept copy is logged.
const KEPT_RETRY_PAUSE: Duration = Duration::from_secs(5);
/// A log may refuse deletes until it is trimmed, which waits for this replica.
const UNSAVED_PATIENCE: Duration = Duration::from_secs(30);

/// Hands over the seals and doubts that a replica has noted ahead of applying, which closing its store would forget.
pub(super) async fn unsaved_seals(shard: &Shard, replica: &Replica) -> Result<(), Ended> {
    let handover = Handover::new(shard, replica, WithoutPeer::Wait);
    let send = async {
        for index in Index::ALL {
            let deletes = handover.on_store(move |store| store.unsaved_deletes(index)).await;
            for part in deletes.chunks(MAX_BATCH_OPS) {
                while let Err(obstacle) = handover.courier.send_deletes(index, part).await {
                    handover.wait_out(obstacle).await?;
                }
            }
        }
        for part in handover.on_store(Store::unsaved_doubts).await.chunks(MAX_BATCH_OPS) {
            let parcel = handover.parcel(Index::Keyword, Contents::Facts(part.into()));
            while let Err(obstacle) = handover.courier.deliver(&parcel).await {
                handover.wait_out(obstacle).await?;
            }
        }
        Ok(())
    };
    timeout(UNSAVED_PATIENCE, send).await.unwrap_or(Ok(()))
}

/// What a handover does while no peer is ready.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum WithoutPeer {
    Wait,
    /// It waits there with an open store, which another recovery can see and choose.
    Rejoin,
}

/// Hands over all that a ready peer lacks, to the log or else to parcels.
pub(super) async fn all_that_peers_lack(
    shard: &Shard,
    replica: &Replica,
    without_peer: WithoutPeer,
) -> Result<(), Ended> {
    compare_and_send(Handover::new(shard, replica, without_peer)).await
}

/// Trimming does not wait for a kept copy, so that one can wait for room in the log, and needs no parcels.
pub(super) async fn of_kept_copy(shard: &Shard, copy: &Replica) -> Result<(), Ended> {
    compare_and_send(Handover { is_kept: true, ..Handover::new(shard, copy, WithoutPeer::Wait) }).await
}

async fn compare_and_send(mut handover: Handover<'_>) -> Result<(), Ended> {
    // Every seal and doubt goes first, so that no put is shown without them.
    let mut lacked = PerIndex::<Vec<DocKey>>::default();
    for index in Index::ALL {
        lacked[index] = handover.compare(index).await?;
    }
    for index in Index::ALL {
        let mut rest = &lacked[index][..];
        while !rest.is_empty() {
            let part = &rest[..rest.len().min(PUTS_AT_ONCE)];
            let (count, puts) = handover.insist(|| handover.export(index, part)).await?;
            rest = &rest[count..];
            handover.send(index, puts).await?;
        }
    }
    Ok(())
}

/// True too if the disk does not say.
pub(crate) async fn has_parcels(shard: &Shard) -> bool {
    !shard.on_disk(parcels::names).await.is_ok_and(|names| names.is_empty())
}

/// Returns once the log has taken all the parcels on the disk. `following` is the shard's replica, if that has caught up.
pub(super) async fn saved_parcels(shard: &Shard, following: Option<&Replica>) {
    let (courier, mut delivered) = (Courier::new(shard, following), 0);
    while let Err(obstacle) = deliver_parcels(shard, &courier, &mut delivered).await {
        explain(shard, &obstacle);
        sleep(RETRY_PAUSE).await;
    }
}

/// Goes on after the first `delivered`.
async fn deliver_parcels(
    shard: &Shard,
    courier: &Courier<'_>,
    delivered: &mut usize,
) -> Result<(), Obstacle> {
    let names = shard.on_disk(parcels::names).await.map_err(StateFileError::from)?;
    for name in names.into_iter().skip(*delivered) {
        if let Some(parcel) = shard.on_disk(move |disk| Parcel::load(disk, &name)).await? {
            courier.deliver(&parcel).await?;
        }
        *delivered += 1;
    }
    Ok(shard.on_disk(parcels::remove_all).await.map_err(StateFileError::from)?)
}

fn explain(shard: &Shard, obstacle: &Obstacle) {
    let reason = format!("the shard keeps its files until the log has all that only they hold: {obstacle}");
    // A last replica serves meanwhile.
    if let Err(shown) = &mut *shard.replica.write()
        && *shown != reason
    {
        tracing::warn!("{reason}");
        *shown = reason;
    }
}

/// What a peer lacks of some filings in one index.
#[derive(Default)]
struct Lacked {
    deletes: Vec<Delete>,
    facts: Vec<FilingFact>,
    puts: Vec<DocKey>,
}

struct Handover<'a> {
    shard: &'a Shard,
    replica: &'a Replica,
    courier: Courier<'a>,
    without_peer: WithoutPeer,
    is_kept: bool,
    /// Once one parcel waits on the disk, all the later ones do, so that they keep their order.
    is_log_full: bool,
}

impl<'a> Handover<'a> {
    fn new(shard: &'a Shard, replica: &'a Replica, without_peer: WithoutPeer) -> Self {
        let courier = Courier::new(shard, None);
        Self { shard, replica, courier, without_peer, is_kept: false, is_log_full: false }
    }

    /// Sends the seals and doubts that the peer lacks, and returns the keys of the puts that it lacks, in order.
    async fn compare(&mut self, index: Index) -> Result<Vec<DocKey>, Ended> {
        let (at, mut after, mut lacked) = (self.replica.store.applied()[index], None, Vec::new());
        loop {
            let list =
                move |store: &Store| store.inventory(&Inventory { index, at, after, limit: PAGE }, &|| false);
            let page = self.insist(|| async { Ok(self.on_store(list).await?) }).await?;
            let Some(last) = page.last() else { return Ok(lacked) };
            for part in page.chunks(MAX_BATCH_OPS) {
                let Lacked { deletes, facts, puts } = self.insist(|| self.compare_part(index, part)).await?;
                lacked.extend(puts);
                if !deletes.is_empty() {
                    self.send(index, Contents::Deletes(deletes)).await?;
                }
                if !facts.is_empty() {
                    self.send(index, Contents::Facts(facts)).await?;
                }
            }
            after = Some(last.key);
        }
    }

    async fn compare_part(&self, index: Index, part: &[Stocked]) -> Result<Lacked, Obstacle> {
        let keys = Vec::from_iter(part.iter().map(|stocked| stocked.key));
        let at_peer = self.courier.look_up(keys.clone()).await?;
        let mut lacked = Lacked::default();
        for ((stocked, own), peers) in part.iter().zip(self.standings(keys).await?).zip(&at_peer) {
            let is_lacked = |delete: &Delete| peers.deleted[index] < delete.revision;
            lacked.deletes.extend(stocked.delete().filter(is_lacked));
            let doubts = stocked.doubts.iter().filter(|it| !peers.doubts.contains(it));
            let settled = stocked.settled.iter().filter(|it| !peers.settled.contains(it));
            lacked
                .facts
                .extend(doubts.cloned().map(FilingFact::from).chain(settled.copied().map(FilingFact::from)));
            if let Some(held) = own.held[index].filter(|held| index == Index::Keyword || *held > own.sealed) {
                let version = PutVersion { revision: held, stamp: own.stamps[index] };
                if is_needed(index, version, peers) {
                    lacked.puts.push(stocked.key);
                }
            }
        }
        Ok(lacked)
    }

    /// The puts of the first keys, and how many they are: one at least.
    async fn export(&self, index: Index, keys: &[DocKey]) -> Result<(usize, Contents), Obstacle> {
        let (at, has_pasts) = (self.replica.store.applied(), self.shard.env.level() >= Level::L8);
        let request = ExportPuts { index, at: at[index], keys: keys.to_vec() };
        let export = move |store: &Store| {
            let puts = store.export_puts(&request, &|| false)?;
            let keys = request.keys[..puts.len()].to_vec();
            let arrivals = store.first_arrivals(index, &keys)?;
            if !has_pasts {
                return Ok((puts.len(), Contents::DatedPuts(puts, arrivals)));
            }
            let pasts = store.export_pasts(&ExportPasts { index, at, keys }, &|| false)?;
            Ok((puts.len(), Contents::PutsWithPasts(puts, arrivals, pasts)))
        };
        self.on_store(export).await
    }

    async fn standings(&self, keys: Vec<DocKey>) -> Result<Vec<Standing>, ReadError> {
        let at = self.replica.store.applied();
        self.on_store(move |store| store.standings(&GetStandings { view: View { at, seals: at }, keys }))
            .await
    }

    fn parcel(&self, index: Index, contents: Contents) -> Parcel {
        let replica = self.replica;
        let last_keyword_commit =
            replica.in_log_numbers(Index::Keyword, replica.store.progress().applied.keyword);
        let last_commit = replica.in_log_numbers(index, replica.store.sealed_stamp(index)).commit;
        Parcel { partition: replica.partition, index, last_keyword_commit, contents, last_commit }
    }

    async fn send(&mut self, index: Index, contents: Contents) -> Result<(), Ended> {
        let parcel = self.parcel(index, contents);
        loop {
            let sent = if self.is_log_full {
                let parcel = parcel.clone();
                self.shard
                    .on_disk(move |disk| parcel.save(disk))
                    .await
                    .map_err(|it| Obstacle::Disk(it.into()))
            } else {
                self.courier.deliver(&parcel).await
            };
            match sent {
                Ok(()) => return Ok(()),
                Err(obstacle) if obstacle.is_full_log() && !self.is_kept => self.is_log_full = true,
                Err(obstacle) => self.wait_out(obstacle).await?,
            }
        }
    }

    async fn insist<T, F>(&self, step: impl Fn() -> F) -> Result<T, Ended>
    where
        F: Future<Output = Result<T, Obstacle>>,
    {
        loop {
            match step().await {
                Ok(done) => return Ok(done),
                Err(obstacle) => self.wait_out(obstacle).await?,
            }
        }
    }

    /// Pauses before the next attempt, unless the store turns out damaged or the replica must rejoin.
    async fn wait_out(&self, obstacle: Obstacle) -> Result<(), Ended> {
        self.replica.store.ensure_sound()?;
        if self.is_kept {
            tracing::warn!(%obstacle, "a kept copy stays until the log has all that only it holds");
            sleep(KEPT_RETRY_PAUSE).await;
            return Ok(());
        }
        // A shard that has been moved then claims the partition back.
        let is_moved = self.shard.partition() != Some(self.replica.partition);
        if matches!(obstacle, Obstacle::NoPeer) && (is_moved || self.without_peer == WithoutPeer::Rejoin) {
            return Err(Ended::Recovered);
        }
        explain(self.shard, &obstacle);
        sleep(RETRY_PAUSE).await;
        Ok(())
    }

    async fn on_store<T: Send + 'static>(&self, job: impl FnOnce(&Store) -> T + Send + 'static) -> T {
        let store = self.replica.store.clone();
        self.shard.env.run(Lane::Heavy, move || job(&store)).await
    }
}
