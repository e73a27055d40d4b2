//! Recall among wide vectors in tight topics, where the rows that trained a codebook fit it far better than others.

use std::{sync::LazyLock, time::Duration};

use rand::{SeedableRng, rngs::StdRng};
use tidemark_segment::{SectionWriter, Sections};
use tidemark_vector::{Assignment, Corpus, Directive, Generation, Sample, Trainer, Vectors, train};

use crate::{
    Topics,
    partition::{Partition, Search, recall},
};

const DIMS: usize = 384;
const ROWS: usize = 17_000;
const QUERIES: usize = 100;

/// The queries, and then the rows. Each has a main topic and a lesser one.
static VECTORS: LazyLock<Vec<f32>> = LazyLock::new(|| {
    let random = &mut StdRng::seed_from_u64(1);
    let topics = Topics::new(random, DIMS, 300);
    let [main, lesser] = [0.9, 0.0].map(|spread| topics.vectors(random, QUERIES + ROWS, spread));
    let mixed = Vec::from_iter(main.iter().zip(lesser).map(|(main, lesser)| main + 0.6 * lesser));
    let unit = |vector: &[f32]| {
        let length = vector.iter().map(|value| value * value).sum::<f32>().sqrt();
        Vec::from_iter(vector.iter().map(|value| value / length))
    };
    mixed.chunks(DIMS).flat_map(unit).collect()
});

fn loaded() -> Partition {
    let mut partition = Partition::new(DIMS);
    partition.partitions = 1;
    partition.add(&VECTORS[QUERIES * DIMS..], true);
    partition
}

fn recall_in(partition: &Partition) -> f64 {
    let queries = VECTORS.chunks(DIMS).take(QUERIES).map(|query| Vectors::quantize(query, DIMS).unwrap());
    recall(partition, &Vec::from_iter(Vec::from_iter(queries).iter().map(Search::new)))
}

#[test]
fn rows_that_trained_the_codebook_are_found_without_a_low_tolerance() {
    let mut partition = loaded();
    let directives = partition.settle(&mut Trainer::new(DIMS, 1), 0);
    let recall = recall_in(&partition);
    let Some(&Directive::Tolerate { tolerance, .. }) = directives.last() else {
        panic!("nothing was audited")
    };
    assert!(recall >= 0.975 && tolerance > 0.04, "{recall} at {tolerance}");
}

#[test]
fn a_codebook_that_denies_wide_rows_their_second_cells_is_replaced() {
    let (mut partition, mut sample) = (loaded(), Sample::new(DIMS));
    partition.sample(4000, &mut sample);
    let generation = Generation(1);
    let Some(Directive::Install { codebook, reach }) = train(generation, &sample, 544, 1, &|| false) else {
        panic!("training makes a codebook");
    };
    let (sections, mut earlier) = (Sections::open(codebook).unwrap(), Vec::new());
    let mut out = SectionWriter::new(&mut earlier);
    for name in ["c.header", "c.rules", "c.cells", "c.length", "c.long", "c.spread"] {
        out.section(name, &sections.get(name).unwrap()).unwrap();
    }
    out.section("c.second", &0.7_f32.to_le_bytes()).unwrap();
    out.finish().unwrap();
    partition.apply(&Directive::Install { codebook: earlier.into(), reach });
    partition.apply(&Directive::Move { generation, below: Assignment::SHARES });
    let next = Trainer::new(DIMS, 1).step(&partition, Duration::ZERO, &|| false);
    assert!(matches!(next, Some(Directive::Install { .. })));
}
