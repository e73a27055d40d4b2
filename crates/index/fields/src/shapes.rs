//! Where each kind of term lies in a field's dictionary.

use std::{cmp::Reverse, collections::BinaryHeap, iter, mem, ops::Range};

use tidemark_core::spelling;

use crate::{segment::Field, term};

/// The terms for each of [`Shapes::starts`].
pub(crate) const SPACING: usize = 8;
const TERMS_A_STEP: usize = 4 << 10;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Shape {
    /// An ISO day, with or without a time.
    Day,
    /// Any other text that begins as a number does.
    Figure,
    Word,
    /// Text with space around it.
    Padded,
}

/// What a field's terms look like. It is made when a filter first names the field.
#[derive(Default)]
pub(crate) struct Shapes {
    /// Flags come first, then numbers, and then texts.
    pub numbers_from: usize,
    pub texts: Range<usize>,
    /// The [start](term::start) of every few terms, which leaves a search few of the terms themselves to wait for.
    pub starts: Vec<u128>,
    /// The places of neighbouring text terms that have one shape.
    pub runs: Vec<(Shape, Range<usize>)>,
    /// The places of the padded terms, in the order of their trimmed text.
    pub padded: Vec<u32>,
}

#[derive(Default)]
pub(crate) struct ShapesDraft {
    /// How many terms have been read.
    read: usize,
    /// The padded terms that have yet to be put in order, trimmed.
    padded: BinaryHeap<Reverse<(Box<str>, u32)>>,
    shapes: Shapes,
}

impl ShapesDraft {
    pub fn step(&mut self, field: &Field<'_>) -> Option<Shapes> {
        let all = 0..field.term_count();
        let end = all.end.min(self.read + TERMS_A_STEP);
        (mem::replace(&mut self.read, end)..end).for_each(|place| self.add(place, field.term(place)));
        if end < all.end {
            return None;
        }
        let padded = iter::from_fn(|| self.padded.pop()).take(TERMS_A_STEP);
        self.shapes.padded.extend(padded.map(|Reverse((_, place))| place));
        let first_of = |kind: u8| field.seek(all.clone(), |term| term < &[kind][..]);
        self.padded.is_empty().then(|| Shapes {
            numbers_from: first_of(term::NUMBER),
            texts: first_of(term::TEXT)..all.end,
            ..mem::take(&mut self.shapes)
        })
    }

    fn add(&mut self, place: usize, term: &[u8]) {
        if place.is_multiple_of(SPACING) {
            self.shapes.starts.push(term::start(term, 0));
        }
        if term.first() != Some(&term::TEXT) {
            return;
        }
        let text = term::text(term);
        let shape = match text {
            _ if text.trim().len() < text.len() => Shape::Padded,
            _ if spelling::day(text).is_some() => Shape::Day,
            _ if text.starts_with(|c: char| c.is_ascii_digit() || c == '-' || c == '+') => Shape::Figure,
            _ => Shape::Word,
        };
        match self.shapes.runs.last_mut() {
            Some((last, run)) if *last == shape => run.end += 1,
            _ => self.shapes.runs.push((shape, place..place + 1)),
        }
        if shape == Shape::Padded {
            self.padded.push(Reverse((text.trim().into(), place as u32)));
        }
    }
}
