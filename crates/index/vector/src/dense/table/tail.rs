//! Entries in no order, to which one writer adds while searches read the earlier ones.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use zerocopy::{FromZeros, IntoBytes, transmute};

use super::{Entry, Packing, Pool, Pooled, Records, Tags};

/// A line has the first tags of this many entries, and then their second.
pub const LINE_ENTRIES: usize = 32;
/// A tail can't know what it will be given.
const RECORD_BYTES: usize = Packing::WIDEST.id_bytes();

#[derive(FromZeros)]
#[repr(align(64))]
struct Line([AtomicU64; 8]);

/// The lines of tags come first, then the sketches, and then the records. Its owner keeps count of the entries.
///
/// A sketch or record is written once, and is read only by those who were told a greater count afterwards. A line of tags is
/// read whole while others of its entries are added, so that is done by atomic words.
#[derive(Clone, Default)]
pub struct Tail {
    lines: Pooled<Line>,
    room: u32,
    width: u32,
}

impl Tail {
    /// Has these entries, and room for so many more.
    pub fn new(pool: &Pool, entries: &[Entry<'_>], more: usize, width: usize) -> Self {
        let room = entries.len() + more;
        let lines = room.div_ceil(LINE_ENTRIES) + (room * (width + RECORD_BYTES)).div_ceil(size_of::<Line>());
        let tail = Self { lines: Pooled::new(pool, lines, |_| {}), room: room as u32, width: width as u32 };
        // SAFETY: nobody else has it yet.
        entries.iter().enumerate().for_each(|(place, entry)| unsafe { tail.put(place, entry) });
        tail
    }

    pub fn prefetch_holders(&self) {
        self.lines.prefetch_holders();
    }

    pub fn room(&self) -> usize {
        self.room as usize
    }

    #[inline(always)]
    fn sketches_start(&self) -> *mut u8 {
        self.lines[self.room().div_ceil(LINE_ENTRIES)..].as_ptr().cast_mut().cast()
    }

    #[inline(always)]
    fn records_start(&self) -> *mut u8 {
        self.sketches_start().wrapping_add(self.room() * self.width as usize)
    }

    /// Where [`Self::put`] writes.
    pub fn addresses(&self, place: usize) -> [*const u8; 3] {
        if place >= self.room() {
            return [self.start(); 3];
        }
        [
            self.start().wrapping_add(place / LINE_ENTRIES * size_of::<Line>()),
            self.sketches_start().wrapping_add(place * self.width as usize),
            self.records_start().wrapping_add(place * RECORD_BYTES),
        ]
    }

    /// # Safety
    /// No other thread may be putting, and no count above this place may have been given out.
    pub unsafe fn put(&self, place: usize, entry: &Entry<'_>) {
        assert!(place < self.room() && entry.sketch.len() == self.width as usize);
        for (half, tag) in self.lines[place / LINE_ENTRIES].0.chunks(4).zip(entry.tags) {
            let word = &half[place % LINE_ENTRIES / 8];
            let mut tags = word.load(Relaxed).to_ne_bytes();
            tags[place % 8] = tag;
            word.store(u64::from_ne_bytes(tags), Relaxed);
        }
        // SAFETY: both lie within the lines, whose bytes may be changed through a shared reference, and nobody reads them yet.
        unsafe {
            self.sketches_start()
                .add(place * entry.sketch.len())
                .copy_from(entry.sketch.as_ptr(), entry.sketch.len());
            self.records_start()
                .add(place * RECORD_BYTES)
                .copy_from(Packing::WIDEST.word(entry).as_ptr(), RECORD_BYTES);
        }
    }

    /// The first entries' sketches and records.
    #[inline(always)]
    pub fn first(&self, count: usize) -> (&[u8], Records<'_>) {
        assert!(count <= self.room());
        // SAFETY: both lie within the lines, and `put` does not write below a count that has been given out.
        unsafe {
            (
                std::slice::from_raw_parts(self.sketches_start(), count * self.width as usize),
                Records::new(
                    std::slice::from_raw_parts(self.records_start(), count * RECORD_BYTES),
                    Packing::WIDEST,
                    RECORD_BYTES,
                ),
            )
        }
    }

    #[inline(always)]
    pub fn start(&self) -> *const u8 {
        self.lines.as_ptr().cast()
    }

    #[inline(always)]
    pub fn prefetch_tags(&self, count: usize) {
        /// The processor follows a longer tail by itself.
        const MOST_LINES: usize = 4;
        let lines = self.lines.iter().take(count.div_ceil(LINE_ENTRIES).min(MOST_LINES));
        lines.for_each(|line| tidemark_segment::prefetch(line));
    }

    #[inline(always)]
    pub fn tags(&self, line: usize) -> [[u8; LINE_ENTRIES]; 2] {
        transmute!(self.lines[line].0.each_ref().map(|word| word.load(Relaxed)))
    }

    pub fn entries(&self, count: usize) -> impl Iterator<Item = Entry<'_>> {
        let (sketches, records) = self.first(count);
        let tags = |place: usize| -> Tags {
            let words = &self.lines[place / LINE_ENTRIES].0;
            [0, 4].map(|half| words[half + place % LINE_ENTRIES / 8].load(Relaxed).as_bytes()[place % 8])
        };
        let all = sketches.chunks(self.width.max(1) as usize).enumerate();
        all.map(move |(place, sketch)| Entry { sketch, id: records.id(place as u32), tags: tags(place) })
    }
}
