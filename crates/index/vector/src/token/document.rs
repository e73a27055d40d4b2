//! One document's token vectors as bytes: a header, a [scale](super::scales) for each vector, then the vectors.
//!
//! Vectors take a byte a dimension. Where one large value would make that too coarse for the promised
//! error bound, the whole document takes two. A cluster with fewer [`TokenBits`] stores [`packed`] levels. Each
//! document says which form it has, so one segment may have them all.

use bytes::Bytes;
use tidemark_core::{Levels, TokenBits, limits::MAX_DIMS, round_to_bytes, wide::wide};
use zerocopy::{
    FromBytes, Immutable, IntoBytes, KnownLayout, TryFromBytes, Unaligned,
    little_endian::{I16, U16},
};

use super::{packed, scales::Scales};
use crate::{
    InvalidVector, Vectors, are_safe_scales, check, entries,
    quantize::{peak_scale, rounded, wide_scale},
};

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Header {
    dims: U16,
    /// A [`Form`], perhaps with [`SHORT_SCALES`].
    form: u8,
}

/// No release up to 0.5.0 sets it.
const SHORT_SCALES: u8 = 0x80;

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

/// The same, sooner, for signed bytes with a scale for each row. Nothing at eight bits, or for scales that need a [`check`].
pub fn encode_byte_tokens(bits: TokenBits, bytes: &[u8], scales: &[f32], dims: usize) -> Option<Bytes> {
    let levels = are_safe_scales(scales).then(|| bits.levels_of_bytes(bytes, scales, dims))??;
    pack_levels(bits, levels, dims)
}

/// Rounds a put's content again if it has more than `bits`. Any other content is left as it is, and so loses nothing.
pub fn reduce_tokens(bits: TokenBits, content: &Bytes) -> Bytes {
    let finer = Document::read(content).filter(|document| document.form.bits() > bits);
    let reduced = finer.and_then(|it| pack(bits, &it.vectors().to_floats().concat(), it.dims));
    reduced.unwrap_or_else(|| content.clone())
}

/// Whether two contents were made of the same vectors, though one may be from a release that had only whole scales.
pub fn is_same_tokens(one: &[u8], other: &[u8]) -> bool {
    let as_of_today = |content| {
        let Document { dims, form, scales, rows } = Document::read(content)?;
        let mut floats = Vec::new();
        scales.append_to(&mut floats);
        Some((head(dims, form, &floats), rows))
    };
    one == other || as_of_today(one).is_some_and(|one| Some(one) == as_of_today(other))
}

/// A content up to its rows, with room for them.
fn head(dims: usize, form: Form, scales: &[f32]) -> Vec<u8> {
    let base = Scales::base_of(scales);
    let bytes = size_of::<Header>() + Scales::bytes(base.is_some(), scales.len());
    let mut content = Vec::with_capacity(bytes + scales.len() * form.row_bytes(dims));
    let form = form as u8 | base.map_or(0, |_| SHORT_SCALES);
    content.extend_from_slice(Header { dims: (dims as u16).into(), form }.as_bytes());
    Scales::write(base, scales, &mut content);
    content
}

/// Gives nothing at eight bits.
fn pack(bits: TokenBits, values: &[f32], dims: usize) -> Option<Bytes> {
    pack_levels(bits, bits.levels(values, dims)?, dims)
}

fn pack_levels(bits: TokenBits, Levels { rows, scales }: Levels, dims: usize) -> Option<Bytes> {
    let form = [Form::TwoBits, Form::FourBits, Form::SixBits].into_iter().find(|form| form.bits() == bits)?;
    let mut content = head(dims, form, &scales);
    packed::pack(&rows, bits, &mut content);
    Some(content.into())
}

/// Makes a token put's content from its vectors, laid end to end, at the default of eight bits.
pub fn encode_tokens(values: &[f32], dims: usize) -> Result<Bytes, InvalidVector> {
    encode_tokens_in(TokenBits::Eight, values, dims)
}

fn in_bytes(values: &[f32], dims: usize) -> Bytes {
    let narrow = wide(
        #[inline(always)]
        || in_form(Form::OneByte, values, dims, |row| peak_scale(row, i8::MAX.into()), round_to_bytes),
    );
    narrow
        .or_else(|| in_form(Form::TwoBytes, values, dims, wide_scale, write_wide))
        .expect("two bytes always suffice")
}

/// Nothing, if `write` finds the form too coarse for a row.
#[inline(always)]
fn in_form(
    form: Form,
    values: &[f32],
    dims: usize,
    scale: impl Fn(&[f32]) -> f32,
    write: impl Fn(&[f32], f32, &mut [u8]) -> bool,
) -> Option<Bytes> {
    let mut scales = Vec::with_capacity(values.len() / dims);
    for row in values.chunks(dims) {
        scales.push(scale(row));
    }
    let mut content = head(dims, form, &scales);
    let start = content.len();
    content.resize(start + scales.len() * form.row_bytes(dims), 0);
    for ((row, scale), out) in
        values.chunks(dims).zip(scales).zip(content[start..].chunks_mut(form.row_bytes(dims)))
    {
        write(row, scale, out).then_some(())?;
    }
    Some(content.into())
}

fn write_wide(row: &[f32], scale: f32, out: &mut [u8]) -> bool {
    let out = out.as_chunks_mut().0.iter_mut();
    out.zip(rounded(row, scale)).for_each(|(out, value)| *out = value.to_le_bytes());
    true
}

/// A document's content, read in place.
pub(crate) struct Document<'a> {
    dims: usize,
    form: Form,
    scales: Scales<'a>,
    rows: &'a [u8],
}

impl<'a> Document<'a> {
    pub fn read(content: &'a [u8]) -> Option<Self> {
        let (header, body) = Header::ref_from_prefix(content).ok()?;
        let dims = Some(usize::from(header.dims.get())).filter(|dims| (1..=MAX_DIMS).contains(dims))?;
        let form = Form::try_read_from_bytes(&[header.form & !SHORT_SCALES]).ok()?;
        let (scales, rows) = Scales::read(header.form & SHORT_SCALES != 0, body, form.row_bytes(dims))?;
        Some(Self { dims, form, scales, rows })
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
        self.scales.append_to(scales);
    }

    pub fn is_blank(&self) -> bool {
        match self.is_rotated() {
            true => self.scales.are_zero(),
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

#[cfg(test)]
mod tests {
    use super::*;

    const DIMS: usize = 32;

    /// Each vector is `step` times as long as the one before.
    fn vectors(count: usize, step: f32) -> Vec<f32> {
        (0..count * DIMS).map(|place| (place as f32 * 0.7).sin() * step.powi((place / DIMS) as i32)).collect()
    }

    /// As 0.5.0 encoded them.
    fn with_whole_scales(values: &[f32]) -> Vec<u8> {
        let scales = Vec::from_iter(values.chunks(DIMS).map(|row| peak_scale(row, 127)));
        let mut rows = vec![0; values.len()];
        for ((row, &scale), out) in values.chunks(DIMS).zip(&scales).zip(rows.chunks_mut(DIMS)) {
            assert!(round_to_bytes(row, scale, out));
        }
        [&[DIMS as u8, 0, 1], scales.as_bytes(), &rows].concat()
    }

    fn floats(content: &[u8]) -> Vec<f32> {
        Document::read(content).unwrap().vectors().to_floats().concat()
    }

    #[test]
    fn short_scales_give_the_vectors_that_whole_ones_did_and_are_the_same_put() {
        for (step, bytes) in [(1.01, 4 + 34 * 15), (2.0, 4 + 34 * 15), (2.5, 3 + 36 * 15), (0.0, 3 + 36 * 15)]
        {
            let values = vectors(15, step);
            let (content, earlier) = (encode_tokens(&values, DIMS).unwrap(), with_whole_scales(&values));
            assert_eq!(content.len(), bytes);
            for (now, before) in floats(&content).into_iter().zip(floats(&earlier)) {
                assert!((now - before).abs() <= before.abs() / 8000.0, "{now} for {before}");
            }
            assert!(is_same_tokens(&content, &earlier) && is_same_tokens(&earlier, &content));
            let longer = Vec::from_iter(values.iter().map(|value| value * 1.001));
            assert!(!is_same_tokens(&encode_tokens(&longer, DIMS).unwrap(), &earlier));
        }
    }

    #[test]
    fn vectors_that_are_read_and_put_again_stay_as_they_were() {
        let content = encode_tokens(&vectors(200, 1.03), DIMS).unwrap();
        assert_eq!(encode_tokens(&floats(&content), DIMS).unwrap(), content);
    }
}
