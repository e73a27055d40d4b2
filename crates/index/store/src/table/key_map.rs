//! Finds a key's ordinal, usually with a single cache miss.
//!
//! It is a plain array with linear probing, because a place in that can be prefetched and one in a library's
//! table cannot. A slot keeps a [tag](super::tag) of its key, so that growing reads no entries.

use tidemark_segment::prefetch;

use super::Ordinal;

#[derive(Clone, Copy)]
struct Slot {
    tag: u32,
    ordinal: Ordinal,
}

impl Slot {
    const FREE: Self = Self { tag: 0, ordinal: Ordinal(u32::MAX) };

    fn is_taken(&self) -> bool {
        self.ordinal != Self::FREE.ordinal
    }
}

#[derive(Default)]
pub struct KeyMap {
    /// At most four fifths are taken.
    slots: Box<[Slot]>,
    taken: usize,
}

impl KeyMap {
    fn home(&self, tag: u32) -> usize {
        ((u64::from(tag) * self.slots.len() as u64) >> 32) as usize
    }

    fn places(&self, tag: u32) -> impl Iterator<Item = usize> + use<> {
        let home = self.home(tag);
        (home..self.slots.len()).chain(0..home)
    }

    pub fn prefetch(&self, tag: u32) {
        prefetch(self.slots.as_ptr().wrapping_add(self.home(tag)));
    }

    /// The ordinals whose keys have this tag. There is seldom more than one.
    pub fn tagged(&self, tag: u32) -> impl Iterator<Item = Ordinal> {
        let slots = self.places(tag).map(|place| self.slots[place]).take_while(Slot::is_taken);
        slots.filter(move |slot| slot.tag == tag).map(|slot| slot.ordinal)
    }

    /// Makes room for `more` keys.
    pub fn reserve(&mut self, more: usize) {
        let wanted = self.taken + more;
        if wanted * 5 > self.slots.len() * 4 {
            let old = std::mem::replace(&mut self.slots, vec![Slot::FREE; wanted * 7 / 4 + 4].into());
            old.into_iter().filter(Slot::is_taken).for_each(|slot| self.place(slot));
        }
    }

    pub fn insert(&mut self, tag: u32, ordinal: Ordinal) {
        self.reserve(1);
        self.place(Slot { tag, ordinal });
        self.taken += 1;
    }

    pub fn remove(&mut self, tag: u32, ordinal: Ordinal) {
        let found = self.places(tag).find(|&place| self.slots[place].ordinal == ordinal);
        let mut place = found.expect("only a key that is in the map is removed");
        self.slots[place] = Slot::FREE;
        self.taken -= 1;
        // A search stops at a free slot, so the slots that follow are placed again.
        loop {
            place = if place + 1 == self.slots.len() { 0 } else { place + 1 };
            match std::mem::replace(&mut self.slots[place], Slot::FREE) {
                slot if slot.is_taken() => self.place(slot),
                _ => return,
            }
        }
    }

    fn place(&mut self, slot: Slot) {
        let free = self.places(slot.tag).find(|&place| !self.slots[place].is_taken());
        self.slots[free.expect("there are more slots than keys")] = slot;
    }
}
