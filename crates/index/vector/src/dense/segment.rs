//! Dense segments: rows sorted by generation and cell, with each plane in a section of its own.

use std::{
    io::{self, Write},
    ops::Range,
};

use bytes::Bytes;
use tidemark_segment::{Damaged, Format, Origin, Paged, SectionWriter, Sections};
use zerocopy::{
    FromBytes, IntoBytes,
    little_endian::{F32, U16},
};

use super::{
    Place, Row,
    directory::{Directory, Run, STRAYS},
    row::Header,
    row_width, sketch_bytes,
};
use crate::{Vectors, entries};

const DIMS: &str = "d.dims";
const RUNS: &str = "d.runs";
const SCALES: &str = "d.scales";
const COARSE: &str = "d.coarse";
const FINE: &str = "d.fine";
/// Absent if no row has a sketch. Otherwise rows that have none have zeros.
const SKETCHES: &str = "d.sketch";
/// Sketches up to this size are kept in memory, as noting which of them were read takes nearly as long as
/// reading them.
pub(super) const MOST_COPIED_SKETCH_BYTES: usize = 18;
/// Rows are small, so they are gathered into writes of about this size.
const WRITE_BYTES: usize = 64 << 10;

pub struct DenseSegment {
    dims: u16,
    scales: Bytes,
    pub(super) coarse: Paged,
    pub(super) fine: Paged,
    pub(super) sketches: Paged,
    pub(super) directory: Directory,
}

impl DenseSegment {
    pub fn rows(&self) -> u32 {
        self.scales().len() as u32
    }

    /// A row's vector, as stored.
    pub fn vector(&self, row: u32) -> Vectors {
        self.row(row).vector()
    }

    /// The content of a put that would store this row again. It names no cell, so it suits any cluster.
    pub fn content(&self, row: u32) -> Bytes {
        let mut content = Vec::new();
        self.row(row).refile(Place::default(), &mut content);
        content.into()
    }

    /// How many cells have rows here.
    pub fn cells(&self) -> usize {
        self.directory.runs()
    }

    /// The rows that have no cell.
    pub fn strays(&self) -> Range<u32> {
        self.directory.find(Place::STRAY.generation(), STRAYS).pop().unwrap_or_default()
    }

    pub(crate) fn place(&self, row: u32) -> Place {
        self.directory.place_of(row)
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

    /// Asks for what scoring a row by its coarse plane reads.
    #[inline(always)]
    pub(super) fn prefetch_coarse(&self, row: u32) {
        self.prefetch_row(&self.coarse, row);
        tidemark_segment::prefetch_far(self.scales.as_ptr().wrapping_add(row as usize * size_of::<F32>()));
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

/// Writes rows that are sorted by place. `part` gives a row's bytes in a section.
fn write<'a, T: Copy>(
    rows: &[(Place, T)],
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
    let mut end = 0;
    let runs = rows.chunk_by(|a, b| a.0 == b.0).map(|run| {
        end += run.len() as u32;
        Run { place: run[0].0, end: end.into() }
    });
    out.section(RUNS, runs.collect::<Vec<_>>().as_bytes())?;
    let mut buffer = Vec::new();
    let width = row_width(first.into());
    let sections =
        [(SCALES, Part::Scale, size_of::<F32>()), (COARSE, Part::Coarse, width), (FINE, Part::Fine, width)];
    let sketches = has_sketches.then_some((SKETCHES, Part::Sketch, sketch_bytes(first.into())));
    for (name, kind, row_bytes) in sections.into_iter().chain(sketches) {
        out.begin(name)?;
        for chunk in rows.chunks(WRITE_BYTES / width.max(1)) {
            buffer.clear();
            for (count, &(_, row)) in (1..).zip(chunk) {
                buffer.extend_from_slice(part(row, kind));
                buffer.resize(count * row_bytes, 0);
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
        let mut order: Vec<(Place, u32)> = rows.iter().map(Row::place).zip(0..).collect();
        order.sort_unstable();
        let part = |given: u32, part| {
            let row = &rows[given as usize];
            match part {
                Part::Scale => row.header.scale.as_bytes(),
                Part::Coarse => row.coarse,
                Part::Fine => row.fine,
                Part::Sketch => row.sketch,
            }
        };
        let has_sketches = rows.iter().any(|row| !row.sketch.is_empty());
        write(&order, rows.iter().map(|row| row.header.dims.get()), has_sketches, part, out)?;
        Ok(order.into_iter().map(|(_, given)| given).collect())
    }

    fn merge(inputs: &[(&Self, &[u32])], out: &mut SectionWriter<'_>) -> io::Result<Vec<Origin>> {
        let mut order = Vec::with_capacity(inputs.iter().map(|(_, rows)| rows.len()).sum());
        for (segment, (input, rows)) in (0..).zip(inputs) {
            order.extend(rows.iter().map(|&row| (input.directory.place_of(row), Origin { segment, row })));
        }
        // Each input is already in order, so the stable sort only merges them.
        order.sort_by_key(|&(place, _)| place);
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
        write(&order, used.map(|input| input.dims), has_sketches, part, out)?;
        Ok(order.into_iter().map(|(_, origin)| origin).collect())
    }

    fn open(sections: &Sections) -> Result<Self, Damaged> {
        let dims = U16::read_from_bytes(&sections.get(DIMS)?).map_err(|_| Damaged::Malformed(DIMS))?.get();
        let (scales, coarse, fine) = (sections.get(SCALES)?, sections.paged(COARSE)?, sections.paged(FINE)?);
        let rows = entries::<F32>(&scales).len();
        if [coarse.len(), fine.len()] != [rows * row_width(dims.into()); 2] {
            return Err(Damaged::Malformed(COARSE));
        }
        let sketches = match sections.paged(SKETCHES) {
            Ok(sketches) if sketch_bytes(dims.into()) <= MOST_COPIED_SKETCH_BYTES => sketches.copied(),
            other => other.unwrap_or_else(|_| Paged::empty().clone()),
        };
        if ![0, rows * sketch_bytes(dims.into())].contains(&sketches.len()) {
            return Err(Damaged::Malformed(SKETCHES));
        }
        let directory =
            Directory::new(entries(&sections.get(RUNS)?), rows).ok_or(Damaged::Malformed(RUNS))?;
        Ok(Self { dims, scales, coarse, fine, sketches, directory })
    }

    fn row_bytes(&self, _row: u32) -> u64 {
        (size_of::<F32>() + 2 * self.width() + self.sketch_bytes()) as u64
    }
}
