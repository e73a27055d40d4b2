//! Codebooks in which earlier versions may have made a centroid of one row are known, and replaced.

use bytes::Bytes;
use rand::{SeedableRng, rngs::StdRng};
use tidemark_segment::SectionWriter;
use tidemark_vector::{Codebook, Corpus, Directive, Generation, Reach, Trainer};

use crate::{noise, partition::Partition};

const DIMS: usize = 64;
const CELLS: usize = 32;

/// The first cell has this length, the last that one, and the rest have 1.
fn codebook(version: u32, (first, last): (f32, f32)) -> Bytes {
    let mut bytes = Vec::new();
    let mut out = SectionWriter::new(&mut bytes);
    out.section("c.header", &[version, 1, DIMS as u32, 0.85_f32.to_bits()].map(u32::to_le_bytes).concat())
        .unwrap();
    out.section("c.cells", &[127; CELLS * DIMS]).unwrap();
    let lengths = [first].into_iter().chain([1.0; CELLS - 2]).chain([last]);
    let lengths = Vec::from_iter(lengths.flat_map(f32::to_le_bytes));
    out.section("c.length", &lengths).unwrap();
    if version >= 3 {
        out.section("c.rules", &[0, 0, CELLS as u32].map(u32::to_le_bytes).concat()).unwrap();
        out.section("c.second", &0.9_f32.to_le_bytes()).unwrap();
    }
    if version >= 4 {
        out.section("c.long", &1_f32.to_le_bytes()).unwrap();
    }
    out.finish().unwrap();
    bytes.into()
}

const NO_BLANKS: (f32, f32) = (1.0, 1.0);

fn filed(vectors: &[f32], codebook: &Bytes) -> Partition {
    let mut partition = Partition::new(DIMS);
    partition.add(vectors, true);
    partition.apply(&Directive::Install { codebook: codebook.clone(), reach: Reach::default() });
    partition.apply(&Directive::Move { generation: Generation(1), below: 256 });
    partition
}

#[test]
fn a_codebook_is_doubted_if_its_trainer_kept_lone_rows_or_may_have_counted_blank_ones() {
    let is_doubted = |version, lengths| Codebook::open(codebook(version, lengths)).unwrap().may_copy_rows();
    assert_eq!([1, 2, 3, 4].map(|version| is_doubted(version, NO_BLANKS)), [true, true, false, false]);
    // Blank rows shorten the first cell. Its lone row may have been as long as those of any other.
    for lengths in [(0.0, 1.0), (0.82, 1.0), (1.64, 2.0)] {
        assert_eq!([3, 4].map(|version| is_doubted(version, lengths)), [true, false]);
    }
}

#[test]
fn a_codebook_that_may_copy_rows_is_replaced_however_few_are_left() {
    let random = &mut StdRng::seed_from_u64(2);
    for rows in [0, 1, 5, 40, 3000] {
        let old = codebook(2, NO_BLANKS);
        let mut partition = filed(&noise(random, rows * DIMS, 1.0), &old);
        partition.settle(&mut Trainer::new(DIMS, 1), 0);
        let (assignment, codebooks) = partition.assignment();
        assert!(assignment.generations().iter().all(|it| !codebooks[it].may_copy_rows()), "{rows} rows");
    }
}

#[test]
fn a_small_index_does_not_keep_a_codebook_under_which_it_cannot_be_split() {
    let random = &mut StdRng::seed_from_u64(3);
    for version in 3..=5 {
        let mut partition = filed(&noise(random, 40 * DIMS, 1.0), &codebook(version, NO_BLANKS));
        partition.settle(&mut Trainer::new(DIMS, 1), 0);
        let (assignment, codebooks) = partition.assignment();
        assert!(assignment.is_by_merit(&codebooks), "version {version}");
    }
}
