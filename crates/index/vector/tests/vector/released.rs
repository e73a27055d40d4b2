//! This level's rule gives the same bits on any processor, also during a move from each earlier version of codebook.
//! Under those alone, every search is exact.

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
    if version >= 7 {
        out.section("c.spread", &4_f32.to_le_bytes()).unwrap();
    }
    out.finish().unwrap();
    let floors: [u8; 32] = std::array::from_fn(|band| (8 * band).saturating_sub(44) as u8);
    Directive::Install { codebook: codebook.into(), reach: postcard::from_bytes(&floors).unwrap() }
}

/// How many answers are not exact, and a digest of them all, as a generation of this version is followed by one of version 7.
fn answers(dims: usize, first: u32) -> (usize, u64) {
    let documents = if dims == DIMS { DOCUMENTS } else { DOCUMENTS / 8 };
    let mut partition = Partition::new(dims);
    partition.add(&(0..documents).flat_map(|number| near_a_centroid(dims, number)).collect::<Vec<_>>(), true);
    let move_to = |generation, below| Directive::Move { generation: Generation(generation), below };
    let (mut digest, mut approximate) = (0, 0);
    let generation = Generation(2);
    let centroids =
        (CELLS..CELLS + 32).flat_map(|seed| values(dims, seed)).map(|value| value as u8).collect();
    let directives = [
        install(dims, first, 1),
        move_to(1, 100),
        move_to(1, 256),
        install(dims, 7, 2),
        move_to(2, 200),
        Directive::AddCells { generation, centroids, lengths: vec![length(dims); 32] },
        Directive::Settle { generation, shares: 0..150, least_fit: 0.55 },
    ];
    for (step, directive) in directives.iter().enumerate() {
        partition.apply(directive);
        for number in 0..60 {
            let query = Vectors::quantize(&near_a_centroid(dims, documents + number), dims).unwrap();
            let eligible: FixedBitSet = (0..documents).step_by([1, 7, 101][number % 3]).collect();
            let partitions = [1, 2, 8, 128][number % 4];
            let search = Search { partitions, eligible: Some(&eligible), ..Search::new(&query) };
            let hits = partition.search(search);
            let is_exact = hits == partition.search(Search { exact: true, ..search });
            if first < 7 && step < 3 {
                assert!(is_exact, "version {first}");
                continue;
            }
            approximate += usize::from(!is_exact);
            for (score, document) in hits {
                digest = mix(digest ^ (u64::from(score.to_bits()) << 32 | u64::from(document)));
            }
        }
    }
    (approximate, digest)
}

/// The figures are those of level 7. Holds replay by them, so once it is released a change takes a new level.
#[test]
fn the_rule_gives_its_recorded_answers() {
    assert_eq!(
        [1, 2, 3, 4, 5, 6, 7].map(|first| answers(DIMS, first)),
        [
            (38, 869_584_243_233_513_648),
            (48, 2_350_069_845_066_424_620),
            (32, 1_853_337_994_808_535_914),
            (0, 11_588_919_149_057_835_466),
            (0, 11_588_919_149_057_835_466),
            (0, 11_588_919_149_057_835_466),
            (11, 5_615_948_720_074_988_296)
        ]
    );
}

#[test]
fn signs_give_their_recorded_answers() {
    assert_eq!(
        [2, 5, 7].map(|first| answers(WIDE, first)),
        [(56, 9_387_300_557_075_301_209), (8, 718_069_533_406_549_906), (20, 18_316_826_555_432_804_041)]
    );
}
