//! Bounds how deep a decoded filter nests, so that no bytes can exhaust the stack.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, de::Error};

use crate::limits::MAX_FILTER_DEPTH;

thread_local! {
    static DEPTH: Cell<usize> = const { Cell::new(0) };
}

pub(super) fn deserialize<'de, D: Deserializer<'de>, T: Deserialize<'de>>(from: D) -> Result<T, D::Error> {
    let depth = DEPTH.get();
    // `"exists": false` adds a level to what its writer sees.
    if depth > MAX_FILTER_DEPTH {
        return Err(D::Error::custom("a filter is nested too deeply"));
    }
    DEPTH.set(depth + 1);
    let inner = T::deserialize(from);
    DEPTH.set(depth);
    inner
}
