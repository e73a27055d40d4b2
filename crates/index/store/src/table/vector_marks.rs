//! One document's [vector marks](tidemark_core::VectorMark), and the rule for which of its vectors are a draft's.
//!
//! While a public text uses a veiled revision's vector, anyone may read it. Once the vector has been replaced it is taken for
//! the draft's, and sealed for good, unless it is known to be the correction's. That is so if:
//!
//! - it was put under the correction's revision, after the correction, and is unlike all that this revision had before. That counts
//!   only in the cluster that made the veil, since another need not have had the draft's; or
//! - it lasted until a revision above the correction's, which thus had no other.
//!
//! An admin who finds a doubted filing public has seen only its last text. So that text counts as a correction, and the
//! earlier ones as drafts.

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, Commits, Index, MarkKind, Revision, VectorMark, View};

use super::{Document, Version};

const VECTOR_INDEXES: [Index; 2] = [Index::Dense, Index::Token];

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct NotedMark {
    /// The keyword commit whose record has it.
    commit: Commit,
    kind: MarkKind,
    at: Commits,
}

/// What one vector index's rows say of a document's versions. The table may remember one that can't be read any more, and has no row.
pub trait VectorRows {
    /// The commit since which the index has held the version's revision with its content.
    fn written(&self, version: &Version) -> Option<Commit>;
    /// Whether its content has replaced others of its revision, and is like none of them.
    fn is_new(&self, version: &Version) -> bool;
    /// Whether a version of a higher revision says that `earlier`'s content may have been replaced under its own.
    fn has_draft(&self, later: &Version, earlier: &Version) -> bool;
}

/// Which vectors are a draft's, once a correction has its own.
struct Suspects {
    /// Their highest revision.
    through: Revision,
    /// The correction's revision.
    corrected: Revision,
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
        let veiled = self.needed_veils(commit).last().map(|noted| noted.commit);
        let is_new = match kind {
            MarkKind::Veiled | MarkKind::Imported => {
                veiled == Some(commit) && self.marks(kind).all(|it| it.commit < commit)
            }
            MarkKind::Corrected if self.was_settled_at(commit) => {
                self.marks(kind).all(|it| it.commit < commit)
            }
            MarkKind::Corrected => {
                veiled.is_some_and(|it| it <= at.keyword) && self.corrected_mark().is_none()
            }
            MarkKind::Replaced => {
                (veiled.is_some() || self.finding_marks().next().is_some())
                    && VECTOR_INDEXES.iter().any(|&it| at[it] > self.sealed_before(it, commit))
            }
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

    fn was_settled_at(&self, commit: Commit) -> bool {
        self.was_settled_between(Commit(commit.0 - 1), commit)
    }

    /// Those of the findings that it is public.
    fn finding_marks(&self) -> impl Iterator<Item = &NotedMark> {
        self.marks(MarkKind::Corrected).filter(|mark| self.was_settled_at(mark.commit))
    }

    /// The highest revision that any doubt had hidden by a keyword commit.
    fn doubted_by(&self, commit: Commit) -> Revision {
        self.doubted(&View { at: Commits::default(), seals: Commits::from_fn(|_| commit) })
    }

    /// The highest revision that its text may have had at a keyword commit, though that text may be forgotten.
    fn text_revision_at(&self, commit: Commit) -> Revision {
        let next = self.versions_above(Index::Keyword, Revision(0)).find(|text| text.born() > commit);
        let before_next =
            next.into_iter().flat_map(|it| it.arrived_revisions().filter(|&one| one < it.revision()));
        before_next
            .chain(self.version_at(Index::Keyword, commit).map(Version::revision))
            .max()
            .unwrap_or_default()
    }

    /// The first since its last veil that says how far the vector indexes had come.
    fn corrected_mark(&self) -> Option<&NotedMark> {
        self.marks(MarkKind::Corrected)
            .find(|it| Some(it.at.keyword) >= self.last_veil() && it.at.dense > Commit::ZERO)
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

    /// The vectors through a revision that have ended and are not sealed for good, each with its end.
    fn ended_vectors(&self, index: Index, through: Revision) -> impl Iterator<Item = (&Version, Commit)> {
        let sealed_before = self.sealed_before(index, Commit::NEVER);
        let versions = || self.versions_above(index, self.all_sealed());
        (versions().zip(versions().skip(1).map(Some).chain([None])))
            .take_while(move |(version, _)| version.revision() <= through)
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
        let have_ended =
            |through| VECTOR_INDEXES.iter().any(|&index| self.ended_vectors(index, through).next().is_some());
        self.has_veils()
            && self.correction(Commit::NEVER).is_some()
            && (self.lacks_corrected_mark(Commit::NEVER)
                || have_ended(self.veiled_through(Commit::NEVER).vectors)
                || self.finding_marks().any(|mark| have_ended(self.doubted_by(mark.commit))))
    }

    /// If the puts through `at` show more of its vectors to be a draft's: the commit before which those were born.
    pub fn drafts_end(&self, index: Index, at: Commits, rows: &impl VectorRows) -> Option<Commit> {
        self.veiled_drafts_end(index, at, rows).max(self.doubted_drafts_end(index, at, rows))
    }

    fn veiled_drafts_end(&self, index: Index, at: Commits, rows: &impl VectorRows) -> Option<Commit> {
        // Without a public text, the veil itself hides them in every view.
        let first = self.correction(at.keyword)?.revision();
        let (mark, through) = (self.corrected_mark(), self.veiled_through(Commit::NEVER).vectors);
        let corrected = match mark {
            Some(mark) if self.was_settled_at(mark.commit) => through.max(self.text_revision_at(mark.commit)),
            Some(_) => through,
            None => first,
        };
        self.replaced_end(index, at[index], rows, Suspects { through, corrected }, |version, since| {
            version.revision() == corrected
                && mark.is_some_and(|mark| since > mark.at[index])
                && self.mark_of_last_veil(MarkKind::Veiled).is_some()
                && rows.is_new(version)
        })
    }

    fn doubted_drafts_end(&self, index: Index, at: Commits, rows: &impl VectorRows) -> Option<Commit> {
        let end = |mark: &NotedMark| {
            let (through, corrected) = (self.doubted_by(mark.commit), self.text_revision_at(mark.commit));
            self.replaced_end(index, at[index], rows, Suspects { through, corrected }, |version, since| {
                version.revision() > corrected || version.revision() == corrected && since > mark.at[index]
            })
        };
        self.finding_marks().filter(|mark| mark.commit <= at.keyword).filter_map(end).max()
    }

    /// The end of the last suspect that was removed by the commit `at`, or replaced by a vector which may be the correction's.
    /// `came_after` takes a version and when it was written, and says whether it is known not to be the draft's.
    fn replaced_end(
        &self,
        index: Index,
        at: Commit,
        rows: &impl VectorRows,
        Suspects { through, corrected }: Suspects,
        came_after: impl Fn(&Version, Commit) -> bool,
    ) -> Option<Commit> {
        let is_a_drafts = |&(version, end): &(&Version, Commit)| {
            let Some(since) = rows.written(version) else { return false };
            let mut successors = (self.versions_above(index, Revision(version.revision().0 - 1)))
                .take_while(|it| it.born() <= at)
                .filter(|it| it.put_version() > version.put_version());
            let shows_replacement = |it: &Version| match it.revision() <= corrected {
                true => it.revision() > version.revision() || rows.written(it) > Some(since),
                // The correction's own vector may have expired, while a hold keeps the draft's.
                false => it.may_follow(version.revision(), corrected) || rows.has_draft(it, version),
            };
            !came_after(version, since)
                && (self.removed_by(index, version) == Some(end) || successors.any(shows_replacement))
        };
        let ended = self.ended_vectors(index, through).filter(|&(_, end)| end <= at);
        ended.filter(is_a_drafts).map(|(_, end)| end).max()
    }
}
