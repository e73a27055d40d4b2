//! The codebooks in which an earlier version's trainer may have made a centroid of one row.
//!
//! Whether it did, and whether that row has since been sealed, cannot be told once the row is merged away.
//! `journal/bugs/centroids-of-sealed-vectors.md` has the argument.

use crate::{Codebook, cells::Centroids};

/// A lone row escaped notice if blank ones made its cell's count three. One blank row beside a row that was sampled twice
/// shortens the cell least, to 0.82 of the row's length.
const SHORTENED: f32 = 0.85;

impl Codebook {
    /// Whether the version that trained it may have made a centroid of one row.
    pub fn may_copy_rows(&self) -> bool {
        let Some(rules) = self.rules() else { return true };
        // Version 3, which alone has no limit on lengths, hid lone rows, but counted blank ones. Those all went to the first cell.
        let length = |cell| Centroids::length(self.centre(cell).0) * self.centre(cell).1;
        let mut trained = 0..rules.trained_cells.min(self.cells()) as u16;
        rules.most_stretch.is_none() && trained.any(|cell| length(0) <= SHORTENED * length(cell))
    }
}
