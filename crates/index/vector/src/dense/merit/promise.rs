//! What a sketch promises of its row's score.
//!
//! A kernel gives an entry's **lead**: its estimate, with a margin, less its cell's bar. The promise is the lead in the
//! units of a score.
//!
//! A search with no conditions weighs only the strongest fields of a sketch, those where the query is largest. They have
//! nearly all of its length, and the table of cells keeps each field in a column by itself, so the others are never read.

use crate::{
    dense::{
        scorer::Scorer,
        sketch::{self, ERROR_SPREAD, SIGNS_ERROR_SPREAD, SIGNS_FACTOR, STRAY_MARGIN_TIMES, sign_bytes},
    },
    kernel::{ColumnQuery, SKETCH_DIMS, SketchQuery},
};

/// A promise is this many spreads above the estimate.
const MARGIN: f64 = 1.3;
/// The spread of the values that a sketch stands for, over its factor.
const VALUE_SPREAD: f64 = 0.883;
/// The eighths of a sketch's fields that a search with no conditions weighs.
const WEIGHED_EIGHTHS: usize = 5;

pub struct Promises {
    pub query: SketchQuery,
    /// The same weights, if few fields have any.
    pub columns: Option<ColumnQuery>,
    /// The score that a lead of 1 is worth.
    unit: f64,
    /// The query's offset with the usual margin, and with that of strays.
    offsets: [i32; 2],
}

impl Promises {
    pub fn new(scorer: &Scorer, has_conditions: bool) -> Self {
        let is_of_signs = sign_bytes(scorer.query.len()) > 0;
        let mut turned = sketch::turned(&scorer.query);
        turned.resize(turned.len().next_multiple_of(SKETCH_DIMS << usize::from(is_of_signs)), 0.0);
        let weights = if has_conditions {
            rounded(&turned, i8::MAX)
        } else {
            rounded(&strongest(&turned, is_of_signs), ColumnQuery::LARGEST_WEIGHT)
        };

        // Scaled by `step`, the weights are the query plus a part at right angles to it, which adds to the error.
        let sum = |term: fn(f64, f64) -> f64| -> f64 {
            turned.iter().zip(&weights).map(|(&value, &weight)| term(value.into(), weight.into())).sum()
        };
        let squares = sum(|value, _| value * value);
        let step = squares / sum(|value, weight| value * weight);
        let weighed = step * step * sum(|_, weight| weight * weight);
        let (factor, middle, error) = match is_of_signs {
            true => (SIGNS_FACTOR, 0.5, f64::from(SIGNS_ERROR_SPREAD) * SIGNS_FACTOR),
            false => (1.0, 1.5, f64::from(ERROR_SPREAD)),
        };
        let variance = error * error * weighed + VALUE_SPREAD * VALUE_SPREAD * (weighed - squares).max(0.0);
        let spread = variance.sqrt() / (step * factor);
        let offsets = [MARGIN, f64::from(STRAY_MARGIN_TIMES) * MARGIN]
            .map(|margin| (margin * spread - middle * sum(|_, weight| weight)).ceil() as i32);

        let query = SketchQuery { values: weights.as_chunks().0.to_vec(), offset: offsets[0], is_of_signs };
        let columns = (!has_conditions).then(|| ColumnQuery::new(&query));
        Self { query, columns, unit: f64::from(scorer.scale) * step * factor, offsets }
    }

    /// A stray's sketch has no centre, so it errs more.
    pub fn widen_margin(&mut self, is_wide: bool) {
        self.query.offset = self.offsets[usize::from(is_wide)];
    }

    /// An entry's gains in columns and this, times its factor, make its estimate.
    #[inline(always)]
    pub fn columns_offset(&self) -> i32 {
        self.columns.as_ref().map_or(0, |columns| columns.base) + self.query.offset
    }

    /// The bar of cells whose centres score this much at most. With no such bound, every promise is infinite.
    pub fn bar(&self, centres: Option<f64>) -> f32 {
        centres.map_or(f32::NEG_INFINITY, |score| (-score / self.unit) as f32)
    }

    #[inline(always)]
    pub fn promise(&self, lead: f32) -> f32 {
        (f64::from(lead) * self.unit) as f32
    }

    /// No entry with less of a lead promises this score.
    pub fn least_lead(&self, score: f32) -> f32 {
        ((f64::from(score.next_down()) / self.unit) as f32).next_down()
    }
}

fn rounded(values: &[f32], largest: i8) -> Vec<i8> {
    let scale =
        f32::from(largest) / values.iter().fold(f32::MIN_POSITIVE, |peak, value| peak.max(value.abs()));
    values.iter().map(|value| (value * scale).round_ties_even() as i8).collect()
}

/// Leaves zeros in the other fields. A field is two bits of a sketch, which stand for one dimension, or for two signs.
fn strongest(values: &[f32], is_of_signs: bool) -> Vec<f32> {
    let dims_of = |field: usize| match is_of_signs {
        true => [0, SKETCH_DIMS]
            .map(|second| field / SKETCH_DIMS * 2 * SKETCH_DIMS + field % SKETCH_DIMS + second),
        false => [field; 2],
    };
    let count = values.len() >> usize::from(is_of_signs);
    let strength = |field| dims_of(field).map(|dim| values[dim] * values[dim]).iter().sum::<f32>();
    let mut fields =
        Vec::from_iter((0..count).map(|field| u64::from(strength(field).to_bits()) << 32 | field as u64));
    let weak = fields.select_nth_unstable(count - count * WEIGHED_EIGHTHS / 8).0;
    let mut kept = values.to_vec();
    weak.iter().flat_map(|&field| dims_of(field as u32 as usize)).for_each(|dim| kept[dim] = 0.0);
    kept
}
