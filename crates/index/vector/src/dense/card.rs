//! A narrow row's coarse plane and scale in 58 bytes, which leaves room in one cache line for a commit.
//!
//! A card keeps the upper seven bits of each coarse byte. The values of the first 56 dimensions lie in the upper bits of
//! its 56 bytes, and those of the last eight are spread over the lowest bits. It gives a score that the row's cannot
//! exceed, so it only spares reading rows, and changes no answer. For a row of length 1 the excess is about 0.02.

use std::sync::atomic::{
    Ordering::{Acquire, Relaxed, Release},
    fence,
};

use tidemark_segment::prefetch;
use zerocopy::IntoBytes;

use super::{DenseSegment, row::score, row_width};
use crate::{
    Vectors,
    kernel::{CARD_DIMS, CARD_GROUP, CardLine, CardWeights, Kernel, card_codes},
};

/// A card drops this many of a scale's lowest bits. The highest, its sign, is always clear.
const DROPPED_SCALE_BITS: u32 = 15;
/// Cards are loaded this many at a time, which the nearest cache holds.
const BURST: usize = 256;

/// The default is that of a row of zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Card {
    codes: [u64; 7],
    scale: u16,
}

impl Card {
    /// Whether rows of this many dimensions have cards. Reading a wider row takes longer than finding it, and a copy would take much memory.
    pub fn suits(dims: usize) -> bool {
        row_width(dims) <= CARD_DIMS
    }
}

/// A cache line with a card, and the commit from which on that is right. Commits have 48 bits, as in files.
///
/// One thread may replace the card while others read it. It changes the commit first, and they read that last.
#[derive(Default)]
pub struct CardSlot(CardLine);

impl CardSlot {
    /// Only the thread that writes may rely on the card.
    pub fn read(&self) -> (Card, u64) {
        let last = self.0.last.load(Relaxed);
        (
            Card { codes: self.0.codes.each_ref().map(|codes| codes.load(Relaxed)), scale: last as u16 },
            last >> u16::BITS,
        )
    }

    pub fn write(&self, card: Card, from: u64) {
        self.0.last.store(from << u16::BITS | u64::from(card.scale), Relaxed);
        fence(Release);
        self.0.codes.iter().zip(card.codes).for_each(|(own, codes)| own.store(codes, Relaxed));
    }
}

impl DenseSegment {
    /// The row must be narrow enough to [suit](Card::suits) a card.
    pub fn card(&self, row: u32) -> Card {
        let mut plane = [0_u64; 8];
        plane.as_mut_bytes()[..self.width()].copy_from_slice(self.coarse_row(row));
        Card {
            codes: card_codes(plane.map(u64::from_le)),
            scale: (self.scale(row).to_bits() >> DROPPED_SCALE_BITS) as u16,
        }
    }
}

/// A query, for rows that are scored one by one and not by their cells.
pub struct CardQuery {
    kernel: Kernel,
    values: Vec<i16>,
    weights: CardWeights,
    scale: f32,
    /// The most that the bits which a card lacks can add to its dot product, in the coarse plane's units.
    slack: i32,
}

impl CardQuery {
    /// The query must be narrow enough to [suit](Card::suits) a card.
    pub fn new(query: &Vectors) -> Self {
        let (values, scale) = query.first(CARD_DIMS);
        // A value is its card's, plus 0 or 256 for the dropped bit, plus a fine byte from -128 to 127.
        let most_added = |&value: &i16| i32::from(value) * if value > 0 { 256 + 127 } else { -128 };
        let slack = values.iter().map(most_added).sum::<i32>() / 256 + 1;
        Self { kernel: Kernel::best(), weights: CardWeights::new(&values), values, scale, slack }
    }

    /// Adds a number for each card that its row's score does not exceed at this commit. It is infinite if the card is too new.
    pub fn bounds(&self, slots: &[&CardSlot], commit: u64, bounds: &mut Vec<f32>) {
        let length = bounds.len() + slots.len();
        bounds.reserve(slots.len() + CARD_GROUP);
        for some in slots.chunks(BURST) {
            some.iter().for_each(|&slot| prefetch(slot));
            // Some processors drop most of a burst. The misses of a loop this short overlap, which the kernel's would not.
            std::hint::black_box(some.iter().fold(0, |all, slot| all | slot.0.last.load(Relaxed)));
            self.kernel.run(
                #[inline(always)]
                || {
                    for group in some.chunks(CARD_GROUP) {
                        let lines = std::array::from_fn(|place| &group[place.min(group.len() - 1)].0);
                        bounds.extend(self.bounds_of(lines, commit));
                    }
                },
            );
        }
        bounds.truncate(length);
    }

    #[inline(always)]
    fn bounds_of(&self, lines: [&CardLine; CARD_GROUP], commit: u64) -> [f32; CARD_GROUP] {
        let dots = self.kernel.card_dots(&self.weights, lines);
        fence(Acquire);
        let lasts = lines.map(|line| line.last.load(Relaxed));
        std::array::from_fn(|place| {
            let dot = 2 * dots[place] + self.slack;
            // The row's scale lies between the card's and the next, and this takes the one that scores more.
            let scale = (u32::from(lasts[place] as u16) + u32::from(dot > 0)) << DROPPED_SCALE_BITS;
            // The score's own steps, on larger numbers, so rounding cannot put this below the score.
            let bound = dot as f32 * 256.0 * f32::from_bits(scale) * self.scale;
            if lasts[place] >> u16::BITS > commit { f32::INFINITY } else { bound }
        })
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
        let slots = Vec::from_iter((0..segment.rows()).map(|_| CardSlot::default()));
        (0..).zip(&slots).for_each(|(row, slot)| slot.write(segment.card(row), 7));
        let (slots, mut bounds) = (Vec::from_iter(&slots), Vec::new());
        query.bounds(&slots, 6, &mut bounds);
        assert_eq!(std::mem::take(&mut bounds), vec![f32::INFINITY; slots.len()]);
        query.bounds(&slots, 7, &mut bounds);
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
            let values =
                Vec::from_iter((0..CARD_DIMS).map(|_| random.random::<f32>() - random.random::<f32>()));
            let length = crate::quantize::length(&values) as f32;
            Vec::from_iter(values.into_iter().map(|value| value / length))
        };
        let rows = Vec::from_iter((0..150).flat_map(|_| unit()));
        assert!(bounds_and_scores(&rows, &unit()).iter().all(|(bound, score)| bound - score < 0.025));
    }
}
