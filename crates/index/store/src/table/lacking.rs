//! Documents that searches have found to be plainly missing from some indexes, so that later ones need not lock their entries.
//!
//! A search notes such a document under its entry's lock, and any change to the entry takes the note back under the same
//! lock, before a view can include that change. So a note is never out of date. It also bounds the births of the versions
//! that the document has, and serves only the views that reach them.

use std::sync::atomic::{
    AtomicU32, AtomicU64,
    Ordering::{Acquire, Relaxed, Release},
};

use tidemark_core::{Commit, Commits, Index, PerIndex};

use super::{Lazy, Ordinal, filled};

/// 256 KiB of words.
const CHUNK_ORDINALS: usize = 1 << 20;
const WORD_ORDINALS: usize = u64::BITS as usize;

/// A set for each choice of one or two indexes. Bit `n` of its place here stands for index `n`.
#[derive(Default)]
pub struct Lacking([LackingSet; 7]);

/// Documents that have one revision, with no delete or doubt, in every index but some.
#[derive(Default)]
struct LackingSet {
    chunks: Lazy<Lazy<Word>>,
    count: AtomicU64,
}

#[derive(Default)]
struct Word {
    members: AtomicU64,
    /// For each index that has them, in order: no member's version was born later.
    born: [AtomicU32; 2],
}

/// The noted documents that some indexes lack at a view, and that the others hold.
pub struct LackingAt<'a> {
    pub lacks: PerIndex<bool>,
    chunks: &'a [Lazy<Word>],
    at: [u32; 2],
}

fn set_of(born: PerIndex<u32>) -> usize {
    Index::ALL.into_iter().map(|index| usize::from(born[index] == 0) << index as usize).sum()
}

/// The values of the indexes that a set's members are in, with zero for a second if there is none.
fn of_holders(set: usize, values: PerIndex<u32>) -> [u32; 2] {
    let mut holders = Index::ALL.into_iter().filter(|&index| set >> index as usize & 1 == 0);
    [(); 2].map(|()| holders.next().map_or(0, |index| values[index]))
}

#[inline(always)]
fn word_in(chunks: &[Lazy<Word>], Ordinal(ordinal): Ordinal) -> Option<&Word> {
    chunks[ordinal as usize / CHUNK_ORDINALS].get()?.get(ordinal as usize % CHUNK_ORDINALS / WORD_ORDINALS)
}

#[inline(always)]
fn bit(Ordinal(ordinal): Ordinal) -> u64 {
    1 << (ordinal % u64::BITS)
}

impl Lacking {
    /// Takes a locked entry's births, with zero for an index that lacks it.
    pub(super) fn note(&self, ordinal: Ordinal, born: PerIndex<u32>) {
        let place = set_of(born);
        let Some(set) = self.0.get(place).filter(|_| place > 0) else { return };
        let chunks = set.chunks.get_or_init(|| filled((1 << 32) / CHUNK_ORDINALS));
        chunks[ordinal.0 as usize / CHUNK_ORDINALS].get_or_init(|| filled(CHUNK_ORDINALS / WORD_ORDINALS));
        let word = word_in(chunks, ordinal).expect("its chunk was just made");
        if word.members.load(Relaxed) & bit(ordinal) == 0 {
            word.born
                .iter()
                .zip(of_holders(place, born))
                .for_each(|(own, born)| _ = own.fetch_max(born, Relaxed));
            word.members.fetch_or(bit(ordinal), Release);
            set.count.fetch_add(1, Relaxed);
        }
    }

    /// Takes the births that a locked entry had before its change.
    #[inline]
    pub(super) fn forget(&self, ordinal: Ordinal, born: PerIndex<u32>) {
        let Some(set) = self.0.get(set_of(born)) else { return };
        if let Some(word) = set.chunks.get().and_then(|chunks| word_in(chunks, ordinal))
            && word.members.load(Relaxed) & bit(ordinal) != 0
        {
            word.members.fetch_and(!bit(ordinal), Release);
            set.count.fetch_sub(1, Relaxed);
        }
    }

    /// The sets that have any members. At these commits, each member is in all the other indexes, whatever is sealed.
    pub fn at(&self, at: Commits) -> impl Iterator<Item = LackingAt<'_>> {
        let at = at.map(|&Commit(commit)| u32::try_from(commit).unwrap_or(u32::MAX));
        self.0.iter().enumerate().filter(|(_, set)| set.count.load(Relaxed) > 0).filter_map(
            move |(place, set)| {
                let lacks = PerIndex::from_fn(|index| place >> index as usize & 1 == 1);
                Some(LackingAt { lacks, chunks: set.chunks.get()?, at: of_holders(place, at) })
            },
        )
    }
}

impl LackingAt<'_> {
    #[inline(always)]
    pub fn contains(&self, ordinal: Ordinal) -> bool {
        word_in(self.chunks, ordinal).is_some_and(|word| {
            (word.members.load(Acquire) & bit(ordinal) != 0)
                & (word.born[0].load(Relaxed) <= self.at[0])
                & (word.born[1].load(Relaxed) <= self.at[1])
        })
    }
}
