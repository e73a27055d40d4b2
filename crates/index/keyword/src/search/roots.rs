//! The lists that stand for a root in a search with no condition.
//!
//! A root scores as one word, whose tf in a row is the sum of its words' tfs. That is never more than its words
//! would score apart, so its few common words keep their own lists and sketches, whose bounds add up to a bound.
//! Only the others are merged into one list.

use std::cell::OnceCell;

use fixedbitset::FixedBitSet;
use tidemark_segment::{Paged, Stopped};
use tidemark_text::Term;

use crate::{
    KeywordSegment, Stop,
    bound::MOST_KEPT_APART,
    postings::{NewList, PADDING, Postings, Sketch, SketchInMemory},
    segment::Entry,
};

/// One root in one segment.
pub(super) struct Root<'a> {
    segment: &'a KeywordSegment,
    common: Vec<(Entry<'a>, Postings<'a>)>,
    /// The record of the merged list, which has no positions.
    merged: Option<Vec<u8>>,
    sketch: OnceCell<SketchInMemory>,
}

impl<'a> Root<'a> {
    pub fn new(segment: &'a KeywordSegment, root: &Term, stop: Stop<'_>) -> Result<Self, Stopped> {
        let words = || segment.dictionary.of_root(root.text.as_bytes()).map(|it| (it, segment.postings(it)));
        let common = words().filter(|(_, list)| Sketch::suits(list.count(), segment.rows()));
        let mut common = Vec::from_iter(common.take(MOST_KEPT_APART + 1));
        if common.len() > MOST_KEPT_APART {
            common.clear();
        }
        let is_merged =
            |list: &Postings<'_>| common.is_empty() || !Sketch::suits(list.count(), segment.rows());
        let merged = merge(segment, || words().map(|(_, list)| list).filter(is_merged), stop)?;
        Ok(Self { segment, common, merged, sketch: OnceCell::new() })
    }

    /// Each with its sketch, unless it is rare.
    pub fn lists(&self) -> impl Iterator<Item = (Postings<'_>, Option<Sketch<'_>>)> {
        let (segment, rows) = (self.segment, self.segment.rows());
        let common = self.common.iter().map(move |(entry, list)| (*list, segment.sketch(*entry, list)));
        common.chain(self.merged.iter().map(move |record| {
            let list = Postings::read(record, Paged::empty(), &segment.lengths);
            let made = || self.sketch.get_or_init(|| SketchInMemory::new(&list, rows)).bytes();
            (list, Sketch::suits(list.count(), rows).then(|| Sketch::read(made(), list.count(), rows)))
        }))
    }
}

fn merge<'a, L: Iterator<Item = Postings<'a>>>(
    segment: &KeywordSegment,
    lists: impl Fn() -> L,
    stop: Stop<'_>,
) -> Result<Option<Vec<u8>>, Stopped> {
    let mut set = FixedBitSet::with_capacity(segment.rows() as usize);
    for list in lists() {
        stop()?;
        list.add_rows_to(&mut set);
    }
    let (words, rows) = (set.as_slice(), Vec::from_iter(set.ones().map(|row| row as u32)));
    if rows.is_empty() {
        return Ok(None);
    }
    let (mut before, mut tfs) = (vec![0; words.len()], vec![0; rows.len()]);
    rows.iter().enumerate().rev().for_each(|(place, &row)| before[row as usize / 64] = place as u32);
    for list in lists() {
        stop()?;
        list.for_each(|posting, row| {
            let word = row as usize / 64;
            tfs[(before[word] + (words[word] & ((1 << (row % 64)) - 1)).count_ones()) as usize] +=
                list.tf(posting);
        });
    }
    let mut record = Vec::new();
    NewList { rows: &rows, tfs: &tfs }.write(&segment.lengths, 0, &mut record);
    record.extend(PADDING);
    Ok(Some(record))
}
