//! Each word's number of documents, in a table far larger than the processor's cache.
//!
//! It is a plain array with linear probing, because a place in that can be prefetched and one in a library's
//! table cannot: a commit's thousands of cache misses then overlap.

use tidemark_segment::prefetch;

use crate::word_key::WordKey;

#[derive(Clone, Copy, Default)]
pub(super) struct Count {
    key: WordKey,
    pub documents: u32,
    /// The word's newest entry in the log; 0 if it has never had one.
    pub newest_entry: u64,
}

pub(super) struct Counts {
    /// At most four fifths are taken.
    slots: Vec<Count>,
    taken: usize,
}

impl Default for Counts {
    fn default() -> Self {
        Self::with_room_for(0)
    }
}

impl Counts {
    fn with_room_for(words: usize) -> Self {
        Self { slots: vec![Count::default(); 2 * words + 64], taken: 0 }
    }

    #[inline]
    fn home(&self, key: WordKey) -> usize {
        ((u128::from(key.table_hash()) * self.slots.len() as u128) >> 64) as usize
    }

    /// The word's slot, or the free one that it would take.
    #[inline]
    fn slot(&self, key: WordKey) -> usize {
        let mut slot = self.home(key);
        while self.slots[slot].key.keeps_out(key) {
            slot = if slot + 1 == self.slots.len() { 0 } else { slot + 1 };
        }
        slot
    }

    #[inline]
    pub fn prefetch(&self, key: WordKey) {
        let home = self.home(key);
        [home, home + 2].into_iter().for_each(|slot| prefetch(self.slots.as_ptr().wrapping_add(slot)));
    }

    pub fn get(&self, key: WordKey) -> Count {
        self.slots[self.slot(key)]
    }

    /// There must be room; see [`Self::grown`]. The word trades places with the one in its first slot, so that common
    /// words are found at once however full the table is. No slot between the two is free, so both can be found.
    #[inline]
    pub fn entry(&mut self, key: WordKey) -> &mut Count {
        let (home, slot) = (self.home(key), self.slot(key));
        if slot != home {
            self.slots.swap(home, slot);
        }
        let count = &mut self.slots[home];
        self.taken += usize::from(!count.key.is(key));
        count.key = key;
        count
    }

    /// A table with room for `more` words, if this one has none. Words that no document has, and whose entries
    /// are all `forgotten`, stay behind.
    pub fn grown(&self, more: usize, forgotten: u64) -> Option<Self> {
        if (self.taken + more) * 5 <= self.slots.len() * 4 {
            return None;
        }
        let needed =
            || self.slots.iter().filter(|count| count.documents > 0 || count.newest_entry > forgotten);
        let mut grown = Self::with_room_for(needed().count() + more);
        needed().for_each(|count| *grown.entry(count.key) = *count);
        Some(grown)
    }
}
