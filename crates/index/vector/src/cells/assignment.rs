//! Which codebook each document is filed under, and how directives change that.
//!
//! A row that fits its cell badly is a **stray**. It has no cell, and every search scans
//! it. So vectors unlike those that the codebook saw are found from their first commit on, however few they are.
//! Once strays are many, they get cells of their own, or settle in the nearest.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_core::DocKey;
use tidemark_segment::Damaged;

use super::{Centroids, Codebook, Codebooks, Directive, Generation, Reach};
use crate::{
    DenseSegment,
    dense::{Place, Row, Sketcher},
};

/// What a directive did, and so what the store must do in the same commit.
#[derive(Clone, Debug)]
pub enum Effect {
    Ignored,

    /// Keep this codebook.
    Installed(Arc<Codebook>),
    /// End these documents' live rows and insert them again.
    Moved(Moved),
    /// It has this newer format version. The commit must not be applied.
    Unreadable(u32),
}

/// The documents of one step of a move, or of settling strays.
#[derive(Clone, Debug, PartialEq)]
pub struct Moved {
    shares: Range<u16>,
    /// If only strays move: how well they must fit a cell.
    settling_fit: Option<f32>,
    /// The generation whose rows stay where they are, if new puts have been going there.
    filled: Option<Generation>,
}

impl Moved {
    /// The rows that may move.
    pub fn rows(&self, segment: &DenseSegment) -> Range<u32> {
        match self.settling_fit {
            Some(_) => segment.strays(),
            None => 0..self.filled.map_or(segment.rows(), |newest| segment.rows_before(newest)),
        }
    }

    /// Whether such a row moves.
    #[inline]
    pub fn contains(&self, key: DocKey) -> bool {
        self.shares.contains(&share(key))
    }

    /// Whether a row that has been filed again is to be put again. A stray that remains one need not be.
    pub fn changes(&self, content: &[u8]) -> bool {
        self.settling_fit.is_none() || Row::read(content).is_some_and(|row| row.place() != Place::STRAY)
    }
}

/// The last byte has no bearing on the slot, so each step of a move falls evenly on all partitions.
#[inline]
fn share(key: DocKey) -> u16 {
    key.0[15].into()
}

/// The generations in use at one commit. Manifests keep it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    newest: Generation,
    reach: Reach,
    moving: Moving,
}

/// Documents whose share is `below` or more are still in the generation that was trained before the newest. If the
/// newest is of version 3, those that have been put since it was installed are not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Moving {
    #[default]
    No,
    FromTrained {
        below: u16,
        old_reach: Reach,
    },
    FromAmended {
        below: u16,
        old: Generation,
    },
}

impl Assignment {
    /// A move is complete when it reaches this.
    pub const SHARES: u16 = 256;

    /// Oldest first.
    pub fn generations(&self) -> Vec<Generation> {
        self.in_use().collect()
    }

    pub fn newest(&self) -> Generation {
        self.newest
    }

    /// Whether searches can be approximate, as they can from the start of a move to a codebook of this version.
    pub fn is_by_merit(&self, codebooks: &Codebooks) -> bool {
        codebooks.get(&self.newest).is_some_and(|it| it.is_current())
    }

    /// Whether every row is filed under a codebook of this version.
    pub fn suits_table(&self, codebooks: &Codebooks) -> bool {
        self.in_use().all(|generation| codebooks.get(&generation).is_some_and(|it| it.is_current()))
    }

    /// How many shares have moved, if a move is under way.
    pub fn moved(&self) -> Option<u16> {
        match self.moving {
            Moving::No => None,
            Moving::FromTrained { below, .. } | Moving::FromAmended { below, .. } => Some(below),
        }
    }

    /// `codebooks` must have the generations in use.
    pub fn apply(&mut self, directive: &Bytes, codebooks: &Codebooks, dims: usize) -> Effect {
        let directive = match Directive::decode(directive) {
            Ok(Some(directive)) => directive,
            Ok(None) => return Effect::Ignored,
            Err(version) => return Effect::Unreadable(version),
        };
        let is_newest = |generation: Generation| generation.trained() == self.newest.trained();
        let amendable = codebooks.get(&self.newest).filter(|codebook| codebook.rules().is_some());
        match (directive, amendable) {
            (Directive::Install { codebook, .. }, _) if self.moving == Moving::No => {
                self.install(codebook, dims)
            }
            (Directive::Move { generation, below }, newest) if is_newest(generation) => {
                self.move_up_to(below, newest.is_some())
            }
            (Directive::Tolerate { generation, tolerance }, Some(newest)) if is_newest(generation) => {
                self.amend(newest.tolerating(tolerance))
            }
            (Directive::AddCells { generation, centroids, lengths }, Some(newest))
                if generation == self.newest =>
            {
                self.amend(newest.with_cells(&centroids, &lengths))
            }
            (Directive::Settle { generation, shares, least_fit }, Some(_)) if is_newest(generation) => {
                Effect::Moved(Moved { shares, settling_fit: Some(least_fit), filled: None })
            }
            _ => Effect::Ignored,
        }
    }

    fn install(&mut self, codebook: Bytes, dims: usize) -> Effect {
        match Codebook::open(codebook) {
            Ok(codebook) if codebook.generation() == self.newest.retrained() && codebook.dims() == dims => {
                let moving = match self.newest.amendments() {
                    0 => Moving::FromTrained { below: 0, old_reach: Reach::default() },
                    _ => Moving::FromAmended { below: 0, old: self.newest },
                };
                *self = Self { newest: codebook.generation(), reach: Reach::default(), moving };
                Effect::Installed(Arc::new(codebook))
            }
            Err(Damaged::Newer(version)) => Effect::Unreadable(version),
            _ => Effect::Ignored,
        }
    }

    fn move_up_to(&mut self, end: u16, takes_new_puts: bool) -> Effect {
        let (Moving::FromTrained { below, .. } | Moving::FromAmended { below, .. }) = &mut self.moving else {
            return Effect::Ignored;
        };
        if end <= *below {
            return Effect::Ignored;
        }
        let shares = std::mem::replace(below, end)..end;
        if end >= Self::SHARES {
            self.moving = Moving::No;
        }
        Effect::Moved(Moved {
            shares,
            settling_fit: None,
            filled: takes_new_puts.then_some(self.newest.trained()),
        })
    }

    fn amend(&mut self, amended: Option<Codebook>) -> Effect {
        let Some(codebook) = amended else { return Effect::Ignored };
        self.newest = codebook.generation();
        Effect::Installed(Arc::new(codebook))
    }

    /// Files each dense content where it belongs at this commit, using the gateway's hint if that fits, and adds
    /// its sketches. `moved` is the step that puts them again, if they are not new.
    pub fn file(&self, codebooks: &Codebooks, moved: Option<&Moved>, puts: &mut [(DocKey, Bytes)]) {
        let mut sketcher = Sketcher::default();
        let takes_new_puts = codebooks.get(&self.newest).is_some_and(|newest| newest.rules().is_some());
        let generation_of = |key| if takes_new_puts { self.newest } else { self.generation_of(key) };
        for generation in self.generations() {
            let codebook = (generation != Generation(0)).then(|| &*codebooks[&generation]);
            let settling_fit = moved.and_then(|moved| moved.settling_fit);
            let hinted = |row: &Row<'_>| {
                let has_cell =
                    |place: &Place| codebook.is_none_or(|it| usize::from(place.cell()) < it.cells());
                row.places_in(generation.trained()).filter(|places| places.iter().all(has_cell))
            };
            // Building the segment reports malformed contents.
            let own = puts.iter().enumerate().filter(|(_, (key, _))| generation_of(*key) == generation);
            let rows: Vec<_> =
                own.filter_map(|(put, (_, content))| Some((put, Row::read(content)?))).collect();
            let unplaced = rows.iter().filter(|(_, row)| hinted(row).is_none());
            let unplaced: Vec<&[u8]> = unplaced.map(|(_, row)| row.coarse).collect();
            let mut nearest = codebook.into_iter().flat_map(|codebook| codebook.places(&unplaced));

            let (mut contents, mut spans) = (Vec::new(), Vec::with_capacity(rows.len()));
            for (put, row) in &rows {
                let places = hinted(row).or_else(|| nearest.next()).expect("every row has a cell");
                let is_stray =
                    codebook.zip(codebook.and_then(Codebook::rules)).is_some_and(|(codebook, rules)| {
                        let fit = codebook.centroids().cosine(row.coarse, places[0].cell());
                        let length = Centroids::length(row.coarse) * row.coarse_scale();
                        fit < settling_fit.unwrap_or(rules.least_fit)
                            || codebook.is_too_long(length, places[0].cell())
                    });
                let (places, start) =
                    (if is_stray { [Place::STRAY, Place::default()] } else { places }, contents.len());
                row.refile(places, &mut contents);
                if let Some(codebook) = codebook.filter(|codebook| codebook.has_sketches()) {
                    for place in &places[..1 + usize::from(places[1].is_second())] {
                        let (centroid, scale) = codebook.centre(place.cell());
                        sketcher.sketch(row, centroid, if is_stray { 0.0 } else { scale }, &mut contents);
                    }
                }
                spans.push((*put, start..contents.len()));
            }
            let contents = Bytes::from(contents);
            spans.into_iter().for_each(|(put, span)| puts[put].1 = contents.slice(span));
        }
    }

    /// Oldest first.
    pub(crate) fn in_use(&self) -> impl Iterator<Item = Generation> {
        self.old().into_iter().chain([self.newest])
    }

    fn old(&self) -> Option<Generation> {
        match self.moving {
            Moving::No => None,
            Moving::FromTrained { .. } => Some(Generation(self.newest.trained().0 - 1)),
            Moving::FromAmended { old, .. } => Some(old),
        }
    }

    fn generation_of(&self, key: DocKey) -> Generation {
        let has_moved = self.moved().is_none_or(|below| share(key) < below);
        self.old().filter(|_| !has_moved).unwrap_or(self.newest)
    }
}
