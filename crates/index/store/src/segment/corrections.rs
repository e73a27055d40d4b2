//! When each corrected row got its text or its vectors, which says whether they go together behind a wall: see `view/vouching.rs`.
//!
//! A row is *corrected* if the index has held other content under its revision. A change of fields alone does not count.
//! Only a segment that has such a row has the sections.

use std::io;

use tidemark_core::Timestamp;
use tidemark_segment::{Damaged, Paged, SectionWriter, Sections};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned, little_endian::U32};

use crate::table::packed::PackedTime;

/// A [`Correction`] for each such row, in row order.
const ROWS: &str = "s.fix";
/// The latest of their times.
const LATEST: &str = "s.fix.at";

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Correction {
    row: U32,
    time: PackedTime,
}

pub struct Corrections {
    rows: Paged,
    latest: Option<Timestamp>,
}

impl Corrections {
    /// Takes a value for every row.
    pub fn write(
        times: impl Iterator<Item = Option<Timestamp>>,
        out: &mut SectionWriter<'_>,
    ) -> io::Result<()> {
        let describe =
            |(row, time): (u32, Option<Timestamp>)| Some(Correction { row: row.into(), time: time?.into() });
        let rows = Vec::from_iter((0..).zip(times).filter_map(describe));
        let Some(latest) = rows.iter().map(|it| it.time).max_by_key(|time| time.get()) else { return Ok(()) };
        out.section(ROWS, rows.as_bytes())?;
        out.section(LATEST, latest.as_bytes())
    }

    pub fn open(sections: &Sections) -> Result<Self, Damaged> {
        let Ok(rows) = sections.paged(ROWS) else {
            return Ok(Self { rows: Paged::empty().clone(), latest: None });
        };
        let latest =
            PackedTime::read_from_bytes(&sections.get(LATEST)?).map_err(|_| Damaged::Malformed(LATEST))?;
        Ok(Self { rows, latest: Some(latest.get()) })
    }

    pub fn bytes(&self) -> usize {
        self.rows.len()
    }

    #[inline]
    pub fn has_any_after(&self, time: Timestamp) -> bool {
        self.latest > Some(time)
    }

    pub fn rows_after(&self, time: Timestamp) -> impl Iterator<Item = u32> {
        let count = if self.has_any_after(time) { self.rows.count::<Correction>() } else { 0 };
        let all = self.rows.entries::<Correction>(0..count);
        all.iter().filter(move |it| it.time.get() > time).map(|it| it.row.get())
    }

    pub fn time_of(&self, row: u32) -> Option<Timestamp> {
        let mut places = 0..self.rows.count::<Correction>();
        while !places.is_empty() {
            let middle = places.start.midpoint(places.end);
            let found = self.rows.entry::<Correction>(middle);
            match found.row.get().cmp(&row) {
                std::cmp::Ordering::Less => places.start = middle + 1,
                std::cmp::Ordering::Equal => return Some(found.time.get()),
                std::cmp::Ordering::Greater => places.end = middle,
            }
        }
        None
    }
}
