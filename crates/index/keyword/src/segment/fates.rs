//! Where a merge takes each of its inputs' rows.
//!
//! Every posting looks its row up, and a table of a large merge's rows is many times the processor's cache. But where
//! rows stay together, 32 neighbours need only a bit each and the new row of the first.

use tidemark_segment::Origin;

use super::KeywordSegment;

/// With more than one broken run in this many, as when the inputs are small, the table alone is quicker.
const BROKEN_ONE_IN: usize = 16;

/// What becomes of an old row: its new row, above two bits for the logarithm of its positions' width.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Fate(pub u32);

impl Fate {
    /// The new row of an old one that is left behind.
    pub const DROPPED: u32 = u32::MAX >> 2;

    pub fn new(row: u32, position_width: usize) -> Self {
        Self(row << 2 | position_width.ilog2())
    }

    #[inline(always)]
    pub fn row(self) -> u32 {
        self.0 >> 2
    }

    #[inline(always)]
    pub fn width_log(self) -> u32 {
        self.0 & 3
    }

    #[inline(always)]
    pub fn position_bytes(self, tf: u32) -> usize {
        (tf as usize) << self.width_log()
    }
}

/// The fates of 32 neighbours.
#[derive(Clone, Copy)]
struct Run {
    kept: u32,
    /// That of the first that is kept, or [`Run::BROKEN`] if the others do not follow from it.
    first: Fate,
}

impl Run {
    const BROKEN: Fate = Fate(u32::MAX);

    fn new(fates: &[Fate]) -> Self {
        let is_kept = |fate: &Fate| fate.row() != Fate::DROPPED;
        let kept = fates.iter().rfold(0, |bits, fate| bits << 1 | u32::from(is_kept(fate)));
        let run = Self { kept, first: fates.iter().copied().find(is_kept).unwrap_or(fates[0]) };
        let is_right = (0..).zip(fates).all(|(row, &fate)| run.fate(row) == fate);
        if is_right { run } else { Self { kept, first: Self::BROKEN } }
    }

    #[inline(always)]
    fn fate(self, row: u32) -> Fate {
        // The rows up to this one, with its own bit on top.
        let through = self.kept << (31 - row % 32);
        let dropped = if through >> 31 == 0 { Fate::DROPPED << 2 } else { 0 };
        Fate(self.first.0.wrapping_add(through.count_ones().wrapping_sub(1) << 2) | dropped)
    }
}

/// The inputs' rows are numbered end to end.
pub(super) struct Fates {
    pub first_rows: Vec<u32>,
    /// Each input's rows come in the order that they had.
    pub keep_order: bool,
    each: Vec<Fate>,
    /// Empty if too many are broken.
    runs: Vec<Run>,
}

impl Fates {
    pub fn new(inputs: &[&KeywordSegment], origins: &[Origin]) -> Self {
        let (mut each, mut first_rows) = (Vec::new(), Vec::new());
        for KeywordSegment { lengths, .. } in inputs {
            first_rows.push(each.len() as u32);
            each.extend((0..lengths.rows()).map(|row| Fate::new(Fate::DROPPED, lengths.position_width(row))));
        }
        assert!(each.len() < Fate::DROPPED as usize, "a merge takes fewer than 2^30 rows");
        let mut keep_order = true;
        let mut last_rows = vec![0; inputs.len()];
        for (new_row, &Origin { segment, row }) in (0..).zip(origins) {
            keep_order &= std::mem::replace(&mut last_rows[segment as usize], row) <= row;
            let width = inputs[segment as usize].lengths.position_width(row);
            each[(first_rows[segment as usize] + row) as usize] = Fate::new(new_row, width);
        }
        Self { keep_order, ..Self::of(first_rows, each) }
    }

    fn of(first_rows: Vec<u32>, each: Vec<Fate>) -> Self {
        let mut runs = Vec::from_iter(each.chunks(32).map(Run::new));
        if runs.iter().filter(|run| run.first == Run::BROKEN).count() * BROKEN_ONE_IN > runs.len() {
            runs = Vec::new();
        }
        Self { first_rows, keep_order: false, each, runs }
    }

    /// Replaces each row with its fate.
    #[inline(always)]
    pub fn look_up(&self, rows: &mut [u32]) {
        let (each, runs) = (&self.each[..], &self.runs[..]);
        if runs.is_empty() {
            return rows.iter_mut().for_each(|row| *row = each[*row as usize].0);
        }
        for row in rows {
            let run = runs[*row as usize / 32];
            *row = if run.first == Run::BROKEN { self.of_broken(*row).0 } else { run.fate(*row).0 };
        }
    }

    /// If this were inlined, the compiler would read the table for every row.
    #[cold]
    #[inline(never)]
    fn of_broken(&self, row: u32) -> Fate {
        self.each[row as usize]
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn runs_give_every_row_the_fate_that_the_table_has() {
        let (random, mut next) = (&mut StdRng::seed_from_u64(1), 0);
        let each = Vec::from_iter((0..250_007).map(|row| {
            next += if random.random_ratio(1, 2000) { 1000 } else { 0 };
            let is_kept = random.random_ratio([4, 3, 0][row / 300 % 3], 4);
            next += u32::from(is_kept);
            Fate::new(if is_kept { next - 1 } else { Fate::DROPPED }, 1 << (row / 100_001))
        }));
        let (fates, mut rows) = (Fates::of(vec![0], each.clone()), Vec::from_iter(0..each.len() as u32));
        fates.look_up(&mut rows);
        assert!(rows.into_iter().eq(each.iter().map(|fate| fate.0)));
        assert!(fates.runs.iter().any(|run| run.first == Run::BROKEN), "both ways were taken");
    }
}
