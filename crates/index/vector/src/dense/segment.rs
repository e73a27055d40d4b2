//! Dense segments: rows sorted by generation and cell, with each plane in a section of its own.

use std::io::{self, Write};

use bytes::Bytes;
use tidemark_segment::{Damaged, Format, Origin, Paged, SectionWriter, Sections};
use zerocopy::{
    FromBytes, IntoBytes,
    little_endian::{F32, U16},
};

use super::{
    Place, Row,
    directory::{Directory, Run},
    row::Header,
    row_width,
};
use crate::{Vectors, entries, kernel::prefetch};

const DIMS: &str = "d.dims";
const RUNS: &str = "d.runs";
const SCALES: &str = "d.scales";
const COARSE: &str = "d.coarse";
const FINE: &str = "d.fine";
/// Rows are small, so they are gathered into writes of about this size.
const WRITE_BYTES: usize = 64 << 10;

pub struct DenseSegment {
    dims: u16,
    scales: Bytes,
    pub(super) coarse: Paged,
    pub(super) fine: Paged,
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
        self.row(row).refiled(Place::default())
    }

    pub(super) fn width(&self) -> usize {
        row_width(self.dims.into())
    }

    pub(super) fn scales(&self) -> &[F32] {
        entries(&self.scales)
    }

    pub(crate) fn row(&self, row: u32) -> Row<'_> {
        let places = [self.directory.place_of(row), Place::default()];
        let header = Header { places, dims: self.dims.into(), scale: self.scales()[row as usize] };
        Row { header, coarse: self.plane_row(&self.coarse, row), fine: self.plane_row(&self.fine, row) }
    }

    pub(super) fn plane_row<'a>(&self, plane: &'a Paged, row: u32) -> &'a [u8] {
        plane.read(row as usize * self.width()..(row as usize + 1) * self.width())
    }

    #[inline]
    pub(super) fn prefetch_row(&self, plane: &Paged, row: u32) {
        prefetch(&plane.unnoted()[row as usize * self.width()..][..self.width()]);
    }
}

/// Writes rows that are sorted by place. `parts` gives a row's scale, coarse plane and fine plane.
fn write<'a, T: Copy>(
    rows: &[(Place, T)],
    mut dims: impl Iterator<Item = u16>,
    parts: impl Fn(T) -> [&'a [u8]; 3],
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
    for (part, name) in [SCALES, COARSE, FINE].into_iter().enumerate() {
        out.begin(name)?;
        for chunk in rows.chunks(WRITE_BYTES / row_width(first.into()).max(1)) {
            buffer.clear();
            chunk.iter().for_each(|&(_, row)| buffer.extend_from_slice(parts(row)[part]));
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
        let parts = |given: u32| {
            let row = &rows[given as usize];
            [row.header.scale.as_bytes(), row.coarse, row.fine]
        };
        write(&order, rows.iter().map(|row| row.header.dims.get()), parts, out)?;
        Ok(order.into_iter().map(|(_, given)| given).collect())
    }

    fn merge(inputs: &[(&Self, &[u32])], out: &mut SectionWriter<'_>) -> io::Result<Vec<Origin>> {
        let mut order = Vec::with_capacity(inputs.iter().map(|(_, rows)| rows.len()).sum());
        for (segment, (input, rows)) in (0..).zip(inputs) {
            order.extend(rows.iter().map(|&row| (input.directory.place_of(row), Origin { segment, row })));
        }
        // Each input is already in order, so the stable sort only merges them.
        order.sort_by_key(|&(place, _)| place);
        let parts = |Origin { segment, row }| {
            let input = inputs[segment as usize].0;
            [
                input.scales()[row as usize].as_bytes(),
                input.plane_row(&input.coarse, row),
                input.plane_row(&input.fine, row),
            ]
        };
        let dims = inputs.iter().filter(|(_, rows)| !rows.is_empty()).map(|(input, _)| input.dims);
        write(&order, dims, parts, out)?;
        Ok(order.into_iter().map(|(_, origin)| origin).collect())
    }

    fn open(sections: &Sections) -> Result<Self, Damaged> {
        let dims = U16::read_from_bytes(&sections.get(DIMS)?).map_err(|_| Damaged::Malformed(DIMS))?.get();
        let (scales, coarse, fine) = (sections.get(SCALES)?, sections.paged(COARSE)?, sections.paged(FINE)?);
        let rows = entries::<F32>(&scales).len();
        if [coarse.len(), fine.len()] != [rows * row_width(dims.into()); 2] {
            return Err(Damaged::Malformed(COARSE));
        }
        let directory =
            Directory::new(entries(&sections.get(RUNS)?), rows).ok_or(Damaged::Malformed(RUNS))?;
        Ok(Self { dims, scales, coarse, fine, directory })
    }

    fn row_bytes(&self, _row: u32) -> u64 {
        (size_of::<F32>() + 2 * self.width()) as u64
    }
}
