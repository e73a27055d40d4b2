//! Gives the puts of a batch their [`PutStamp`].
//!
//! A writer that sends `stamp` has said when it first sent the batch, and the gateway only checks that the commit exists.
//! Any other batch is stamped by when its head reached this gateway, which the voters give as two [`Bounds`].
//!
//! Usually the bounds are close, and the batch takes the higher. But a batch may have been held up, say in a socket while
//! the gateway was paused. The higher stamp could then undo a correction, and the lower could make a correction lose. So
//! the gateway looks for [`rivals`]. If there is one, the batch gets 503. If there is none, it takes the lower stamp.
//! The gateway looks again once the batch is saved, since a rival may have been on its way from another gateway.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidemark_api::ApiError;
use tidemark_core::{Commit, Index, PerIndex, PutStamp, record::Put};
use tidemark_env::Env;
use tokio::time::Instant;

use super::{
    arrival::{Head, Moment},
    bounds::{Bounds, Dater},
    pulse::Pulse,
    queue::SUBMIT_TIMEOUT,
    rivals::{self, Claim, Claims, Suspects},
};
use crate::{error::unavailable, view::Views};

/// A body that comes this long after its head was held up, and whatever held it may have held the head too.
const SLOW_UPLOAD: Duration = Duration::from_secs(1);

/// A body that takes this much longer than its size explains has stalled, for long enough that a correction can pass it.
const LEAST_STALL: Duration = Duration::from_millis(20);
const USUAL_TIME_PER_BYTE: Duration = Duration::from_micros(1);
/// A batch that waits this long for the voters was held up too.
const SLOW_DATING: Duration = Duration::from_millis(250);
/// In this long, a writer can send a draft elsewhere, give it up and send a correction here.
const LONG_PAUSE: Duration = Duration::from_secs(2);
/// If the wall clock gains this much on the monotonic one, the machine may have been suspended.
const LEAST_SUSPENSION: Duration = Duration::from_millis(100);

const RIVAL: &str = "other content was put at the same revision meanwhile";

/// What a gateway knows of when a batch without `stamp` was sent.
#[derive(Clone, Copy)]
pub struct Upload {
    pub head: Head,
    /// When the last of its body was read.
    pub ended: Moment,
    /// Its writer knew of this commit, by the batch's session.
    pub known: Commit,
}

pub struct Stamper {
    env: Env,
    views: Arc<Views>,
    pulse: Arc<Pulse>,
    daters: PerIndex<Dater>,
    /// The newest commits that this gateway has told writers of, as they see them.
    acknowledged: Mutex<PerIndex<Commit>>,
    claims: PerIndex<Claims>,
}

/// The places of the puts that their own batch does not replace: each document's last put of its highest revision.
fn winners(puts: &[Put]) -> Vec<usize> {
    let mut winners = BTreeMap::new();
    for (place, put) in puts.iter().enumerate() {
        let winner = winners.entry(put.key).or_insert((put.revision, place));
        *winner = (put.revision, place).max(*winner);
    }
    winners.into_values().map(|(_, place)| place).collect()
}

/// Gives a batch's stamp to its puts. One that its own batch replaces keeps stamp 0.
pub fn apply_stamp(puts: &mut [Put], stamp: PutStamp) {
    winners(puts).into_iter().for_each(|place| puts[place].stamp = stamp);
}

impl Stamper {
    pub fn start(env: Env, views: Arc<Views>) -> Arc<Self> {
        let pulse = Pulse::start(&env);
        let daters = PerIndex::from_fn(|index| Dater::new(index, views.clone()));
        Arc::new(Self {
            env,
            views,
            pulse,
            daters,
            acknowledged: Mutex::default(),
            claims: PerIndex::default(),
        })
    }

    /// Notes a commit that a writer is about to be told of, which the latest barrier may trail.
    pub fn note_acknowledged(&self, index: Index, commit: Commit) {
        let newest = &mut self.acknowledged.lock()[index];
        *newest = commit.max(*newest);
    }

    fn newest(&self, index: Index) -> Commit {
        let seen = self.views.barriers.seen();
        let seen = seen.map(|seen| seen.terms.numbering.outer(index, seen.newest[index].commit));
        seen.unwrap_or_default().max(self.acknowledged.lock()[index])
    }

    /// The stamp of a batch whose writer names a commit. One from the future would beat every correction until then.
    pub async fn given(&self, index: Index, commit: Commit) -> Result<PutStamp, ApiError> {
        let newest = || self.newest(index);
        if commit > newest() {
            self.views.pass_within(SUBMIT_TIMEOUT).await?;
        }
        if commit > newest() {
            return Err(ApiError::invalid(format!(
                "`stamp` is {commit}, but the {index} index has only reached {}. Make an empty write to that index, and \
                 send the `commit` of its answer",
                newest()
            )));
        }
        Ok(PutStamp::at(commit))
    }

    /// The stamp of a batch whose writer names none. If it was held up, the caller must confirm it once it is saved.
    pub async fn by_arrival(
        &self,
        index: Index,
        upload: Upload,
        puts: &[Put],
    ) -> Result<(PutStamp, Option<HeldUp<'_>>), ApiError> {
        let head = self.pulse.allow_for_pause(upload.head);
        let asked = Instant::now();
        let bounds = self.daters[index].bounds(head).await?;
        let Bounds { low, high, are_close } =
            bounds.ok_or_else(|| held_up("the log's voters can't tell when it came"))?;
        let now = Moment::now(&self.env);
        if now.since(head.earliest) >= now.instant - head.earliest.instant + LEAST_SUSPENSION {
            return Err(held_up("this gateway was suspended meanwhile, or its clock was set"));
        }
        // A stamp that is exact can still beat a correction which has been saved meanwhile with one that is too low.
        let is_late = upload.ended.since(head.read) >= SLOW_UPLOAD
            || now.instant - asked >= SLOW_DATING
            || self.pulse.pause_since(head.read.instant).is_some();
        let winners = || Vec::from_iter(winners(puts).into_iter().map(|place| puts[place].clone()));
        if are_close && !is_late {
            let bytes = puts.iter().map(|put| put.content.len() as u32).sum();
            let has_stalled =
                upload.ended.since(head.read) >= LEAST_STALL + USUAL_TIME_PER_BYTE.saturating_mul(bytes);
            if has_stalled && rivals::is_rival_in_sight(&self.views, index, &winners(), high).await {
                return Err(held_up(RIVAL));
            }
            return Ok((high, None));
        }
        if !are_close && self.pulse.pause_since(head.earliest.instant) >= Some(LONG_PAUSE) {
            return Err(held_up("it may have waited through a long pause of this gateway"));
        }
        let stamp = if are_close { high } else { low.max(PutStamp::after(upload.known)).min(high) };

        let puts = winners();
        let claim = self.claims[index].claim(index, &puts);
        let claim =
            claim.ok_or_else(|| held_up("another batch is putting other content at the same revision"))?;
        let has_rival = rivals::is_rival_saved(&self.views, index, &puts, Suspects::Since(stamp))
            .await
            .map_err(|error| {
                let refusal = held_up(&format!("its ids could not be looked up ({})", error.message));
                // Clients wait out a lag or an overload where they are, and take any other failure to another gateway.
                if error.code.http_status() == 429 {
                    ApiError::new(error.code, refusal.message)
                } else {
                    refusal
                }
            })?;
        if has_rival {
            return Err(held_up(RIVAL));
        }
        Ok((
            stamp,
            Some(HeldUp { views: &self.views, index, puts, stamp, high, is_exact: are_close, _claim: claim }),
        ))
    }
}

/// A batch that was held up, and is being saved. Unless its stamp is exact, that may be too low.
pub struct HeldUp<'a> {
    views: &'a Views,
    index: Index,
    puts: Vec<Put>,
    stamp: PutStamp,
    high: PutStamp,
    is_exact: bool,
    _claim: Claim<'a>,
}

impl HeldUp<'_> {
    /// Fails if the batch, now `saved` in that commit, has lost to a put that may have been sent before it.
    pub async fn confirm(self, saved: Commit) -> Result<(), ApiError> {
        if self.is_exact {
            return Ok(());
        }
        let suspects = Suspects::Beating { stamp: self.stamp, saved, high: self.high };
        let cause = match rivals::is_rival_saved(self.views, self.index, &self.puts, suspects).await {
            Ok(false) => return Ok(()),
            Ok(true) => RIVAL.into(),
            Err(error) => format!("its ids could not be looked up ({})", error.message),
        };
        Err(unavailable(format!(
            "the batch has no `stamp` and was held up on its way, and {cause}. It was saved, but may have lost to an \
             earlier put. Send it again if it is still wanted"
        )))
    }
}

fn held_up(cause: &str) -> ApiError {
    unavailable(format!(
        "the batch has no `stamp` and was held up on its way, and {cause}. It might undo a correction, so nothing was \
         saved. Send it again if it is still wanted"
    ))
}

#[cfg(test)]
mod tests {
    use tidemark_core::{DocKey, Revision};

    use super::*;

    #[test]
    fn a_put_that_its_own_batch_replaces_has_stamp_0() {
        let mut puts = [("a", 1), ("b", 2), ("a", 1), ("b", 1)].map(|(id, revision)| Put {
            key: DocKey::of(id),
            id: id.into(),
            revision: Revision(revision),
            stamp: PutStamp::ZERO,
            content: Default::default(),
        });
        apply_stamp(&mut puts, PutStamp(9));
        assert_eq!(puts.map(|put| put.stamp.0), [0, 9, 9, 0]);
    }
}
