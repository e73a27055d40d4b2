//! [Levels](tidemark_core::Levels) of two, four or six bits, packed into bytes.
//!
//! A document's levels are cut into as many equal *runs* as a byte has room for. Byte `n` has level `n` of each run,
//! from its low bits up. So a run is unpacked by one shift of all the bytes, whatever the vectors' width.
//!
//! At six bits there are four runs and three times as many bytes. Each byte has a level of the first three runs, and above
//! it two bits of a level of the fourth.

use tidemark_core::{Rotation, TokenBits};

use crate::{
    Vectors,
    quantize::{rounded, wide_scale},
};

/// Appends the bytes of these levels, whose count is a multiple of four. Level `2n - top` is stored as `n`.
pub(super) fn pack(levels: &[i8], bits: TokenBits, out: &mut Vec<u8>) {
    let bits = usize::from(u8::from(bits));
    let top = ((1 << bits) - 1) as i8;
    let start = out.len();
    let length = levels.len() * bits / 8;
    out.resize(start + length, 0);
    let stored = |level: &i8| (level + top) as u8 >> 1;
    for (shift, run) in (0..).step_by(bits).zip(levels.chunks(length.max(1))) {
        if shift + bits <= 8 {
            out[start..].iter_mut().zip(run).for_each(|(byte, level)| *byte |= stored(level) << shift);
        } else {
            for (low, bytes) in [0, 2, 4].into_iter().zip(out[start..].chunks_mut(run.len())) {
                bytes.iter_mut().zip(run).for_each(|(byte, level)| *byte |= stored(level) >> low << shift);
            }
        }
    }
}

/// Appends the levels of these bytes.
#[inline(always)]
pub(super) fn unpack<const BITS: usize>(bytes: &[u8], levels: &mut Vec<i16>) {
    let top = (1 << BITS) - 1;
    for shift in (0..=8 - BITS).step_by(BITS) {
        levels.extend(bytes.iter().map(|&byte| 2 * ((i16::from(byte) >> shift) & top) - top));
    }
    if BITS == 6 {
        let [low, middle, high] = [0, 1, 2].map(|part| &bytes[part * (bytes.len() / 3)..][..bytes.len() / 3]);
        let stored = |((low, middle), high): ((&u8, &u8), &u8)| low >> 6 | middle >> 6 << 2 | high >> 6 << 4;
        levels.extend(low.iter().zip(middle).zip(high).map(|parts| 2 * i16::from(stored(parts)) - top));
    }
}

/// A query's vectors, to be multiplied with levels.
pub(super) fn rotated(query: &Vectors) -> Vectors {
    let rotation = Rotation::new(query.dims().max(1));
    let mut values = vec![0.0; query.len() * rotation.width()];
    for ((row, _), out) in query.rows().zip(values.chunks_mut(rotation.width())) {
        out.iter_mut().zip(row).for_each(|(out, value)| *out = value.get().into());
    }
    rotation.apply(&mut values);
    // A rotation keeps a row's length, so its values still fit 16 bits at its scale.
    Vectors::new(rounded(&values, 1.0), query.rows().map(|(_, scale)| scale).collect())
}

/// The vectors that these levels stand for.
pub(super) fn rotated_back(levels: &[i16], scales: &[f32], dims: usize) -> Vectors {
    let rotation = Rotation::new(dims);
    let mut rows = Vec::from_iter(levels.iter().copied().map(f32::from));
    rotation.undo(&mut rows);
    let mut values = Vec::with_capacity(scales.len() * dims);
    let mut wide_scales = Vec::with_capacity(scales.len());
    for (row, scale) in rows.chunks_mut(rotation.width()).zip(scales) {
        let row = &mut row[..dims];
        row.iter_mut().for_each(|value| *value *= scale);
        let wide = wide_scale(row);
        values.extend(rounded(row, wide));
        wide_scales.push(wide);
    }
    Vectors::new(values.into_iter(), wide_scales)
}
