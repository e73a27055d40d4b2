//! Dense segments: rows sorted by generation and cell, with each plane in a section of its own.
//!
//! A cell lists **entries**, each with a sketch. A row's first entry has the row's own number. Most rows of a version 3
//! codebook have a second, in another cell. Those are numbered on from the last row, and also sorted by generation and cell.

use std::{
    io::{self, Write},
    ops::Range,
};

use bytes::Bytes;
use tidemark_segment::{Damaged, Format, Origin, Paged, SectionWriter, Sections, prefetch_all};
use zerocopy::{
    FromBytes, IntoBytes,
    little_endian::{F32, U16, U32},
};

use super::{
    Place, Row,
    directory::{Directory, STRAYS},
    entries::Entries,
    row::Header,
    row_width,
    sketch::{add_signs, screened_bytes, sign_bytes},
    sketch_bytes,
};
use crate::{Generation, Vectors, entries};

const DIMS: &str = "d.dims";
const RUNS: &str = "d.runs";
const SCALES: &str = "d.scales";
const COARSE: &str = "d.coarse";
const FINE: &str = "d.fine";
/// Absent if no row has a sketch. Otherwise rows that have none have zeros.
const SKETCHES: &str = "d.sketch";
/// The same for the signs of wide sketches. They are made in memory for an older file.
const SIGNS: &str = "d.signs";
/// For each row, its second entry or zero. This and the next are absent if no row has one.
const SECONDS: &str = "d.second";
/// For each second entry, its row.
const OWNERS: &str = "d.owners";
/// How many rows early a row's second entry is asked for.
const AHEAD: usize = 32;
/// Rows are small, so they are gathered into writes of about this size.
const WRITE_BYTES: usize = 64 << 10;

pub struct DenseSegment {
    dims: u16,
    scales: Bytes,
    pub(super) coarse: Paged,
    pub(super) fine: Paged,
    pub(super) sketches: Paged,
    pub(super) signs: Paged,
    seconds: Paged,
    pub(super) owners: Paged,
    pub(super) directory: Directory,
}

impl DenseSegment {
    pub fn rows(&self) -> u32 {
        self.scales().len() as u32
    }

    pub fn entries(&self) -> u32 {
        self.directory.rows()
    }

    /// The row of each second entry.
    pub fn owners(&self) -> impl Iterator<Item = u32> {
        entries::<U32>(self.owners.read_all()).iter().map(|row| row.get())
    }

    #[inline(always)]
    pub(super) fn row_of(&self, entry: u32) -> u32 {
        entry.checked_sub(self.rows()).map_or(entry, |second| self.owners.entry::<U32>(second as usize).get())
    }

    /// The rows of some entries of one run, if they are second entries.
    #[inline(always)]
    pub(super) fn owners_of(&self, entries: &Range<u32>) -> Option<&[U32]> {
        let first = entries.start.checked_sub(self.rows())? as usize;
        Some(self.owners.entries(first..first + entries.len()))
    }

    /// Puts each entry's row in its place.
    pub(super) fn entries_to_rows(&self, entries: &mut [u32]) {
        // Mostly none is a second entry, which SIMD tells in a few steps.
        if entries.iter().fold(0, |last, &entry| entry.max(last)) >= self.rows() {
            entries.iter_mut().for_each(|entry| *entry = self.row_of(*entry));
        }
    }

    /// The second entry of each of these rows, if it has one.
    pub(super) fn second_entries(&self, rows: &[u32]) -> impl Iterator<Item = Option<u32>> {
        let mut ahead = rows.iter();
        ahead.by_ref().take(AHEAD).for_each(|&row| self.prefetch_second(row));
        rows.iter().map(move |&row| {
            ahead.next().inspect(|&&row| self.prefetch_second(row));
            self.second_entry(row)
        })
    }

    #[inline(always)]
    pub(super) fn prefetch_second(&self, row: u32) {
        tidemark_segment::prefetch(
            self.seconds.unnoted().as_ptr().wrapping_add(row as usize * size_of::<U32>()),
        );
    }

    #[inline(always)]
    pub(super) fn second_entry(&self, row: u32) -> Option<u32> {
        (!self.seconds.is_empty())
            .then(|| self.seconds.entry::<U32>(row as usize).get())
            .filter(|&entry| entry != 0)
    }

    /// A row's vector, as stored.
    pub fn vector(&self, row: u32) -> Vectors {
        self.row(row).vector()
    }

    /// The content of a put that would store this row again. It names no cell, so it suits any cluster.
    pub fn content(&self, row: u32) -> Bytes {
        let mut content = Vec::new();
        self.row(row).refile(Default::default(), &mut content);
        content.into()
    }

    /// How many runs of entries it has: up to two for each cell.
    pub fn cells(&self) -> usize {
        self.directory.runs()
    }

    /// The rows that have no cell.
    pub fn strays(&self) -> Range<u32> {
        self.directory.find(Place::STRAY.generation(), STRAYS).pop().unwrap_or_default()
    }

    /// How many rows are strays or in earlier generations. They come first.
    pub(crate) fn rows_before(&self, generation: Generation) -> u32 {
        self.directory.entries_before(Place::new(generation, 0))
    }

    /// A row's place, and its second place or the default.
    pub(crate) fn places(&self, row: u32) -> [Place; 2] {
        let second = self.second_entry(row).map(|entry| self.directory.place_of(entry));
        [self.directory.place_of(row), second.unwrap_or_default()]
    }

    /// A row's entries, each with its place. A row that has no codebook has none.
    pub(super) fn filed_entries(&self, row: u32) -> impl Iterator<Item = (Place, u32)> {
        let entries = [Some(row), self.second_entry(row)].into_iter().flatten();
        let placed = entries.map(|entry| (self.directory.place_of(entry), entry));
        placed
            .map(|(place, entry)| (Place::new(place.generation(), place.cell()), entry))
            .filter(|&(place, _)| place != Place::default())
    }

    /// Asks for these rows' places and sketches.
    pub fn prefetch_entries<'a>(rows: impl Iterator<Item = (&'a Self, u32)> + Clone) {
        rows.clone().for_each(|(segment, row)| segment.prefetch_loose(row));
        for (segment, row) in rows {
            for entry in [Some(row), segment.second_entry(row)].into_iter().flatten() {
                segment.directory.prefetch_cell_of(entry);
                let width = screened_bytes(segment.dims.into());
                tidemark_segment::prefetch(
                    segment.screened_plane().unnoted().as_ptr().wrapping_add(entry as usize * width),
                );
            }
        }
    }

    fn screened_plane(&self) -> &Paged {
        if self.signs.is_empty() { &self.sketches } else { &self.signs }
    }

    /// An entry's signs, or its sketch if it has no signs.
    pub(super) fn screened(&self, entry: u32) -> Option<&[u8]> {
        let width = screened_bytes(self.dims.into());
        let plane = Some(self.screened_plane()).filter(|plane| !plane.is_empty())?;
        Some(plane.read(entry as usize * width..(entry as usize + 1) * width))
    }

    pub(crate) fn coarse_row(&self, row: u32) -> &[u8] {
        self.plane_row(&self.coarse, row)
    }

    pub(crate) fn scale(&self, row: u32) -> f32 {
        self.scales()[row as usize].get()
    }

    pub(super) fn width(&self) -> usize {
        row_width(self.dims.into())
    }

    pub(super) fn sketch_bytes(&self) -> usize {
        if self.sketches.is_empty() { 0 } else { sketch_bytes(self.dims.into()) }
    }

    pub(super) fn scales(&self) -> &[F32] {
        entries(&self.scales)
    }

    pub(crate) fn row(&self, row: u32) -> Row<'_> {
        let places = [self.directory.place_of(row), Place::default()];
        let header = Header { places, dims: self.dims.into(), scale: self.scales()[row as usize] };
        let (coarse, fine) = (self.plane_row(&self.coarse, row), self.plane_row(&self.fine, row));
        Row { header, coarse, fine, sketch: &[] }
    }

    pub(super) fn plane_row<'a>(&self, plane: &'a Paged, row: u32) -> &'a [u8] {
        plane.read(row as usize * self.width()..(row as usize + 1) * self.width())
    }

    /// Asks for what [`Self::row_of`] reads.
    #[inline(always)]
    pub(super) fn prefetch_owner(&self, entry: u32) {
        let second = entry.saturating_sub(self.rows()) as usize;
        tidemark_segment::prefetch(self.owners.unnoted().as_ptr().wrapping_add(second * size_of::<U32>()));
    }

    #[inline(always)]
    pub(super) fn prefetch_coarse(&self, row: u32) {
        self.prefetch_row(&self.coarse, row);
        tidemark_segment::prefetch(self.scales.as_ptr().wrapping_add(row as usize * size_of::<F32>()));
    }

    /// Goes through some items, and meanwhile asks for the later ones' rows in one of the planes.
    #[inline(always)]
    pub(super) fn with_rows<'a, T>(
        items: impl Iterator<Item = T> + Clone,
        row_of: impl Fn(T) -> (&'a Self, u32) + Clone,
        plane: impl Fn(&Self) -> &Paged + Copy,
    ) -> impl Iterator<Item = T> {
        /// Some processors drop the prefetches that follow so many, unless they have to wait for their pages.
        const BYTES_AHEAD: usize = 24 * 64;
        let mut later = items.clone().map(row_of);
        prefetch_all(later.clone().map(|(segment, row)| {
            plane(segment).unnoted().as_ptr().wrapping_add(row as usize * segment.width())
        }));
        let ahead = later.clone().next().map_or(0, |(segment, _)| (BYTES_AHEAD / segment.width()).max(3));
        let ask_for = move |(segment, row): (&Self, u32)| segment.prefetch_row(plane(segment), row);
        later.by_ref().take(ahead).for_each(ask_for);
        items.inspect(move |_| later.next().into_iter().for_each(ask_for))
    }

    #[inline]
    pub(super) fn prefetch_row(&self, plane: &Paged, row: u32) {
        plane.prefetch(row as usize * self.width()..(row as usize + 1) * self.width());
    }
}

#[derive(Clone, Copy)]
enum Part {
    Scale,
    Coarse,
    Fine,
    Sketch,
}

/// `part` gives an entry's bytes in a section.
fn write<'a, T: Copy>(
    Entries { all, runs, owners }: &Entries<T>,
    mut dims: impl Iterator<Item = u16>,
    has_sketches: bool,
    part: impl Fn(T, Part) -> &'a [u8],
    out: &mut SectionWriter<'_>,
) -> io::Result<()> {
    let first = dims.next().unwrap_or(0);
    if dims.any(|other| other != first) {
        return Err(malformed());
    }
    out.section(DIMS, &first.to_le_bytes())?;
    out.section(RUNS, runs.as_bytes())?;
    let rows = &all[..all.len() - owners.len()];
    if !owners.is_empty() {
        let mut seconds = vec![U32::ZERO; rows.len()];
        (rows.len() as u32..).zip(owners).for_each(|(entry, row)| seconds[row.get() as usize] = entry.into());
        out.section(SECONDS, seconds.as_bytes())?;
        out.section(OWNERS, owners.as_bytes())?;
    }
    let mut buffer = Vec::new();
    let width = row_width(first.into());
    let sections =
        [(SCALES, Part::Scale, size_of::<F32>()), (COARSE, Part::Coarse, width), (FINE, Part::Fine, width)];
    let sketches = has_sketches.then_some((SKETCHES, Part::Sketch, sketch_bytes(first.into())));
    for (name, kind, row_bytes) in sections.into_iter().chain(sketches) {
        out.begin(name)?;
        for chunk in if matches!(kind, Part::Sketch) { all } else { rows }.chunks(WRITE_BYTES / width.max(1))
        {
            buffer.clear();
            for (count, &row) in (1..).zip(chunk) {
                buffer.extend_from_slice(part(row, kind));
                buffer.resize(count * row_bytes, 0);
            }
            out.write_all(&buffer)?;
        }
    }
    if has_sketches && sign_bytes(first.into()) > 0 {
        out.begin(SIGNS)?;
        for chunk in all.chunks(WRITE_BYTES / width) {
            buffer.clear();
            for (count, &row) in (1..).zip(chunk) {
                add_signs(part(row, Part::Sketch), &mut buffer);
                buffer.resize(count * sign_bytes(first.into()), 0);
            }
            out.write_all(&buffer)?;
        }
    }
    Ok(())
}

fn malformed() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, Damaged::Malformed("dense content"))
}

impl Format for DenseSegment {
    fn build(contents: &[Bytes], out: &mut SectionWriter<'_>) -> io::Result<Vec<u32>> {
        let rows: Vec<Row<'_>> =
            contents.iter().map(|content| Row::read(content)).collect::<Option<_>>().ok_or_else(malformed)?;
        // Each entry with its content's place, and which of that content's sketches is its own.
        let firsts = rows.iter().zip(0..).map(|(row, given)| (row.place(), (given, 0)));
        let seconds = rows.iter().zip(0..).filter_map(|(row, given)| Some((row.second_place()?, (given, 1))));
        let mut order: Vec<(Place, (u32, usize))> = firsts.chain(seconds).collect();
        order.sort_unstable();
        if rows.iter().any(|row| row.place().is_second()) {
            return Err(malformed());
        }
        let (mut entries, mut new_rows) = (Entries::with_room_for(rows.len()), vec![U32::ZERO; rows.len()]);
        for (place, (given, nth)) in order {
            match nth {
                0 => new_rows[given as usize] = (entries.all.len() as u32).into(),
                _ => entries.owners.push(new_rows[given as usize]),
            }
            entries.all.push((given, nth));
            entries.end_run(place);
        }
        let part = |(given, nth): (u32, usize), part| {
            let row = &rows[given as usize];
            match part {
                Part::Scale => row.header.scale.as_bytes(),
                Part::Coarse => row.coarse,
                Part::Fine => row.fine,
                Part::Sketch => {
                    row.sketch.chunks(sketch_bytes(row.header.dims.get().into())).nth(nth).unwrap_or_default()
                }
            }
        };
        let has_sketches = rows.iter().any(|row| !row.sketch.is_empty());
        write(&entries, rows.iter().map(|row| row.header.dims.get()), has_sketches, part, out)?;
        Ok(entries.into_rows().into_iter().map(|(given, _)| given).collect())
    }

    fn merge(inputs: &[(&Self, &[u32])], out: &mut SectionWriter<'_>) -> io::Result<Vec<Origin>> {
        let entries = Entries::merged(inputs);
        let part = |Origin { segment, row }, part| {
            let (input, place) = (inputs[segment as usize].0, row as usize);
            match part {
                Part::Scale => input.scales()[place].as_bytes(),
                Part::Coarse => input.plane_row(&input.coarse, row),
                Part::Fine => input.plane_row(&input.fine, row),
                Part::Sketch => {
                    input.sketches.read(place * input.sketch_bytes()..(place + 1) * input.sketch_bytes())
                }
            }
        };
        let used = inputs.iter().filter(|(_, rows)| !rows.is_empty()).map(|(input, _)| input);
        let has_sketches = used.clone().any(|input| !input.sketches.is_empty());
        write(&entries, used.map(|input| input.dims), has_sketches, part, out)?;
        Ok(entries.into_rows())
    }

    fn open(sections: &Sections) -> Result<Self, Damaged> {
        let dims = U16::read_from_bytes(&sections.get(DIMS)?).map_err(|_| Damaged::Malformed(DIMS))?.get();
        let (scales, coarse, fine) = (sections.get(SCALES)?, sections.paged(COARSE)?, sections.paged(FINE)?);
        let rows = entries::<F32>(&scales).len();
        if [coarse.len(), fine.len()] != [rows * row_width(dims.into()); 2] {
            return Err(Damaged::Malformed(COARSE));
        }
        let [sketches, seconds, owners] = [SKETCHES, SECONDS, OWNERS]
            .map(|name| sections.paged(name).unwrap_or_else(|_| Paged::empty().clone()));
        if seconds.count::<U32>() != if owners.is_empty() { 0 } else { rows } {
            return Err(Damaged::Malformed(SECONDS));
        }
        let all = rows + owners.count::<U32>();
        if ![0, all * sketch_bytes(dims.into())].contains(&sketches.len()) {
            return Err(Damaged::Malformed(SKETCHES));
        }
        let sign_bytes = if sketches.is_empty() { 0 } else { all * sign_bytes(dims.into()) };
        let signs = sections.paged(SIGNS).unwrap_or_else(|_| {
            let mut signs = Vec::with_capacity(sign_bytes);
            let wide = if sign_bytes > 0 { sketches.read_all() } else { &[] };
            wide.chunks(sketch_bytes(dims.into())).for_each(|sketch| add_signs(sketch, &mut signs));
            Bytes::from(signs).into()
        });
        if signs.len() != sign_bytes {
            return Err(Damaged::Malformed(SIGNS));
        }
        let directory = Directory::new(entries(&sections.get(RUNS)?), all)
            .filter(|directory| directory.entries_before(Place::second(Generation(0), 0)) as usize == rows)
            .ok_or(Damaged::Malformed(RUNS))?;
        Ok(Self { dims, scales, coarse, fine, sketches, signs, seconds, owners, directory })
    }

    fn row_bytes(&self, _row: u32) -> u64 {
        let entries = self.sketches.len() + self.signs.len() + self.seconds.len() + self.owners.len();
        (size_of::<F32>() + 2 * self.width() + entries / self.scales().len().max(1)) as u64
    }
}
