//! A string of bytes for each row: the strings end to end, and where each one ends.

use std::{
    io::{self, Write},
    ops::Range,
};

use tidemark_segment::{Damaged, Origin, Paged, SectionWriter, Sections};
use zerocopy::IntoBytes;

use crate::encoding::{U40, array, prefetch};

const PREFETCHED_BYTES: usize = 1024;

/// The sections of a column's strings and of their ends.
pub(super) type Names = [&'static str; 2];

pub(super) struct Column {
    strings: Paged,
    ends: Paged,
}

impl Column {
    pub fn write<'a>(
        names: Names,
        rows: impl Iterator<Item = &'a [u8]>,
        out: &mut SectionWriter<'_>,
    ) -> io::Result<()> {
        out.begin(names[0])?;
        let (mut ends, mut end) = (Vec::with_capacity(rows.size_hint().0), 0);
        // The checksum is several times quicker on long writes.
        let mut buffered = io::BufWriter::with_capacity(1 << 16, &mut *out);
        for string in rows {
            buffered.write_all(string)?;
            end += string.len();
            ends.push(U40::new(end));
        }
        buffered.into_inner()?;
        out.section(names[1], ends.as_bytes())
    }

    /// Writes the strings of a merge's rows. Tiling scatters those, so each is asked for well before it is copied.
    pub fn merge<'a>(
        names: Names,
        origins: &[Origin],
        source: impl Fn(&Origin) -> &'a Self,
        out: &mut SectionWriter<'_>,
    ) -> io::Result<()> {
        const AHEAD: usize = 8;
        let strings = origins.iter().enumerate().map(|(place, origin)| {
            if let Some(far) = origins.get(place + 2 * AHEAD) {
                prefetch(source(far).ends.unnoted(), far.row as usize * size_of::<U40>());
                let near = &origins[place + AHEAD];
                source(near).prefetch_from_memory(near.row);
            }
            source(origin).get(origin.row)
        });
        Self::write(names, strings, out)
    }

    /// As [`Self::prefetch`], for a job whose files are read ahead of it anyway.
    #[inline(always)]
    fn prefetch_from_memory(&self, row: u32) {
        let ends: &[U40] = array(self.ends.unnoted());
        let start = ends[row.saturating_sub(1) as usize].get();
        let end = ends[row as usize].get().min(start + PREFETCHED_BYTES);
        (start / 64..end.div_ceil(64)).for_each(|line| prefetch(self.strings.unnoted(), 64 * line));
    }

    pub fn rows(names: Names, sections: &Sections) -> Result<u32, Damaged> {
        Ok(sections.paged(names[1])?.count::<U40>() as u32)
    }

    pub fn open(names: Names, sections: &Sections, rows: u32) -> Result<Self, Damaged> {
        let column = Self { strings: sections.paged(names[0])?, ends: sections.paged(names[1])? };
        let ends: &[U40] = column.ends.entries(0..column.ends.count::<U40>());
        let fits =
            ends.len() == rows as usize && ends.last().map_or(0, |end| end.get()) == column.strings.len();
        if fits { Ok(column) } else { Err(Damaged::Malformed(names[1])) }
    }

    pub fn bytes(&self) -> usize {
        self.strings.len()
    }

    pub fn get(&self, row: u32) -> &[u8] {
        self.strings.read(self.span(row))
    }

    /// The first of two steps that let the misses of many rows overlap, in the caches and on the disk.
    pub fn prefetch_end(&self, row: u32) {
        self.ends.prefetch(row as usize * size_of::<U40>()..(row as usize + 1) * size_of::<U40>());
    }

    /// Asks for the start of a row's string. The processor follows on by itself.
    pub fn prefetch(&self, row: u32) {
        let Range { start, end } = self.span(row);
        self.strings.prefetch(start..end.min(start + PREFETCHED_BYTES));
    }

    pub fn place(&self, row: u32) -> (&Paged, Range<usize>) {
        (&self.strings, self.span(row))
    }

    /// Where a row's string is. Finding that reads none of it.
    pub fn span(&self, row: u32) -> Range<usize> {
        self.ends.span(row as usize, |end: &U40| end.get())
    }
}
