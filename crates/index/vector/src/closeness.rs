//! Tells whether two puts have the same vectors but for rounding, as when a model is run twice on one text.

use crate::{Vectors, dense::Row, token::Document};

/// The squared distance between two runs, as a share of the squared lengths. It is a cosine of 0.99, since a value that crosses a
/// step of a format with few bits moves by the whole step.
const MOST_NOISE: f64 = 0.01;

pub fn is_close_dense(one: &[u8], other: &[u8]) -> bool {
    are_close([one, other].map(|content| Row::read(content).map(|row| row.vector())))
}

pub fn is_close_tokens(one: &[u8], other: &[u8]) -> bool {
    are_close([one, other].map(|content| Document::read(content).map(|document| document.vectors())))
}

fn are_close(both: [Option<Vectors>; 2]) -> bool {
    let [Some(one), Some(other)] = both else { return false };
    let is_close = |(one, other): (Vec<f32>, Vec<f32>)| {
        let pairs = || one.iter().zip(&other).map(|(&one, &other)| (f64::from(one), f64::from(other)));
        let distance: f64 = pairs().map(|(one, other)| (one - other).powi(2)).sum();
        distance <= MOST_NOISE * pairs().map(|(one, other)| one * one + other * other).sum::<f64>()
    };
    one.len() == other.len() && one.to_floats().into_iter().zip(other.to_floats()).all(is_close)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{encode_dense, encode_tokens};

    const DIMS: usize = 32;

    fn wave(pitch: f32, noise: f32) -> Vec<f32> {
        Vec::from_iter((0..DIMS).map(|at| (at as f32 * pitch).sin() + noise * (at as f32 * 7.0).cos()))
    }

    #[test]
    fn a_second_run_is_close_and_another_text_is_not() {
        let dense = |vector: Vec<f32>| encode_dense(&vector, DIMS, &[]).unwrap().remove(0);
        assert!(is_close_dense(&dense(wave(1.0, 0.0)), &dense(wave(1.0, 0.002))));
        assert!(!is_close_dense(&dense(wave(1.0, 0.0)), &dense(wave(2.0, 0.0))));

        let tokens = |last: &[Vec<f32>]| {
            encode_tokens(&[wave(3.0, 0.0).repeat(200), last.concat()].concat(), DIMS).unwrap()
        };
        let first = tokens(&[wave(1.0, 0.0)]);
        assert!(is_close_tokens(&first, &tokens(&[wave(1.0, 0.002)])));
        assert!(!is_close_tokens(&first, &tokens(&[wave(2.0, 0.0)])));
        assert!(!is_close_tokens(&first, &tokens(&[])));
    }
}
