//! Lists whose memory a thread keeps from one search to the next.
//!
//! A dense search fills about twenty lists of 5 to 100 kB. The allocator takes microseconds for a block of that size, and a list that
//! starts small is copied as it grows. Keeping them takes a twentieth off the stage.

use std::{
    alloc::{self, Layout},
    cell::RefCell,
    mem::ManuallyDrop,
    ops::{Deref, DerefMut},
};

/// A thread keeps this many blocks at most, of up to this size.
const MOST_KEPT: usize = 40;
const MOST_BYTES: usize = 256 << 10;

/// The memory of an empty `Vec`.
struct Kept {
    item: Layout,
    start: *mut u8,
    capacity: usize,
}

impl Drop for Kept {
    fn drop(&mut self) {
        // SAFETY: a `Vec` of such items allocated it with this layout, which is not empty.
        unsafe {
            let layout =
                Layout::from_size_align_unchecked(self.item.size() * self.capacity, self.item.align());
            alloc::dealloc(self.start, layout);
        }
    }
}

thread_local! {
    /// The last was used most recently, and is likeliest to be cached.
    static KEPT: RefCell<Vec<Kept>> = const { RefCell::new(Vec::new()) };
}

/// A `Vec` that starts empty, with the room that an earlier one had. Items may borrow, so blocks are matched by their layout.
pub(crate) struct Buffer<T>(Vec<T>);

impl<T> Default for Buffer<T> {
    fn default() -> Self {
        let kept = KEPT.with_borrow_mut(|all| {
            let place = all.iter().rposition(|kept| kept.item == Layout::new::<T>())?;
            Some(ManuallyDrop::new(all.remove(place)))
        });
        // SAFETY: the block is of `capacity` items of this size and alignment, and nothing else owns it now.
        Self(kept.map_or_else(Vec::new, |it| unsafe { Vec::from_raw_parts(it.start.cast(), 0, it.capacity) }))
    }
}

impl<T> Drop for Buffer<T> {
    fn drop(&mut self) {
        self.0.clear();
        if !(1..=MOST_BYTES).contains(&(self.0.capacity() * size_of::<T>())) {
            return;
        }
        let mut list = ManuallyDrop::new(std::mem::take(&mut self.0));
        let kept =
            Kept { item: Layout::new::<T>(), start: list.as_mut_ptr().cast(), capacity: list.capacity() };
        // A thread that is ending frees the block at once.
        _ = KEPT.try_with(|all| {
            let mut all = all.borrow_mut();
            if all.len() == MOST_KEPT {
                all.remove(0);
            }
            all.push(kept);
        });
    }
}

impl<T> Deref for Buffer<T> {
    type Target = Vec<T>;

    #[inline(always)]
    fn deref(&self) -> &Vec<T> {
        &self.0
    }
}

impl<T> DerefMut for Buffer<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut Vec<T> {
        &mut self.0
    }
}

impl<T> FromIterator<T> for Buffer<T> {
    #[inline(always)]
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let mut buffer = Self::default();
        buffer.extend(items);
        buffer
    }
}

impl<'a, T> IntoIterator for &'a Buffer<T> {
    type Item = &'a T;
    type IntoIter = std::slice::Iter<'a, T>;

    #[inline(always)]
    fn into_iter(self) -> Self::IntoIter {
        self.0.iter()
    }
}

#[test]
fn a_buffer_starts_empty_in_the_memory_of_the_last_with_its_layout() {
    let first = Buffer::from_iter(0..1000_u32);
    let start = first.as_ptr().addr();
    drop(first);
    assert_eq!(Buffer::<[u8; 4]>::default().capacity(), 0);
    let second = Buffer::<f32>::default();
    assert_eq!((second.len(), second.as_ptr().addr()), (0, start));

    drop(Buffer::from_iter(0..MOST_BYTES as u64));
    assert_eq!(Buffer::<u64>::default().capacity(), 0);
    drop(Vec::from_iter((0..2 * MOST_KEPT).map(|_| Buffer::from_iter([1_u16]))));
    assert_eq!(KEPT.with_borrow(Vec::len), MOST_KEPT);
}
