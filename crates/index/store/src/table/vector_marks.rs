//! One document's [vector marks](tidemark_core::VectorMark), and the rule for which of its vectors are a draft's.
//!
//! While a public text uses a veiled revision's vector, anyone may read it. Once the vector has been replaced it is taken for
//! the draft's, and sealed for good, unless it is known to be the correction's. That is so if:
//!
//! - it was put under the correction's revision, after the correction, and is unlike all that this revision had before. That counts
//!   only in the cluster that made the veil, since another need not have had the draft's; or
//! - it lasted until a revision above the correction's, which thus had no other.

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, Commits, Index, MarkKind, Revision, VectorMark};

use super::{Document, Version};

const VECTOR_INDEXES: [Index; 2] = [Index::Dense, Index::Token];

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct NotedMark {
    /// The keyword commit whose record has it.
    commit: Commit,
    kind: MarkKind,
    at: Commits,
}

impl Document {
    fn marks(&self, kind: MarkKind) -> impl DoubleEndedIterator<Item = &NotedMark> {
        self.veils.iter().flat_map(|veils| &veils.marks).filter(move |mark| mark.kind == kind)
    }

    fn last_veil(&self) -> Option<Commit> {
        self.veils(Commit::NEVER).last().map(|noted| noted.commit)
    }

    /// Adds a mark of the newest commit that has been sealed. Returns false if it says nothing new.
    pub fn add_mark(&mut self, commit: Commit, &VectorMark { kind, at, .. }: &VectorMark) -> bool {
        let Some(veiled) = self.needed_veils(commit).last().map(|noted| noted.commit) else { return false };
        let is_new = match kind {
            MarkKind::Veiled | MarkKind::Imported => {
                veiled == commit && self.marks(kind).all(|it| it.commit < commit)
            }
            MarkKind::Corrected => veiled <= at.keyword && self.marks(kind).all(|it| it.at.keyword < veiled),
            MarkKind::Replaced => VECTOR_INDEXES.iter().any(|&it| at[it] > self.sealed_before(it, commit)),
        };
        if is_new {
            self.veils.get_or_insert_default().marks.push(NotedMark { commit, kind, at });
        }
        is_new
    }

    pub fn has_mark(&self, commit: Commit, &VectorMark { kind, at, .. }: &VectorMark) -> bool {
        self.marks(kind).any(|it| *it == NotedMark { commit, kind, at })
    }

    /// As of the keyword commit `seals`, the index's versions that were born before this are sealed for good.
    pub fn sealed_before(&self, index: Index, seals: Commit) -> Commit {
        let marks = self.marks(MarkKind::Replaced).filter(|it| it.commit <= seals && index != Index::Keyword);
        marks.map(|mark| mark.at[index]).max().unwrap_or_default()
    }

    /// The keyword commit that last sealed any of its vectors for good.
    pub fn vectors_sealed_at(&self) -> Option<Commit> {
        self.marks(MarkKind::Replaced).next_back().map(|mark| mark.commit)
    }

    /// How far the indexes had come at its last veil, if that is known.
    pub fn veiled_mark(&self) -> Option<Commits> {
        self.mark_of_last_veil(MarkKind::Veiled).or_else(|| self.mark_of_last_veil(MarkKind::Imported))
    }

    fn mark_of_last_veil(&self, kind: MarkKind) -> Option<Commits> {
        self.marks(kind).next_back().filter(|it| Some(it.commit) == self.last_veil()).map(|it| it.at)
    }

    fn corrected_mark(&self) -> Option<Commits> {
        self.marks(MarkKind::Corrected)
            .next_back()
            .map(|it| it.at)
            .filter(|at| Some(at.keyword) >= self.last_veil())
    }

    /// The first remembered text through the commit `at` that nothing seals.
    fn correction(&self, at: Commit) -> Option<&Version> {
        let mut texts = self.versions_above(Index::Keyword, self.all_sealed());
        texts.find(|text| self.veiled_at(text).is_none()).filter(|text| text.born() <= at)
    }

    /// Whether its veiled revision had a public text by the commit `at`, and no mark says so.
    pub fn lacks_corrected_mark(&self, at: Commit) -> bool {
        let veiled = self.veiled_through(Commit::NEVER).vectors;
        self.corrected_mark().is_none() && self.correction(at).is_some_and(|text| text.revision() == veiled)
    }

    /// The vectors of veiled revisions that have ended and are not sealed for good, each with its end.
    fn ended_vectors(&self, index: Index) -> impl Iterator<Item = (&Version, Commit)> {
        let veiled = self.veiled_through(Commit::NEVER).vectors;
        let sealed_before = self.sealed_before(index, Commit::NEVER);
        let versions = || self.versions_above(index, self.all_sealed());
        (versions().zip(versions().skip(1).map(Some).chain([None])))
            .take_while(move |(version, _)| version.revision() <= veiled)
            .filter(move |(version, _)| version.born() >= sealed_before)
            .filter_map(move |(version, next)| {
                Some((
                    version,
                    self.removed_by(index, version).into_iter().chain(next.map(Version::born)).min()?,
                ))
            })
    }

    /// Whether some view may find a mark due.
    pub(super) fn may_lack_marks(&self) -> bool {
        self.has_veils()
            && self.correction(Commit::NEVER).is_some()
            && (self.lacks_corrected_mark(Commit::NEVER)
                || VECTOR_INDEXES.iter().any(|&index| self.ended_vectors(index).next().is_some()))
    }

    /// If the puts through `at` show more of its vectors to be a draft's: the commit before which those were born.
    /// `written` gives the commit since which the index has held a version's revision with its content, and `is_new` says
    /// whether that content has replaced others of its revision, and is like none of them.
    pub fn drafts_end(
        &self,
        index: Index,
        at: Commits,
        written: impl Fn(&Version) -> Option<Commit>,
        is_new: impl Fn(&Version) -> bool,
    ) -> Option<Commit> {
        // Without a public text, the veil itself hides them in every view.
        let first = self.correction(at.keyword)?.revision();
        let mark = self.corrected_mark();
        let corrected = if mark.is_some() { self.veiled_through(Commit::NEVER).vectors } else { first };
        // The table may remember a version that can't be read any more, and has no row.
        let is_a_drafts = |&(version, end): &(&Version, Commit)| {
            let Some(since) = written(version) else { return false };
            let came_after = version.revision() == corrected
                && mark.is_some_and(|at| since > at[index])
                && self.mark_of_last_veil(MarkKind::Veiled).is_some()
                && is_new(version);
            let mut successors = (self.versions_above(index, Revision(version.revision().0 - 1)))
                .take_while(|it| it.born() <= at[index] && it.revision() <= corrected)
                .filter(|it| it.put_version() > version.put_version());
            let is_other = |it: &Version| it.revision() > version.revision() || written(it) > Some(since);
            !came_after && (self.removed_by(index, version) == Some(end) || successors.any(is_other))
        };
        let ended = self.ended_vectors(index).filter(|&(_, end)| end <= at[index]);
        ended.filter(is_a_drafts).map(|(_, end)| end).max()
    }
}
