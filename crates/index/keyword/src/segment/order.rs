//! The order of a merged segment's rows. No answer depends on it.
//!
//! Rows of like length lie together, which makes a zone's bounds tight. In a large segment that holds only by *band*,
//! and each band is *tiled* by two keys: it is cut into *slabs* by the first, and each slab is sorted by the second.
//! The rows that a filter on either key passes then lie in few quads.
//!
//! For example, with a date and a court as keys, a band of 200,000 filings of 90-108 words has ten slabs of about five
//! years each. One court is a run of rows in each slab, and a decade is two or three whole slabs.

use tidemark_segment::Origin;

use super::lengths::LIMITS;
use crate::{bm25::Damping, postings::QUAD_ROWS};

/// A smaller segment has too few quads in a band for a filter to pass over any.
pub(super) const LEAST_TILED_ROWS: usize = 1 << 16;
/// A band's longest rows have about this many times the damping of its shortest. Wider bands have finer tiles and looser
/// bounds: see `journal/keyword-tiles.md`.
const BAND_DAMPING: f32 = 1.15;
/// Bands are multiples of a step, of which a segment has at least 16. It is no longer than what a search adds up at once.
const MOST_STEP_ROWS: usize = 16 * QUAD_ROWS as usize;
/// The longest rows differ most, and a pasted paragraph's best are among them. So their bands may be this small.
const LEAST_BAND_ROWS: usize = 2 * QUAD_ROWS as usize;
/// A band of `n` quads has about `sqrt(n)` times this many slabs.
const SLABS: f32 = 0.7;

/// For each input of a merge and each of its rows, two numbers to sort by.
pub type SortKeys = Vec<Vec<[u32; 2]>>;

/// Takes rows in the order of their `lengths`.
pub(super) fn tile(origins: &mut [Origin], lengths: &[u32], keys: &SortKeys) {
    let damping = Damping::new(lengths.len() as u64, lengths.iter().copied().map(u64::from).sum());
    let usual_step = 1 << (lengths.len() / 16).min(MOST_STEP_ROWS).ilog2();
    let mut start = 0;
    while let Some(&shortest) = lengths.get(start) {
        let alike = lengths.partition_point(|&own| damping.of(own) <= BAND_DAMPING * damping.of(shortest));
        let limit = LIMITS.into_iter().find(|&limit| limit >= shortest).unwrap_or(u32::MAX);
        let step = if alike - start < usual_step { usual_step.min(LEAST_BAND_ROWS) } else { usual_step };
        let end = ((alike + step / 2) / step).max(start / step + 1) * step;
        let end = end.min(lengths.partition_point(|&own| own <= limit));
        tile_band(&mut origins[start..end], start, keys);
        start = end;
    }
}

fn tile_band(band: &mut [Origin], first_row: usize, keys: &SortKeys) {
    const QUAD: usize = QUAD_ROWS as usize;
    let with_keys = |&origin: &Origin| (keys[origin.segment as usize][origin.row as usize], origin);
    let mut rows = Vec::from_iter(band.iter().map(with_keys));
    let quads = rows.len().div_ceil(QUAD);
    let slabs = ((SLABS * (quads as f32).sqrt()).round() as usize).max(1);
    // Slabs end where quads do, or a quad would have the last values of the second key and the first.
    let ends = Vec::from_iter((1..slabs).map(|slab| quads * slab / slabs * QUAD - first_row % QUAD));
    sort_slabs(&mut rows, 0, &ends);
    band.iter_mut().zip(rows).for_each(|(own, (_, origin))| *own = origin);
}

/// `ends` has the places in the band where slabs meet, and the rows begin at `first`.
fn sort_slabs(rows: &mut [([u32; 2], Origin)], first: usize, ends: &[usize]) {
    // Rows that tie keep the order of their inputs, which a merge reads quickest.
    let by = |key: usize| move |&(keys, Origin { segment, row }): &([u32; 2], _)| (keys[key], segment, row);
    let (earlier, [middle, later @ ..]) = ends.split_at(ends.len() / 2) else {
        return rows.sort_unstable_by_key(by(1));
    };
    rows.select_nth_unstable_by_key(middle - first, by(0));
    let (low, high) = rows.split_at_mut(middle - first);
    sort_slabs(low, first, earlier);
    sort_slabs(high, *middle, later);
}
