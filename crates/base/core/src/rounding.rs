//! Rounding a token vector to a byte a dimension, as the index stores it and as a client may send it.

/// How far rounding may move a vector, relative to its length. The query adds 0.001; the promise is 0.02.
const MOST_ERROR: f32 = 0.018;

/// Writes each value as a signed count of `scale`, which must leave them all within ±127.
/// Returns whether that is close enough to the vector.
#[inline(always)]
pub fn round_to_bytes(row: &[f32], scale: f32, out: &mut [u8]) -> bool {
    // Adding it rounds a small value to a whole number, which is then in the sum's lowest bits.
    const ROUNDER: f32 = 1.5 * (1 << 23) as f32;
    // Each has its own sums, so that the loop vectorises.
    const LANES: usize = 16;

    let (mut squared_errors, mut squares) = ([0.0; LANES], [0.0; LANES]);
    for (values, out) in row.chunks(LANES).zip(out.chunks_mut(LANES)) {
        let sums = squared_errors.iter_mut().zip(&mut squares);
        for ((value, out), (squared_error, square)) in values.iter().zip(out).zip(sums) {
            let exact = value / scale;
            *out = (exact + ROUNDER).to_bits() as u8;
            *squared_error += (exact + ROUNDER - ROUNDER - exact).powi(2);
            *square += exact.powi(2);
        }
    }
    let [error, length] = [squared_errors, squares].map(|sums| sums.iter().sum::<f32>().sqrt());
    error <= MOST_ERROR * length
}
