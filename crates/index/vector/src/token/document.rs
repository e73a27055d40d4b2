//! One document's token vectors as bytes: a header, a scale for each vector, then the vectors.
//!
//! Vectors take a byte a dimension. Where one large value would make that too coarse for the promised
//! error bound, the whole document takes two.

use bytes::Bytes;
use tidemark_core::round_to_bytes;
use zerocopy::{
    FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned,
    little_endian::{F32, I16, U16},
};

use crate::{
    InvalidVector, Vectors, check, entries,
    quantize::{peak_scale, rounded, wide_scale},
};

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Header {
    dims: U16,
    value_bytes: u8,
}

/// Makes a token put's content from its vectors, laid end to end.
pub fn encode_tokens(values: &[f32], dims: usize) -> Result<Bytes, InvalidVector> {
    check(values, dims)?;
    let encode = |value_bytes: u8| {
        let row_bytes = dims.next_multiple_of(2) * usize::from(value_bytes);
        let count = values.len() / dims;
        let mut content = Header { dims: (dims as u16).into(), value_bytes }.as_bytes().to_vec();
        content.resize(size_of::<Header>() + count * (size_of::<F32>() + row_bytes), 0);
        let (scales, rows) = content[size_of::<Header>()..].split_at_mut(count * size_of::<F32>());
        for ((row, scale), out) in
            values.chunks(dims).zip(scales.as_chunks_mut().0).zip(rows.chunks_mut(row_bytes))
        {
            *scale =
                if value_bytes == 1 { write_narrow(row, out)? } else { write_wide(row, out) }.to_le_bytes();
        }
        Some(content.into())
    };
    Ok(encode(1).or_else(|| encode(2)).expect("two bytes always suffice"))
}

/// Returns the scale, or nothing if a byte a dimension is too coarse.
fn write_narrow(row: &[f32], out: &mut [u8]) -> Option<f32> {
    let scale = peak_scale(row, i8::MAX.into());
    round_to_bytes(row, scale, out).then_some(scale)
}

fn write_wide(row: &[f32], out: &mut [u8]) -> f32 {
    let scale = wide_scale(row);
    out.as_chunks_mut()
        .0
        .iter_mut()
        .zip(rounded(row, scale))
        .for_each(|(out, value)| *out = value.to_le_bytes());
    scale
}

/// A document's content, read in place.
pub(super) struct Document<'a> {
    header: Header,
    scales: &'a [F32],
    rows: &'a [u8],
}

impl<'a> Document<'a> {
    pub fn read(content: &'a [u8]) -> Option<Self> {
        let (header, body) = Header::read_from_prefix(content).ok()?;
        let row_bytes = usize::from(header.dims.get()).next_multiple_of(2) * usize::from(header.value_bytes);
        let (scales, rows) =
            <[F32]>::ref_from_prefix_with_elems(body, body.len() / (size_of::<F32>() + row_bytes)).ok()?;
        let whole = row_bytes > 0 && header.value_bytes <= 2 && rows.len() == scales.len() * row_bytes;
        whole.then_some(Self { header, scales, rows })
    }

    /// Replaces `values` with the vectors in 16 bits, each padded to a multiple of four, and `scales` with theirs.
    #[inline(always)]
    pub fn widen(&self, values: &mut Vec<i16>, scales: &mut Vec<f32>) {
        values.clear();
        match self.header.value_bytes {
            1 => values.extend(self.rows.iter().map(|&value| i16::from(value as i8))),
            _ => values.extend(entries::<I16>(self.rows).iter().map(|value| value.get())),
        }
        let stored = usize::from(self.header.dims.get()).next_multiple_of(2);
        if !stored.is_multiple_of(4) {
            *values = values.chunks(stored).flat_map(|row| row.iter().copied().chain([0, 0])).collect();
        }
        scales.clear();
        scales.extend(self.scales.iter().map(|scale| scale.get()));
    }

    pub fn is_blank(&self) -> bool {
        self.rows.iter().all(|&byte| byte == 0)
    }

    pub fn vectors(&self) -> Vectors {
        let (mut values, mut scales, dims) = (Vec::new(), Vec::new(), usize::from(self.header.dims.get()));
        self.widen(&mut values, &mut scales);
        Vectors::new(values.chunks(dims.next_multiple_of(4)).flat_map(|row| &row[..dims]).copied(), scales)
    }
}
