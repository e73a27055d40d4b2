//! A string of bytes for each row: the strings end to end, and [where each one ends](crate::ends).

use std::{
    io::{self, Write},
    ops::Range,
};

use crate::{
    Damaged, Origin, Paged, SectionWriter, Sections,
    ends::{EarlierEnds, Ends},
    prefetch,
};

/// The processor follows on from there by itself.
const PREFETCHED_BYTES: usize = 1024;
/// Short strings are gathered into writes of this size, which are checksummed several times quicker. A merge also reads
/// no more at once, so that what it has read is verified while it is still in memory.
const WRITE_BYTES: usize = 64 << 10;
/// A piece of this size is not worth gathering.
const LONG_BYTES: usize = 2 << 10;

#[derive(Clone, Copy)]
pub struct StringSections {
    pub strings: &'static str,
    pub ends: &'static str,
    pub earlier_ends: Option<EarlierEnds>,
}

pub struct Strings {
    strings: Paged,
    ends: Ends,
}

impl Strings {
    pub fn write<'a>(
        names: StringSections,
        rows: impl Iterator<Item = &'a [u8]>,
        out: &mut SectionWriter<'_>,
    ) -> io::Result<()> {
        let mut writer = StringWriter::new(names, rows.size_hint().0, out)?;
        rows.into_iter().try_for_each(|string| writer.add(&[string]))?;
        writer.finish()
    }

    /// Writes the strings of a merge's rows. Neighbouring rows are copied together.
    pub fn merge<'a>(
        names: StringSections,
        origins: &[Origin],
        source: impl Fn(&Origin) -> &'a Self,
        out: &mut SectionWriter<'_>,
    ) -> io::Result<()> {
        let mut writer = StringWriter::new(names, origins.len(), out)?;
        let mut place = 0;
        for run in origins.chunk_by(|one, next| (one.segment, one.row + 1) == (next.segment, next.row)) {
            Self::prefetch_after(origins, place, &source);
            place += run.len();
            let input = source(&run[0]);
            let mut whole = input.span(run[0].row);
            writer.lengths.push(whole.len() as u32);
            for origin in &run[1..] {
                let span = input.span(origin.row);
                writer.lengths.push(span.len() as u32);
                whole.end = span.end;
            }
            while !whole.is_empty() {
                let end = whole.end.min(whole.start + WRITE_BYTES);
                writer.append(input.strings.read(whole.start..end))?;
                whole.start = end;
            }
        }
        writer.finish()
    }

    /// A merge's rows may be scattered, so each is asked for well before it is copied. Its files are read ahead anyway.
    #[inline(always)]
    pub fn prefetch_after<'a>(origins: &[Origin], place: usize, source: impl Fn(&Origin) -> &'a Self) {
        const AHEAD: usize = 8;
        let Some(far) = origins.get(place + 2 * AHEAD) else { return };
        source(far).ends.prefetch_from_memory(far.row);
        let near = &origins[place + AHEAD];
        let Self { strings, ends } = source(near);
        let Range { start, end } = ends.unnoted_span(near.row);
        for line in start / 64..end.min(start + PREFETCHED_BYTES).div_ceil(64) {
            prefetch(strings.unnoted().as_ptr().wrapping_add(64 * line));
        }
    }

    pub fn open(names: StringSections, sections: &Sections) -> Result<Self, Damaged> {
        let ends = Ends::open(names.ends, names.earlier_ends, sections)?;
        let strings = sections.paged(names.strings)?;
        let fits = ends.rows().checked_sub(1).map_or(0, |last| ends.span(last).end) == strings.len();
        if fits { Ok(Self { strings, ends }) } else { Err(Damaged::Malformed(names.ends)) }
    }

    /// As [`Self::open`], where the number of rows is known.
    pub fn open_with_rows(names: StringSections, sections: &Sections, rows: u32) -> Result<Self, Damaged> {
        Some(Self::open(names, sections)?)
            .filter(|it| it.rows() == rows)
            .ok_or(Damaged::Malformed(names.ends))
    }

    pub fn rows(&self) -> u32 {
        self.ends.rows()
    }

    /// The size of the strings alone.
    pub fn string_bytes(&self) -> usize {
        self.strings.len()
    }

    /// What a row takes besides its string.
    pub fn end_bytes(&self) -> usize {
        self.ends.bytes() / self.rows().max(1) as usize
    }

    #[inline]
    pub fn get(&self, row: u32) -> &[u8] {
        self.strings.read(self.span(row))
    }

    /// The first of two steps that let the misses of many rows overlap, in the caches and on the disk.
    #[inline]
    pub fn prefetch_end(&self, row: u32) {
        self.ends.prefetch(row);
    }

    /// Asks for the start of a row's string.
    pub fn prefetch(&self, row: u32) {
        let Range { start, end } = self.span(row);
        self.strings.prefetch(start..end.min(start + PREFETCHED_BYTES));
    }

    /// Where a row is, for [`Paged::read_scattered`].
    #[inline]
    pub fn place(&self, row: u32) -> (&Paged, Range<usize>) {
        (&self.strings, self.span(row))
    }

    /// Where a row's string is. Finding that reads none of it.
    #[inline]
    pub fn span(&self, row: u32) -> Range<usize> {
        self.ends.span(row)
    }
}

/// Writes [`Strings`] row by row.
pub struct StringWriter<'a, 'b> {
    ends: &'static str,
    lengths: Vec<u32>,
    gathered: Vec<u8>,
    out: &'a mut SectionWriter<'b>,
}

impl<'a, 'b> StringWriter<'a, 'b> {
    pub fn new(names: StringSections, rows: usize, out: &'a mut SectionWriter<'b>) -> io::Result<Self> {
        out.begin(names.strings)?;
        let gathered = Vec::with_capacity(WRITE_BYTES + LONG_BYTES);
        Ok(Self { ends: names.ends, lengths: Vec::with_capacity(rows), gathered, out })
    }

    /// Adds a row whose string is these parts.
    #[inline]
    pub fn add(&mut self, parts: &[&[u8]]) -> io::Result<()> {
        let length: usize = parts.iter().map(|part| part.len()).sum();
        self.lengths.push(length.try_into().map_err(io::Error::other)?);
        parts.iter().try_for_each(|part| self.append(part))
    }

    #[inline]
    fn append(&mut self, piece: &[u8]) -> io::Result<()> {
        if piece.len() >= LONG_BYTES {
            self.write_gathered()?;
            return self.out.write_all(piece);
        }
        self.gathered.extend_from_slice(piece);
        if self.gathered.len() >= WRITE_BYTES { self.write_gathered() } else { Ok(()) }
    }

    fn write_gathered(&mut self) -> io::Result<()> {
        self.out.write_all(&self.gathered).map(|()| self.gathered.clear())
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.write_gathered()?;
        Ends::write(self.ends, &self.lengths, self.out)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAMES: StringSections = StringSections { strings: "strings", ends: "ends", earlier_ends: None };

    fn written(write: impl FnOnce(&mut SectionWriter<'_>) -> io::Result<()>) -> Sections {
        Sections::in_memory(0, |mut out| write(&mut out).and_then(|()| out.finish())).unwrap()
    }

    fn all(strings: &Strings) -> Vec<&[u8]> {
        (0..strings.rows()).map(|row| strings.get(row)).collect()
    }

    fn invented(rows: usize, longest: usize) -> Vec<Vec<u8>> {
        (0..rows).map(|row| vec![row as u8; row.wrapping_mul(2_654_435_761) % (longest + 1)]).collect()
    }

    #[test]
    fn strings_of_any_number_and_size_read_back_and_merge() {
        for (rows, longest) in [(0, 0), (1, 0), (15, 9), (16, 30), (17, 700), (100, 9000), (33, 3 << 20)] {
            let given = invented(rows, longest);
            let sections = written(|out| Strings::write(NAMES, given.iter().map(Vec::as_slice), out));
            let strings = Strings::open(NAMES, &sections).unwrap();
            assert!(all(&strings) == given);

            let runs = (0..rows as u32).filter(|row| row % 7 != 3).chain((0..rows as u32).rev());
            let origins = Vec::from_iter(runs.map(|row| Origin { segment: 0, row }));
            let merged = written(|out| Strings::merge(NAMES, &origins, |_| &strings, out));
            let wanted = Vec::from_iter(origins.iter().map(|origin| &given[origin.row as usize][..]));
            assert!(all(&Strings::open(NAMES, &merged).unwrap()) == wanted);
        }
    }

    #[test]
    fn short_strings_take_little_over_a_byte_more() {
        let sections = written(|out| Strings::write(NAMES, std::iter::repeat_n(&[7; 15][..], 1600), out));
        assert_eq!(sections.paged(NAMES.ends).unwrap().len(), 2108);
    }

    #[test]
    fn whole_offsets_of_earlier_files_are_read() {
        let given = invented(40, 700);
        for (width, has_start) in [(4, false), (5, false), (8, true)] {
            let ends = (usize::from(!has_start)..=given.len()).map(|rows| given[..rows].concat().len());
            let ends = Vec::from_iter(ends.flat_map(|end| end.to_le_bytes().into_iter().take(width)));
            let sections =
                written(|out| out.section("strings", &given.concat()).and(out.section("old", &ends)));
            assert!(Strings::open(NAMES, &sections).is_err());
            let earlier_ends = Some(EarlierEnds { name: "old", width, has_start });
            assert!(
                all(&Strings::open(StringSections { earlier_ends, ..NAMES }, &sections).unwrap()) == given
            );
        }
    }
}
