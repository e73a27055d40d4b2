//! A common word's few highest tfs, as a short list of their own.
//!
//! A zone's bound for a word comes from its one best posting, and is far above what nearly all the others
//! score. So each zone's scores are *clipped* at a level that few exceed, and those are the *peaks*. A search
//! then takes the word as two lists, whose scores add up to its own: the clipped one, with its far lower bounds,
//! and the peaks with what they score above the clip. That spares most sweeps of the bitmap.
//!
//! Peaks are not stored. They are made when a search first wants them, and kept as long as the segment is.

use std::sync::OnceLock;

use tidemark_segment::Paged;

use super::{LARGE_TF, NewList, PADDING, Postings, Rows};
use crate::segment::{Lengths, ZONES_AT_ONCE};

/// The rows of a zone for each peak that it may have. A peak takes a little over 2 bytes.
const ROWS_PER_PEAK: usize = 64;
/// The most words of a segment that get peaks, which bounds them to some 20 bytes a row. Later words go without.
const SLOTS: usize = 512;
/// The slots that a word may take.
const TRIED_SLOTS: usize = 8;

pub(crate) struct Peaks {
    /// For each zone the greatest impact of the postings that are not peaks, and padding.
    clips: Box<[u8]>,
    record: Box<[u8]>,
}

impl Peaks {
    /// Nothing, if there would be no peak.
    fn of(list: &Postings<'_>, lengths: &Lengths) -> Option<Self> {
        let Rows::Dense(bitmap) = list.rows else { return None };
        let (mut clips, mut rows, mut tfs) = (Vec::new(), Vec::new(), Vec::new());
        for zone in 0..lengths.zones() {
            let own = lengths.zone_rows(zone);
            let end = if own.end == lengths.rows() { list.count } else { bitmap.rank(own.end) };
            let mut counts = [0; LARGE_TF as usize + 1];
            list.small_tfs[bitmap.rank(own.start)..end].iter().for_each(|&tf| counts[usize::from(tf)] += 1);
            let (mut level, mut room) = (LARGE_TF, own.len() / ROWS_PER_PEAK);
            while level > 0 && counts[usize::from(level)] <= room {
                room -= counts[usize::from(level)];
                level -= 1;
            }
            bitmap.for_each(own.start as usize / 64..(own.end as usize).div_ceil(64), |posting, row| {
                if list.small_tfs[posting] > level {
                    rows.push(row);
                    tfs.push(list.tf(posting));
                }
            });
            let [greatest] = list.zone_impacts(zone);
            let clip = lengths.damping().impact(level.into(), lengths.of(own.start));
            clips.push(if level == LARGE_TF { greatest } else { clip.min(greatest) });
        }
        clips.extend([0; ZONES_AT_ONCE]);
        (!rows.is_empty()).then(|| {
            let mut record = Vec::new();
            NewList { rows: &rows, tfs: &tfs }.write(lengths, 0, &mut record);
            record.extend(PADDING);
            Self { clips: clips.into(), record: record.into() }
        })
    }

    pub fn clips(&self) -> &[u8] {
        &self.clips
    }

    /// A sparse list with no positions.
    pub fn postings(&self, lengths: &Lengths) -> Postings<'_> {
        Postings::read(&self.record, Paged::empty(), lengths)
    }
}

/// The address of a word's list, and its peaks.
type Slot = OnceLock<(usize, Option<Peaks>)>;

/// The peaks of one segment's words. Nothing is ever removed, so a search can borrow them without a lock.
#[derive(Default)]
pub(crate) struct KnownPeaks(OnceLock<Box<[Slot]>>);

impl KnownPeaks {
    /// `list` must be one of the segment's own, as it is known by its address.
    pub fn of(&self, list: &Postings<'_>, lengths: &Lengths) -> Option<&Peaks> {
        let slots = self.0.get_or_init(|| (0..SLOTS).map(|_| OnceLock::new()).collect());
        let address = list.small_tfs.as_ptr().addr();
        let make = || {
            let peaks = Peaks::of(list, lengths);
            tidemark_segment::verify_reads();
            (address, peaks)
        };
        let first = address.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let mut tried = (first..first + TRIED_SLOTS).map(|slot| slots[slot % SLOTS].get_or_init(make));
        tried.find(|(known, _)| *known == address)?.1.as_ref()
    }
}
