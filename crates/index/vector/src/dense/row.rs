//! A dense put's content.
//!
//! A vector is 16-bit, split into two planes of bytes: `value = 256 * coarse + fine`. Scans read the coarse
//! plane alone, and fetch the fine one for the few rows that could be chosen. So a scan costs what int8
//! does, yet scores are within 0.002 of exact for any vector, where int8 can be 0.25 off for a spiky one.

use std::sync::Arc;

use bytes::Bytes;
use zerocopy::{
    FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned,
    little_endian::{F32, U16, U32},
};

use super::sketch_bytes;
use crate::{
    Codebook, Generation, InvalidVector, Vectors, check,
    kernel::ROW_STEP,
    quantize::{peak_scale, rounded},
};

/// The largest value whose coarse byte is within 127 of zero, with either sign.
const PEAK: i16 = 127 * 256 + 127;

/// The bytes of one plane of a row.
pub(crate) fn row_width(dims: usize) -> usize {
    dims.next_multiple_of(ROW_STEP)
}

/// A row's score, from the query's dot products with its coarse and fine planes.
#[inline]
pub(super) fn score([coarse, fine]: [i32; 2], row_scale: f32, query_scale: f32) -> f32 {
    let dot = 256 * i64::from(coarse) + i64::from(fine);
    // Adding zero turns -0 into 0, so that equal scores have equal bits.
    dot as f32 * row_scale * query_scale + 0.0
}

/// Where a row is filed. The default is the one cell of generation 0.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    FromBytes,
    IntoBytes,
    Immutable,
    KnownLayout,
    Unaligned,
)]
#[repr(C)]
pub(crate) struct Place {
    generation: U32,
    cell: U16,
}

impl Place {
    /// Marks the generation of a second place, so that those sort last.
    const SECOND: u32 = 1 << 31;
    /// Where strays are kept, whatever their generation.
    pub const STRAY: Self = Self { generation: U32::ZERO, cell: U16::new(1) };

    pub fn new(generation: Generation, cell: u16) -> Self {
        Self { generation: generation.trained().0.into(), cell: cell.into() }
    }

    /// The place of a row's second entry.
    pub fn second(generation: Generation, cell: u16) -> Self {
        Self { generation: (generation.trained().0 | Self::SECOND).into(), cell: cell.into() }
    }

    pub fn is_second(self) -> bool {
        self.generation.get() & Self::SECOND != 0
    }

    pub fn generation(self) -> Generation {
        Generation(self.generation.get() & !Self::SECOND)
    }

    /// The same kind of place, in another cell.
    pub fn in_cell(self, cell: u16) -> Self {
        Self { cell: cell.into(), ..self }
    }

    pub fn cell(self) -> u16 {
        self.cell.get()
    }
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub(crate) struct Header {
    /// A segment files the row under the first. The other is its second place, or a place in an older generation for a
    /// put that races a move, or the default.
    pub places: [Place; 2],
    pub dims: U16,
    pub scale: F32,
}

/// Whether two encoded rows have one vector, whichever cells they are filed under.
pub fn is_same_dense(one: &[u8], other: &[u8]) -> bool {
    vector_parts(one).is_some_and(|one| Some(one) == vector_parts(other))
}

/// A sketch depends on the cell, so it is not among them.
fn vector_parts(content: &[u8]) -> Option<[&[u8]; 3]> {
    let row = Row::read(content)?;
    Some([&content[std::mem::offset_of!(Header, dims)..size_of::<Header>()], row.coarse, row.fine])
}

#[derive(Clone, Copy)]
pub(crate) struct Row<'a> {
    pub header: Header,
    pub coarse: &'a [u8],
    pub fine: &'a [u8],
    /// Empty unless a shard has filed the row under a codebook with sketches. It has one for each of its entries.
    pub sketch: &'a [u8],
}

impl<'a> Row<'a> {
    pub fn read(content: &'a [u8]) -> Option<Self> {
        let (header, planes) = Header::read_from_prefix(content).ok()?;
        let dims = usize::from(header.dims.get());
        let (coarse, rest) = planes.split_at_checked(row_width(dims))?;
        let (fine, sketch) = rest.split_at_checked(row_width(dims))?;
        let entries = 1 + usize::from(header.places[1].is_second());
        [0, entries * sketch_bytes(dims)].contains(&sketch.len()).then_some(Self {
            header,
            coarse,
            fine,
            sketch,
        })
    }

    /// What one step of the coarse plane is worth.
    pub fn coarse_scale(&self) -> f32 {
        self.header.scale.get() * 256.0
    }

    pub fn place(&self) -> Place {
        self.header.places[0]
    }

    pub fn second_place(&self) -> Option<Place> {
        Some(self.header.places[1]).filter(|place| place.is_second())
    }

    /// The row's place in a generation, and its second place or the default, if they are known without the codebook.
    pub fn places_in(&self, generation: Generation) -> Option<[Place; 2]> {
        let mut known = self.header.places.into_iter().chain([Place::default()]);
        let first = known.find(|place| !place.is_second() && place.generation() == generation)?;
        Some([
            first,
            self.second_place().filter(|place| place.generation() == generation).unwrap_or_default(),
        ])
    }

    /// Appends the content that files the row here, up to its sketches.
    pub fn refile(mut self, places: [Place; 2], out: &mut Vec<u8>) {
        self.header.places = places;
        [self.header.as_bytes(), self.coarse, self.fine].iter().for_each(|part| out.extend_from_slice(part));
    }

    /// With the padding.
    #[inline(always)]
    pub fn values(&self) -> impl Iterator<Item = i16> {
        self.coarse.iter().zip(self.fine).map(|(&a, &b)| 256 * i16::from(a as i8) + i16::from(b as i8))
    }

    pub fn vector(&self) -> Vectors {
        Vectors::new(self.values().take(self.header.dims.get().into()), vec![self.header.scale.get()])
    }
}

/// Makes a dense put's content from each of these vectors, laid end to end. Its cells under the newest of
/// `codebooks` go along, which saves every replica from working them out.
pub fn encode_dense(
    values: &[f32],
    dims: usize,
    codebooks: &[Arc<Codebook>],
) -> Result<Vec<Bytes>, InvalidVector> {
    check(values, dims)?;
    let width = row_width(dims);
    let content_bytes = size_of::<Header>() + 2 * width;
    let mut all = vec![0; values.len() / dims * content_bytes];
    let (mut headers, mut coarse_rows) = (Vec::new(), Vec::new());
    for (vector, content) in values.chunks(dims).zip(all.chunks_mut(content_bytes)) {
        let (header, planes) = Header::mut_from_prefix(content).expect("there is room for it");
        let (coarse, fine) = planes.split_at_mut(width);
        let scale = peak_scale(vector, PEAK);
        for ((coarse, fine), value) in coarse.iter_mut().zip(fine).zip(rounded(vector, scale)) {
            (*coarse, *fine) = (((value + 128) >> 8) as u8, value as u8);
        }
        (header.dims, header.scale) = ((dims as u16).into(), scale.into());
        headers.push(header);
        coarse_rows.push(&*coarse);
    }
    if let Some(newest) = codebooks.iter().rfind(|codebook| codebook.dims() == dims) {
        headers
            .into_iter()
            .zip(newest.places(&coarse_rows))
            .for_each(|(header, places)| header.places = places);
    }
    let all = Bytes::from(all);
    Ok(all.chunks(content_bytes).map(|content| all.slice_ref(content)).collect())
}
