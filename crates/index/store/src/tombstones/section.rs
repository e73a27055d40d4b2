//! One segment's tombstones: sorted by key and then commit, with a Bloom filter of their keys.

use std::{
    io::{self, Write},
    ops::Range,
};

use tidemark_core::{Commit, DocKey, Index, Revision};
use tidemark_segment::{Damaged, Paged, SectionWriter, Sections};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned, little_endian::U64};

use super::filter::probe;
use crate::{
    segment::Span,
    table::{
        Tombstone,
        packed::{PackedCommit, PackedRevision},
    },
};

/// Of the Bloom filter.
const KEYS_A_WORD: usize = 4;
/// Enough to tell a share of the tombstones to within a tenth.
const SAMPLE: usize = 64;
/// Long writes checksum several times quicker.
const WRITTEN_AT_ONCE: usize = 2048;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct StoredTombstone {
    pub key: [u8; 16],
    pub commit: PackedCommit,
    pub revision: DeletedRevision,
}

/// A revision, with [`Tombstone::held_nothing`] in its top bit. A clear bit claims nothing.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(transparent)]
pub struct DeletedRevision(PackedRevision);

const HELD_NOTHING: u64 = 1 << 55;

impl DeletedRevision {
    pub fn new(revision: Revision, held_nothing: bool) -> Self {
        Self(Revision(revision.0 | if held_nothing { HELD_NOTHING } else { 0 }).into())
    }

    pub fn get(self) -> Revision {
        Revision(self.0.get().0 & !HELD_NOTHING)
    }

    pub fn held_nothing(self) -> bool {
        self.0.get().0 & HELD_NOTHING != 0
    }
}

impl StoredTombstone {
    pub fn new(key: DocKey, Tombstone { commit, revision, held_nothing, .. }: Tombstone) -> Self {
        Self { key: key.0, commit, revision: DeletedRevision::new(revision.get(), held_nothing) }
    }

    pub fn of_index(&self, index: Index) -> Tombstone {
        let held_nothing = self.revision.held_nothing();
        Tombstone { index, commit: self.commit, revision: self.revision.get().into(), held_nothing }
    }

    /// Its place in a section.
    pub fn order(&self) -> (u128, u64) {
        (u128::from_be_bytes(self.key), self.commit.get().0)
    }
}

#[derive(Clone)]
pub struct TombstoneSection {
    sorted: Paged,
    /// A file may have none.
    filter: Option<Paged>,
}

impl TombstoneSection {
    /// `sorted` gives up to `at_most` tombstones, in [order](StoredTombstone::order).
    pub fn write(
        mut sorted: impl Iterator<Item = StoredTombstone>,
        at_most: usize,
        out: &mut SectionWriter<'_>,
    ) -> io::Result<()> {
        let (mut filter, mut some) = (vec![U64::ZERO; at_most.div_ceil(KEYS_A_WORD)], Vec::new());
        out.begin("s.tombs")?;
        loop {
            some.clear();
            some.extend(sorted.by_ref().take(WRITTEN_AT_ONCE));
            if some.is_empty() {
                return out.section("s.tombf", filter.as_bytes());
            }
            for tombstone in &some {
                let (word, bits) = probe(DocKey(tombstone.key), filter.len());
                filter[word] |= bits;
            }
            out.write_all(some.as_bytes())?;
        }
    }

    pub fn open(sections: &Sections) -> Result<Self, Damaged> {
        let sorted = sections.paged("s.tombs")?;
        if !sorted.len().is_multiple_of(size_of::<StoredTombstone>()) {
            return Err(Damaged::Malformed("s.tombs"));
        }
        Ok(Self { sorted, filter: sections.paged("s.tombf").ok().filter(|filter| filter.count::<U64>() > 0) })
    }

    pub fn count(&self) -> usize {
        self.sorted.count::<StoredTombstone>()
    }

    /// About how many are from `commit` or earlier. `span` is that of their segment.
    pub fn count_through(&self, span: Span, commit: Commit) -> u64 {
        if commit < span.first {
            return 0;
        } else if commit >= span.last {
            return self.count() as u64;
        }
        // Keys are hashes, so these places are a random sample.
        let sample = (0..self.count()).step_by(self.count().div_ceil(SAMPLE).max(1));
        let size = sample.len().max(1);
        let early =
            sample.filter(|&place| self.sorted.entry::<StoredTombstone>(place).commit.get() <= commit);
        (early.count() * self.count() / size) as u64
    }

    pub fn all(&self) -> &[StoredTombstone] {
        self.sorted.entries(0..self.count())
    }

    /// The tombstones from the first whose key is not `is_before`.
    pub fn starting(&self, is_before: impl Fn(DocKey) -> bool) -> impl Iterator<Item = &StoredTombstone> {
        self.starting_within(0..self.count(), is_before)
    }

    /// A few places that have the key's first tombstone, or end where it would be. Keys are hashes, so a key's value
    /// tells its place in a few cache misses, where halving takes twenty. Uneven keys only make the range longer.
    fn around(&self, key: DocKey) -> Range<usize> {
        let Some(last) = self.count().checked_sub(1) else { return 0..0 };
        let at = |place| DocKey(self.sorted.entry::<StoredTombstone>(place).key);
        let value = |key: DocKey| (u128::from_be_bytes(key.0) >> 64) as u64 as f64;
        let density = last as f64 / (value(at(last)) - value(at(0))).max(1.0);
        let correct =
            |place: usize| ((place as f64 + (value(key) - value(at(place))) * density) as usize).min(last);
        let guess = correct(correct(correct(0)));
        let mut reach = 4;
        loop {
            let (low, high) = (guess.saturating_sub(reach), (guess + reach).min(last + 1));
            if (low == 0 || at(low - 1) < key) && (high > last || at(high) >= key) {
                return low..high;
            }
            reach *= 4;
        }
    }

    fn starting_within(
        &self,
        Range { start: mut low, end: mut high }: Range<usize>,
        is_before: impl Fn(DocKey) -> bool,
    ) -> impl Iterator<Item = &StoredTombstone> {
        let entry = |place| self.sorted.entry::<StoredTombstone>(place);
        while low < high {
            let middle = low.midpoint(high);
            (low, high) =
                if is_before(DocKey(entry(middle).key)) { (middle + 1, high) } else { (low, middle) };
        }
        (low..self.count()).map(entry)
    }

    pub fn prefetch(&self, key: DocKey) {
        if let Some(filter) = &self.filter {
            let start = probe(key, filter.count::<U64>()).0 * size_of::<U64>();
            filter.prefetch(start..start + size_of::<U64>());
        }
    }

    /// One document's tombstones, oldest first.
    pub fn of(&self, key: DocKey) -> impl Iterator<Item = &StoredTombstone> {
        let may_have = self.filter.as_ref().is_none_or(|filter| {
            let (word, bits) = probe(key, filter.count::<U64>());
            filter.entry::<U64>(word).get() & bits == bits
        });
        let from_key = may_have.then(|| self.starting_within(self.around(key), move |other| other < key));
        from_key.into_iter().flatten().take_while(move |tombstone| tombstone.key == key.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_keys_tombstones_are_found_however_the_keys_are_spread() {
        let hashed = |number: u64| DocKey::of(&number.to_string());
        let spreads: [&dyn Fn(u64) -> DocKey; 3] =
            [&hashed, &|number| DocKey(u128::from(number).to_be_bytes()), &|number| {
                DocKey((u128::from_be_bytes(hashed(number).0) >> (number % 60)).to_be_bytes())
            }];
        for (key, keys) in spreads.into_iter().flat_map(|key| [0, 1, 2, 9, 3000].map(|keys| (key, keys))) {
            let copies = |number: u64| if number < keys { [1, 0, 2, 40][number as usize % 4] } else { 0 };
            let tombstone = |number, commit| StoredTombstone {
                key: key(number).0,
                commit: Commit(commit).into(),
                revision: DeletedRevision::new(Revision(commit), false),
            };
            let mut all =
                Vec::from_iter((0..keys).flat_map(|n| (0..copies(n)).map(move |c| tombstone(n, c))));
            all.sort_by_key(StoredTombstone::order);
            let mut file = Vec::new();
            let mut out = SectionWriter::new(&mut file);
            TombstoneSection::write(all.iter().copied(), all.len(), &mut out).unwrap();
            out.finish().unwrap();
            let section = TombstoneSection::open(&Sections::open(file.into()).unwrap()).unwrap();
            let section = TombstoneSection { filter: None, ..section };
            for number in 0..keys + 5 {
                let found = section.of(key(number)).map(|tombstone| tombstone.commit.get().0);
                assert!(found.eq(0..copies(number)), "key {number} of {keys}");
            }
        }
    }
}
