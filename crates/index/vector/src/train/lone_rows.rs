//! Finding the centroids that an earlier version's trainer made of one row, which may since have been sealed.
//!
//! A sealed row is soon merged away, so its copy cannot be found by comparing. Instead the unsealed rows must account
//! for every centroid, by showing that it is one of them or a mean of several. `journal/bugs/centroids-of-sealed-vectors.md`
//! says how the limits were chosen.

use std::ops::Range;

use super::quantile;
use crate::{Codebook, CodebookVersion, DenseSegment, cells::Centroids, kernel::BLOCK_CELLS};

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
        let nearest = nearest_rows(&Vec::from_iter(left.iter().map(|(centroid, _)| *centroid)), &planes);
        // Enough rows would span any centroid.
        let most = NEIGHBOURS.min(self.dims() / 4);
        left.iter().zip(nearest).any(|((centroid, own), nearest)| {
            let neighbours = own.iter().take(most).chain(nearest.iter().take(most));
            !is_in_span(centroid, neighbours.map(|&(_, plane)| plane))
        })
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

/// For each centroid, its nearest rows in order.
fn nearest_rows<'a>(centroids: &[&[u8]], planes: &[&'a [u8]]) -> Vec<Vec<Neighbour<'a>>> {
    let (mut rows, width) = (centroids.concat(), centroids[0].len());
    rows.resize(centroids.len().next_multiple_of(BLOCK_CELLS) * width, 0);
    let mut nearest = vec![Vec::<Neighbour<'a>>::new(); centroids.len()];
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

/// Whether a centroid is a weighted sum of these rows, but for rounding.
fn is_in_span<'a>(centroid: &[u8], planes: impl Iterator<Item = &'a [u8]>) -> bool {
    let rest = |plane, axes: &[Vec<f32>]| {
        let mut rest = Vec::from_iter(Centroids::direction(plane));
        for axis in axes {
            let along = dot(&rest, axis);
            rest.iter_mut().zip(axis).for_each(|(value, axis)| *value -= along * axis);
        }
        rest
    };
    let mut axes = Vec::new();
    for plane in planes {
        let own = rest(plane, &axes);
        let length = dot(&own, &own).sqrt();
        axes.extend((length > 1e-3).then(|| Vec::from_iter(own.iter().map(|value| value / length))));
    }
    let outside = rest(centroid, &axes);
    dot(&outside, &outside) / 2.0 <= rounding(centroid)
}
