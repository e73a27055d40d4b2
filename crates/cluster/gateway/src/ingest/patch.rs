//! Turns patches into whole puts, so that the log, the shards and backups see ordinary corrections.
//!
//! The rows are read at the newest commit, and the leader turns the batch away if any of their revisions has other content since.
//! So a patch overwrites nothing that it has not read.
//!
//! The put takes the patch's stamp, which must be above the row's. A row with as high a stamp may be the work of a later patch of
//! the same field, and nothing records which fields that changed. Such a patch is refused, unless it would change nothing, as a
//! retry would not.
//!
//! Its writer may send it again with a new stamp, and name the first. The new stamp is needed to put it in order with the others.
//!
//! No attempt replaces a field that has [changed](super::earlier_fields) since the first stamp's commit, even if it was set back.

use std::sync::Arc;

use futures::future::try_join_all;
use parking_lot::Mutex;
use tidemark_api::{ApiError, ErrorCode};
use tidemark_core::{Commit, DocKey, Index, PutStamp, limits::MAX_BATCH_BYTES, record::Put};
use tidemark_keyword::{fields_of, text_bytes, with_fields};
use tidemark_wire::{
    log::{PutCheck, PutMark},
    shard::Standing,
};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::{
    SUBMIT_TIMEOUT,
    earlier_fields::Earlier,
    edits::{Patch, Patches, changes_again},
    held::{LONGEST_WAIT, export},
};
use crate::{
    error::{overloaded, unavailable},
    services::Services,
    view::{Failure, Pin, Wanted},
};

/// Bounds the rows that a gateway holds for patches, whose requests are far smaller. Four of the largest batches fit.
pub struct PatchRoom(Semaphore);

impl Default for PatchRoom {
    fn default() -> Self {
        Self(Semaphore::new(4 * MAX_BATCH_BYTES))
    }
}

/// The puts that a batch's patches come to at one commit.
#[derive(Default)]
pub struct Patched<'a> {
    pub puts: Vec<Put>,
    pub standings: Vec<(DocKey, Standing)>,
    /// The ids whose patches are left out, since they might replace what has come since their first stamp.
    pub overtaken: Vec<String>,
    at: Commit,
    _room: Vec<SemaphorePermit<'a>>,
}

impl Patched<'_> {
    /// What the leader must check. It is as for unstamped puts, which may replace nothing that they have not seen.
    pub fn check(&self) -> Option<PutCheck> {
        let puts = Vec::from_iter(self.puts.iter().map(PutMark::of));
        (!puts.is_empty()).then_some(PutCheck { known_through: self.at, is_stamped: false, puts })
    }
}

pub async fn resolve<'a>(
    services: &'a Services,
    patches: &Arc<Patches>,
    stamp: PutStamp,
) -> Result<Patched<'a>, ApiError> {
    if patches.all.is_empty() {
        return Ok(Patched::default());
    }
    let Services { views, ingest, .. } = services;
    // At an earlier commit, a revision might be shown that an acknowledged put has replaced.
    let newest = views.pass_within(SUBMIT_TIMEOUT).await?.commits().keyword;
    let mut wanted = Wanted::for_write(LONGEST_WAIT);
    wanted.session.keyword = newest;
    let held = views
        .pinned(&wanted, |pin| async move { read(&pin, &patches.all, &ingest.patch_room).await })
        .await?;
    let are_later = is_later(services, stamp, &held.standings).await?;
    refuse_if_too_old(services, patches, &held.puts, &are_later, stamp).await?;
    let first = patches.first_stamp.map(|first| views.numbering().counted_back(Index::Keyword, first));
    let first = first.unwrap_or(stamp.commit());
    let mut is_restamped = is_later(services, PutStamp::at(first), &held.standings).await?;
    is_restamped.iter_mut().for_each(|it| *it = !*it);
    let search =
        ingest.recent_searches.since(services, first, held.at, &held.standings, &is_restamped).await?;
    let (rows, patches) = (held.puts, patches.clone());
    let work = move || {
        let (mut puts, mut overtaken) = (Vec::new(), Vec::new());
        for ((patch, row), is_later) in patches.all.iter().zip(rows).zip(are_later) {
            match patched(patch, row, stamp, is_later, search.earlier.get(&patch.key))? {
                Outcome::Put(put) => puts.push(put),
                Outcome::Overtaken if patches.first_stamp.is_some() => overtaken.push(patch.id.clone()),
                Outcome::Overtaken => return Err(needs_stamp(patch)),
                Outcome::Needless => {}
            }
        }
        Ok::<_, ApiError>((puts, overtaken))
    };
    let (puts, overtaken) = ingest.env.run(ingest.lane_for_puts(Index::Keyword), work).await?;
    Ok(Patched { puts, overtaken, ..held })
}

/// Spares a batch that needs a new stamp in any case the search for earlier fields.
async fn refuse_if_too_old(
    services: &Services,
    patches: &Arc<Patches>,
    rows: &[Put],
    are_later: &[bool],
    stamp: PutStamp,
) -> Result<(), ApiError> {
    if !are_later.contains(&false) {
        return Ok(());
    }
    let (ingest, patches) = (&services.ingest, patches.clone());
    let newer = Vec::from_iter((0..rows.len()).filter(|&at| !are_later[at]).map(|at| (at, rows[at].clone())));
    let work = move || {
        newer
            .into_iter()
            .try_for_each(|(at, row)| patched(&patches.all[at], row, stamp, false, None).map(drop))
    };
    ingest.env.run(ingest.lane_for_puts(Index::Keyword), work).await
}

/// For each row, whether this stamp is above its own.
async fn is_later(
    services: &Services,
    stamp: PutStamp,
    rows: &[(DocKey, Standing)],
) -> Result<Vec<bool>, ApiError> {
    let keys = Vec::from_iter(rows.iter().map(|(key, _)| (*key, stamp)));
    let lifts = services.lifts_for(Index::Keyword, &keys, |it| *it).await?;
    Ok(rows.iter().map(|(key, now)| now.stamps.keyword < lifts.stamp(*key, stamp)).collect())
}

/// The rows as they are, in the order of the patches.
async fn read<'a>(pin: &Pin<'_>, patches: &[Patch], room: &'a PatchRoom) -> Result<Patched<'a>, Failure> {
    let view = pin.view().await?;
    let mut keys = Vec::from_iter(patches.iter().map(|patch| patch.key));
    let standings =
        Vec::from_iter(keys.iter().copied().zip(pin.standings(view, keys.iter().copied()).await?));
    for (patch, (_, now)) in patches.iter().zip(&standings) {
        let is_hidden = now.sealed >= patch.revision || now.doubt_over(patch.revision).is_some();
        if is_hidden || now.held.keyword != Some(patch.revision) {
            return Err(revision_differs(patch).into());
        }
    }

    let taken = &Mutex::new((0, Vec::new()));
    let partition = |key: &DocKey| key.partition(pin.partitions());
    keys.sort_unstable();
    let calls = keys.chunk_by(|one, other| partition(one) == partition(other)).map(|keys| async move {
        let mut rows = Vec::new();
        while rows.len() < keys.len() {
            let more = export(pin, Index::Keyword, view.at.keyword, keys[rows.len()..].to_vec()).await?;
            let (all_text, permits) = &mut *taken.lock();
            *all_text += more.iter().map(|row| text_bytes(&row.content)).sum::<usize>();
            if *all_text > MAX_BATCH_BYTES {
                return Err(Failure::from(ApiError::too_large(format!(
                    "the filings that this batch patches hold over {MAX_BATCH_BYTES} bytes. Nothing was saved; send it in parts"
                ))));
            }
            let permit = room.0.try_acquire_many(more.iter().map(|row| row.content.len() as u32).sum());
            permits.push(permit.map_err(|_| overloaded("too many large filings are being patched; nothing was saved"))?);
            rows.extend(more);
        }
        Ok(rows)
    });
    let rows = try_join_all(calls).await?.concat();
    let row = |patch: &Patch| rows[keys.partition_point(|key| *key < patch.key)].clone();
    let _room = std::mem::take(&mut taken.lock().1);
    Ok(Patched {
        puts: patches.iter().map(row).collect(),
        standings,
        overtaken: Vec::new(),
        at: view.at.keyword,
        _room,
    })
}

enum Outcome {
    Put(Put),
    Needless,
    Overtaken,
}

/// A later patch is put even if it changes nothing, since its stamp must stop an earlier one that is still on its way.
fn patched(
    patch: &Patch,
    row: Put,
    stamp: PutStamp,
    is_later: bool,
    earlier: Option<&Earlier>,
) -> Result<Outcome, ApiError> {
    let damaged =
        |_| unavailable("a shard sent a row that this gateway can't read").in_op(patch.place, &patch.id);
    let now = fields_of(&row.content).map_err(damaged)?;
    match (patch.apply(now)?, is_later) {
        (None, false) => Ok(Outcome::Needless),
        (None, true) => Ok(Outcome::Put(Put { stamp, ..row })),
        (Some(fields), true) => {
            let is_overtaken = match earlier {
                None => false,
                Some(Earlier::Unknown) => true,
                Some(Earlier::Fields(all)) => all
                    .iter()
                    .try_fold(false, |any, it| Ok::<_, ApiError>(any || changes_again(it, now, &fields)?))?,
            };
            if is_overtaken {
                return Ok(Outcome::Overtaken);
            }
            Ok(Outcome::Put(Put {
                stamp,
                content: with_fields(&row.content, &fields).map_err(damaged)?,
                ..row
            }))
        }
        (Some(_), false) => Err(needs_stamp(patch)),
    }
}

fn needs_stamp(patch: &Patch) -> ApiError {
    let message = "the filing has been written since this batch's `stamp` was taken, so the patch might undo a later \
        change. If it is still wanted, make an empty write to this index, and send the `commit` of its answer as `stamp`. \
        With the old one as `first_stamp`, it replaces no field that has changed since";
    ApiError::new(ErrorCode::NeedsStamp, message).in_op(patch.place, &patch.id)
}

/// The same for a filing that is unknown, sealed or withheld.
fn revision_differs(patch: &Patch) -> ApiError {
    let message = format!(
        "the keyword index does not show revision {}. Read the id to learn which it shows, if any",
        patch.revision
    );
    ApiError::new(ErrorCode::RevisionDiffers, message).in_op(patch.place, &patch.id)
}
