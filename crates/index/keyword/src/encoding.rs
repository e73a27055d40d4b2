//! Numbers and arrays as the segment files hold them: little-endian, and not aligned.

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

/// An offset or a count below 2^40, which caps a segment at a terabyte.
#[derive(Clone, Copy, Default, PartialEq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(transparent)]
pub(crate) struct U40([u8; 5]);

impl U40 {
    pub fn new(value: usize) -> Self {
        assert!(value < 1 << 40, "a keyword segment stays under a terabyte");
        Self(*value.to_le_bytes().first_chunk().expect("a usize has 8 bytes"))
    }

    #[inline]
    pub fn get(self) -> usize {
        let [low @ .., high] = self.0;
        u32::from_le_bytes(low) as usize | usize::from(high) << 32
    }
}

/// As many whole elements as `bytes` holds.
#[inline]
pub(crate) fn array<T: FromBytes + Immutable + Unaligned>(bytes: &[u8]) -> &[T] {
    Reader(bytes).array(bytes.len() / size_of::<T>())
}

/// Appends the first `length` of `bytes`. Up to `N`, that is a copy of a fixed size, which is far quicker than any other.
#[inline(always)]
pub(crate) fn append<const N: usize>(out: &mut Vec<u8>, bytes: &[u8], length: usize) {
    match bytes.first_chunk::<N>() {
        Some(chunk) if length <= N => {
            out.extend_from_slice(chunk);
            out.truncate(out.len() - N + length);
        }
        _ => out.extend_from_slice(&bytes[..length]),
    }
}

#[inline(always)]
pub(crate) fn push_varint(out: &mut Vec<u8>, mut value: usize) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

/// Reads from bytes whose checksum has been verified, so running out of them is a bug.
pub(crate) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    pub fn byte(&mut self) -> u8 {
        *self.0.split_off_first().expect("the record goes on")
    }

    #[inline]
    pub fn varint(&mut self) -> usize {
        let (mut value, mut shift) = (0, 0);
        loop {
            let byte = self.byte();
            value |= usize::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return value;
            }
            shift += 7;
        }
    }

    #[inline]
    pub fn array<T: FromBytes + Immutable + Unaligned>(&mut self, count: usize) -> &'a [T] {
        let Ok((array, rest)) = <[T]>::ref_from_prefix_with_elems(self.0, count) else {
            panic!("the record holds its arrays")
        };
        self.0 = rest;
        array
    }
}

/// The places of the set bits, ascending.
#[inline(always)]
pub(crate) fn ones(mut bits: u64) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let place = std::num::NonZero::new(bits)?.trailing_zeros();
        bits &= bits - 1;
        Some(place)
    })
}

/// Hints that `slice[index]` will be read soon. The index may be out of range.
#[inline(always)]
pub(crate) fn prefetch<T>(slice: &[T], index: usize) {
    tidemark_segment::prefetch(slice.as_ptr().wrapping_add(index));
}
