//! The order of a new segment's entries.

use tidemark_segment::Origin;
use zerocopy::little_endian::U32;

use super::{DenseSegment, Place, directory::Run};
use crate::entries;

/// A new segment's entries, in order of place.
pub(super) struct Entries<T> {
    /// Where each comes from.
    pub all: Vec<T>,
    pub runs: Vec<Run>,
    /// The row of each second entry.
    pub owners: Vec<U32>,
}

impl<T> Entries<T> {
    pub fn with_room_for(rows: usize) -> Self {
        Self { all: Vec::with_capacity(2 * rows), runs: Vec::new(), owners: Vec::with_capacity(rows) }
    }

    /// Says that the entries added since the last call, if any, are in this place.
    pub fn end_run(&mut self, place: Place) {
        let end = U32::new(self.all.len() as u32);
        match self.runs.last_mut() {
            Some(last) if last.place == place => last.end = end,
            last if last.as_ref().map_or(U32::ZERO, |last| last.end) == end => {}
            _ => self.runs.push(Run { place, end }),
        }
    }

    pub fn into_rows(mut self) -> Vec<T> {
        self.all.truncate(self.all.len() - self.owners.len());
        self.all
    }
}

impl Entries<Origin> {
    /// The entries of some rows of each input. Only the inputs' runs need sorting.
    pub fn merged(inputs: &[(&DenseSegment, &[u32])]) -> Self {
        const DROPPED: u32 = u32::MAX;
        let (mut runs, mut new_rows) = (Vec::new(), Vec::new());
        for (segment, (input, rows)) in (0..).zip(inputs) {
            runs.extend(input.directory.places().map(|(place, entries)| (place, segment, entries)));
            let mut own = vec![DROPPED; input.rows() as usize];
            rows.iter().for_each(|&row| own[row as usize] = 0);
            new_rows.push((own, entries::<U32>(input.owners.read_all())));
        }
        runs.sort_by_key(|&(place, ..)| place);
        let mut merged = Self::with_room_for(inputs.iter().map(|(_, rows)| rows.len()).sum());
        // Second places sort last, so every row has its new number by then.
        for (place, segment, entries) in runs {
            let (new_rows, owners) = &mut new_rows[segment as usize];
            for entry in entries {
                let second = (entry as usize).checked_sub(new_rows.len());
                let new_row = &mut new_rows[second.map_or(entry, |second| owners[second].get()) as usize];
                match second {
                    _ if *new_row == DROPPED => continue,
                    Some(_) => merged.owners.push((*new_row).into()),
                    None => *new_row = merged.all.len() as u32,
                }
                merged.all.push(Origin { segment, row: entry });
            }
            merged.end_run(place);
        }
        merged
    }
}
