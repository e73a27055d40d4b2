//! Centroids that earlier versions made of one row are told from means, without that row.

use bytes::Bytes;
use rand::{SeedableRng, rngs::StdRng};
use tidemark_segment::SectionWriter;
use tidemark_vector::{Codebook, Corpus, Directive, Generation, Reach, Trainer};

use crate::{Topics, noise, partition::Partition};

const DIMS: usize = 64;
const CELLS: usize = 32;

/// The centroid of these rows.
fn mean(rows: &[f32]) -> Vec<u8> {
    let mut sum = [0.0_f32; DIMS];
    for row in rows.chunks(DIMS) {
        let length = row.iter().map(|value| value * value).sum::<f32>().sqrt();
        sum.iter_mut().zip(row).for_each(|(sum, value)| *sum += value / length);
    }
    let peak = sum.iter().fold(0.0, |peak, value| value.abs().max(peak));
    sum.map(|value| (127.0 * value / peak).round() as i8 as u8).to_vec()
}

/// Blank rows shorten the first cell and lower the fit.
fn codebook(version: u32, centroids: &[u8], (first_length, fit): (f32, f32)) -> Bytes {
    let mut bytes = Vec::new();
    let mut out = SectionWriter::new(&mut bytes);
    out.section("c.header", &[version, 1, DIMS as u32, fit.to_bits()].map(u32::to_le_bytes).concat())
        .unwrap();
    out.section("c.cells", centroids).unwrap();
    let lengths = [&first_length.to_le_bytes()[..], &1_f32.to_le_bytes().repeat(CELLS - 1)].concat();
    out.section("c.length", &lengths).unwrap();
    if version == 3 {
        out.section("c.rules", &[0, 0, CELLS as u32].map(u32::to_le_bytes).concat()).unwrap();
        out.section("c.second", &0.9_f32.to_le_bytes()).unwrap();
    }
    out.finish().unwrap();
    bytes.into()
}

const NO_BLANKS: (f32, f32) = (1.0, 0.85);

fn filed(vectors: &[f32], codebook: &Bytes) -> Partition {
    let mut partition = Partition::new(DIMS);
    partition.add(vectors, true);
    partition.apply(&Directive::Install { codebook: codebook.clone(), reach: Reach::EVERYTHING });
    partition.apply(&Directive::Move { generation: Generation(1), below: 256 });
    partition
}

#[test]
fn a_centroid_is_doubted_only_if_it_copies_a_row_that_is_gone() {
    let random = &mut StdRng::seed_from_u64(1);
    let clusters = Vec::from_iter((3..CELLS).map(|_| Topics::new(random, DIMS, 1).vectors(random, 40, 0.5)));
    let [odd, lone] = [(); 2].map(|()| noise(random, DIMS, 1.0));
    // Two of the rows that made this centroid are filed with their cluster.
    let mixed = mean(&[&odd, &clusters[0][..2 * DIMS]].concat());
    // So are those of this one, and the last is not among its nearest.
    let deserted = mean(&[&clusters[1][..3 * DIMS], &clusters[2][..DIMS]].concat());
    let centroids = [mixed, mean(&lone), deserted].into_iter().chain(clusters.iter().map(|rows| mean(rows)));
    let centroids = Vec::from_iter(centroids.flatten());
    // Each cluster has lost a row since.
    let rest = [odd, Vec::from_iter(clusters.iter().flat_map(|rows| &rows[..39 * DIMS]).copied())].concat();
    let is_doubted = |more: &[f32], version, blanks| {
        let bytes = codebook(version, &centroids, blanks);
        let partition = filed(&[&rest, more].concat(), &bytes);
        Codebook::open(bytes).unwrap().may_copy_another_row(partition.all_rows().into_iter())
    };

    assert!(!is_doubted(&lone, 2, NO_BLANKS));
    assert!(is_doubted(&[], 2, NO_BLANKS));
    let redacted = Topics(vec![lone.clone()]).vectors(random, 1, 0.05);
    assert!(is_doubted(&redacted, 2, NO_BLANKS));
    let subject = Topics(vec![Topics(vec![lone.clone()]).vectors(random, 1, 0.5)]);
    assert!(is_doubted(&subject.vectors(random, 100, 0.5), 2, NO_BLANKS), "its cell has filled since");

    // Version 3 could make this cell's centroid of one row only among many blank ones.
    let (few, many) = ((0.2, 0.84), (0.02, 0.3));
    assert_eq!([NO_BLANKS, few, many].map(|blanks| is_doubted(&[], 3, blanks)), [false, false, true]);
    assert!(!is_doubted(&lone, 3, many));
}

#[test]
fn a_codebook_that_may_copy_rows_is_replaced_however_few_are_left() {
    let random = &mut StdRng::seed_from_u64(2);
    for rows in [0, 1, 5, 40, 3000] {
        let old = codebook(2, &mean(&noise(random, DIMS, 1.0)).repeat(CELLS), NO_BLANKS);
        let mut partition = filed(&noise(random, rows * DIMS, 1.0), &old);
        partition.settle(&mut Trainer::new(DIMS, 1), 0);
        let (assignment, codebooks) = partition.assignment();
        assert!(assignment.generations().iter().all(|it| !codebooks[it].may_copy_rows()), "{rows} rows");
    }
}
