//! Finding the centroids that an earlier version's trainer made of one row, which may since have been sealed.
//!
//! A sealed row is soon merged away, so its copy cannot be found by comparing. Instead the unsealed rows must account
//! for every centroid, by showing that it is one of them or a mean of several. `journal/bugs/centroids-of-sealed-vectors.md`
//! says how the limits were chosen.

use std::ops::Range;

use super::quantile;
use crate::{
    Codebook, CodebookVersion, DenseSegment, cells::Centroids, dense::row_width, kernel::BLOCK_CELLS,
    quantize::narrowed,
};

/// A cell is thin if it has under this part of the mean number of rows.
const THIN: f32 = 0.25;
/// A centroid is a mean if its distance from a mean of its cell's rows is at most this part of the middle row's,
const NEARER_THAN_MIDDLE: f32 = 1.0 / 6.0;
/// or in a thin cell this part of the nearest row's. A mean of three that has lost one is at a quarter.
const NEARER_THAN_NEAREST: f32 = 0.35;
/// The rows that made any other are looked for among this many of its cell's, and as many that are nearest to it.
const NEIGHBOURS: usize = 12;
/// That compares them with every row, so it is done for this many centroids at most.
const MOST_LOOKED_FOR: usize = 512;
/// If few are then left, further rounds add the rows that are nearest to what is not yet accounted for.
const ROUNDS: usize = 3;

impl Codebook {
    /// Whether the version that trained it may have made a centroid of one row.
    pub fn may_copy_rows(&self) -> bool {
        !self.doubted_cells().is_empty()
    }

    /// Whether a centroid may be a copy of a row that is not among these. They are those of partition 0, which trains.
    pub fn may_copy_another_row<'a>(
        &self,
        rows: impl Iterator<Item = (&'a DenseSegment, u32)> + Clone,
    ) -> bool {
        let (centroids, doubted) = (self.centroids(), self.doubted_cells());
        let (mut members, mut filed) = (vec![Vec::new(); doubted.len()], 0);
        for (segment, row) in rows.clone() {
            let (place, plane) = (segment.places(row)[0], segment.coarse_row(row));
            if place.generation() == self.generation().trained() && !is_blank(plane) {
                filed += 1;
                if let Some(own) = members.get_mut(usize::from(place.cell())) {
                    own.push((centroids.cosine(plane, place.cell()), plane));
                }
            }
        }
        members.iter_mut().for_each(|own| own.sort_by(|a, b| b.0.total_cmp(&a.0)));
        let thin = THIN * filed as f32 / self.cells() as f32;
        let mut left = Vec::from_iter(doubted.map(|cell| centroids.row(cell)).zip(members));
        left.retain(|(centroid, own)| !is_blank(centroid) && !is_mean_of(centroid, own, thin));
        if left.is_empty() || left.len() > MOST_LOOKED_FOR {
            return !left.is_empty();
        }

        // Rows may be filed elsewhere than in the cell that they trained.
        let planes = Vec::from_iter(rows.map(|(segment, row)| segment.coarse_row(row)));
        // Enough rows would span any centroid.
        let most = NEIGHBOURS.min(self.dims() / 4);
        let mut spans = Vec::from_iter(left.iter().map(|(centroid, _)| Span::new(centroid)));
        let mut count = most;
        for round in 0..ROUNDS {
            let aims =
                Vec::from_iter(spans.iter().flat_map(|span| narrowed(&span.outside).0.map(|it| it as u8)));
            for (span, nearest) in spans.iter_mut().zip(nearest_rows(&aims, row_width(self.dims()), &planes))
            {
                span.add(&nearest[..count.min(nearest.len())]);
            }
            if round == 0 {
                spans
                    .iter_mut()
                    .zip(&left)
                    .for_each(|(span, (_, own))| span.add(&own[..most.min(own.len())]));
            }
            spans.retain(|span| !span.has_centroid());
            count = most / 4;
            if spans.is_empty() || spans.len() > BLOCK_CELLS {
                break;
            }
        }
        !spans.is_empty()
    }

    fn doubted_cells(&self) -> Range<u16> {
        let trained = self.rules().map_or(self.cells(), |rules| rules.trained_cells.min(self.cells())) as u16;
        let Some(rules) = self.rules() else { return 0..trained };
        if self.version() > CodebookVersion::Yield {
            return 0..0;
        }
        // Version 3 hid lone rows, but counted blank ones. Those all went to the first cell and shortened it: to 0.58 of
        // the usual length, if they were two beside a lone row.
        let length = |cell| Centroids::length(self.centre(cell).0) * self.centre(cell).1;
        if length(0) > 0.7 * quantile(&mut Vec::from_iter((0..trained).map(length)), 0.5) {
            return 0..0;
        }
        // It also took a mean of eight that had seven blank ones for a mean. That takes many, which lower the mean fit.
        let has_many_blanks = rules.second_below <= 0.0 || self.fit() < 0.75 * rules.second_below;
        0..if has_many_blanks { trained } else { 1 }
    }
}

/// A row's coarse plane, after its cosine with a centroid.
type Neighbour<'a> = (f32, &'a [u8]);

fn is_blank(plane: &[u8]) -> bool {
    plane.iter().all(|&value| value == 0)
}

fn dot(a: &[f32], b: &[f32]) -> f32 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

/// The most that rounding to int8 moves a direction, as one less the cosine.
fn rounding(centroid: &[u8]) -> f32 {
    centroid.len() as f32 / 8.0 / Centroids::length(centroid).powi(2)
}

/// Takes a cell's rows, the nearest first. The mean of some of them lies far nearer to a mean than to one more row.
fn is_mean_of(centroid: &[u8], members: &[Neighbour<'_>], thin: f32) -> bool {
    let Some(&(best_fit, _)) = members.first() else { return false };
    let near = match (members.len() as f32) < thin {
        true => NEARER_THAN_NEAREST * (1.0 - best_fit),
        false => NEARER_THAN_MIDDLE * (1.0 - members[(members.len() - 1) / 2].0),
    };
    let (direction, mut sum) = (Vec::from_iter(Centroids::direction(centroid)), vec![0.0; centroid.len()]);
    let near = near.max(rounding(centroid));
    members.iter().any(|(_, plane)| {
        sum.iter_mut().zip(Centroids::direction(plane)).for_each(|(sum, value)| *sum += value);
        1.0 - dot(&sum, &direction) / dot(&sum, &sum).sqrt() <= near
    })
}

/// For each int8 direction, its nearest rows in order.
fn nearest_rows<'a>(aims: &[u8], width: usize, planes: &[&'a [u8]]) -> Vec<Vec<Neighbour<'a>>> {
    let mut rows = aims.to_vec();
    rows.resize(aims.len().next_multiple_of(BLOCK_CELLS * width), 0);
    let mut nearest = vec![Vec::<Neighbour<'a>>::new(); aims.len() / width];
    Centroids::new(&rows, width).for_each_scores(planes, |row, scores| {
        let length = Centroids::length(planes[row]).max(1.0);
        for (own, fit) in nearest.iter_mut().zip(scores.iter().map(|score| score / length)) {
            // A row that has moved is there once for each codebook.
            if own.get(NEIGHBOURS - 1).is_none_or(|last| fit > last.0)
                && own.iter().all(|other| other.1 != planes[row])
            {
                own.insert(own.partition_point(|other| other.0 >= fit), (fit, planes[row]));
                own.truncate(NEIGHBOURS);
            }
        }
    });
    nearest
}

/// The weighted sums of some rows, and the part of a centroid that lies outside them.
struct Span {
    axes: Vec<Vec<f32>>,
    outside: Vec<f32>,
    rounding: f32,
}

impl Span {
    fn new(centroid: &[u8]) -> Self {
        Self {
            axes: Vec::new(),
            outside: Centroids::direction(centroid).collect(),
            rounding: rounding(centroid),
        }
    }

    fn add(&mut self, rows: &[Neighbour<'_>]) {
        let take_out = |rest: &mut [f32], axis: &[f32]| {
            let along = dot(rest, axis);
            rest.iter_mut().zip(axis).for_each(|(value, axis)| *value -= along * axis);
        };
        for (_, plane) in rows {
            let mut own = Vec::from_iter(Centroids::direction(plane));
            self.axes.iter().for_each(|axis| take_out(&mut own, axis));
            let length = dot(&own, &own).sqrt();
            if length > 1e-3 {
                own.iter_mut().for_each(|value| *value /= length);
                take_out(&mut self.outside, &own);
                self.axes.push(own);
            }
        }
    }

    fn has_centroid(&self) -> bool {
        dot(&self.outside, &self.outside) / 2.0 <= self.rounding
    }
}
