//! Testing rows' sketches against a bar, sixteen at a time.
//!
//! This waits on memory, so one call takes rows of all segments, and asks for each block long before it is needed.

use super::SKETCH_DIMS;
use crate::buffer::Buffer;

pub(crate) const BLOCK_ROWS: usize = 16;

/// A sketch's estimate is its factor times the sum of `offset` and its codes' dot product with `values`.
pub(crate) struct SketchQuery {
    pub values: Vec<[i8; SKETCH_DIMS]>,
    pub offset: i32,
    /// Each pair of bits is then two codes, of two steps of `values`. The lower bit is of the first.
    pub is_of_signs: bool,
}

impl SketchQuery {
    pub fn sketch_bytes(&self) -> usize {
        self.values.len() * SKETCH_DIMS / if self.is_of_signs { 8 } else { 4 } + 2
    }
}

/// From 1 to [`BLOCK_ROWS`] rows of one segment.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Block {
    pub segment: u32,
    pub first: u32,
    pub count: u32,
    /// What the estimates of a run's rows must reach.
    pub bar: f32,
}

/// An entry whose estimate was high enough, and by how much it was over its bar.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Passed {
    pub segment: u32,
    pub entry: u32,
    pub lead: f32,
    /// Its [gains](super::Weighed), if it is from columns. Its lead may then be less, which its factor will show.
    pub gains: u32,
}

impl Passed {
    #[inline(always)]
    pub fn new(segment: u32, entry: u32, lead: f32) -> Self {
        Self { segment, entry, lead, gains: 0 }
    }
}

/// Rows of any segments.
#[derive(Default)]
pub(crate) struct Blocks {
    /// Each is of consecutive rows. A short one is the end of a longer run, so a kernel may always read the [`BLOCK_ROWS`]
    /// rows that end with it.
    pub runs: Buffer<Block>,
    /// Each is of consecutive entries of `rows`.
    pub lists: Vec<Block>,
    pub rows: Vec<u32>,
    /// The bar of each of `rows`.
    pub bars: Vec<f32>,
    /// Each is of one row.
    pub singles: Buffer<Block>,
    /// How many of `rows` are in `lists`.
    ended: usize,
}

impl Blocks {
    pub fn with_room_for(rows: usize) -> Self {
        Self {
            lists: Vec::with_capacity(2 * rows / BLOCK_ROWS),
            rows: Vec::with_capacity(rows),
            bars: Vec::with_capacity(rows),
            ..Self::default()
        }
    }

    /// Takes at least [`BLOCK_ROWS`].
    #[inline(always)]
    pub fn add_run(&mut self, segment: u32, bar: f32, rows: std::ops::Range<u32>) {
        split((segment, bar), rows, &mut self.runs);
    }

    /// Takes any number.
    #[inline(always)]
    pub fn add_entries(&mut self, segment: u32, bar: f32, rows: std::ops::Range<u32>) {
        if rows.len() >= BLOCK_ROWS {
            return self.add_run(segment, bar, rows);
        }
        self.add_bits(Block { segment, first: rows.start, count: 1, bar }, (1 << rows.len()) - 1);
    }

    /// For each bit `n` that is set, adds the row that is `n` after this single one.
    #[inline(always)]
    pub fn add_bits(&mut self, single: Block, mut bits: u32) {
        let length = self.singles.len() + bits.count_ones() as usize;
        // Writing several at a time, and then dropping those that weren't there, spares most wrong branches.
        loop {
            self.singles.extend_from_slice(&std::array::from_fn::<_, 4, _>(|_| {
                let first = single.first + bits.trailing_zeros();
                bits &= bits.wrapping_sub(1);
                Block { first, ..single }
            }));
            if bits == 0 {
                return self.singles.truncate(length);
            }
        }
    }

    /// Says that the `rows` that have no bar yet have this one.
    pub fn set_bar(&mut self, bar: f32) {
        self.bars.resize(self.rows.len(), bar);
    }

    /// Says that the `rows` added since the last call are of this segment.
    pub fn end_list(&mut self, segment: u32) {
        let first = std::mem::replace(&mut self.ended, self.rows.len());
        split((segment, 0.0), first as u32..self.ended as u32, &mut self.lists);
    }

    #[inline(always)]
    pub fn listed(&self, block: Block) -> &[u32] {
        &self.rows[block.first as usize..][..block.count as usize]
    }

    /// No fewer than its rows.
    #[inline(always)]
    pub fn size(&self) -> usize {
        self.runs.len() * BLOCK_ROWS + self.rows.len()
    }

    pub fn clear(&mut self) {
        self.runs.clear();
        self.lists.clear();
        self.singles.clear();
        self.rows.clear();
        self.bars.clear();
        self.ended = 0;
    }

    /// One in so many of its runs and of its lists.
    pub fn sample(&self, one_in: usize) -> Self {
        let mut sample =
            Self { runs: self.runs.iter().copied().step_by(one_in).collect(), ..Self::default() };
        for &list in self.lists.iter().step_by(one_in) {
            sample.rows.extend(self.listed(list));
            sample.bars.extend(&self.bars[list.first as usize..][..list.count as usize]);
            sample.end_list(list.segment);
        }
        sample
    }

    /// Adds each row to its segment's list.
    pub fn deal(&self, by_segment: &mut [Vec<u32>]) {
        for &Block { segment, first, count, .. } in &self.runs {
            by_segment[segment as usize].extend(first..first + count);
        }
        for &block in &self.lists {
            by_segment[block.segment as usize].extend_from_slice(self.listed(block));
        }
    }
}

#[inline(always)]
fn split((segment, bar): (u32, f32), rows: std::ops::Range<u32>, blocks: &mut Vec<Block>) {
    /// Writing this many blocks whatever the length, and dropping the excess, spares most wrong branches.
    const AT_ONCE: u32 = 4;
    const STEP: u32 = BLOCK_ROWS as u32;
    let length = blocks.len() + rows.len().div_ceil(BLOCK_ROWS);
    let mut first = rows.start;
    loop {
        blocks.extend_from_slice(&std::array::from_fn::<_, { AT_ONCE as usize }, _>(|place| {
            let first = first.wrapping_add(place as u32 * STEP);
            Block { segment, first, count: rows.end.wrapping_sub(first).min(STEP), bar }
        }));
        if blocks.len() >= length {
            return blocks.truncate(length);
        }
        first += AT_ONCE * STEP;
    }
}

/// Where each of a block of consecutive sketches starts.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
pub(super) fn starts_of(sketches: &[u8], width: usize) -> [*const u8; BLOCK_ROWS] {
    assert_eq!(sketches.len(), BLOCK_ROWS * width);
    std::array::from_fn(|row| sketches.as_ptr().wrapping_add(row * width))
}

/// A number for each row of a block.
#[cfg(target_arch = "x86_64")]
pub(super) type Lanes = [f32; BLOCK_ROWS];

/// Goes through the blocks for a SIMD kernel, whose two halves return each row's estimate. One gets a whole block's sketches.
/// The other gets where each listed row's sketch starts, which is within its plane. `reached` returns a bit for each
/// estimate that is high enough for its bar.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
pub(super) fn drive(
    (width, planes, blocks): (usize, &[&[u8]], &Blocks),
    (of_run, of_list): (impl Fn(&[u8]) -> Lanes, impl Fn([*const u8; BLOCK_ROWS]) -> Lanes),
    reached: impl Fn(Lanes, Lanes) -> u32,
    passed: &mut Vec<Passed>,
) {
    use tidemark_segment::prefetch;

    use super::CACHE_LINE;

    /// A core waits for about this many lines at once.
    const LINES_AHEAD: usize = 160;
    let start = |segment: u32, row: u32| planes[segment as usize].as_ptr().wrapping_add(row as usize * width);
    let ask_for = |start: *const u8, bytes: usize| {
        (0..(bytes - 1).div_ceil(CACHE_LINE))
            .for_each(|line| prefetch(start.wrapping_add(line * CACHE_LINE)));
        prefetch(start.wrapping_add(bytes - 1));
    };
    let each_bit = |bits: u32| {
        let bits = std::iter::successors(Some(bits), |bits| Some(bits & bits.wrapping_sub(1)));
        bits.take_while(|&bits| bits != 0).map(u32::trailing_zeros)
    };

    let ahead = (LINES_AHEAD * CACHE_LINE).div_ceil(BLOCK_ROWS * width);
    let whole_from = |block: &Block| block.first + block.count - BLOCK_ROWS as u32;
    let ask_for_run = |block: &Block| ask_for(start(block.segment, whole_from(block)), BLOCK_ROWS * width);
    let mut later = blocks.runs.iter();
    later.by_ref().take(ahead).for_each(ask_for_run);
    for block in &blocks.runs {
        later.next().inspect(|next| ask_for_run(next));
        let (&Block { segment, bar, .. }, from) = (block, whole_from(block));
        let estimates = of_run(&planes[segment as usize][from as usize * width..][..BLOCK_ROWS * width]);
        let bits = reached(estimates, [bar; BLOCK_ROWS]);
        if bits != 0 {
            for row in each_bit(bits & u32::MAX << (block.first - from)) {
                passed.push(Passed::new(segment, from + row, estimates[row as usize] - bar));
            }
        }
    }

    let ahead = LINES_AHEAD.div_ceil(BLOCK_ROWS * width.div_ceil(CACHE_LINE));
    for step in 0..blocks.lists.len() + ahead {
        if let Some(&next) = blocks.lists.get(step) {
            blocks.listed(next).iter().for_each(|&row| ask_for(start(next.segment, row), width));
        }
        let Some(&block) = blocks.lists.get(step.wrapping_sub(ahead)) else { continue };
        let listed = blocks.listed(block);
        let (rows, bars) = (filled(listed), filled(&blocks.bars[block.first as usize..][..listed.len()]));
        let last = rows.iter().fold(0, |last, &row| row.max(last));
        assert!((last as usize + 1) * width <= planes[block.segment as usize].len());
        let estimates = of_list(rows.map(|row| start(block.segment, row)));
        for place in each_bit(reached(estimates, bars) & ((1 << block.count) - 1)).map(|place| place as usize)
        {
            passed.push(Passed::new(block.segment, listed[place], estimates[place] - bars[place]));
        }
    }

    let mut later = blocks.singles.chunks(BLOCK_ROWS);
    let ask_for_singles =
        |some: &[Block]| some.iter().for_each(|own| ask_for(start(own.segment, own.first), width));
    later.by_ref().take(ahead).for_each(ask_for_singles);
    for some in blocks.singles.chunks(BLOCK_ROWS) {
        later.next().into_iter().for_each(ask_for_singles);
        let singles = filled(some);
        let starts =
            singles.map(|own| planes[own.segment as usize][own.first as usize * width..][..width].as_ptr());
        let estimates = of_list(starts);
        for place in each_bit(reached(estimates, singles.map(|own| own.bar)) & ((1 << some.len()) - 1)) {
            let Block { segment, first, bar, .. } = singles[place as usize];
            passed.push(Passed::new(segment, first, estimates[place as usize] - bar));
        }
    }
}

/// Repeats the last of these, to fill a block.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn filled<T: Copy>(some: &[T]) -> [T; BLOCK_ROWS] {
    some.try_into().unwrap_or_else(|_| std::array::from_fn(|place| some[place.min(some.len() - 1)]))
}
