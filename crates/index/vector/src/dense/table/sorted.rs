//! The entries of a cell's last rewriting, in three orders. They never change.

use std::ops::Range;

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::{Entry, Packing, Pool, Pooled, Records, records::WORD_BYTES};
use crate::{
    entries,
    kernel::{BLOCK_ENTRIES, BLOCK_GROUPS, GROUP_ENTRIES, Kernel, column_bytes, write_columns},
};

const TAGS: usize = 256;
/// Other tags are read this many at a time.
pub const WINDOW: usize = 32;
/// Columns have room for 128 entries at least. A cell of fewer than this has none, since its whole sketches take fewer lines.
const LEAST_IN_COLUMNS: usize = 64;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, align(64))]
struct Line([u8; 64]);

/// The least and the greatest factor of each group of a block.
pub type Factors = [[[u8; 2]; BLOCK_GROUPS]; 2];

#[derive(Clone, Default)]
pub struct Sorted {
    lines: Pooled<Line>,
    count: u32,
    width: u16,
    packing: Packing,
}

/// Where the parts lie. Columns are in the order of the factors, so that the entries of a group need about the same dot product.
#[derive(Clone, Copy)]
struct Layout {
    count: usize,
    width: usize,
    packing: Packing,
}

impl Layout {
    #[inline(always)]
    fn in_columns(self) -> usize {
        if self.count < LEAST_IN_COLUMNS { 0 } else { self.count }
    }

    #[inline(always)]
    fn fields(self) -> usize {
        4 * (self.width - size_of::<u16>())
    }

    #[inline(always)]
    fn block(self, block: usize) -> Range<usize> {
        let first = block * BLOCK_ENTRIES;
        self.fields() * column_bytes(first)
            ..self.fields() * column_bytes(self.count.min(first + BLOCK_ENTRIES))
    }

    #[inline(always)]
    fn factors(self) -> usize {
        self.fields() * column_bytes(self.in_columns())
    }

    /// Where each tag's entries start in the order of that tag, and then where the last end.
    #[inline(always)]
    fn starts(self, tag: usize) -> usize {
        self.factors()
            + self.in_columns().div_ceil(BLOCK_ENTRIES) * size_of::<Factors>()
            + tag * (TAGS + 1) * size_of::<u32>()
    }

    /// The other tag of each entry, in that order.
    #[inline(always)]
    fn others(self, tag: usize) -> usize {
        self.starts(2) + tag * self.count
    }

    #[inline(always)]
    fn sketches(self, tag: usize) -> usize {
        self.others(2) + tag * self.count * self.width
    }

    /// In the order of either tag, or of the columns.
    #[inline(always)]
    fn records(self, order: usize) -> usize {
        self.sketches(2) + order * self.count * self.packing.id_bytes()
    }

    /// Only the columns lack the factors, so only their records have them.
    #[inline(always)]
    fn record_bytes(self, order: usize) -> usize {
        if order == BY_FACTOR { self.packing.bytes_with_factor() } else { self.packing.id_bytes() }
    }
}

/// The order of the columns, after those of the two tags.
pub const BY_FACTOR: usize = 2;

/// An entry's place, and the bytes that it is sorted by: its tags, and then its factor.
#[derive(Clone, Copy)]
#[repr(align(8))]
struct Sortable {
    place: u32,
    keys: [u8; 4],
}

/// A cell's entries, in one order after another.
struct Order {
    entries: Vec<Sortable>,
    spare: Vec<Sortable>,
    /// For each key, where each value's entries start once they are sorted by it.
    starts: [[u32; TAGS + 1]; 4],
}

impl Order {
    fn of(all: &[Entry<'_>]) -> Self {
        let entries = Vec::from_iter((0..all.len() as u32).zip(all).map(|(place, entry)| {
            let [low, high] = entry.factor_bits().to_le_bytes();
            Sortable { place, keys: [entry.tags[0], entry.tags[1], low, high] }
        }));
        let mut starts = [[0; TAGS + 1]; 4];
        for entry in &entries {
            (0..4).for_each(|key| starts[key][usize::from(entry.keys[key]) + 1] += 1);
        }
        (0..TAGS).for_each(|value| starts.iter_mut().for_each(|own| own[value + 1] += own[value]));
        Self { spare: entries.clone(), entries, starts }
    }

    /// Keeps the order of equals.
    #[inline(always)]
    fn sort_by(&mut self, key: usize) {
        let (mut next, sorted) = (self.starts[key], &mut self.spare[..]);
        for entry in &self.entries {
            let next = &mut next[usize::from(entry.keys[key])];
            sorted[*next as usize] = *entry;
            *next += 1;
        }
        std::mem::swap(&mut self.entries, &mut self.spare);
    }
}

impl Sorted {
    pub fn new(pool: &Pool, all: &[Entry<'_>], width: usize) -> Self {
        if all.is_empty() {
            return Self::default();
        }
        let layout = Layout { count: all.len(), width, packing: Packing::narrowest(all) };
        let end = layout.records(BY_FACTOR) + layout.in_columns() * layout.record_bytes(BY_FACTOR);
        let length = (end + WINDOW.max(WORD_BYTES)).div_ceil(size_of::<Line>());
        let lines = Pooled::new(pool, length, |lines| Self::write(all, layout, lines.as_mut_bytes()));
        Self {
            lines,
            count: all.len() as u32,
            width: width.try_into().expect("a sketch has fewer bytes than dimensions"),
            packing: layout.packing,
        }
    }

    fn write(all: &[Entry<'_>], layout: Layout, bytes: &mut [u8]) {
        let sketch = |entry: &Sortable| all[entry.place as usize].sketch;
        let words = Vec::from_iter(all.iter().map(|entry| layout.packing.word(entry)));
        let write_records = |bytes: &mut [u8], order: usize, entries: &[Sortable]| {
            // Each word runs on into the next record, which is written after it. The last runs into the padding.
            let (records, record_bytes) = (&mut bytes[layout.records(order)..], layout.record_bytes(order));
            for (at, entry) in entries.iter().enumerate() {
                records[at * record_bytes..][..WORD_BYTES].copy_from_slice(&words[entry.place as usize]);
            }
        };

        // Each order has the entries of one tag in the order of the other.
        let mut order = Order::of(all);
        order.sort_by(1);
        for tag in 0..2 {
            order.sort_by(tag);
            let starts = order.starts[tag].as_bytes();
            bytes[layout.starts(tag)..][..starts.len()].copy_from_slice(starts);
            let others = bytes[layout.others(tag)..].iter_mut();
            others.zip(&order.entries).for_each(|(out, entry)| *out = entry.keys[1 - tag]);
            let sketches = bytes[layout.sketches(tag)..].chunks_exact_mut(layout.width);
            sketches.zip(&order.entries).for_each(|(out, entry)| copy_sketch(sketch(entry), out));
            write_records(bytes, tag, &order.entries);
        }

        if layout.in_columns() == 0 {
            return;
        }
        order.sort_by(2);
        order.sort_by(3);
        write_records(bytes, BY_FACTOR, &order.entries);
        let factor = |entry: &Sortable| [entry.keys[2], entry.keys[3]];
        for (block, entries) in order.entries.chunks(BLOCK_ENTRIES).enumerate() {
            let mut factors = Factors::default();
            for (group, entries) in entries.chunks(GROUP_ENTRIES).enumerate() {
                factors[0][group] = factor(&entries[0]);
                factors[1][group] = factor(&entries[entries.len() - 1]);
            }
            bytes[layout.factors() + block * size_of::<Factors>()..][..size_of::<Factors>()]
                .copy_from_slice(factors.as_bytes());
            Kernel::best().run(
                #[inline(always)]
                || write_columns(entries.iter().map(sketch), &mut bytes[layout.block(block)]),
            );
        }
    }

    pub fn prefetch_holders(&self) {
        self.lines.prefetch_holders();
    }

    #[inline(always)]
    pub fn count(&self) -> usize {
        self.count as usize
    }

    #[inline(always)]
    fn layout(&self) -> Layout {
        Layout { count: self.count(), width: self.width as usize, packing: self.packing }
    }

    #[inline(always)]
    fn from(&self, start: usize) -> &[u8] {
        &self.lines.as_bytes()[start..]
    }

    // The rest need it to have entries.

    #[inline(always)]
    pub fn block(&self, block: usize) -> &[u8] {
        &self.lines.as_bytes()[self.layout().block(block)]
    }

    /// By block. A small cell has none.
    #[inline(always)]
    pub fn factors(&self) -> &[Factors] {
        &entries(self.from(self.layout().factors()))[..self.layout().in_columns().div_ceil(BLOCK_ENTRIES)]
    }

    #[inline(always)]
    pub fn starts(&self, tag: usize) -> &[[u8; 4]; TAGS + 1] {
        self.from(self.layout().starts(tag)).as_chunks().0.first_chunk().expect("the layout has them")
    }

    /// A whole [`WINDOW`] can be read from any entry on.
    #[inline(always)]
    pub fn others(&self, tag: usize) -> &[u8] {
        self.from(self.layout().others(tag))
    }

    #[inline(always)]
    pub fn sketches(&self, tag: usize) -> &[u8] {
        &self.from(self.layout().sketches(tag))[..self.count() * self.width as usize]
    }

    #[inline(always)]
    pub fn records(&self, order: usize) -> Records<'_> {
        Records::new(self.from(self.layout().records(order)), self.packing, self.layout().record_bytes(order))
    }

    pub fn add_entries<'a>(&'a self, all: &mut Vec<Entry<'a>>) {
        if self.count == 0 {
            return;
        }
        let records = self.records(0);
        let mut rest = self.sketches(0).chunks_exact(self.width as usize).zip(0..).zip(self.others(0));
        for (tag, ends) in (0..=u8::MAX).zip(self.starts(0).windows(2)) {
            let count = u32::from_ne_bytes(ends[1]) - u32::from_ne_bytes(ends[0]);
            let own = rest.by_ref().take(count as usize);
            all.extend(own.map(|((sketch, place), &other)| Entry {
                sketch,
                id: records.id(place),
                tags: [tag, other],
            }));
        }
    }
}

/// The commonest width needs no call.
#[inline(always)]
fn copy_sketch(sketch: &[u8], out: &mut [u8]) {
    match (<&[u8; 18]>::try_from(sketch), <&mut [u8; 18]>::try_from(&mut *out)) {
        (Ok(sketch), Ok(out)) => *out = *sketch,
        _ => out.copy_from_slice(sketch),
    }
}
