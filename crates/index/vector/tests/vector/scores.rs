//! Scores are within the promised bounds of float arithmetic, for any vectors.

use bytes::Bytes;
use proptest::prelude::*;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_core::{Rotation, TokenBits};
use tidemark_segment::Format;
use tidemark_vector::{
    DenseSegment, InvalidVector, MaxSim, TokenSegment, Vectors, check, encode_dense, encode_tokens,
    encode_tokens_in, reduce_tokens,
};

use crate::{
    noise,
    partition::{Partition, Search, written},
};

fn dot(a: &[f32], b: &[f32]) -> f64 {
    a.iter().zip(b).map(|(&a, &b)| f64::from(a) * f64::from(b)).sum()
}

fn length(vector: &[f32]) -> f64 {
    dot(vector, vector).sqrt()
}

/// A unit vector, often of the shapes that rounding treats worst.
fn awkward(random: &mut StdRng, dims: usize) -> Vec<f32> {
    let vector = match random.random_range(0..4) {
        0 => vec![1.0; dims],
        // One spike, and all the rest just too small for a byte to hold.
        1 => (0..dims).map(|dim| if dim == 0 { 1.0 } else { 0.499 / 127.0 }).collect(),
        2 => noise(random, dims, 1.0).iter().map(|value| value.powi(5)).collect(),
        _ => noise(random, dims, 1.0),
    };
    let sign = if random.random() { 1.0 } else { -1.0 };
    vector.iter().map(|&value| (sign * f64::from(value) / length(&vector)) as f32).collect()
}

fn any_length(random: &mut StdRng, dims: usize) -> Vec<f32> {
    let factor = [0.0, 1e-44, 1e-30, 1e-9, 1.0, 1.0, 300.0, 9e17][random.random_range(0..8)];
    awkward(random, dims).iter().map(|value| value * factor).collect()
}

fn dims() -> impl Strategy<Value = usize> {
    prop_oneof![1_usize..70, prop::sample::select(&[128, 768, 4095, 4096])]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn dense_scores_are_close_and_the_best_are_found(seed: u64, dims in dims()) {
        let random = &mut StdRng::seed_from_u64(seed);
        let documents: Vec<Vec<f32>> = (0..40).map(|_| any_length(random, dims)).collect();
        let mut partition = Partition::new(dims);
        documents.chunks(9).for_each(|documents| partition.add(&documents.concat(), true));
        let floats = any_length(random, dims);
        let query = Vectors::quantize(&floats, dims).unwrap();
        let all = partition.search(Search::new(&query));
        prop_assert_eq!(all.len(), documents.len());
        for &(score, document) in &all {
            let document = &documents[document as usize];
            // A score too small for a float cannot be closer than the spacing of the smallest.
            let allowed = 0.003 * length(&floats) * length(document) + 1e-44;
            prop_assert!((f64::from(score) - dot(&floats, document)).abs() <= allowed, "{score}");
        }
        prop_assert_eq!(&partition.search(Search { depth: 3, exact: true, ..Search::new(&query) }), &all[..3]);
    }

    #[test]
    fn max_sim_is_close_before_and_after_a_merge(seed: u64, dims in dims(), count in 1_usize..20) {
        let random = &mut StdRng::seed_from_u64(seed);
        let query: Vec<Vec<f32>> = (0..count).map(|_| awkward(random, dims)).collect();
        let documents: Vec<Vec<Vec<f32>>> = (1..7).map(|n| (0..n).map(|_| awkward(random, dims)).collect()).collect();
        let contents: Vec<_> = documents.iter().map(|tokens| encode_tokens(&tokens.concat(), dims).unwrap()).collect();
        let built: TokenSegment = written(|out| TokenSegment::build(&contents, out)).0;
        let (merged, origins) = written(|out| TokenSegment::merge(&[(&built, &[3, 5]), (&built, &[0, 1, 2, 4])], out));
        let max_sim = MaxSim::new(&Vectors::quantize(&query.concat(), dims).unwrap());
        for (row, origin) in (0..).zip(origins) {
            let tokens = &documents[origin.row as usize];
            let exact: f64 = query.iter().map(|q| tokens.iter().map(|t| dot(q, t)).fold(f64::MIN, f64::max)).sum();
            let scores = max_sim.score(&[(&built, origin.row), (&merged, row)]);
            prop_assert_eq!(scores[0].to_bits(), scores[1].to_bits());
            prop_assert!((f64::from(scores[0]) - exact).abs() <= 0.02 * count as f64);
            for (stored, given) in merged.vectors(row).to_floats().iter().zip(tokens) {
                prop_assert!(stored.len() == dims && dot(stored, given) > 0.98);
            }
        }
    }
}

fn segment_of(contents: &[Bytes]) -> TokenSegment {
    written(|out| TokenSegment::build(contents, out)).0
}

fn distance(a: &[f32], b: &[f32]) -> f64 {
    a.iter().zip(b).map(|(&a, &b)| (f64::from(a) - f64::from(b)).powi(2)).sum::<f64>().sqrt()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn with_fewer_bits_scores_are_those_of_the_vectors_read_back(seed: u64, dims in dims(), count in 1_usize..20) {
        let random = &mut StdRng::seed_from_u64(seed);
        let query: Vec<Vec<f32>> = (0..count).map(|_| awkward(random, dims)).collect();
        let given: Vec<f32> = (0..random.random_range(1..20)).flat_map(|_| any_length(random, dims)).collect();
        let all_bits = [TokenBits::Two, TokenBits::Eight, TokenBits::Four, TokenBits::Six];
        let segment = segment_of(&all_bits.map(|bits| encode_tokens_in(bits, &given, dims).unwrap()));
        let scores = MaxSim::new(&Vectors::quantize(&query.concat(), dims).unwrap())
            .score(&[0, 1, 2, 3].map(|row| (&segment, row)));
        for (row, bits) in [(0, TokenBits::Two), (2, TokenBits::Four), (3, TokenBits::Six)] {
            let stored = segment.vectors(row).to_floats();
            let longest = stored.iter().map(|vector| length(vector)).fold(0.0, f64::max);
            let exact: f64 = query.iter().map(|q| stored.iter().map(|t| dot(q, t)).fold(f64::MIN, f64::max)).sum();
            // Among the smallest floats, a scale is coarse.
            let allowed = |length: f64| 0.002 * length + 1e-38;
            prop_assert!((f64::from(scores[row as usize]) - exact).abs() <= allowed(longest) * count as f64);
            let foretold = bits.as_stored(&given, dims);
            for ((stored, foretold), given) in stored.iter().zip(foretold.chunks(dims)).zip(given.chunks(dims)) {
                prop_assert!(stored.len() == dims && distance(stored, foretold) <= allowed(length(foretold)));
                prop_assert!(length(stored) <= 1.26 * length(given) + 1e-38);
            }
            prop_assert_eq!(segment.blank_rows().contains(row as usize), given.iter().all(|&value| value == 0.0));
        }
    }
}

#[test]
fn fewer_bits_move_vectors_of_any_shape_no_further_than_is_published() {
    let random = &mut StdRng::seed_from_u64(1);
    for dims in [1, 2, 3, 5, 20, 32, 33, 96, 127, 128, 130, 384, 1000, 4096] {
        let mut given = Vec::from_iter((0..200).map(|_| awkward(random, dims)));
        let axis = |one| Vec::from_iter((0..dims).map(|dim| f32::from(dim == one)));
        given.extend((0..dims.min(50)).map(axis));
        for (bits, usual) in [(TokenBits::Two, 0.38), (TokenBits::Four, 0.12), (TokenBits::Six, 0.04)] {
            let stored = bits.as_stored(&given.concat(), dims);
            let errors = Vec::from_iter(stored.chunks(dims).zip(&given).map(|(a, b)| distance(a, b)));
            let mean = errors.iter().sum::<f64>() / errors.len() as f64;
            let most = errors.iter().copied().fold(0.0, f64::max);
            assert!(mean < 1.1 * usual && most < 3.0 * usual, "{dims} in {bits}: {mean} and {most}");
        }
    }
}

fn with_short_scales(bits: TokenBits, values: &[f32], dims: usize) -> Bytes {
    encode_tokens_in(bits, values, dims).unwrap()
}

/// As 0.5.0 stored them.
fn with_whole_scales(bits: TokenBits, values: &[f32], dims: usize) -> Bytes {
    let (content, levels) = (with_short_scales(bits, values, dims), bits.levels(values, dims).unwrap());
    let scales = Vec::from_iter(levels.scales.iter().flat_map(|scale| scale.to_le_bytes()));
    let rows = &content[content.len() - levels.rows.len() * usize::from(u8::from(bits)) / 8..];
    [&content[..2], &[content[2] & 0x7f], &scales, rows].concat().into()
}

/// Stored vectors mean nothing under another rotation, and replicas on any processor must agree.
#[test]
fn fewer_bits_always_give_the_same_bytes_and_scores() {
    let hashes = [with_whole_scales, with_short_scales].map(|encode| {
        let mut all = Vec::new();
        for dims in [3, 32, 100, 128] {
            let values = Vec::from_iter((0..11 * dims).map(|place| (place * place % 23) as f32 - 11.0));
            let contents = [TokenBits::Two, TokenBits::Four].map(|bits| encode(bits, &values, dims));
            let segment = segment_of(&contents);
            let query = Vectors::quantize(&values[1..][..9 * dims], dims).unwrap();
            let scores = MaxSim::new(&query).score(&[(&segment, 0), (&segment, 1)]);
            all.extend(contents.concat());
            all.extend(scores.iter().flat_map(|score| score.to_le_bytes()));
        }
        xxhash_rust::xxh3::xxh3_64(&all)
    });
    assert_eq!(hashes, [16_289_511_438_111_437_136, 12_444_298_804_072_713_525]);
}

#[test]
fn six_bits_always_give_the_same_bytes() {
    let values = Vec::from_iter((0..1100).map(|place| (place * place % 23) as f32 - 11.0));
    let hashes = [with_whole_scales, with_short_scales].map(|encode| {
        xxhash_rust::xxh3::xxh3_64(&[11, 100].map(|dims| encode(TokenBits::Six, &values, dims)).concat())
    });
    assert_eq!(hashes, [1_673_455_660_785_397_677, 15_487_120_916_878_103_115]);
}

#[test]
fn contents_are_rounded_again_only_to_fewer_bits() {
    let values = noise(&mut StdRng::seed_from_u64(2), 1100 * 128, 1.0);
    let [two, four, eight] = [TokenBits::Two, TokenBits::Four, TokenBits::Eight]
        .map(|bits| encode_tokens_in(bits, &values, 128).unwrap());
    assert_eq!([two.len(), four.len(), eight.len()], [34, 66, 130].map(|each| 4 + 1100 * each));
    assert_eq!(reduce_tokens(TokenBits::Eight, &eight), eight);
    assert_eq!(reduce_tokens(TokenBits::Six, &eight).len(), 4 + 1100 * 98);
    assert_eq!(reduce_tokens(TokenBits::Six, &four), four);
    assert_eq!(reduce_tokens(TokenBits::Four, &four), four);
    assert_eq!(reduce_tokens(TokenBits::Four, &two), two);
    for finer in [four, eight] {
        let reduced = reduce_tokens(TokenBits::Two, &finer);
        assert_eq!(reduced.len(), two.len());
        let stored = segment_of(&[reduced]).vectors(0).to_floats().concat();
        assert!(distance(&stored, &values) < 0.4 * length(&values));
    }
}

#[test]
fn a_dense_vector_reads_back_and_can_be_stored_again() {
    let vector = [3.0, -4.0, 0.001, 0.0, 4.0];
    let build = |content| written::<DenseSegment, _>(|out| DenseSegment::build(&[content], out)).0;
    let segment = build(encode_dense(&vector, 5, &[]).unwrap().remove(0));
    let stored = segment.vector(0).to_floats().concat();
    assert!(stored.len() == 5 && stored.iter().zip(vector).all(|(a, b)| (a - b).abs() < 1e-4), "{stored:?}");
    assert_eq!(build(segment.content(0)).vector(0), segment.vector(0));
}

#[test]
fn the_largest_token_search_has_a_finite_score() {
    let contents = [encode_tokens(&[9.9e17; 4096], 1).unwrap(), encode_tokens(&[], 1).unwrap()];
    let segment: TokenSegment = written(|out| TokenSegment::build(&contents, out)).0;
    let scores =
        MaxSim::new(&Vectors::quantize(&[9.9e17; 256], 1).unwrap()).score(&[(&segment, 0), (&segment, 1)]);
    assert!((scores[0] / (256.0 * 9.9e17 * 9.9e17) - 1.0).abs() < 1e-3 && scores[1] == 0.0, "{scores:?}");

    // Rotated, it is one spike, which two bits fit worst.
    let mut spike = vec![0.0; 128];
    spike[0] = 9.9e17;
    Rotation::new(128).undo(&mut spike);
    let segment =
        segment_of(&[spike.as_slice(), &[]].map(|it| encode_tokens_in(TokenBits::Two, it, 128).unwrap()));
    let stored = segment.vectors(0).to_floats().concat();
    let along =
        Vec::from_iter(stored.iter().map(|&value| (f64::from(value) * 9.9e17 / length(&stored)) as f32));
    let scores = MaxSim::new(&Vectors::quantize(&along.repeat(256), 128).unwrap())
        .score(&[(&segment, 0), (&segment, 1)]);
    assert!(scores[0].is_finite() && scores[1] == 0.0, "{scores:?}");
}

#[test]
fn what_cannot_be_scored_is_refused() {
    assert_eq!(check(&[1.0, f32::NAN], 2), Err(InvalidVector::NotFinite));
    assert_eq!(check(&[1.0, f32::NEG_INFINITY], 1), Err(InvalidVector::NotFinite));
    assert_eq!(check(&[f32::MAX, 0.0], 2), Err(InvalidVector::TooLong));
    assert_eq!(check(&[1.0; 3], 2), Err(InvalidVector::Dimensions { values: 3, dims: 2 }));
}
