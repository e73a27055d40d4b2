//! A narrow row's coarse plane and scale in 58 bytes, which leaves room in one cache line for a commit.
//!
//! A card keeps the upper seven bits of each coarse byte. The values of the first 56 dimensions lie in the upper bits of
//! its 56 bytes, and those of the last eight are spread over the lowest bits. It gives a score that the row's cannot
//! exceed, so it only spares reading rows, and changes no answer. For a row of length 1 the excess is about 0.02.

use zerocopy::IntoBytes;

use super::{DenseSegment, row::score, row_width};
use crate::{Vectors, kernel::Kernel};

/// Wider rows have no cards. Reading such a row takes longer than finding it, and a copy would take much memory.
const WIDTH: usize = 64;
/// The lowest bit of each byte.
const LOW_BITS: u64 = u64::MAX / 255;
/// A card drops this many of a scale's lowest bits. The highest, its sign, is always clear.
const DROPPED_SCALE_BITS: u32 = 15;

/// The default is that of a row of zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Card {
    pub codes: [u64; 7],
    pub scale: u16,
}

impl Card {
    /// How many cards [`CardQuery::bounds`] takes at most.
    pub const BATCH: usize = 64;

    /// Whether rows of this many dimensions have cards.
    pub fn suits(dims: usize) -> bool {
        row_width(dims) <= WIDTH
    }

    /// The coarse plane, with the lowest bit of each byte clear.
    #[inline(always)]
    fn plane(&self) -> [u64; 8] {
        let mut plane = [0; 8];
        for (place, codes) in self.codes.into_iter().enumerate() {
            plane[place] = codes & !LOW_BITS;
            plane[7] |= (codes & LOW_BITS) << (place + 1);
        }
        plane
    }
}

impl DenseSegment {
    /// The row must be narrow enough to [suit](Card::suits) a card.
    pub fn card(&self, row: u32) -> Card {
        let mut plane = [0_u64; 8];
        plane.as_mut_bytes()[..self.width()].copy_from_slice(self.coarse_row(row));
        Card {
            codes: std::array::from_fn(|place| plane[place] & !LOW_BITS | plane[7] >> (place + 1) & LOW_BITS),
            scale: (self.scale(row).to_bits() >> DROPPED_SCALE_BITS) as u16,
        }
    }
}

/// A query, for rows that are scored one by one and not by their cells.
pub struct CardQuery {
    kernel: Kernel,
    values: Vec<i16>,
    scale: f32,
    /// The most that the bits which a card lacks can add to its dot product, in the coarse plane's units.
    slack: i32,
}

impl CardQuery {
    /// The query must be narrow enough to [suit](Card::suits) a card.
    pub fn new(query: &Vectors) -> Self {
        let (values, scale) = query.first(WIDTH);
        // A value is its card's, plus 0 or 256 for the dropped bit, plus a fine byte from -128 to 127.
        let most_added = |&value: &i16| i32::from(value) * if value > 0 { 256 + 127 } else { -128 };
        let slack = values.iter().map(most_added).sum::<i32>() / 256 + 1;
        Self { kernel: Kernel::best(), values, scale, slack }
    }

    /// Writes a number for each card that its row's score does not exceed.
    pub fn bounds(&self, cards: &[Card], bounds: &mut [f32]) {
        const ROWS: [u32; Card::BATCH] = {
            let mut rows = [0; Card::BATCH];
            let mut row = 0;
            while row < Card::BATCH {
                rows[row] = row as u32;
                row += 1;
            }
            rows
        };
        self.kernel.run(
            #[inline(always)]
            || {
                let mut planes = [[0; 8]; Card::BATCH];
                planes.iter_mut().zip(cards).for_each(|(plane, card)| *plane = card.plane());
                let dots = &mut [0; Card::BATCH][..cards.len()];
                self.kernel.row_dots(&self.values, planes.as_bytes(), &ROWS[..cards.len()], dots);
                for ((bound, dot), card) in bounds.iter_mut().zip(dots).zip(cards) {
                    let dot = *dot + self.slack;
                    // The row's scale lies between the card's and the next, and this takes the one that scores more.
                    let scale =
                        f32::from_bits((u32::from(card.scale) + u32::from(dot > 0)) << DROPPED_SCALE_BITS);
                    // The score's own steps, on larger numbers, so rounding cannot put this below the score.
                    *bound = dot as f32 * 256.0 * scale * self.scale;
                }
            },
        )
    }

    /// The scores of these rows, with their cache misses overlapped.
    pub fn scores<'a>(
        &self,
        rows: impl Iterator<Item = (&'a DenseSegment, u32)> + Clone,
    ) -> impl Iterator<Item = f32> {
        for (segment, row) in rows.clone() {
            segment.prefetch_coarse(row);
            segment.prefetch_row(&segment.fine, row);
        }
        rows.map(|(segment, row)| {
            let dots = [&segment.coarse, &segment.fine].map(|plane| {
                let mut dot = [0];
                self.kernel.row_dots(
                    &self.values[..segment.width()],
                    segment.plane_row(plane, row),
                    &[0],
                    &mut dot,
                );
                dot[0]
            });
            score(dots, segment.scale(row), self.scale)
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use tidemark_segment::{Format, SectionWriter, Sections};

    use super::*;
    use crate::encode_dense;

    fn segment_of(values: &[f32], dims: usize) -> DenseSegment {
        let mut file = Vec::new();
        let mut out = SectionWriter::new(&mut file);
        DenseSegment::build(&encode_dense(values, dims, &[]).unwrap(), &mut out).unwrap();
        out.finish().unwrap();
        DenseSegment::open(&Sections::open(file.into()).unwrap()).unwrap()
    }

    /// Each row's bound and score.
    fn bounds_and_scores(rows: &[f32], query: &[f32]) -> Vec<(f32, f32)> {
        let segment = segment_of(rows, query.len());
        let query = CardQuery::new(&Vectors::quantize(query, query.len()).unwrap());
        let cards = Vec::from_iter((0..segment.rows()).map(|row| segment.card(row)));
        let mut bounds = vec![0.0; cards.len()];
        query.bounds(&cards, &mut bounds);
        bounds.into_iter().zip(query.scores((0..segment.rows()).map(|row| (&segment, row)))).collect()
    }

    #[test]
    fn no_row_scores_more_than_its_card_allows() {
        let random = &mut StdRng::seed_from_u64(1);
        for _ in 0..3000 {
            let dims = [1, 2, 8, 17, 56, 57, 64][random.random_range(0..7)];
            let mut vector = || {
                let size = [0.0, 1e-42, 1e-20, 1.0, 3.7, 1e16][random.random_range(0..6)];
                let spikiness = [0, 1, 9][random.random_range(0..3)];
                let mut value =
                    || random.random::<f32>().powi(spikiness) * [-size, size][random.random_range(0..2)];
                Vec::from_iter((0..dims).map(|_| value()))
            };
            let rows = Vec::from_iter((0..20).flat_map(|_| vector()));
            for (bound, score) in bounds_and_scores(&rows, &vector()) {
                assert!(score <= bound, "{score} is over {bound} in {dims} dimensions");
            }
        }
    }

    #[test]
    fn a_card_of_an_ordinary_row_comes_close() {
        let random = &mut StdRng::seed_from_u64(2);
        let mut unit = || {
            let values = Vec::from_iter((0..WIDTH).map(|_| random.random::<f32>() - random.random::<f32>()));
            let length = crate::quantize::length(&values) as f32;
            Vec::from_iter(values.into_iter().map(|value| value / length))
        };
        let rows = Vec::from_iter((0..Card::BATCH).flat_map(|_| unit()));
        assert!(bounds_and_scores(&rows, &unit()).iter().all(|(bound, score)| bound - score < 0.025));
    }
}
