//! One document's token vectors as bytes: a header, a scale for each vector, then the vectors.
//!
//! Vectors take a byte a dimension. Where one large value would make that too coarse for the promised
//! error bound, the whole document takes two. A cluster with fewer [`TokenBits`] stores [`packed`] levels. Each
//! document says which form it has, so one segment may have them all.

use bytes::Bytes;
use tidemark_core::{Levels, TokenBits, limits::MAX_DIMS, round_to_bytes};
use zerocopy::{
    FromBytes, Immutable, IntoBytes, KnownLayout, TryFromBytes, Unaligned,
    little_endian::{F32, I16, U16},
};

use super::packed;
use crate::{
    InvalidVector, Vectors, check, entries,
    quantize::{peak_scale, rounded, wide_scale},
};

#[derive(Clone, Copy, TryFromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Header {
    dims: U16,
    form: Form,
}

/// What each value of a document's vectors takes.
#[derive(Clone, Copy, PartialEq, TryFromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(u8)]
enum Form {
    OneByte = 1,
    TwoBytes = 2,
    TwoBits = 3,
    FourBits = 4,
    SixBits = 5,
}

impl Form {
    /// Those of a cluster that makes this form.
    fn bits(self) -> TokenBits {
        match self {
            Self::OneByte | Self::TwoBytes => TokenBits::Eight,
            Self::TwoBits => TokenBits::Two,
            Self::FourBits => TokenBits::Four,
            Self::SixBits => TokenBits::Six,
        }
    }

    /// How many values are stored for a vector.
    fn width(self, dims: usize) -> usize {
        match self {
            Self::OneByte | Self::TwoBytes => dims.next_multiple_of(2),
            Self::TwoBits | Self::FourBits | Self::SixBits => dims.next_multiple_of(4),
        }
    }

    fn row_bytes(self, dims: usize) -> usize {
        match self {
            Self::OneByte => self.width(dims),
            Self::TwoBytes => self.width(dims) * 2,
            Self::TwoBits => self.width(dims) / 4,
            Self::FourBits => self.width(dims) / 2,
            Self::SixBits => self.width(dims) / 4 * 3,
        }
    }
}

/// As [`encode_tokens`], for a cluster of any bits.
pub fn encode_tokens_in(bits: TokenBits, values: &[f32], dims: usize) -> Result<Bytes, InvalidVector> {
    check(values, dims)?;
    Ok(pack(bits, values, dims).unwrap_or_else(|| in_bytes(values, dims)))
}

/// Rounds a put's content again if it has more than `bits`. Any other content is left as it is, and so loses nothing.
pub fn reduce_tokens(bits: TokenBits, content: &Bytes) -> Bytes {
    let finer = Document::read(content).filter(|document| document.form.bits() > bits);
    let reduced = finer.and_then(|it| pack(bits, &it.vectors().to_floats().concat(), it.dims));
    reduced.unwrap_or_else(|| content.clone())
}

/// Gives nothing at eight bits.
fn pack(bits: TokenBits, values: &[f32], dims: usize) -> Option<Bytes> {
    let Levels { rows, scales } = bits.levels(values, dims)?;
    let form = [Form::TwoBits, Form::FourBits, Form::SixBits].into_iter().find(|form| form.bits() == bits)?;
    let mut content = Header { dims: (dims as u16).into(), form }.as_bytes().to_vec();
    content.reserve_exact(scales.len() * (size_of::<F32>() + form.row_bytes(dims)));
    content.extend(scales.iter().flat_map(|scale| scale.to_le_bytes()));
    packed::pack(&rows, bits, &mut content);
    Some(content.into())
}

/// Makes a token put's content from its vectors, laid end to end, at the default of eight bits.
pub fn encode_tokens(values: &[f32], dims: usize) -> Result<Bytes, InvalidVector> {
    encode_tokens_in(TokenBits::Eight, values, dims)
}

fn in_bytes(values: &[f32], dims: usize) -> Bytes {
    let encode = |form: Form| {
        let row_bytes = form.row_bytes(dims);
        let count = values.len() / dims;
        let mut content = Header { dims: (dims as u16).into(), form }.as_bytes().to_vec();
        content.resize(size_of::<Header>() + count * (size_of::<F32>() + row_bytes), 0);
        let (scales, rows) = content[size_of::<Header>()..].split_at_mut(count * size_of::<F32>());
        for ((row, scale), out) in
            values.chunks(dims).zip(scales.as_chunks_mut().0).zip(rows.chunks_mut(row_bytes))
        {
            *scale = if form == Form::OneByte { write_narrow(row, out)? } else { write_wide(row, out) }
                .to_le_bytes();
        }
        Some(content.into())
    };
    encode(Form::OneByte).or_else(|| encode(Form::TwoBytes)).expect("two bytes always suffice")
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
pub(crate) struct Document<'a> {
    dims: usize,
    form: Form,
    scales: &'a [F32],
    rows: &'a [u8],
}

impl<'a> Document<'a> {
    pub fn read(content: &'a [u8]) -> Option<Self> {
        let (header, body) = Header::try_read_from_prefix(content).ok()?;
        let dims = usize::from(header.dims.get());
        let row_bytes = header.form.row_bytes(dims);
        let (scales, rows) =
            <[F32]>::ref_from_prefix_with_elems(body, body.len() / (size_of::<F32>() + row_bytes)).ok()?;
        let whole = (1..=MAX_DIMS).contains(&dims) && rows.len() == scales.len() * row_bytes;
        whole.then_some(Self { dims, form: header.form, scales, rows })
    }

    /// Whether [`Self::widen`] gives levels, which only a rotated query can be multiplied with.
    pub fn is_rotated(&self) -> bool {
        self.form.bits() < TokenBits::Eight
    }

    /// Replaces `values` with the rows in 16 bits, each padded to a multiple of four, and `scales` with theirs.
    #[inline(always)]
    pub fn widen(&self, values: &mut Vec<i16>, scales: &mut Vec<f32>) {
        values.clear();
        match self.form {
            Form::OneByte => values.extend(self.rows.iter().map(|&value| i16::from(value as i8))),
            Form::TwoBytes => values.extend(entries::<I16>(self.rows).iter().map(|value| value.get())),
            Form::TwoBits => packed::unpack::<2>(self.rows, values),
            Form::FourBits => packed::unpack::<4>(self.rows, values),
            Form::SixBits => packed::unpack::<6>(self.rows, values),
        }
        let stored = self.form.width(self.dims);
        if !stored.is_multiple_of(4) {
            *values = values.chunks(stored).flat_map(|row| row.iter().copied().chain([0, 0])).collect();
        }
        scales.clear();
        scales.extend(self.scales.iter().map(|scale| scale.get()));
    }

    pub fn is_blank(&self) -> bool {
        match self.is_rotated() {
            true => self.scales.iter().all(|scale| scale.get() == 0.0),
            false => self.rows.iter().all(|&byte| byte == 0),
        }
    }

    pub fn vectors(&self) -> Vectors {
        let mut values = Vec::new();
        let mut scales = Vec::new();
        self.widen(&mut values, &mut scales);
        if self.is_rotated() {
            return packed::rotated_back(&values, &scales, self.dims);
        }
        let rows = values.chunks(self.dims.next_multiple_of(4));
        Vectors::new(rows.flat_map(|row| &row[..self.dims]).copied(), scales)
    }
}
