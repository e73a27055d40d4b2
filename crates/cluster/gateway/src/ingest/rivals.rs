//! Finds the rivals of a batch that was held up: puts of one of its revisions, with other content, that may have been sent
//! either before it or after it. No stamp is safe for a batch that has a rival.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_api::{ApiError, ErrorCode};
use tidemark_core::{Commit, DocKey, Index, PutStamp, Revision, record::Put};
use tidemark_wire::shard::{ExportPuts, GetStandings};

use super::queue::SUBMIT_TIMEOUT;
use crate::view::{Failure, Pin, Seen, Views, Wanted};

/// A look-up gives up once the shards have applied nothing for this long.
const LOOK_UP_TIMEOUT: Duration = Duration::from_secs(15);
const GLANCE_TIMEOUT: Duration = Duration::from_millis(500);
/// Shards apply a stream several commits at a time.
const USUAL_LAG_COMMITS: u64 = 10;

fn is_same_content(index: Index, one: &[u8], other: &[u8]) -> bool {
    match index {
        Index::Dense => tidemark_vector::is_same_dense(one, other),
        Index::Keyword | Index::Token => one == other,
    }
}

/// The puts of the held-up batches that this gateway is saving in one index, which the shards don't know of yet. Each has
/// its content, and the number of batches that have it.
#[derive(Default)]
pub struct Claims(Mutex<BTreeMap<(DocKey, Revision), (Bytes, usize)>>);

/// Keeps one batch's puts among the [`Claims`] until it is dropped.
pub struct Claim<'a> {
    claims: &'a Claims,
    revisions: Vec<(DocKey, Revision)>,
}

impl Claims {
    /// Gives nothing if another batch has claimed one of the revisions for other content.
    pub fn claim(&self, index: Index, puts: &[Put]) -> Option<Claim<'_>> {
        let mut claims = self.0.lock();
        let has_rival = |put: &Put| {
            claims
                .get(&(put.key, put.revision))
                .is_some_and(|(content, _)| !is_same_content(index, content, &put.content))
        };
        if puts.iter().any(has_rival) {
            return None;
        }
        for put in puts {
            claims.entry((put.key, put.revision)).or_insert_with(|| (put.content.clone(), 0)).1 += 1;
        }
        Some(Claim { claims: self, revisions: puts.iter().map(|put| (put.key, put.revision)).collect() })
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        let mut claims = self.claims.0.lock();
        for &revision in &self.revisions {
            if let Entry::Occupied(mut claimed) = claims.entry(revision) {
                claimed.get_mut().1 -= 1;
                if claimed.get().1 == 0 {
                    claimed.remove();
                }
            }
        }
    }
}

/// The writes that may be a batch's rivals.
#[derive(Clone, Copy)]
pub enum Suspects {
    /// Before the batch is saved: all that have been saved since the time of its stamp.
    Since(PutStamp),
    /// After it is saved with `stamp` in commit `saved`: those that beat it, unless a stamp above `high` shows that they were
    /// sent later.
    Beating { stamp: PutStamp, saved: Commit, high: PutStamp },
}

impl Suspects {
    fn include_put(self, held: PutStamp, born: Commit) -> bool {
        match self {
            Self::Since(stamp) => born > stamp.commit(),
            // Batches whose stamps have run out of steps can tie in one commit, so the put there may be another's.
            Self::Beating { stamp, saved, high } => {
                (stamp..=high).contains(&held) && (stamp == high || (held, born) != (stamp, saved))
            }
        }
    }

    /// A put that matches a seal leaves only a veil, which hides the lower stamps of its revision.
    fn include_veil(self, veil: PutStamp) -> bool {
        match self {
            Self::Since(stamp) => stamp < veil && veil < PutStamp::MAX,
            Self::Beating { stamp, high, .. } => stamp < veil && veil <= high,
        }
    }
}

/// Whether one of the suspects has other content at one of these revisions, as of every write that has been acknowledged.
pub async fn is_rival_saved(
    views: &Views,
    index: Index,
    puts: &[Put],
    suspects: Suspects,
) -> Result<bool, ApiError> {
    let seen = &views.pass_within(SUBMIT_TIMEOUT).await?;
    let applied = || views.waves.latest().survey.watermark[index];
    loop {
        let before = applied();
        let mut wanted = Wanted::within(LOOK_UP_TIMEOUT);
        wanted.session[index] = seen.newest[index].commit;
        match look_up(views, seen, &wanted, index, puts, suspects).await {
            Err(_) if before < seen.newest[index].commit && before < applied() => {}
            Err(error) if applied() < seen.newest[index].commit => {
                return Err(ApiError::new(ErrorCode::IndexLagging, error.message));
            }
            outcome => return outcome,
        }
    }
}

/// Whether the shards show a rival that was saved since `stamp`. Unlike [`is_rival_saved`], this neither waits out a lag nor
/// fails, so it may miss one.
pub async fn is_rival_in_sight(views: &Views, index: Index, puts: &[Put], stamp: PutStamp) -> bool {
    let Ok(seen) = views.pass_within(GLANCE_TIMEOUT).await else { return false };
    let (newest, applied) = (seen.newest[index].commit, views.waves.latest().survey.watermark[index]);
    let mut wanted = Wanted::within(GLANCE_TIMEOUT);
    if newest.0 <= applied.0 + USUAL_LAG_COMMITS {
        wanted.session[index] = newest;
    }
    look_up(views, &seen, &wanted, index, puts, Suspects::Since(stamp)).await.unwrap_or(false)
}

async fn look_up(
    views: &Views,
    seen: &Seen,
    wanted: &Wanted,
    index: Index,
    puts: &[Put],
    suspects: Suspects,
) -> Result<bool, ApiError> {
    let attempts = views.pinned(wanted, |pin| async move {
        let view = pin.view().await?;
        let standings =
            pin.ask_by_key(puts.iter().map(|put| put.key), |keys| GetStandings { view, keys }).await?;
        let mut put_meanwhile = Vec::new();
        for (put, now) in puts.iter().zip(standings) {
            let mut veils = now
                .veils
                .iter()
                .filter(|veil| index == Index::Keyword && veil.version.revision == put.revision);
            if veils.any(|veil| suspects.include_veil(veil.version.stamp)) {
                return Ok(true);
            }
            let born = seen.terms.numbering.outer(index, now.born[index]);
            if now.held[index] == Some(put.revision) && suspects.include_put(now.stamps[index], born) {
                put_meanwhile.push(put);
            }
        }
        Ok(!with_other_content(&pin, index, put_meanwhile).await?.is_empty())
    });
    attempts.await
}

/// The documents among these puts of which the index holds other content. It must hold a row of each.
pub async fn with_other_content(
    pin: &Pin<'_>,
    index: Index,
    mut puts: Vec<&Put>,
) -> Result<BTreeSet<DocKey>, Failure> {
    let mut found = BTreeSet::new();
    let at = pin.view().await?.at[index];
    let partition = |put: &Put| put.key.partition(pin.partitions());
    puts.sort_unstable_by_key(|put| put.key);
    for mut rest in puts.chunk_by(|one, other| partition(one) == partition(other)) {
        while !rest.is_empty() {
            let keys = rest.iter().map(|put| put.key).collect();
            let held = pin.ask(partition(rest[0]), &ExportPuts { index, at, keys }).await?;
            let pairs = held.iter().zip(rest);
            let others = pairs.filter(|(held, put)| !is_same_content(index, &held.content, &put.content));
            found.extend(others.map(|(_, put)| put.key));
            rest = &rest[held.len()..];
        }
    }
    Ok(found)
}
