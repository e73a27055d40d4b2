//! Refuses a batch whose body the network held up, if a put of the same revision overtook it.
//!
//! Its writer may have given up, sent it again and then corrected a filing. The request's head dates the batch, so
//! what was saved since then can be told from what the writer meant to replace.

use std::{collections::BTreeMap, time::Duration};

use tidemark_api::ApiError;
use tidemark_core::{Commit, Index, SlotRange, record::Put};
use tidemark_wire::{Refusal, shard::GetStandings};
use tokio::time::{Instant, timeout};

use super::{pulse::LEAST_PAUSE, save::Ingest};
use crate::{
    error::unavailable,
    view::{READ_TIMEOUT, Wanted},
};

/// A retry and a correction take two commits, which are never closer than this.
const LEAST_DELAY: Duration = Duration::from_millis(20);
/// A large body may take as long as it would at this rate, so that a bulk load pays for no look-ups.
const SLOW_BYTES_PER_MS: usize = 1000;
/// A look at the log that took longer is followed by another, for what was saved meanwhile.
const CURRENT_FOR: Duration = Duration::from_millis(250);
/// Bounds the memory of a look at the log.
const COMMITS_A_FETCH: usize = 4;

/// A request whose head has come.
pub struct Upload {
    began: Instant,
    /// No later than the index's newest commit at that moment.
    saved: Commit,
}

/// A request whose body came late.
pub struct HeldUp {
    since: Commit,
    took: Duration,
}

impl Upload {
    pub fn begin(saved: Commit) -> Self {
        Self { began: Instant::now(), saved }
    }

    pub fn end(self, bytes: usize) -> Option<HeldUp> {
        let allowed =
            Duration::from_millis((bytes / SLOW_BYTES_PER_MS) as u64).clamp(LEAST_DELAY, LEAST_PAUSE);
        let took = self.began.elapsed();
        (took >= allowed).then_some(HeldUp { since: self.saved, took })
    }
}

impl HeldUp {
    /// `seen` is the commit of the batch's session, which its writer knew of when it sent the head.
    pub async fn check(
        &self,
        ingest: &Ingest,
        index: Index,
        seen: Commit,
        puts: &[Put],
    ) -> Result<(), ApiError> {
        let cause = match timeout(READ_TIMEOUT, ingest.put_since(index, self.since.max(seen), puts)).await {
            Ok(Ok(None)) => return Ok(()),
            Ok(Ok(Some(put))) => format!("{:?} was put at the same revision meanwhile", put.id),
            Ok(Err(error)) => format!("its ids could not be looked up ({})", error.message),
            Err(_) => "its ids could not be looked up in time".into(),
        };
        Err(unavailable(format!(
            "the batch took {} ms to arrive, and {cause}, so it might undo a correction. Nothing was saved; send it \
             again if it is still wanted",
            self.took.as_millis()
        )))
    }
}

impl Ingest {
    pub fn begin_upload(&self, index: Index) -> Upload {
        let saved = self.views.barriers.saved()[index].max(self.acknowledged.lock()[index]);
        Upload::begin(saved)
    }

    /// The last barrier may trail a commit that a writer has been told of.
    pub fn note_acknowledged(&self, index: Index, commit: Commit) {
        let newest = &mut self.acknowledged.lock()[index];
        *newest = commit.max(*newest);
    }

    /// One of `puts` whose revision has been put after `since`. The shards answer for the commits that they have
    /// applied, which the log may have trimmed, and the log for the rest. So lag neither delays nor blinds it.
    async fn put_since<'a>(
        &self,
        index: Index,
        mut since: Commit,
        puts: &'a [Put],
    ) -> Result<Option<&'a Put>, ApiError> {
        if self.views.waves.latest().survey.watermark[index] > since {
            let wanted = Wanted::within(LEAST_PAUSE);
            let look_up = self.views.pinned(&wanted, |pin| async move {
                let (view, keys) = (pin.view().await?, puts.iter().map(|put| put.key));
                Ok((view.at[index], pin.ask_by_key(keys, |keys| GetStandings { view, keys }).await?))
            });
            if let Ok((applied, standings)) = look_up.await {
                let mut pairs = puts.iter().zip(standings);
                let found =
                    pairs.find(|(put, it)| it.held[index] == Some(put.revision) && it.born[index] > since);
                if let Some((put, _)) = found {
                    return Ok(Some(put));
                }
                since = since.max(applied);
            }
        }
        loop {
            let began = Instant::now();
            let newest = self.views.pass_within(READ_TIMEOUT).await?.commits()[index];
            let found = self.put_in_log(index, since, newest, puts).await;
            let found = found.map_err(|refusal| unavailable(refusal.to_string()))?;
            if found.is_some() || began.elapsed() < CURRENT_FOR {
                return Ok(found);
            }
            since = since.max(newest);
        }
    }

    async fn put_in_log<'a>(
        &self,
        index: Index,
        mut after: Commit,
        through: Commit,
        puts: &'a [Put],
    ) -> Result<Option<&'a Put>, Refusal> {
        let sought: BTreeMap<_, _> = puts.iter().map(|put| ((put.key, put.revision), put)).collect();
        let slots = || puts.iter().map(|put| put.key.slot());
        let slots = SlotRange { start: slots().min().unwrap_or(0), end: slots().max().unwrap_or(0) + 1 };
        let deadline = Instant::now() + READ_TIMEOUT;
        while after < through {
            let mut records = self.log.records(index, after, deadline).await?.records;
            after = records.last().map_or(after, |record| record.stamp.commit);
            records.retain(|record| !record.batches.is_empty());
            for records in records.chunks(COMMITS_A_FETCH) {
                let changes = self.log.changes(index, records, slots, deadline).await?;
                let mut saved = changes.iter().flat_map(|changes| &changes.puts);
                if let Some(&put) = saved.find_map(|put| sought.get(&(put.key, put.revision))) {
                    return Ok(Some(put));
                }
            }
        }
        Ok(None)
    }
}
