//! Gives the puts of a batch their [`PutStamp`].
//!
//! A writer that sends `stamp` has said when it first sent the batch, and the gateway only checks that the commit exists.
//! Any other batch gets a stamp above all that had been taken when it came, so that no earlier draft replaces it. It keeps that
//! stamp only for the revisions that are new to the index, or have the same content there: see [`super::precedence`].

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use tidemark_api::ApiError;
use tidemark_core::{Commit, Index, PerIndex, PutStamp, record::Put};
use tokio::time::Instant;

use super::queue::SUBMIT_TIMEOUT;
use crate::view::Views;

/// Over a minute of commits at their fastest.
const MOST_ACKNOWLEDGED: usize = 4096;

/// The default is that of a batch which asks to lose to any put of its own revisions.
#[derive(Clone, Copy, Default)]
pub struct Stamp {
    pub value: PutStamp,
    /// Whether its writer chose it.
    pub is_writers: bool,
    /// The batch replaces whatever landed under its revisions up to this commit.
    pub beats_through: Commit,
    /// If its writer has sent `first_stamp`.
    pub start: Option<Start>,
}

/// When a batch's writer began. Its puts replace no other content that has landed since, whatever the stamp of that.
#[derive(Clone, Copy)]
pub struct Start {
    /// As the log counts.
    pub commit: Commit,
    pub stamp: PutStamp,
    /// A row with no higher stamp is no correction, whenever it lands: a restore has brought it, or it has asked to lose.
    pub highest_yielding: PutStamp,
}

pub struct Stamper {
    views: Arc<Views>,
    /// The newest commits that this gateway has told writers of, which the latest barrier may trail, and when. Both ascend.
    acknowledged: Mutex<PerIndex<VecDeque<(Commit, Instant)>>>,
}

/// Gives a batch's stamp to each document's last put of its highest revision. Its puts of lower revisions keep stamp 0.
/// Returns the stamped ones, each with the place that it had.
///
/// A put that the batch replaces under the same revision is dropped. With stamp 0 it would pass for `only_if_newer`, and a late
/// copy of the batch would store it once an erasure had removed its successor.
pub fn apply_stamp(puts: &mut Vec<Put>, stamp: PutStamp) -> Vec<(Put, usize)> {
    let rank = |(place, put): (usize, &Put)| (u128::from_le_bytes(put.key.0), put.revision, place);
    let mut ranks = Vec::from_iter(puts.iter().enumerate().map(rank));
    ranks.sort_unstable();
    let mut is_kept = vec![true; puts.len()];
    let mut stamped = Vec::new();
    for document in ranks.chunk_by(|one, other| one.0 == other.0) {
        let (.., winner) = document[document.len() - 1];
        puts[winner].stamp = stamp;
        stamped.push((puts[winner].clone(), winner));
        for pair in document.windows(2).filter(|pair| pair[0].1 == pair[1].1) {
            is_kept[pair[0].2] = false;
        }
    }
    let mut is_kept = is_kept.into_iter();
    puts.retain(|_| is_kept.next() == Some(true));
    stamped.sort_unstable_by_key(|(_, place)| *place);
    stamped
}

impl Stamper {
    pub fn new(views: Arc<Views>) -> Self {
        Self { views, acknowledged: Mutex::default() }
    }

    pub fn note_acknowledged(&self, index: Index, commit: Commit) {
        let all = &mut self.acknowledged.lock()[index];
        if all.back().is_none_or(|newest| newest.0 < commit) {
            if all.len() == MOST_ACKNOWLEDGED {
                all.pop_front();
            }
            all.push_back((commit, Instant::now()));
        }
    }

    /// The newest commit that this gateway had acknowledged by then, or 0.
    pub fn acknowledged_by(&self, index: Index, then: Instant) -> Commit {
        self.acknowledged.lock()[index].iter().rfind(|it| it.1 <= then).map_or(Commit::ZERO, |it| it.0)
    }

    /// The stamp of a batch with puts. `named` and `first` are its writer's `stamp` and `first_stamp`.
    pub async fn stamp(
        &self,
        index: Index,
        named: Option<Commit>,
        first: Option<Commit>,
    ) -> Result<Stamp, ApiError> {
        match named {
            Some(Commit::ZERO) => Ok(Stamp::default()),
            Some(commit) => self.given(index, commit, first).await,
            None => {
                let seen = self.views.pass_within(SUBMIT_TIMEOUT).await?;
                let newest = seen.terms.numbering.outer(index, seen.newest[index].commit);
                Ok(Stamp { value: PutStamp::after(newest), ..Stamp::default() })
            }
        }
    }

    /// A commit from the future is refused, since it would beat every correction until then.
    async fn given(&self, index: Index, commit: Commit, first: Option<Commit>) -> Result<Stamp, ApiError> {
        let newest = || {
            let acknowledged = self.acknowledged.lock()[index].back().map_or(Commit::ZERO, |it| it.0);
            let known = acknowledged.max(self.views.barriers.saved()[index]);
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
        let numbering = self.views.numbering();
        let commit = numbering.counted_back(index, commit);
        let start = first.map(|first| numbering.counted_back(index, first)).map(|first| Start {
            commit: numbering.inner(index, first),
            stamp: PutStamp::at(first),
            highest_yielding: PutStamp::at(Commit(numbering.offsets[index])),
        });
        let inner = numbering.inner(index, commit).min(start.map_or(Commit::NEVER, |start| start.commit));
        // A restore or a lost history may have brought higher stamps than one from before it.
        let beats_through = if inner < numbering.steps[index].last() { Commit::ZERO } else { inner };
        Ok(Stamp { value: PutStamp::at(commit), is_writers: true, beats_through, start })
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
