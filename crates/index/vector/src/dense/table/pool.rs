//! The memory of a table's cells: a few large **slabs**, cut into blocks of exactly the lines that are asked for.
//!
//! A cell takes tens or hundreds of kilobytes, and is written again every minute or so at a slightly different size. The program's
//! allocator rounds such blocks up by as much as 64 KiB, and lays them among short-lived buffers, whose release splits their huge
//! pages. A large slab has huge pages to itself. The measurements are in journal/a-smaller-heap.md.
//!
//! A block comes from the oldest slab that has room. So when a table shrinks, rewriting empties the newest slabs, which are then freed.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::MaybeUninit,
    ops::Deref,
    ptr::NonNull,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicUsize, Ordering},
    },
};

use zerocopy::FromZeros;

/// A new slab is as large as all the others together, from 256 KiB up to 32 MiB. So a small table stays small.
const LEAST_SLAB_LINES: usize = 1 << 12;
const MOST_SLAB_LINES: usize = 1 << 19;

#[repr(C, align(64))]
struct Line([u8; 64]);

/// The free stretches of a slab, in lines. No two touch.
#[derive(Default)]
struct Holes {
    lengths_by_start: BTreeMap<usize, usize>,
    /// Each one's length and start.
    by_length: BTreeSet<(usize, usize)>,
}

impl Holes {
    /// Takes the front of the shortest hole that is long enough, and returns its start.
    fn take(&mut self, lines: usize) -> Option<usize> {
        let &(length, start) = self.by_length.range((lines, 0)..).next()?;
        self.remove(start);
        if length > lines {
            self.add(start + lines, length - lines);
        }
        Some(start)
    }

    /// Frees a stretch, and joins it with the holes on either side.
    fn add(&mut self, mut start: usize, mut lines: usize) {
        lines += self.remove(start + lines);
        if let Some((&before, &length)) = self.lengths_by_start.range(..start).next_back()
            && before + length == start
        {
            lines += self.remove(before);
            start = before;
        }
        self.lengths_by_start.insert(start, lines);
        self.by_length.insert((lines, start));
    }

    /// Returns the length of the hole that started there, or 0.
    fn remove(&mut self, start: usize) -> usize {
        let Some(length) = self.lengths_by_start.remove(&start) else { return 0 };
        self.by_length.remove(&(length, start));
        length
    }
}

struct Slab {
    /// Only its capacity is used, through pointers, so that no reference ever covers two blocks.
    memory: Vec<MaybeUninit<Line>>,
    holes: Holes,
    blocks: usize,
}

impl Slab {
    fn new(lines: usize) -> Self {
        let memory = Vec::with_capacity(lines);
        let mut holes = Holes::default();
        holes.add(0, memory.capacity());
        Self { memory, holes, blocks: 0 }
    }

    fn take(&mut self, lines: usize) -> Option<NonNull<Line>> {
        let start = self.holes.take(lines)?;
        self.blocks += 1;
        NonNull::new(self.memory.as_mut_ptr().wrapping_add(start).cast())
    }

    /// The number of a line, if it is in this slab.
    fn place_of(&self, line: NonNull<Line>) -> Option<usize> {
        let bytes = line.addr().get().checked_sub(self.memory.as_ptr().addr())?;
        Some(bytes / size_of::<Line>()).filter(|&place| place < self.memory.capacity())
    }
}

/// Clones share their slabs, of which the oldest comes first.
#[derive(Clone, Default)]
pub struct Pool(Arc<Mutex<Vec<Slab>>>);

impl Pool {
    fn slabs(&self) -> MutexGuard<'_, Vec<Slab>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    fn take(&self, lines: usize) -> NonNull<Line> {
        let mut slabs = self.slabs();
        if let Some(start) = slabs.iter_mut().find_map(|slab| slab.take(lines)) {
            return start;
        }
        let so_far: usize = slabs.iter().map(|slab| slab.memory.capacity()).sum();
        let mut slab = Slab::new(so_far.clamp(LEAST_SLAB_LINES, MOST_SLAB_LINES).max(lines));
        let start = slab.take(lines).expect("the slab is large enough");
        slabs.push(slab);
        start
    }

    /// # Safety
    /// The lines must be those of one [`Self::take`], and never be used again.
    unsafe fn give_back(&self, start: NonNull<Line>, lines: usize) {
        let mut slabs = self.slabs();
        let found = slabs.iter().enumerate().find_map(|(number, slab)| Some((number, slab.place_of(start)?)));
        let (number, place) = found.expect("a slab outlives its blocks");
        slabs[number].holes.add(place, lines);
        slabs[number].blocks -= 1;
        if slabs[number].blocks == 0 {
            slabs.remove(number);
        }
    }
}

/// It has the line before its block's.
struct Header {
    holders: AtomicUsize,
    pool: Pool,
}

/// Like an `Arc<[T]>` that lies in a pool. `T` fills a cache line, and is never dropped. An empty block has no header.
pub struct Pooled<T>(NonNull<[T]>);

// SAFETY: its clones share the lines, as those of an `Arc` do.
unsafe impl<T: Send + Sync> Send for Pooled<T> {}
// SAFETY: likewise.
unsafe impl<T: Send + Sync> Sync for Pooled<T> {}

impl<T: FromZeros> Pooled<T> {
    /// A block of so many lines, which are zeros until `fill` writes them.
    pub fn new(pool: &Pool, lines: usize, fill: impl FnOnce(&mut [T])) -> Self {
        const { assert!(size_of::<T>() == size_of::<Line>() && size_of::<Header>() <= size_of::<Line>()) };
        if lines == 0 {
            return Self::default();
        }
        let header = pool.take(lines.strict_add(1));
        // SAFETY: the lines are aligned, and nobody else has them. Zeros are a valid `T`.
        unsafe {
            header.cast().write(Header { holders: AtomicUsize::new(1), pool: pool.clone() });
            header.add(1).write_bytes(0, lines);
            let mut block = Self(NonNull::slice_from_raw_parts(header.add(1).cast(), lines));
            fill(block.0.as_mut());
            block
        }
    }
}

impl<T> Pooled<T> {
    /// Asks for what cloning changes.
    pub fn prefetch_holders(&self) {
        self.header().inspect(|header| tidemark_segment::prefetch(header.as_ptr()));
    }

    fn header(&self) -> Option<NonNull<Header>> {
        // SAFETY: `new` took the line before the block from the same slab.
        (!self.0.is_empty()).then(|| unsafe { self.0.cast::<Line>().sub(1).cast() })
    }
}

impl<T> Default for Pooled<T> {
    fn default() -> Self {
        Self(NonNull::slice_from_raw_parts(NonNull::dangling(), 0))
    }
}

impl<T> Deref for Pooled<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        // SAFETY: the lines stay taken while the block has a holder.
        unsafe { self.0.as_ref() }
    }
}

impl<T> Clone for Pooled<T> {
    fn clone(&self) -> Self {
        if let Some(header) = self.header() {
            // SAFETY: the header lives while the block has a holder.
            unsafe { header.as_ref() }.holders.fetch_add(1, Ordering::Relaxed);
        }
        Self(self.0)
    }
}

impl<T> Drop for Pooled<T> {
    fn drop(&mut self) {
        let Some(header) = self.header() else { return };
        // SAFETY: only the last holder goes on, and the count orders every other's use of the lines before that.
        unsafe {
            if (*header.as_ptr()).holders.fetch_sub(1, Ordering::AcqRel) == 1 {
                let Header { pool, .. } = header.read();
                pool.give_back(header.cast(), self.0.len() + 1);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    type Block = Pooled<[u64; 8]>;

    fn marked(pool: &Pool, lines: usize, mark: usize) -> Block {
        Block::new(pool, lines, |lines| {
            assert!(lines.iter().all(|line| *line == [0; 8]));
            lines.fill([mark as u64; 8]);
        })
    }

    fn lines_in(pool: &Pool) -> usize {
        pool.slabs().iter().map(|slab| slab.memory.capacity()).sum()
    }

    #[test]
    fn blocks_keep_their_content_until_their_last_holder_goes_and_then_the_slabs_are_freed() {
        let random = &mut StdRng::seed_from_u64(1);
        let pool = Pool::default();
        let mut held = vec![(Block::default(), 0); 200];
        for mark in 1..20_000 {
            let place = random.random_range(0..held.len());
            let (block, own) = &held[place];
            assert!(block.iter().all(|line| *line == [*own as u64; 8]));
            held[place] = match mark % 1000 {
                0 => (marked(&pool, 5 * LEAST_SLAB_LINES, mark), mark),
                1..300 => held[random.random_range(0..held.len())].clone(),
                _ => (marked(&pool, random.random_range(0..100), mark), mark),
            };
        }
        std::thread::scope(|scope| {
            for copy in vec![held; 4] {
                scope.spawn(|| drop(copy));
            }
        });
        assert_eq!(lines_in(&pool), 0);
        assert_eq!(Arc::strong_count(&pool.0), 1);
    }

    #[test]
    fn rewriting_leaves_few_holes_and_gives_memory_back_when_cells_shrink() {
        let random = &mut StdRng::seed_from_u64(2);
        let pool = Pool::default();
        let sizes = Vec::from_iter((0..2000).map(|_| random.random_range(20..98)));
        let mut cells = vec![Block::default(); sizes.len()];
        let mut rewrite_all = |divisor: usize| {
            for _ in 0..20 * sizes.len() {
                let cell = random.random_range(0..sizes.len());
                cells[cell] = marked(&pool, (sizes[cell] - 2 + random.random_range(0..5)) / divisor, 1);
            }
            cells.iter().map(|cell| cell.len() + 1).sum::<usize>()
        };
        assert!(rewrite_all(1) * 9 / 8 > lines_in(&pool));
        assert!(rewrite_all(5) * 3 / 2 > lines_in(&pool));
    }
}
