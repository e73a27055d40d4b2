//! Answering requests.
//!
//! A request registers no pin. It holds one snapshot of each index, whose segments cannot be taken from it.
//! The document table can forget an expired commit while the request runs, so the commits are checked again
//! at the end, and an answer that may have been affected is thrown away.

mod collector;
mod conditions;
mod count;
mod dense;
mod documents;
mod export;
mod gather;
mod gone;
mod keyword;
mod links;
mod listing;
mod long_texts;
mod missing;
mod needs;
mod prepare;
mod scarce;
mod selection;
mod token;
mod upkeep;

use std::sync::Arc;

use arc_swap::Guard;
pub use gone::Gone;
pub use links::Links;
pub use long_texts::LongTexts;
pub use missing::RecentViews;
use tidemark_core::{Commit, CommitStamp, Index, PerIndex, View};
use tidemark_requests::ReadError;
use tidemark_segment::Stopped;
use tidemark_vector::{DenseSegment, TokenSegment};

use crate::{
    Store,
    documents::Documents,
    formats::{IndexFormat, KeywordFormat},
    index::{IndexStore, Snapshot},
    store::with_index,
};

/// Why a request ended without an answer.
enum Halt {
    Stopped,
    Overloaded,
    /// The table named a version that has no row, which can only be because a commit expired.
    RowGone,
    Refused(ReadError),
}

impl From<Stopped> for Halt {
    fn from(_: Stopped) -> Self {
        Self::Stopped
    }
}

impl From<Halt> for ReadError {
    fn from(halt: Halt) -> Self {
        match halt {
            Halt::Stopped => Self::Stopped,
            Halt::Overloaded => Self::Overloaded,
            Halt::Refused(refusal) => refusal,
            Halt::RowGone => panic!("a version that a readable commit holds has no row"),
        }
    }
}

fn check(stop: &dyn Fn() -> bool) -> Result<(), Stopped> {
    if stop() { Err(Stopped) } else { Ok(()) }
}

/// One index at one readable commit.
struct Pinned<F> {
    snapshot: Guard<Arc<Snapshot<F>>>,
    stamp: CommitStamp,
}

impl<F: IndexFormat> Pinned<F> {
    fn new(store: &IndexStore<F>, commit: Commit) -> Result<Self, ReadError> {
        let snapshot = store.snapshot();
        snapshot.check_readable(commit)?;
        let stamp =
            if commit == snapshot.applied.commit { Some(snapshot.applied) } else { store.stamp(commit) };
        let expired = || ReadError::Expired {
            index: F::INDEX,
            wanted: commit,
            oldest: store.snapshot().retention.floor,
        };
        Ok(Self { stamp: stamp.ok_or_else(expired)?, snapshot })
    }
}

/// The three indexes at one view.
struct Reader<'a> {
    view: View,
    documents: &'a Documents,
    recent_views: &'a RecentViews,
    keyword: Pinned<KeywordFormat>,
    dense: Pinned<DenseSegment>,
    token: Pinned<TokenSegment>,
}

impl Reader<'_> {
    fn stamps(&self) -> PerIndex<CommitStamp> {
        PerIndex::from_fn(|index| with_index!(self, index, |pinned| pinned.stamp))
    }
}

impl Store {
    fn with_view<T>(
        &self,
        view: View,
        answer: impl FnOnce(&Reader<'_>) -> Result<T, Halt>,
    ) -> Result<T, ReadError> {
        let view = View { at: view.at, seals: view.seals.merge(view.at) };
        let reader = Reader {
            view,
            documents: &self.documents,
            recent_views: &self.recent_views,
            keyword: Pinned::new(&self.keyword, view.at.keyword)?,
            dense: Pinned::new(&self.dense, view.at.dense)?,
            token: Pinned::new(&self.token, view.at.token)?,
        };
        for index in Index::ALL {
            with_index!(self, index, |store| store.check_seals(view.seals[index]))?;
        }
        let answer = self.answer(|| Ok(answer(&reader)))?;
        for index in Index::ALL {
            with_index!(self, index, |store| store.snapshot().check_readable(view.at[index]))?;
        }
        Ok(answer?)
    }
}
