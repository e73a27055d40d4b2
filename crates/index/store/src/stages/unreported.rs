//! Passing over documents that another index has yet to receive, once enough of them have been left out.
//!
//! They never raise a list's threshold. So a search among 100,000 near-duplicates that the token index lacks would judge them
//! all, though it reports only the best few. The first search to meet them does, and [notes](crate::table::LackingAt) them for the others.

use tidemark_vector::retain_passing;

use super::best::{Best, Ranked};
use crate::{formats::IndexFormat, table::Ordinal, view::Pass};

/// Drops some items whose documents can only be left out, and rank too low to be reported. That takes about 2 ns an item.
/// `comes_after` may be true only of an item that is sure to rank after a listed document.
#[inline(always)]
pub(super) fn drop_unreported<T: Copy, F: IndexFormat>(
    items: &mut Vec<T>,
    (pass, best): (&Pass<'_, F>, &Best),
    ordinal: impl Fn(&T) -> Ordinal,
    comes_after: impl Fn(&T, &Ranked) -> bool,
) {
    for set in pass.known_lacking() {
        if let Some(last) = best.last_left_out(set.lacks) {
            retain_passing(items, |item| !(comes_after(item, last) & set.contains(ordinal(item))));
        }
    }
}
