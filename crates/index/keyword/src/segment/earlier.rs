//! Which of a segment's rows were split into words by earlier rules than the newest.
//!
//! Each text names its own rules, but texts are seldom in memory. So a small section repeats this much. It has the number
//! of the rules that were newest when it was written, and then a bit for each row, up to the last that has earlier ones.

use std::io;

use fixedbitset::FixedBitSet;
use tidemark_segment::{SectionWriter, Sections};

const NAME: &str = "k.rules";
const NEWEST: u8 = 7;

/// `rows` says for each row whether its rules are earlier ones.
pub(super) fn write(rows: impl Iterator<Item = bool>, out: &mut SectionWriter<'_>) -> io::Result<()> {
    let mut section = vec![NEWEST];
    for (row, _) in rows.enumerate().filter(|&(_, is_earlier)| is_earlier) {
        section.resize(2 + row / 8, 0);
        section[1 + row / 8] |= 1 << (row % 8);
    }
    out.section(NAME, &section)
}

/// In a segment from before the newest rules, that is every row.
pub(super) fn read(sections: &Sections, rows: u32) -> FixedBitSet {
    let rows = rows as usize;
    match sections.get(NAME).as_deref() {
        Ok([NEWEST, bits @ ..]) => {
            (0..rows.min(8 * bits.len())).filter(|row| bits[row / 8] >> (row % 8) & 1 == 1).collect()
        }
        _ => {
            let mut all = FixedBitSet::with_capacity(rows);
            all.insert_range(..);
            all
        }
    }
}
