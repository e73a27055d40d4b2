//! Gives the log what only this replica has, before a forced recovery has its files replaced.
//!
//! The partition goes on from a peer, which may lack commits that this replica has and the log has lost. So the replica
//! compares itself with that peer, and writes the difference again. That is safe at any time, and any number of times:
//!
//! - Each delete was once committed, and a delete is for ever.
//! - A put replaces nothing of its own revision or above, since a writer may have corrected it meanwhile.
//! - A put is left out if it has been sealed since, by id or by filter. No new seal is made of it.

use std::{collections::BTreeSet, time::Duration};

use futures::TryFutureExt;
use tidemark_core::{
    Commit, CommitStamp, DocKey, Index, PerIndex, Revision, View,
    limits::{MAX_BATCH_OPS, MAX_REVISION},
    record::{Delete, Put},
};
use tidemark_env::Lane;
use tidemark_log::{LogClient, LogError, Submission};
use tidemark_rpc::{CallError, LinkError};
use tidemark_store::Store;
use tidemark_wire::{
    Refusal,
    seals::PastSeal,
    shard::{
        self as calls, Addressed, ExportPuts, GetStandings, Guarded, Inventory, ReadError, Standing, Stocked,
    },
};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    replica::{Ended, Replica},
    shard::Shard,
};

/// Each page costs a pass over the document table.
const PAGE: u32 = 100_000;
const PUTS_AT_ONCE: usize = 1000;
/// A shard indexes each batch all at once.
const FULL_TEXT_BYTES: usize = 32 << 20;
const CALL_TIME: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// A log may refuse deletes until it is trimmed, which waits for this replica.
const UNSAVED_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Debug, thiserror::Error)]
enum Obstacle {
    #[error("no other replica of the partition is ready")]
    NoPeer,
    #[error("a filing matches a seal rule that awaits `tidemark seals confirm`")]
    RulesInDoubt,
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Call(#[from] CallError),
    #[error(transparent)]
    Log(#[from] LogError),
    #[error(transparent)]
    Read(#[from] ReadError),
}

/// Hands over the deletes that a replica has noted ahead of applying, which closing its store would forget.
pub(super) async fn unsaved_deletes(shard: &Shard, replica: &Replica) -> Result<(), Ended> {
    let handover = Handover::new(shard, replica);
    let send = async {
        for index in Index::ALL {
            let deletes = handover.on_store(move |store| store.unsaved_deletes(index)).await;
            for part in deletes.chunks(MAX_BATCH_OPS) {
                handover.insist(|| handover.send_deletes(index, part.to_vec())).await?;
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

/// Hands over all that a ready peer lacks. It waits for the log to take the writes.
pub(super) async fn all_that_peers_lack(
    shard: &Shard,
    replica: &Replica,
    without_peer: WithoutPeer,
) -> Result<(), Ended> {
    let handover = Handover { without_peer, ..Handover::new(shard, replica) };
    // Every delete goes first, since a put may have to wait for an admin.
    let mut lacked = PerIndex::<Vec<DocKey>>::default();
    for index in Index::ALL {
        lacked[index] = handover.compare(index).await?;
    }
    let mut covered = BTreeSet::new();
    for index in Index::ALL {
        let keys = Vec::from_iter(lacked[index].iter().copied().filter(|key| !covered.contains(key)));
        let mut rest = &keys[..];
        while !rest.is_empty() {
            let part = &rest[..rest.len().min(PUTS_AT_ONCE)];
            let sent = handover.insist(|| handover.send_puts(index, part)).await?;
            covered.extend(sent.covered);
            rest = &rest[rest.partition_point(|key| *key <= sent.through)..];
        }
        if !keys.is_empty() {
            tracing::warn!(%index, puts = keys.len(), "gave the log the puts that only this replica had");
        }
    }
    Ok(())
}

struct Handover<'a> {
    shard: &'a Shard,
    replica: &'a Replica,
    /// The shard's own client may expect a longer log than there now is.
    log: LogClient,
    without_peer: WithoutPeer,
}

/// A document here and on a peer.
struct Pair {
    own: Standing,
    peers: Standing,
}

impl Pair {
    fn peer_lacks_put(&self, index: Index) -> bool {
        let beaten = self.peers.held[index].unwrap_or_default().max(self.peers.sealed).max(self.own.sealed);
        self.own.held[index].is_some_and(|held| held > beaten)
    }

    fn peer_lacks_delete(&self, index: Index, revision: Revision) -> bool {
        self.peers.sealed < revision || self.peers.held[index].is_some_and(|held| held <= revision)
    }
}

struct SentPuts {
    /// The keys up to this one are done with.
    through: DocKey,
    /// Those that a seal by filter covers.
    covered: Vec<DocKey>,
}

impl<'a> Handover<'a> {
    fn new(shard: &'a Shard, replica: &'a Replica) -> Self {
        Self { shard, replica, log: shard.log.afresh(), without_peer: WithoutPeer::Wait }
    }

    /// Sends the deletes that the peer lacks, and returns the keys of the puts that it lacks, in order.
    async fn compare(&self, index: Index) -> Result<Vec<DocKey>, Ended> {
        let (at, mut after, mut lacked) = (self.replica.store.applied()[index], None, Vec::new());
        loop {
            let list =
                move |store: &Store| store.inventory(&Inventory { index, at, after, limit: PAGE }, &|| false);
            let page = self.insist(|| self.on_store(list).err_into()).await?;
            let Some(last) = page.last() else { return Ok(lacked) };
            for part in page.chunks(MAX_BATCH_OPS) {
                lacked.extend(self.insist(|| self.compare_part(index, part)).await?);
            }
            after = Some(last.key);
        }
    }

    async fn compare_part(&self, index: Index, part: &[Stocked]) -> Result<Vec<DocKey>, Obstacle> {
        let pairs = self.pairs(part.iter().map(|stocked| stocked.key).collect()).await?;
        let (mut deletes, mut puts) = (Vec::new(), Vec::new());
        for (stocked, pair) in part.iter().zip(pairs) {
            deletes.extend(stocked.delete().filter(|delete| pair.peer_lacks_delete(index, delete.revision)));
            puts.extend(pair.peer_lacks_put(index).then_some(stocked.key));
        }
        self.send_deletes(index, deletes).await?;
        Ok(puts)
    }

    async fn send_deletes(&self, index: Index, deletes: Vec<Delete>) -> Result<(), Obstacle> {
        if !deletes.is_empty() {
            let submission = Submission { deletes, ..Submission::default() };
            self.log.submit(index, submission, Instant::now() + CALL_TIME).await?;
        }
        Ok(())
    }

    /// Sends as many of the first keys' puts as make a batch. It compares again, since a wait may have let an erasure by.
    async fn send_puts(&self, index: Index, keys: &[DocKey]) -> Result<SentPuts, Obstacle> {
        let request = ExportPuts { index, at: self.replica.store.applied()[index], keys: keys.to_vec() };
        let exported = self.on_store(move |store| store.export_puts(&request, &|| false)).await?;
        let pairs = self.pairs(exported.iter().map(|put| put.key).collect()).await?;
        let (mut submission, mut through) =
            (Submission { is_yielding: true, ..Submission::default() }, keys[0]);
        for (put, pair) in exported.into_iter().zip(pairs) {
            through = put.key;
            if !pair.peer_lacks_put(index) {
                continue;
            }
            if index == Index::Keyword {
                submission.text_bytes += tidemark_keyword::text_bytes(&put.content);
            }
            submission.puts.push(put);
            if submission.text_bytes >= FULL_TEXT_BYTES {
                break;
            }
        }
        let covered = if index == Index::Keyword { self.screen(&mut submission).await? } else { Vec::new() };
        if !submission.puts.is_empty() {
            self.log.submit(index, submission, Instant::now() + CALL_TIME).await?;
        }
        Ok(SentPuts { through, covered })
    }

    /// Takes out the puts that a seal by filter would have found if they had not been lost, and returns their keys.
    async fn screen(&self, submission: &mut Submission) -> Result<Vec<DocKey>, Obstacle> {
        let rules = self.log.seal_rules(Instant::now() + CALL_TIME).await?;
        let is_ruled = Vec::from_iter(submission.puts.iter().map(|put| rules.seals(fields(put))));
        let terms = &self.log.pass_barrier(Instant::now() + CALL_TIME).await?.terms;
        if is_ruled.contains(&true) && terms.rules_in_doubt.is_some() {
            return Err(Obstacle::RulesInDoubt);
        }
        let last = self.replica.store.progress().applied.keyword;
        let later = rules.past_seals.iter().filter(|seal| may_follow(seal, last, terms.commit_offset));
        let was_swept = PastSeal::cover(later, submission.puts.iter().map(|put| (put.revision, fields(put))));
        let mut is_covered = is_ruled.into_iter().zip(was_swept).map(|(ruled, swept)| ruled || swept);
        submission.screened = Some(rules.version);
        Ok(submission.puts.extract_if(.., |_| is_covered.next() == Some(true)).map(|put| put.key).collect())
    }

    /// The peer answers with all that has been acknowledged.
    async fn pairs(&self, keys: Vec<DocKey>) -> Result<Vec<Pair>, Obstacle> {
        let Self { shard, replica, log, .. } = self;
        let mut peers = shard.ready_replicas(replica.partition);
        peers.retain(|peer| *peer != shard.address);
        if peers.is_empty() {
            return Err(Obstacle::NoPeer);
        }
        let (peer, deadline) =
            (&peers[shard.env.random() as usize % peers.len()], Instant::now() + CALL_TIME);
        let newest = log.pass_barrier(deadline).await?.stamps;
        let standings_at = |at| GetStandings { view: View { at, seals: at }, keys: keys.clone() };
        let call = Guarded {
            history: newest.map(|stamp| (stamp.commit, stamp.hash)),
            fence: Commit::ZERO,
            call: standings_at(newest.map(|stamp| stamp.commit)),
        };
        let request = Addressed::<GetStandings>::new(replica.slots, vec![calls::encode(&call)]);
        let malformed = || CallError::from(LinkError::Malformed);
        let (_, reply) =
            shard.rpc.call(peer, &request, deadline).await?.answers.pop().ok_or_else(malformed)?;
        let peers: Vec<Standing> = calls::decode(&reply?).ok_or_else(malformed)?;

        let request = standings_at(replica.store.applied());
        let own = self.on_store(move |store| store.standings(&request)).await?;
        Ok(own.into_iter().zip(peers).map(|(own, peers)| Pair { own, peers }).collect())
    }

    /// Repeats a step until it succeeds, unless the store turns out damaged.
    async fn insist<T, F>(&self, step: impl Fn() -> F) -> Result<T, Ended>
    where
        F: Future<Output = Result<T, Obstacle>>,
    {
        let mut last_reason = String::new();
        loop {
            let obstacle = match step().await {
                Ok(done) => return Ok(done),
                Err(obstacle) => obstacle,
            };
            self.replica.store.ensure_sound()?;
            // A shard that has been moved then claims the partition back.
            let is_moved = self.shard.partition() != Some(self.replica.partition);
            if matches!(obstacle, Obstacle::NoPeer) && (is_moved || self.without_peer == WithoutPeer::Rejoin)
            {
                return Err(Ended::Recovered);
            }
            let reason =
                format!("the shard keeps its files until the log has all that only they hold: {obstacle}");
            if reason != last_reason {
                tracing::warn!("{reason}");
                *self.shard.replica.write() = Err(reason.clone());
                last_reason = reason;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn on_store<T: Send + 'static>(&self, job: impl FnOnce(&Store) -> T + Send + 'static) -> T {
        let store = self.replica.store.clone();
        self.shard.env.run(Lane::Heavy, move || job(&store)).await
    }
}

/// Whether the seal may have swept after `last`, a lost commit. A recovery raises commit numbers above the lost ones, but
/// not commit times, so an earlier time alone clears no seal.
fn may_follow(seal: &PastSeal, last: CommitStamp, commit_offset: u64) -> bool {
    let Some(swept_before) = seal.swept_before else { return false };
    // It stood until a time from before the loss, which both histories share.
    let repeats_lost_lifting = seal.through == Revision(MAX_REVISION) && swept_before < seal.ended;
    let is_numbered_later = seal.reach.includes(Commit(last.commit.0 + commit_offset), last.time);
    swept_before > last.time || (is_numbered_later && !repeats_lost_lifting)
}

fn fields(put: &Put) -> &str {
    tidemark_keyword::fields_of(&put.content).unwrap_or_default()
}
