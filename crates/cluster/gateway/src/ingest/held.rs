//! Asks the shards what an index holds under the revisions of a batch's puts.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_api::ApiError;
use tidemark_core::{Commit, DocKey, Index, PutStamp, PutVersion, Veil, record::Put};
use tidemark_wire::shard::{ExportPuts, Standing};
use tokio::time::Instant;

use crate::{
    services::Services,
    view::{Failure, Pin, Wanted},
};

/// A batch waits this long for shards that neither answer nor apply commits.
const PATIENCE: Duration = Duration::from_secs(2);
/// The same while other batches have just given up, so that an outage slows writers only once.
const SHORT_PATIENCE: Duration = Duration::from_millis(250);
/// For shards that are at work: as long as an index may lag before its puts are throttled.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// What keeps a put from changing the index.
#[derive(Clone, Copy, PartialEq)]
pub enum Held {
    /// Nothing of its own revision does.
    Nothing,
    Same,
    /// Its vectors but for rounding, as when a writer runs its model again for a retry.
    NearlySame,
    Other,
    /// A veil stands for a later put of its revision, which need not be stored.
    Veil,
    /// A row of its revision that another index has deleted. It can't be compared, but still counts in this one's statistics.
    Sealed,
}

pub struct Found {
    pub at: Commit,
    /// It lacks the documents whose shards did not answer.
    pub held: BTreeMap<DocKey, Held>,
}

/// What one index's earlier batches have learnt. It only spares the next ones a wasted attempt.
#[derive(Default)]
pub struct LookUps {
    forgotten_through: Mutex<Commit>,
    gave_up: Mutex<Option<Instant>>,
}

impl LookUps {
    /// The leader last said that it knows nothing of the commits up to this one.
    pub fn forgotten_through(&self) -> Commit {
        *self.forgotten_through.lock()
    }

    pub fn note_forgotten(&self, through: Commit) {
        *self.forgotten_through.lock() = through;
    }
}

/// Looks at the commit `least`, or a later one. The puts are of different documents.
pub async fn look_up(
    services: &Services,
    index: Index,
    puts: Vec<&Put>,
    is_stamped: bool,
    least: Commit,
) -> Option<Found> {
    let (at, standings) = standings_with_patience(services, index, &puts, least).await?;
    let lifts = services.lifts_for(index, &standings, |(put, _)| (put.key, put.stamp)).await.ok()?;
    let (mut held, mut to_compare, mut behind_veils) = (BTreeMap::new(), Vec::new(), Vec::new());
    for (put, now) in standings {
        let stamp = if is_stamped { lifts.stamp(put.key, put.stamp) } else { PutStamp::ZERO };
        let is_behind_veil = |stamp| {
            let hides = |veil: &Veil| {
                (PutVersion { stamp, ..put.version() }) < veil.covers_below()
                    && veil.version < PutVersion::whole(put.revision)
            };
            index == Index::Keyword && now.veils.iter().any(hides)
        };
        if now.sealed >= put.revision && now.held[index] == Some(put.revision) {
            held.insert(put.key, Held::Sealed);
        } else if now.sealed >= put.revision || now.held[index] > Some(put.revision) {
            held.insert(put.key, Held::Nothing);
        } else if now.held[index] == Some(put.revision) && now.stamps[index] >= stamp {
            to_compare.push(put);
            behind_veils.extend(is_behind_veil(now.stamps[index]).then_some((put.key, Held::Same)));
            behind_veils.extend((is_stamped && is_behind_veil(stamp)).then_some((put.key, Held::Other)));
        } else {
            held.insert(put.key, if is_behind_veil(stamp) { Held::Veil } else { Held::Nothing });
        }
    }
    if !to_compare.is_empty() {
        let mut wanted = Wanted::for_write(LONGEST_WAIT);
        wanted.at[index] = Some(at);
        let to_compare = &to_compare;
        let attempt = |pin| async move { compare(services, &pin, index, to_compare.clone()).await };
        held.extend(services.views.pinned(&wanted, attempt).await.unwrap_or_default());
    }
    // A copy of the held row has lost too, if a later put has left only its veil.
    for (key, likeness) in behind_veils {
        if let Some(found) = held.get_mut(&key).filter(|found| **found == likeness) {
            *found = Held::Veil;
        }
    }
    Some(Found { at, held })
}

type Standings<'a> = (Commit, Vec<(&'a Put, Standing)>);

async fn standings_with_patience<'a>(
    services: &Services,
    index: Index,
    puts: &[&'a Put],
    least: Commit,
) -> Option<Standings<'a>> {
    let (gave_up, began) = (&services.ingest.look_ups[index].gave_up, Instant::now());
    let applied = || services.views.waves.latest().survey.watermark[index];
    let mut is_outage = gave_up.lock().is_some_and(|last| last.elapsed() < LONGEST_WAIT);
    loop {
        let wave = services.views.waves.latest();
        let is_live = |put: &&Put| wave.survey.is_live(put.key.partition(wave.survey.partitions()).into());
        let asked = Vec::from_iter(puts.iter().copied().filter(|put| !is_outage || is_live(put)));
        let wanted = Wanted::for_write(if is_outage { SHORT_PATIENCE } else { PATIENCE });
        let found = standings(services, index, &asked, least, wanted).await;
        let is_at_work = wave.survey.watermark[index] < applied() && asked.iter().all(is_live);
        match found {
            Ok(found) if asked.len() == puts.len() => {
                gave_up.lock().take_if(|_| wave.survey.complete);
                return Some(found);
            }
            Err(_) if is_at_work && began.elapsed() < LONGEST_WAIT => {}
            Err(_) if !is_outage => is_outage = true,
            found => {
                *gave_up.lock() = Some(Instant::now());
                return found.ok();
            }
        }
    }
}

async fn standings<'a>(
    services: &Services,
    index: Index,
    puts: &[&'a Put],
    least: Commit,
    mut wanted: Wanted,
) -> Result<Standings<'a>, ApiError> {
    wanted.session[index] = least;
    let attempts = services.views.pinned(&wanted, |pin| async move {
        let view = pin.view().await?;
        let standings = pin.standings(view, puts.iter().map(|put| put.key)).await?;
        Ok((view.at[index], puts.iter().copied().zip(standings).collect()))
    });
    attempts.await
}

/// Compares each put with its document's row, which the index must hold.
pub async fn compare(
    services: &Services,
    pin: &Pin<'_>,
    index: Index,
    mut puts: Vec<&Put>,
) -> Result<BTreeMap<DocKey, Held>, Failure> {
    let at = pin.view().await?.at[index];
    let partition = |put: &Put| put.key.partition(pin.partitions());
    puts.sort_unstable_by_key(|put| put.key);
    let mut calls = Vec::new();
    for mut rest in puts.chunk_by(|one, other| partition(one) == partition(other)) {
        calls.push(async move {
            let mut found = Vec::new();
            while !rest.is_empty() {
                let keys = rest.iter().map(|put| put.key).collect();
                let rows = pin.ask_in_turn(partition(rest[0]), ExportPuts { index, at, keys }, true).await?;
                let pairs =
                    Vec::from_iter(rows.into_iter().zip(rest).map(|(row, put)| (row, put.content.clone())));
                rest = &rest[pairs.len()..];
                let are_equal = pairs.iter().all(|(row, own)| row.content == own);
                let work = move || {
                    Vec::from_iter(
                        pairs.iter().map(|(row, own)| (row.key, likeness(index, &row.content, own))),
                    )
                };
                found.extend(match are_equal {
                    true => work(),
                    false => services.ingest.env.run(services.ingest.lane_for_puts(index), work).await,
                });
            }
            Ok::<_, Failure>(found)
        });
    }
    Ok(futures::future::try_join_all(calls).await?.into_iter().flatten().collect())
}

fn likeness(index: Index, row: &Bytes, put: &Bytes) -> Held {
    let digest = |content| tidemark_keyword::digest_of(content).ok();
    match index {
        _ if row == put => Held::Same,
        Index::Keyword if digest(row) == digest(put) => Held::Same,
        Index::Dense if tidemark_vector::is_same_dense(row, put) => Held::Same,
        Index::Dense if tidemark_vector::is_close_dense(row, put) => Held::NearlySame,
        Index::Token if tidemark_vector::is_close_tokens(row, put) => Held::NearlySame,
        _ => Held::Other,
    }
}
