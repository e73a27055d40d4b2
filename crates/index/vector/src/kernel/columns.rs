//! Weighing sketches that are stored in columns, of which a query reads only some.
//!
//! A **field** is two bits of a sketch. A block has up to 256 entries, and a column for each field. A column is one or two
//! **strips** of 32 bytes. Bits `2g` and `2g + 1` of a strip's byte `n` belong to its entry `32g + n`, which is in **group** `g`.

use super::{Kernel, Level, SKETCH_DIMS, SketchQuery};

pub(crate) const GROUP_ENTRIES: usize = 32;
pub(crate) const STRIP_ENTRIES: usize = 4 * GROUP_ENTRIES;
pub(crate) const BLOCK_ENTRIES: usize = 2 * STRIP_ENTRIES;
pub(crate) const BLOCK_GROUPS: usize = BLOCK_ENTRIES / GROUP_ENTRIES;

/// Two columns that are weighed together.
pub(super) struct Pair {
    pub columns: [u32; 2],
    /// What an entry gains, by the first's code plus four times the second's.
    pub gains: [u8; 16],
}

pub(crate) struct ColumnQuery {
    pub(super) pairs: Vec<Pair>,
    /// Where the runs of pairs end. The gains of a run fit a byte.
    run_ends: Vec<usize>,
    /// A sketch's dot product is this plus its gains.
    pub base: i32,
}

impl ColumnQuery {
    /// Larger weights would gain little, and make the runs short. With these, all gains together fit 16 bits.
    pub const LARGEST_WEIGHT: i8 = 15;

    /// No weight may be over [`Self::LARGEST_WEIGHT`] either way.
    pub fn new(query: &SketchQuery) -> Self {
        const STEP_BYTES: usize = SKETCH_DIMS / 4;
        let mut fields = Vec::with_capacity(query.values.len() * SKETCH_DIMS);
        let mut base = 0;
        for (step, values) in query.values.chunks(1 + usize::from(query.is_of_signs)).enumerate() {
            for dim in 0..SKETCH_DIMS {
                let low = i32::from(values[0][dim]);
                let high = values.get(1).map_or(2 * low, |second| second[dim].into());
                let least = low.min(0) + high.min(0);
                let column = 4 * (step * STEP_BYTES + dim % STEP_BYTES) + dim / STEP_BYTES;
                let gains = [0, low, high, low + high].map(|dot| (dot - least) as u8);
                fields.extend((low != 0 || high != 0).then_some((column as u32, gains)));
                base += least;
            }
        }
        let pairs = Vec::from_iter(fields.chunks(2).map(|two| {
            let (first, second) = (two[0], two.get(1).copied().unwrap_or((two[0].0, [0; 4])));
            let gains = std::array::from_fn(|codes| first.1[codes % 4] + second.1[codes / 4]);
            Pair { columns: [first.0, second.0], gains }
        }));
        let mut run_ends = Vec::new();
        let mut room = u8::MAX;
        for (place, pair) in pairs.iter().enumerate() {
            let most = pair.gains.into_iter().fold(0, u8::max);
            if most > room {
                run_ends.push(place);
                room = u8::MAX;
            }
            room -= most;
        }
        run_ends.push(pairs.len());
        Self { pairs, run_ends, base }
    }

    #[cfg_attr(not(target_arch = "x86_64"), expect(dead_code))]
    #[inline(always)]
    pub(super) fn runs(&self) -> impl Iterator<Item = &[Pair]> {
        let mut start = 0;
        self.run_ends.iter().map(move |&end| &self.pairs[std::mem::replace(&mut start, end)..end])
    }
}

#[derive(Clone, Copy)]
pub(crate) struct ColumnBlock<'a> {
    pub columns: &'a [u8],
    /// The caller's name for whatever the block is part of, and the number there of its first entry.
    pub part: u32,
    pub first: u32,
    pub count: u32,
    /// The gains that the entries of each group must reach.
    pub limits: [u16; BLOCK_GROUPS],
}

/// An entry that reached its limit.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Weighed {
    pub part: u32,
    pub entry: u32,
    pub gains: u32,
}

/// The bytes of one column of a block of so many entries.
#[inline(always)]
pub(crate) fn column_bytes(entries: usize) -> usize {
    entries.div_ceil(STRIP_ENTRIES) * GROUP_ENTRIES
}

/// Writes a block's columns, from the codes of its entries' sketches. The block must be zeros.
#[inline(always)]
pub(crate) fn write_columns<'a>(codes: impl ExactSizeIterator<Item = &'a [u8]> + Clone, block: &mut [u8]) {
    /// Bytes of each sketch are gathered this many at a time.
    const STEP: usize = SKETCH_DIMS / 4;
    let stride = column_bytes(codes.len());
    for (step, columns) in block.chunks_exact_mut(4 * STEP * stride).enumerate() {
        let mut bytes = [[0_u8; BLOCK_ENTRIES]; STEP];
        for (entry, codes) in (0..BLOCK_ENTRIES).zip(codes.clone()) {
            bytes.iter_mut().zip(&codes[step * STEP..][..STEP]).for_each(|(all, &byte)| all[entry] = byte);
        }
        for (field, column) in columns.chunks_exact_mut(stride).enumerate() {
            let strips = bytes[field / 4].as_chunks::<GROUP_ENTRIES>().0.as_chunks::<4>().0;
            for (out, groups) in column.as_chunks_mut::<GROUP_ENTRIES>().0.iter_mut().zip(strips) {
                let code =
                    |group: usize, at: usize| (groups[group][at] >> (field % 4 * 2) & 3) << (2 * group);
                *out = std::array::from_fn(|at| code(0, at) | code(1, at) | code(2, at) | code(3, at));
            }
        }
    }
}

impl Kernel {
    /// Adds each entry whose gains reach its group's limit.
    pub fn weigh_columns(self, query: &ColumnQuery, blocks: &[ColumnBlock<'_>], weighed: &mut Vec<Weighed>) {
        match self.0 {
            Level::Portable => blocks.iter().for_each(|block| portable(query, block, weighed)),
            // SAFETY: the processor has AVX2.
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => unsafe { super::x86_columns::avx2(query, blocks, weighed) },
            // SAFETY: the processor has AVX-512.
            #[cfg(target_arch = "x86_64")]
            Level::Vnni => unsafe { super::x86_columns::avx512(query, blocks, weighed) },
        }
    }
}

fn portable(query: &ColumnQuery, block: &ColumnBlock<'_>, weighed: &mut Vec<Weighed>) {
    let stride = column_bytes(block.count as usize);
    for group in 0..(block.count as usize).div_ceil(GROUP_ENTRIES) {
        let mut gains = [0_u16; GROUP_ENTRIES];
        for pair in &query.pairs {
            let [first, second] = pair.columns.map(|column| {
                &block.columns[column as usize * stride + group / 4 * GROUP_ENTRIES..][..GROUP_ENTRIES]
            });
            let code = |byte: u8| usize::from(byte >> (group % 4 * 2) & 3);
            for ((gains, &first), &second) in gains.iter_mut().zip(first).zip(second) {
                *gains += u16::from(pair.gains[code(first) + 4 * code(second)]);
            }
        }
        let entries = ((group * GROUP_ENTRIES) as u32..block.count).zip(gains);
        weighed.extend(entries.filter(|&(_, gains)| gains >= block.limits[group]).map(|(entry, gains)| {
            Weighed { part: block.part, entry: block.first + entry, gains: gains.into() }
        }));
    }
}
