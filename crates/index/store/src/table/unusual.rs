//! Which documents have sealed rows, doubts or several revisions. A count or an erasure looks at these few, and takes the
//! others on trust.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use tidemark_core::{Commit, Doubt, Index, PerIndex, Revision};

use super::{Document, Lazy, Ordinal, Version, doubts::all_noted, filled, lacking::Lacking};

/// 128 KiB of bits.
const CHUNK_ORDINALS: usize = 1 << 20;

/// A document's bits change under its entry's lock, and so before any view can include the change.
#[derive(Default)]
pub struct Unusual {
    /// Those of which some index remembers a version that a delete covers.
    pub sealed: OrdinalSet,
    /// Those with such a keyword version that a commit from `floor` on can see. Unlike `sealed`, it empties under a hold.
    recently_sealed: OrdinalSet,
    /// The keyword index's floor. It only rises, and does so before any bit is cleared on its account.
    floor: AtomicU64,
    /// Those with doubts or settlements.
    pub with_doubts: OrdinalSet,
    /// Those of which some view withholds a remembered version.
    pub doubted: OrdinalSet,
    /// Those that await an admin's word, by all that has been noted.
    pub withheld: CountedSet,
    /// The same, for a doubt that stands for a seal of an earlier release.
    pub withheld_by_upgrade: CountedSet,
    has_had_seals: AtomicBool,
    /// Those with an earlier version, or whose latest versions differ in revision.
    pub revised: OrdinalSet,
    /// For each index, those of which its latest version has a lower revision than another's.
    pub behind: PerIndex<CountedSet>,
    /// Some of those that an index has yet to receive.
    pub lacking: Lacking,
}

impl Unusual {
    pub(super) fn note_seals(&self, ordinal: Ordinal, document: &Document) {
        let deleted = document.all_sealed();
        let is_sealed_text = |version: &Version| version.revision() <= deleted;
        let is_deleted = |index| {
            document.versions_above(index, Revision(0)).next().is_some_and(|it| it.revision() <= deleted)
        };
        let texts = document.versions_above(Index::Keyword, Revision(0));
        let last_sealed = texts.take_while(|version| is_sealed_text(version)).last();
        let floor = Commit(self.floor.load(Ordering::SeqCst));
        let is_recent = last_sealed.is_some_and(|version| version.born() > floor)
            || document.held(Index::Keyword, floor).is_some_and(is_sealed_text);
        self.sealed.set(ordinal, Index::ALL.into_iter().any(is_deleted));
        self.recently_sealed.set(ordinal, is_recent);
        self.with_doubts.set(ordinal, document.doubt_facts() > 0);
        self.doubted.set(ordinal, document.has_doubted_version());
        let at_work = || document.doubts_at_work(&all_noted());
        let is_withheld = document.has_facts() && at_work().next().is_some();
        self.withheld.set(ordinal, is_withheld);
        self.withheld_by_upgrade.set(ordinal, is_withheld && at_work().any(Doubt::is_of_upgrade));
        if !self.has_had_seals() {
            self.has_had_seals.store(true, Ordering::Release);
        }
    }

    pub(super) fn note_revisions(&self, ordinal: Ordinal, document: &Document) {
        let revisions = PerIndex::from_fn(|index| document.latest(index).map(Version::revision));
        let highest = revisions.values().copied().max().flatten();
        for (index, &own) in revisions.iter() {
            self.behind[index].set(ordinal, own.is_some() && own < highest);
        }
    }

    /// Whether any entry has had a tombstone or a doubt since the store was opened.
    pub fn has_had_seals(&self) -> bool {
        self.has_had_seals.load(Ordering::Acquire)
    }

    pub fn raise_floor(&self, floor: Commit) {
        self.floor.fetch_max(floor.0, Ordering::SeqCst);
    }

    /// Includes every document whose keyword row at `commit` is sealed, but stops at `most`.
    pub fn sealed_at(&self, commit: Commit, most: usize) -> Vec<Ordinal> {
        let recent = self.recently_sealed.members().take(most).collect();
        // The floor is read second, as it may pass the commit meanwhile.
        if commit.0 >= self.floor.load(Ordering::SeqCst) {
            recent
        } else {
            self.sealed.members().take(most).collect()
        }
    }
}

#[derive(Default)]
pub struct CountedSet(OrdinalSet, AtomicU64);

impl CountedSet {
    fn set(&self, ordinal: Ordinal, is_member: bool) {
        if self.0.contains(ordinal) != is_member {
            self.0.set(ordinal, is_member);
            match is_member {
                true => self.1.fetch_add(1, Ordering::Relaxed),
                false => self.1.fetch_sub(1, Ordering::Relaxed),
            };
        }
    }

    pub fn members(&self) -> impl Iterator<Item = Ordinal> {
        self.0.members()
    }

    pub fn count(&self) -> u64 {
        self.1.load(Ordering::Relaxed)
    }
}

pub struct OrdinalSet(Box<[Lazy<AtomicU64>]>);

impl Default for OrdinalSet {
    fn default() -> Self {
        Self(filled((1 << 32) / CHUNK_ORDINALS))
    }
}

impl OrdinalSet {
    pub(super) fn set(&self, ordinal: Ordinal, is_member: bool) {
        if self.contains(ordinal) == is_member {
            return;
        }
        let (chunk, place) = (ordinal.0 as usize / CHUNK_ORDINALS, ordinal.0 as usize % CHUNK_ORDINALS);
        let word = &self.0[chunk].get_or_init(|| filled(CHUNK_ORDINALS / 64))[place / 64];
        match is_member {
            true => word.fetch_or(1 << (place % 64), Ordering::Release),
            false => word.fetch_and(!(1 << (place % 64)), Ordering::Release),
        };
    }

    #[inline]
    pub fn contains(&self, ordinal: Ordinal) -> bool {
        let place = ordinal.0 as usize % CHUNK_ORDINALS;
        let chunk = self.0[ordinal.0 as usize / CHUNK_ORDINALS].get();
        chunk.is_some_and(|words| words[place / 64].load(Ordering::Acquire) >> (place % 64) & 1 == 1)
    }

    pub fn members(&self) -> impl Iterator<Item = Ordinal> {
        let chunks = self.0.iter().enumerate().filter_map(|(place, chunk)| Some((place, chunk.get()?)));
        let words = chunks.flat_map(|(place, words)| (place * CHUNK_ORDINALS..).step_by(64).zip(words));
        words.flat_map(|(first, word)| {
            let word = word.load(Ordering::Acquire);
            let rest = std::iter::successors(Some(word), |bits| Some(bits & bits.wrapping_sub(1)));
            rest.take_while(|&bits| bits != 0).map(move |bits| Ordinal(first as u32 + bits.trailing_zeros()))
        })
    }
}

#[cfg(test)]
mod tests {
    use tidemark_core::{CommitStamp, DocKey};

    use super::*;
    use crate::{
        index::Pruner,
        retention::Retention,
        table::{Contender, Joining, Table},
    };

    #[test]
    fn a_redacted_document_is_a_suspect_only_for_the_views_that_can_see_its_sealed_text() {
        let table = Table::default();
        let ordinal = table.find_or_add(Document::new(DocKey::of("a")));
        let put = |commit, revision| {
            let stamp = CommitStamp { commit, ..CommitStamp::default() };
            table.lock(ordinal).put(
                Index::Keyword,
                &stamp,
                Contender::sent_before(commit, revision),
                &Joining::default(),
            );
        };
        put(Commit(1), 1);
        table.lock(ordinal).insert_tombstone(Index::Keyword, Commit(5), Revision(1));
        put(Commit(5), 2);
        let is_suspect = || [3, 9].map(|commit| table.unusual.sealed_at(Commit(commit), 1) == [ordinal]);
        assert_eq!(is_suspect(), [true, true]);

        let mut pruner = Pruner::default();
        pruner.note(Commit(5), ordinal);
        let mut retention = Retention::default();
        retention.floor = Commit(9);
        for (held, expected) in [(vec![Commit(3)], [true, false]), (vec![], [false, false])] {
            retention.held = held.into();
            pruner.prune(&table, Index::Keyword, &retention, Commit(9));
            assert_eq!(is_suspect(), expected);
        }
    }
}
