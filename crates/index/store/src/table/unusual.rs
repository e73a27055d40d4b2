//! Which documents have sealed rows, veils or several revisions. A count or an erasure looks at these few, and takes the
//! others on trust.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use tidemark_core::{Commit, Index, Revision};

use super::{Document, Lazy, Ordinal, Version, filled};

/// 128 KiB of bits.
const CHUNK_ORDINALS: usize = 1 << 20;

/// A document's bits change under its entry's lock, and so before any view can include the change.
#[derive(Default)]
pub struct Unusual {
    /// Those of which some index remembers a version that a delete covers, or that a veil covers for good.
    pub sealed: OrdinalSet,
    /// Those with such a keyword version that a commit from `floor` on can see. Unlike `sealed`, it empties under a hold.
    recently_sealed: OrdinalSet,
    /// The keyword index's floor. It only rises, and does so before any bit is cleared on its account.
    floor: AtomicU64,
    /// Those with veils.
    pub veiled: OrdinalSet,
    /// Those for which a vector mark may be due.
    pub unmarked: OrdinalSet,
    /// The last keyword commit with a veil or a mark. It rises before any bit is cleared on its account.
    last_veiling: AtomicU64,
    /// Those that a doubt hides in some view, unless their veils do so too and no admin need know.
    pub doubted: OrdinalSet,
    /// Those of which a doubt hides some remembered versions, but not all.
    pub parted_by_doubts: OrdinalSet,
    /// Those that await an admin's word, and their number.
    undecided: (OrdinalSet, AtomicU64),
    has_had_seals: AtomicBool,
    /// Those with an earlier version, or whose latest versions differ in revision.
    pub revised: OrdinalSet,
}

impl Unusual {
    pub(super) fn note_seals(&self, ordinal: Ordinal, document: &Document) {
        let deleted = document.all_sealed();
        let is_sealed_text =
            |version: &Version| version.revision() <= deleted || document.veiled_at(version).is_some();
        let is_deleted = |index| {
            document.versions_above(index, Revision(0)).next().is_some_and(|it| it.revision() <= deleted)
        };
        let highest = deleted.max(document.veiled_through(Commit::NEVER).vectors);
        let texts =
            document.versions_above(Index::Keyword, Revision(0)).take_while(|it| it.revision() <= highest);
        let last_sealed = texts.filter(|version| is_sealed_text(version)).last();
        let floor = Commit(self.floor.load(Ordering::SeqCst));
        let is_recent = last_sealed.is_some_and(|version| version.born() > floor)
            || document.held(Index::Keyword, floor).is_some_and(is_sealed_text);
        self.sealed.set(ordinal, last_sealed.is_some() || Index::ALL.into_iter().any(is_deleted));
        self.recently_sealed.set(ordinal, is_recent);
        self.veiled.set(ordinal, document.has_veils());
        self.unmarked.set(ordinal, document.may_lack_marks());
        self.doubted.set(ordinal, document.has_telling_doubt());
        self.parted_by_doubts.set(ordinal, document.is_parted_by_a_doubt());
        let ((undecided, count), is_undecided) = (&self.undecided, document.is_undecided());
        if undecided.contains(ordinal) != is_undecided {
            undecided.set(ordinal, is_undecided);
            match is_undecided {
                true => count.fetch_add(1, Ordering::Relaxed),
                false => count.fetch_sub(1, Ordering::Relaxed),
            };
        }
        if !self.has_had_seals() {
            self.has_had_seals.store(true, Ordering::Release);
        }
    }

    pub fn undecided(&self) -> u64 {
        self.undecided.1.load(Ordering::Relaxed)
    }

    /// Whether any entry has had a tombstone or a veil since the store was opened.
    pub fn has_had_seals(&self) -> bool {
        self.has_had_seals.load(Ordering::Acquire)
    }

    pub fn note_veiling(&self, commit: Commit) {
        self.last_veiling.fetch_max(commit.0, Ordering::SeqCst);
    }

    pub fn last_veiling(&self) -> Commit {
        Commit(self.last_veiling.load(Ordering::SeqCst))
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
