//! Asks the shards what an index holds under the revisions of a batch's puts, and what hides their filings.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_api::ApiError;
use tidemark_core::{Commit, DocKey, Index, PutStamp, TextHash, record::Put};
use tidemark_wire::{
    log::Findings,
    shard::{ExportPuts, Standing},
};
use tokio::time::Instant;

use super::stamping::Start;
use crate::{
    services::Services,
    view::{Failure, Pin, Wanted},
};

/// A batch waits this long for shards that neither answer nor apply commits.
const PATIENCE: Duration = Duration::from_secs(2);
/// The same while other batches have just given up, so that an outage slows writers only once.
const SHORT_PATIENCE: Duration = Duration::from_millis(250);
/// For shards that are at work: as long as an index may lag before its puts are throttled.
pub const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// What keeps a put from changing the index.
#[derive(Clone, Copy, PartialEq)]
pub enum Held {
    /// Nothing of its own revision does.
    Nothing,
    Same,
    /// Its vectors but for rounding, as when a writer runs its model again for a retry.
    NearlySame,
    Other,
    /// A row of its revision that another index has deleted. It can't be compared, but still counts in this one's statistics.
    Sealed,
}

/// What one attempt to save a batch must know.
pub struct Question<'a> {
    /// To be compared with what is held. They are of different documents.
    pub puts: Vec<&'a Put>,
    pub is_stamped: bool,
    /// When their writer began, if it has said, and the documents that the leader has seen written since.
    pub start: Option<(Start, &'a BTreeSet<DocKey>)>,
    /// The look is at this commit, or a later one.
    pub least: Commit,
    /// The documents whose standings are wanted.
    pub seals_of: BTreeSet<DocKey>,
}

/// Both maps lack the documents whose shards did not answer.
#[derive(Default)]
pub struct Found {
    pub at: Commit,
    pub held: BTreeMap<DocKey, Held>,
    pub standings: BTreeMap<DocKey, Standing>,
    /// A rival in `held` may have been replaced by an acknowledged put, which the shards have yet to apply.
    pub may_be_outdated: bool,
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

    pub fn note(&self, findings: &Findings) {
        if findings.through > Commit::ZERO {
            *self.forgotten_through.lock() = findings.forgotten_through;
        }
    }
}

/// It asks nothing for an empty question.
pub async fn look_up(services: &Services, index: Index, question: Question<'_>) -> Found {
    let mut found = look_once(services, index, &question).await.unwrap_or_default();
    // A rival may have given way since to an acknowledged correction, of which this put is a copy.
    let has_rival = |put: &&Put| matches!(found.held.get(&put.key), Some(Held::Other | Held::NearlySame));
    let (puts, least) =
        (Vec::from_iter(question.puts.into_iter().filter(has_rival)), services.views.barriers.saved()[index]);
    if !question.is_stamped && found.at < least {
        let (rivalled, again) =
            (puts.len(), Question { puts, is_stamped: false, start: None, least, seals_of: BTreeSet::new() });
        let held = look_once(services, index, &again).await.unwrap_or_default().held;
        found.may_be_outdated = held.len() < rivalled;
        found.held.extend(held);
    }
    found
}

async fn look_once(services: &Services, index: Index, question: &Question<'_>) -> Option<Found> {
    let Question { puts, is_stamped, start, least, seals_of } = question;
    let keys = BTreeSet::from_iter(puts.iter().map(|put| put.key).chain(seals_of.iter().copied()));
    if keys.is_empty() {
        return None;
    }
    let (at, standings) = standings_with_patience(services, index, &keys, *least).await?;
    let answered = Vec::from_iter(puts.iter().filter_map(|put| Some((*put, standings.get(&put.key)?))));
    let lifts = services.lifts_for(index, &answered, |(put, _)| (put.key, put.stamp)).await.ok()?;
    let (mut held, mut to_compare) = (BTreeMap::new(), Vec::new());
    for (put, now) in answered {
        let stamp = if *is_stamped { lifts.stamp(put.key, put.stamp) } else { PutStamp::ZERO };
        if now.held[index] != Some(put.revision) {
            held.insert(put.key, Held::Nothing);
        } else if now.sealed >= put.revision {
            held.insert(put.key, Held::Sealed);
        } else if now.stamps[index] < stamp
            && start.is_none_or(|(start, suspects)| {
                !has_landed_since(start, index, now, suspects.contains(&put.key))
            })
        {
            held.insert(put.key, Held::Nothing);
        } else {
            to_compare.push(put);
        }
    }
    if !to_compare.is_empty() {
        let mut wanted = Wanted::for_write(LONGEST_WAIT);
        wanted.at[index] = Some(at);
        let to_compare = &to_compare;
        let attempt = |pin| async move { compare(services, &pin, index, to_compare.clone()).await };
        held.extend(services.views.pinned(&wanted, attempt).await.unwrap_or_default());
    }
    Some(Found { at, held, standings, may_be_outdated: false })
}

/// Whether the held row may be a correction that a writer which began at `start` has not seen.
fn has_landed_since(start: Start, index: Index, now: &Standing, is_suspect: bool) -> bool {
    let landed = if index == Index::Dense { now.dense_written.0 } else { now.born.0[index] };
    match landed {
        _ if now.stamps[index] <= start.highest_yielding => false,
        // Before level 8, the shards don't say.
        Commit::ZERO => is_suspect || now.stamps[index] >= start.stamp,
        landed => landed > start.commit,
    }
}

type Standings = (Commit, BTreeMap<DocKey, Standing>);

async fn standings_with_patience(
    services: &Services,
    index: Index,
    keys: &BTreeSet<DocKey>,
    least: Commit,
) -> Option<Standings> {
    let (gave_up, began) = (&services.ingest.look_ups[index].gave_up, Instant::now());
    let applied = || services.views.waves.latest().survey.watermark[index];
    let mut is_outage = gave_up.lock().is_some_and(|last| last.elapsed() < LONGEST_WAIT);
    loop {
        let wave = services.views.waves.latest();
        let is_live = |key: &DocKey| wave.survey.is_live(key.partition(wave.survey.partitions()).into());
        let asked = Vec::from_iter(keys.iter().copied().filter(|key| !is_outage || is_live(key)));
        let wanted = Wanted::for_write(if is_outage { SHORT_PATIENCE } else { PATIENCE });
        let found = standings(services, index, &asked, least, wanted).await;
        let is_at_work = wave.survey.watermark[index] < applied() && asked.iter().all(is_live);
        match found {
            Ok(found) if asked.len() == keys.len() => {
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

async fn standings(
    services: &Services,
    index: Index,
    keys: &[DocKey],
    least: Commit,
    mut wanted: Wanted,
) -> Result<Standings, ApiError> {
    wanted.session[index] = least;
    let attempts = services.views.pinned(&wanted, |pin| async move {
        let view = pin.view().await?;
        let standings = pin.standings(view, keys.iter().copied()).await?;
        Ok((view.at[index], keys.iter().copied().zip(standings).collect()))
    });
    attempts.await
}

/// The rows of the first of these documents, which are all held by one partition.
pub async fn export(pin: &Pin<'_>, index: Index, at: Commit, keys: Vec<DocKey>) -> Result<Vec<Put>, Failure> {
    pin.ask_in_turn(keys[0].partition(pin.partitions()), ExportPuts { index, at, keys }, true).await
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
                let rows = export(pin, index, at, keys).await?;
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
    let unnamed =
        |content: &Bytes| if index == Index::Keyword { content.clone() } else { TextHash::split(content).1 };
    let (row, put) = (&unnamed(row), &unnamed(put));
    match index {
        _ if row == put => Held::Same,
        Index::Keyword if digest(row) == digest(put) => Held::Same,
        Index::Dense if tidemark_vector::is_same_dense(row, put) => Held::Same,
        Index::Dense if tidemark_vector::is_close_dense(row, put) => Held::NearlySame,
        Index::Token if tidemark_vector::is_same_tokens(row, put) => Held::Same,
        Index::Token if tidemark_vector::is_close_tokens(row, put) => Held::NearlySame,
        _ => Held::Other,
    }
}

#[test]
fn token_vectors_that_0_5_0_stored_are_the_same_as_a_copy_of_their_put() {
    let put = |peak: f32| tidemark_vector::encode_tokens(&[peak, 0.0], 2).unwrap();
    let stored = Bytes::from([&[2, 0, 1][..], &(0.3_f32 / 127.0).to_le_bytes(), &[127, 0]].concat());
    assert_ne!(stored, put(0.3));
    let found = [0.3, 0.3003, -0.3].map(|peak| likeness(Index::Token, &stored, &put(peak)));
    assert!(found == [Held::Same, Held::NearlySame, Held::Other]);
}
