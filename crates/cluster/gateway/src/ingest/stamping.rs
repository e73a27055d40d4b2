//! Gives the puts of a batch their [`PutStamp`].
//!
//! A writer that sends `stamp` has said when it first sent the batch, and the gateway only checks that the commit exists.
//! Any other batch is stamped by when its head reached this gateway, which the voters give as two [`Bounds`].
//!
//! Usually the bounds agree. But a batch may have been held up, say in a socket while the gateway was paused. The higher
//! stamp could then undo a correction, and the lower could make a correction lose. Such a batch takes the lower, and its
//! [`Arrival`] tells the index's leader of both. The leader lets no [rival](super::rivals) land beside it.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidemark_api::ApiError;
use tidemark_core::{Commit, Index, PerIndex, PutStamp, record::Put};
use tidemark_env::Env;
use tidemark_wire::log::{Arrival, RevisionHashes};
use tokio::time::{Instant, sleep_until};

use super::{
    arrival::{Head, Moment, Upload},
    bounds::{Bounds, Dater, QUICKEST_WRITE},
    pulse::Pulse,
    queue::SUBMIT_TIMEOUT,
    rivals::held_up,
};
use crate::view::Views;

/// As many commits as the voters remember.
const REMEMBERED_ACKNOWLEDGEMENTS: usize = 8192;
/// If the wall clock gains this much on the monotonic one, the machine may have been suspended.
const LEAST_SUSPENSION: Duration = Duration::from_millis(100);

pub struct Stamper {
    env: Env,
    views: Arc<Views>,
    pulse: Arc<Pulse>,
    daters: PerIndex<Dater>,
    /// The newest commits that this gateway has told writers of, and when, oldest first.
    acknowledged: Mutex<PerIndex<VecDeque<(Commit, Instant)>>>,
}

/// Gives a batch's stamp to each document's last put of its highest revision. Its puts of lower revisions keep stamp 0.
///
/// A put that the batch replaces under the same revision is dropped. With stamp 0 it would pass for `only_if_newer`, and a late
/// copy of the batch would store it once an erasure had removed its successor.
pub fn apply_stamp(puts: &mut Vec<Put>, stamp: PutStamp) {
    let rank = |(place, put): (usize, &Put)| (u128::from_le_bytes(put.key.0), put.revision, place);
    let mut ranks = Vec::from_iter(puts.iter().enumerate().map(rank));
    ranks.sort_unstable();
    let mut is_kept = vec![true; puts.len()];
    for document in ranks.chunk_by(|one, other| one.0 == other.0) {
        let (.., winner) = document[document.len() - 1];
        puts[winner].stamp = stamp;
        for pair in document.windows(2).filter(|pair| pair[0].1 == pair[1].1) {
            is_kept[pair[0].2] = false;
        }
    }
    let mut is_kept = is_kept.into_iter();
    puts.retain(|_| is_kept.next() == Some(true));
}

impl Stamper {
    pub fn start(env: Env, views: Arc<Views>) -> Arc<Self> {
        let pulse = Pulse::start(&env);
        let daters = PerIndex::from_fn(|index| Dater::new(index, views.clone()));
        Arc::new(Self { env, views, pulse, daters, acknowledged: Mutex::default() })
    }

    /// Notes a commit that a writer is about to be told of, which the latest barrier may trail.
    pub async fn note_acknowledged(&self, index: Index, commit: Commit, head: Head) {
        if head.read.instant.elapsed() < QUICKEST_WRITE {
            sleep_until(head.read.instant + QUICKEST_WRITE).await;
        }
        let told = &mut self.acknowledged.lock()[index];
        if told.back().is_none_or(|(newest, _)| *newest < commit) {
            told.push_back((commit, Instant::now()));
        }
        if told.len() >= REMEMBERED_ACKNOWLEDGEMENTS {
            told.pop_front();
        }
    }

    /// The newest commit that this gateway knew of at `instant`.
    fn known_by(&self, index: Index, instant: Instant) -> Commit {
        let acknowledged =
            self.acknowledged.lock()[index].iter().rfind(|(_, told)| *told <= instant).copied();
        let seen = self.views.barriers.with_history(|history, _| history.seen_by(index, instant));
        acknowledged.map_or(seen, |(commit, _)| commit.max(seen))
    }

    /// The stamp of a batch with puts, and what the leader must know of it. `named` is the commit that its writer names.
    pub async fn stamp(
        &self,
        index: Index,
        named: Option<Commit>,
        upload: Upload,
        puts: &[Put],
    ) -> Result<(PutStamp, Option<Arrival>), ApiError> {
        // Such a batch has asked to lose to any put of its own revision.
        if named == Some(Commit::ZERO) {
            return Ok((PutStamp::ZERO, None));
        }
        let upload = Upload { head: self.pulse.allow_for_pause(upload.head), ..upload };
        let revisions = RevisionHashes::of(puts);
        let Some(commit) = named else {
            let (stamp, arrival) = self.by_arrival(index, upload, revisions).await?;
            return Ok((stamp, Some(arrival)));
        };
        let stamp = self.given(index, commit).await?;
        let clear_through = self.known_by(index, upload.head.earliest.instant);
        Ok((
            stamp,
            Some(Arrival { clear_through, earliest: stamp, latest: stamp, is_stamped: true, revisions }),
        ))
    }

    /// The stamp of a batch whose writer names a commit. One from the future would beat every correction until then.
    async fn given(&self, index: Index, commit: Commit) -> Result<PutStamp, ApiError> {
        let newest = || {
            let known = self.known_by(index, Instant::now());
            self.views.numbering().outer(index, known)
        };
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

    async fn by_arrival(
        &self,
        index: Index,
        upload: Upload,
        revisions: RevisionHashes,
    ) -> Result<(PutStamp, Arrival), ApiError> {
        let head = upload.head;
        let known_here = self.known_by(index, head.earliest.instant);
        let dating = self.daters[index].date(upload).await?;
        let now = Moment::now(&self.env);
        if now.since(head.earliest) >= now.instant - head.earliest.instant + LEAST_SUSPENSION {
            return Err(held_up("this gateway was suspended meanwhile, or its clock was set"));
        }
        let terms = &dating.terms;
        let known = known_here.max(terms.numbering.inner(index, upload.known));
        let Bounds { earliest, latest, earlier_through: clear_through, stamp } =
            Bounds::of(index, upload, &dating, |instant| known.max(self.known_by(index, instant)));
        // Shards may yet hand over the puts of lost commits, and no leader has seen those.
        let has_lost_since = terms.lost.iter().any(|(of, lost)| *of == index && lost.end > clear_through);
        if has_lost_since || terms.is_skipped(index, known_here) {
            return Err(held_up("the log may have lost commits since it came"));
        }
        Ok((stamp, Arrival { clear_through, earliest, latest, is_stamped: false, revisions }))
    }
}

#[cfg(test)]
mod tests {
    use tidemark_core::{DocKey, Revision};

    use super::*;

    #[test]
    fn a_put_that_its_own_batch_replaces_has_stamp_0_or_is_dropped_if_the_revision_is_the_same() {
        let put = |(id, revision, content): (&str, u64, &'static str)| Put {
            key: DocKey::of(id),
            id: id.into(),
            revision: Revision(revision),
            stamp: PutStamp::ZERO,
            content: content.into(),
        };
        let mut puts =
            Vec::from([("a", 1, "draft"), ("b", 2, "new"), ("a", 1, "final"), ("b", 1, "old")].map(put));
        apply_stamp(&mut puts, PutStamp(9));
        let stamped = Vec::from_iter(puts.iter().map(|put| (&put.content[..], put.stamp.0)));
        assert_eq!(stamped, [(&b"new"[..], 9), (b"final", 9), (b"old", 0)]);
    }
}
