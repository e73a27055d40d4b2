//! Tells a panic over a damaged file from a bug.
//!
//! Parquet's reader asserts much that a file can break, and in a release build a panic can't be caught. A program's
//! panic hook can still name the file, and exit as for any other bad input.

use std::cell::RefCell;

use crate::Place;

thread_local! {
    static DECODING: RefCell<Option<Place>> = const { RefCell::new(None) };
}

/// The file that this thread is decoding with such a reader, if any.
pub fn file_being_decoded() -> Option<Place> {
    DECODING.with_borrow(Clone::clone)
}

#[cfg(feature = "parquet")]
pub fn decoding<T>(file: &Place, work: impl FnOnce() -> T) -> T {
    DECODING.set(Some(file.clone()));
    let outcome = work();
    DECODING.set(None);
    outcome
}
