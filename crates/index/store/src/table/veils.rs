//! One document's veils, and what they seal in a view.
//!
//! A veil seals some keyword versions for good. Which ones can depend on their fields, and the table has no fields. So
//! each row is [judged](crate::index) once, when it meets a veil, and the verdict is kept here.
//!
//! A veil also seals the vectors through its revision, but only in a view that has no unsealed keyword version. A later
//! public version uses them again, unless a [mark](super::vector_marks) has sealed them for good. At fixed commits, later seals
//! still only ever take versions away.

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, Index, PutStamp, PutVersion, Revision, Veil};

use super::{Document, NotedRemoval, Version, doubts::Doubts, vector_marks::NotedMark};

/// A veil that covers a version with no fields covers it whatever fields it has.
const NO_FIELDS: &str = "{}";

/// How far some veils go.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct VeiledThrough {
    /// Every keyword version up to this revision is sealed.
    pub text: Revision,
    /// The highest revision that any of the veils names.
    pub vectors: Revision,
}

impl VeiledThrough {
    fn with(self, veil: &Veil) -> Self {
        let own = veil.version.revision;
        let is_covered = |&revision: &Revision| veil.covers(PutVersion::whole(revision), || NO_FIELDS);
        let text = [Revision(own.0 - 1), own].into_iter().take_while(is_covered).last().unwrap_or_default();
        Self { text: self.text.max(text), vectors: self.vectors.max(own) }
    }

    pub fn of(self, index: Index) -> Revision {
        if index == Index::Keyword { self.text } else { self.vectors }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct NotedVeil {
    /// The keyword commit whose record has it.
    pub commit: Commit,
    pub veil: Veil,
    /// How far this veil and those before it go together.
    pub through: VeiledThrough,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Veils {
    /// In commit order.
    noted: Vec<NotedVeil>,
    /// The birth of each remembered keyword version that is covered, and the commit of the first veil that covers it.
    /// The births ascend.
    covered: Vec<(Commit, Commit)>,
    /// By index and then commit. A vector's may be applied before its veil is noted.
    pub(super) removals: Vec<NotedRemoval>,
    /// In commit order.
    pub(super) marks: Vec<NotedMark>,
    pub(super) doubts: Option<Box<Doubts>>,
}

impl Document {
    /// Whether it has a veil, the [removal](super::removals) that follows one, a [doubt](super::doubts) or a settlement.
    pub fn has_veils(&self) -> bool {
        self.veils.is_some()
    }

    /// Whether it has veils that no public text has outlived, or an erasure, a mark or a doubt has taken one of its latest versions.
    /// Otherwise its veils hide none of those.
    pub(super) fn is_still_veiled(&self) -> bool {
        let is_taken = |index| {
            self.latest(index).is_some_and(|it| {
                self.removed_by(index, it).is_some()
                    || it.born() < self.sealed_before(index, Commit::NEVER)
                    || it.revision() <= self.ever_doubted()
            })
        };
        self.has_veils()
            && (self.latest(Index::Keyword).is_none_or(|text| self.veiled_at(text).is_some())
                || Index::ALL.into_iter().any(is_taken))
    }

    /// The veils that the keyword index had at `commit`, oldest first.
    pub fn veils(&self, commit: Commit) -> &[NotedVeil] {
        let all = self.veils.as_ref().map_or(&[][..], |veils| &veils.noted);
        &all[..all.partition_point(|noted| noted.commit <= commit)]
    }

    /// Those of [`Self::veils`] that no keyword delete has made needless. A replica may have forgotten the others.
    pub fn needed_veils(&self, commit: Commit) -> impl Iterator<Item = &NotedVeil> {
        let deleted = self.deleted(Index::Keyword, commit);
        self.veils(commit).iter().filter(move |noted| noted.veil.version.revision > deleted)
    }

    pub fn veiled_through(&self, commit: Commit) -> VeiledThrough {
        self.veils(commit).last().map(|noted| noted.through).unwrap_or_default()
    }

    /// The commit of the first veil that covers a keyword version.
    pub fn veiled_at(&self, version: &Version) -> Option<Commit> {
        let covered = &self.veils.as_ref()?.covered;
        covered.binary_search_by_key(&version.born(), |entry| entry.0).ok().map(|place| covered[place].1)
    }

    /// Whether a veil from `commit` or earlier covers a keyword version.
    pub fn is_veiled(&self, version: &Version, commit: Commit) -> bool {
        self.veiled_at(version).is_some_and(|veiled| veiled <= commit)
    }

    /// Whether the version alone shows that a veil from `commit` or earlier covers it, or was made from that very put.
    /// Unlike [`Self::is_veiled`], this does not depend on whether the replica has published the row yet.
    pub(super) fn is_plainly_veiled(&self, version: PutVersion, commit: Commit) -> bool {
        let is_its_own = |veil: &Veil| veil.version == version && version.stamp != PutStamp::ZERO;
        version.revision <= self.veiled_through(commit).vectors
            && self
                .veils(commit)
                .iter()
                .rev()
                .any(|it| is_its_own(&it.veil) || it.veil.covers(version, || NO_FIELDS))
    }

    /// Adds a veil of the newest commit that has been sealed. Returns false if it would seal nothing new.
    pub fn add_veil(&mut self, commit: Commit, veil: &Veil) -> bool {
        let through = self.veiled_through(commit);
        let revision = veil.version.revision;
        if revision <= self.deleted(Index::Keyword, commit)
            || revision <= through.vectors
                && self.veils(commit).iter().rev().any(|noted| noted.veil.includes(veil))
        {
            return false;
        }
        let noted = &mut self.veils.get_or_insert_default().noted;
        // Most documents never get a second.
        noted.reserve_exact(usize::from(noted.is_empty()));
        noted.push(NotedVeil { commit, veil: veil.clone(), through: through.with(veil) });
        true
    }

    /// Tests a keyword version against the veils from the commit `from` on. If one newly covers it, returns that veil's commit.
    pub fn judge_row<'a>(
        &mut self,
        born: Commit,
        from: Commit,
        fields: impl Fn() -> &'a str,
    ) -> Option<Commit> {
        let version = self.version_at(Index::Keyword, born).filter(|version| version.born() == born);
        let version = version?.put_version();
        let Veils { noted, covered, .. } = self.veils.as_deref_mut()?;
        let place = covered.binary_search_by_key(&born, |entry| entry.0).err()?;
        let start = noted.partition_point(|it| it.commit < from || it.through.vectors < version.revision);
        let first =
            &noted[start + Veil::first_covering(noted[start..].iter().map(|it| &it.veil), version, fields)?];
        covered.insert(place, (born, first.commit));
        Some(first.commit)
    }

    /// Drops the verdicts on keyword versions that have been forgotten. The veils themselves stay.
    pub(super) fn prune_verdicts(&mut self) {
        let Some(mut veils) = self.veils.take() else { return };
        veils
            .covered
            .retain(|&(born, _)| self.version_at(Index::Keyword, born).is_some_and(|it| it.born() == born));
        self.veils = Some(veils);
    }
}
