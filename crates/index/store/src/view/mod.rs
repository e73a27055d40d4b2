//! The three indexes at one view, and which documents are eligible there.
//!
//! A request registers no pin. It holds one snapshot of each index, whose segments cannot be taken from it.
//! The document table can forget an expired commit while the request runs, so the commits are checked again
//! at the end, and an answer that may have been affected is thrown away.

mod blanks;
mod by_key;
mod eligibility;
mod gone;
mod lag;
mod needs;
mod scarce;
mod selection;
mod since;
mod uncounted;
mod vouching;
mod walls;

use std::sync::Arc;

use arc_swap::Guard;
pub use blanks::BlankTokens;
pub use eligibility::{Eligibility, Pass, Taken, Verdict};
pub use gone::{Remaining, SealedEntries};
pub use lag::RecentViews;
use tidemark_core::{Commit, CommitStamp, Index, PerIndex, View};
use tidemark_requests::ReadError;
use tidemark_segment::Stopped;
use tidemark_vector::{DenseSegment, TokenSegment};
pub use uncounted::WithheldRows;
pub use vouching::{are_in_step, texts_of, yields_to_earlier};
pub use walls::{Screened, Screens};

use crate::{
    Scoped, Store,
    documents::Documents,
    formats::{IndexFormat, KeywordFormat},
    index::{IndexStore, Snapshot},
    segment::{self, Segment},
    store::with_index,
    table::Ordinal,
};

/// Why a request ended without an answer.
pub enum Halt {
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

pub fn check(stop: &dyn Fn() -> bool) -> Result<(), Stopped> {
    if stop() { Err(Stopped) } else { Ok(()) }
}

/// One index at one readable commit.
pub struct Pinned<F> {
    pub snapshot: Guard<Arc<Snapshot<F>>>,
    pub stamp: CommitStamp,
}

impl<F: IndexFormat> Pinned<F> {
    pub fn new(store: &IndexStore<F>, commit: Commit) -> Result<Self, ReadError> {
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

impl<F> Pinned<F> {
    pub fn row(&self, ordinal: Ordinal, born: Commit) -> Result<(&Segment<F>, u32), Halt> {
        let location = segment::locate(&self.snapshot.segments, ordinal, born).ok_or(Halt::RowGone)?;
        Ok((&self.snapshot.segments[location.segment], location.row))
    }

    /// The commit since which the index has held a version's content. Its row is looked up only if that may precede its birth.
    pub fn written(&self, ordinal: Ordinal, born: Commit) -> Commit {
        let covering = segment::covering(&self.snapshot.segments, born);
        let row = covering
            .filter(|(_, it)| it.catalog.written.has_commits())
            .and_then(|_| self.row(ordinal, born).ok());
        row.map_or(born, |(segment, row)| segment.written(row))
    }
}

/// The three indexes at one view.
pub struct Reader<'a> {
    pub view: View,
    pub documents: &'a Documents,
    pub store: &'a Store,
    pub keyword: Pinned<KeywordFormat>,
    pub dense: Pinned<DenseSegment>,
    pub token: Pinned<TokenSegment>,
    /// What the caller's wall hides, if there is one.
    screen: Option<Screened<'a>>,
}

impl Reader<'_> {
    pub fn stamps(&self) -> PerIndex<CommitStamp> {
        PerIndex::from_fn(|index| with_index!(self, index, |pinned| pinned.stamp))
    }

    /// The keyword segments that may have rows at the view. A replica may be well ahead of it.
    pub fn begun_keyword_segments(&self) -> &[Arc<Segment<KeywordFormat>>] {
        let segments = &self.keyword.snapshot.segments;
        &segments[..segments.partition_point(|segment| segment.span().first <= self.view.at.keyword)]
    }

    /// The view as it was before any later seal.
    fn as_pinned(&self) -> View {
        View { at: self.view.at, seals: self.view.at }
    }
}

impl Scoped<'_> {
    /// As [`Self::with_view`], but [trusting](tidemark_segment::Guard::trusting) if the job `is_short`. A long one would too
    /// often have to be run again.
    pub(crate) fn with_trusted_view<T>(
        &self,
        view: View,
        is_short: bool,
        mut answer: impl FnMut(&Reader<'_>) -> Result<T, Halt>,
    ) -> Result<T, ReadError> {
        self.with_view(
            view,
            |reader| if is_short { self.guard.trusting(|| answer(reader)) } else { answer(reader) },
        )
    }

    pub(crate) fn with_view<T>(
        &self,
        view: View,
        answer: impl FnOnce(&Reader<'_>) -> Result<T, Halt>,
    ) -> Result<T, ReadError> {
        let view = View { at: view.at, seals: view.seals.merge(view.at) };
        let mut reader = Reader {
            view,
            documents: &self.documents,
            store: self,
            keyword: Pinned::new(&self.keyword, view.at.keyword)?,
            dense: Pinned::new(&self.dense, view.at.dense)?,
            token: Pinned::new(&self.token, view.at.token)?,
            screen: None,
        };
        for index in Index::ALL {
            with_index!(self, index, |store| store.check_seals(view.seals[index]))?;
        }
        let answer = self.answer(|| {
            reader.screen = self.screened(&reader.keyword)?;
            Ok(answer(&reader))
        })?;
        for index in Index::ALL {
            with_index!(self, index, |store| store.snapshot().check_readable(view.at[index]))?;
        }
        reader.screen.as_ref().map_or(Ok(()), Screened::check_readable)?;
        Ok(answer?)
    }
}
