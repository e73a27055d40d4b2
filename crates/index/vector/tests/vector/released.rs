//! Commits filed under each version of codebook answer exactly as they did when it was new, on any processor.

use fixedbitset::FixedBitSet;
use tidemark_segment::SectionWriter;
use tidemark_vector::{Directive, Generation, Vectors};

use crate::partition::{Partition, Search};

const DIMS: usize = 32;
/// Wide enough for signs, with an odd number of steps.
const WIDE: usize = 320;
const CELLS: usize = 512;
const DOCUMENTS: usize = 30_000;

/// No library's generator is used, as its numbers may change between versions.
fn mix(number: u64) -> u64 {
    let mixed = (number ^ number >> 31).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 29).wrapping_mul(0xd6e8_feb8_6659_fd93)
}

fn values(dims: usize, seed: usize) -> impl Iterator<Item = i8> {
    (0..dims).map(move |dim| (mix((seed * dims + dim) as u64) as i64 >> 57) as i8)
}

fn length(dims: usize) -> f32 {
    200.0 * (dims as f32 / DIMS as f32).sqrt()
}

fn near_a_centroid(dims: usize, number: usize) -> Vec<f32> {
    values(dims, number % CELLS)
        .zip(values(dims, CELLS + number))
        .map(|(a, b)| f32::from(a) + f32::from(b))
        .collect()
}

pub fn install(dims: usize, version: u32, generation: u32) -> Directive {
    let mut codebook = Vec::new();
    let mut out = SectionWriter::new(&mut codebook);
    let header = [version, generation, dims as u32, 0.7_f32.to_bits()];
    out.section("c.header", &header.map(u32::to_le_bytes).concat()).unwrap();
    let centroids: Vec<u8> =
        (0..CELLS).flat_map(|seed| values(dims, seed)).map(|value| value as u8).collect();
    out.section("c.cells", &centroids).unwrap();
    out.section("c.length", &length(dims).to_le_bytes().repeat(CELLS)).unwrap();
    if version >= 3 {
        let rules = [0.15_f32.to_bits(), 0.62_f32.to_bits(), CELLS as u32];
        out.section("c.rules", &rules.map(u32::to_le_bytes).concat()).unwrap();
        out.section("c.second", &0.75_f32.to_le_bytes()).unwrap();
    }
    if version >= 4 {
        out.section("c.long", &1.4_f32.to_le_bytes()).unwrap();
    }
    out.finish().unwrap();
    let floors: [u8; 32] = std::array::from_fn(|band| (8 * band).saturating_sub(44) as u8);
    Directive::Install { codebook: codebook.into(), reach: postcard::from_bytes(&floors).unwrap() }
}

/// How many answers are not exact, and a digest of them all, as two generations of these versions come in.
fn answers(dims: usize, [first, second]: [u32; 2]) -> (usize, u64) {
    let documents = if dims == DIMS { DOCUMENTS } else { DOCUMENTS / 8 };
    let mut partition = Partition::new(dims);
    partition.add(&(0..documents).flat_map(|number| near_a_centroid(dims, number)).collect::<Vec<_>>(), true);
    let move_to = |generation, below| Directive::Move { generation: Generation(generation), below };
    let (mut digest, mut approximate) = (0, 0);
    let mut directives = vec![
        install(dims, first, 1),
        move_to(1, 100),
        move_to(1, 256),
        install(dims, second, 2),
        move_to(2, 200),
    ];
    if second >= 3 {
        let generation = Generation(2);
        let centroids =
            (CELLS..CELLS + 32).flat_map(|seed| values(dims, seed)).map(|value| value as u8).collect();
        directives.push(Directive::AddCells { generation, centroids, lengths: vec![length(dims); 32] });
        directives.push(Directive::Settle { generation, shares: 0..150, least_fit: 0.55 });
    }
    for directive in directives {
        partition.apply(&directive);
        for number in 0..60 {
            let query = Vectors::quantize(&near_a_centroid(dims, documents + number), dims).unwrap();
            let eligible: FixedBitSet = (0..documents).step_by([1, 7, 101][number % 3]).collect();
            let partitions = [1, 2, 8, 128][number % 4];
            let search = Search { partitions, eligible: Some(&eligible), ..Search::new(&query) };
            let hits = partition.search(search);
            approximate += usize::from(hits != partition.search(Search { exact: true, ..search }));
            for (score, document) in hits {
                digest = mix(digest ^ (u64::from(score.to_bits()) << 32 | u64::from(document)));
            }
        }
    }
    (approximate, digest)
}

#[test]
fn whole_cells_give_their_recorded_answers() {
    assert_eq!(answers(DIMS, [1, 1]), (174, 17_507_973_282_756_653_647));
}

#[test]
fn sketches_give_their_recorded_answers() {
    assert_eq!(
        [answers(DIMS, [1, 2]), answers(DIMS, [2, 2])],
        [(148, 4_205_225_316_321_166_911), (126, 6_915_476_912_637_408_905)]
    );
}

#[test]
fn yield_and_strays_give_their_recorded_answers() {
    assert_eq!(
        [answers(DIMS, [2, 3]), answers(DIMS, [3, 3])],
        [(200, 1_931_293_555_042_607_199), (202, 8_760_131_582_138_574_247)]
    );
}

#[test]
fn long_strays_give_their_recorded_answers() {
    assert_eq!(
        [answers(DIMS, [3, 4]), answers(WIDE, [4, 4])],
        [(114, 731_456_375_674_654_909), (8, 5_599_125_583_059_929_722)]
    );
}

#[test]
fn deep_searches_give_their_recorded_answers() {
    assert_eq!(answers(DIMS, [4, 5]), (18, 5_587_939_969_094_042_619));
}

#[test]
fn merit_gives_its_recorded_answers() {
    assert_eq!(
        [answers(DIMS, [1, 6]), answers(DIMS, [6, 6]), answers(WIDE, [2, 6]), answers(WIDE, [5, 6])],
        [
            (121, 6_113_526_606_404_781_734),
            (28, 15_546_457_231_521_426_221),
            (88, 12_450_879_279_478_632_198),
            (21, 4_525_839_919_265_716_308)
        ]
    );
}

#[test]
fn wide_sketches_give_their_recorded_answers() {
    assert_eq!(answers(WIDE, [2, 2]), (54, 3_360_085_794_345_231_911));
}

#[test]
fn signs_give_their_recorded_answers() {
    assert_eq!(answers(WIDE, [2, 3]), (72, 17_097_567_200_974_303_611));
}
