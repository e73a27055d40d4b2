//! Short runs of integers, each stored as its excess over the run's least, in as many bits as the greatest needs.
//!
//! A column is that width in one byte, the least value in eight, and then the bits. An empty column takes nothing.

use tidemark_segment::Paged;

/// The width and the least value.
const HEAD_BYTES: usize = 9;

/// Appends a column.
pub fn pack(values: &[u64], out: &mut Vec<u8>) {
    let Some(&least) = values.iter().min() else { return };
    let width = u64::BITS - values.iter().fold(0, |all, value| all | (value - least)).leading_zeros();
    out.push(width as u8);
    out.extend(least.to_le_bytes());
    let (start, bytes) = (out.len(), (values.len() * width as usize).div_ceil(8));
    out.resize(start + bytes + size_of::<u64>(), 0);
    // Whether a value fills its word can't be foreseen, so the word is stored after each.
    let (words, mut word, mut bit) = (out[start..].as_chunks_mut().0, 0_u64, 0);
    for value in values.iter().filter(|_| width > 0) {
        let wide = u128::from(value - least) << (bit % 64);
        words[bit / 64] = (word | wide as u64).to_le_bytes();
        let is_full = bit % 64 + width as usize >= 64;
        word = std::hint::select_unpredictable(is_full, (wide >> 64) as u64, word | wide as u64);
        bit += width as usize;
    }
    words[bit / 64] = word.to_le_bytes();
    out.truncate(start + bytes);
}

/// Takes a column of `values.len()` off the front of `bytes`. Gives nothing if it is malformed.
pub fn unpack(bytes: &mut &[u8], values: &mut [u64]) -> Option<()> {
    if values.is_empty() {
        return Some(());
    }
    let (&width, rest) = bytes.split_first().filter(|(width, _)| u32::from(**width) <= u64::BITS)?;
    let (least, rest) = rest.split_first_chunk()?;
    let width = usize::from(width);
    *bytes = rest.get((values.len() * width).div_ceil(8)..)?;
    let mask = ((1_u128 << width) - 1) as u64;
    for (place, value) in values.iter_mut().enumerate() {
        let start = place * width;
        let bits = match rest[start / 8..].first_chunk() {
            Some(&word) if width <= 56 => u64::from_le_bytes(word) >> (start % 8),
            _ => (window(&rest[start / 8..]) >> (start % 8)) as u64,
        };
        *value = u64::from_le_bytes(*least).wrapping_add(bits & mask);
    }
    Some(())
}

/// One value of a section that is a single column. Gives nothing if it is malformed.
#[inline]
pub fn value_at(column: &Paged, place: usize) -> Option<u64> {
    let head = (column.len() >= HEAD_BYTES).then(|| window(column.read(0..HEAD_BYTES)))?;
    let width = usize::from(head as u8);
    let start = place * width;
    let bytes = HEAD_BYTES + start / 8..HEAD_BYTES + (start + width).div_ceil(8);
    if width > u64::BITS as usize || bytes.end > column.len() {
        return None;
    }
    let excess = (window(column.read(bytes)) >> (start % 8)) & ((1 << width) - 1);
    Some(((head >> 8) as u64).wrapping_add(excess as u64))
}

/// The first 16 bytes, or all of them if there are fewer.
#[inline(always)]
fn window(bytes: &[u8]) -> u128 {
    match bytes.first_chunk() {
        Some(&whole) => u128::from_le_bytes(whole),
        None => bytes.iter().rev().fold(0, |window, &byte| window << 8 | u128::from(byte)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn columns_of_every_width_and_length_read_back_and_a_cut_one_is_refused() {
        for width in 0..=64 {
            for length in [0, 1, 2, 7, 8, 9, 128] {
                let mask = ((1_u128 << width) - 1) as u64;
                let value = |place: u64| !mask | place.wrapping_mul(0x9e37_79b9_7f4a_7c15) & mask;
                let values = Vec::from_iter((0..length).map(value));
                let mut bytes = Vec::new();
                pack(&values, &mut bytes);
                assert!(bytes.len() <= HEAD_BYTES + (values.len() * width).div_ceil(8));

                let mut read = vec![0; values.len()];
                let mut rest = &bytes[..];
                assert_eq!(unpack(&mut rest, &mut read), Some(()));
                assert_eq!((&read, rest.len()), (&values, 0));
                let section = Paged::from(bytes::Bytes::from(bytes.clone()));
                assert!((0..values.len()).all(|place| value_at(&section, place) == Some(values[place])));
                if let Some((_, mut cut)) = bytes.split_last() {
                    assert_eq!(unpack(&mut cut, &mut read), None);
                }
            }
        }
    }
}
