//! Vectors in groups that lie far apart, of which those nearest the query are not eligible.

use fixedbitset::FixedBitSet;
use rand::{SeedableRng, rngs::StdRng};
use tidemark_vector::{Trainer, Vectors};

use crate::{
    Topics,
    partition::{Partition, Search, recall},
};

const ROWS: usize = 150_000;
const GROUPS: usize = 4;

/// For queries from the first group, the recall among one other group, among all the others, and among those and a few of the first.
fn recalls(dims: usize) -> [f64; 3] {
    let random = &mut StdRng::seed_from_u64(1);
    let (topics, groups) = (Topics::new(random, dims, 5000), Topics::new(random, dims, GROUPS));
    let mut vector = |group: usize| {
        let own = topics.vectors(random, 1, 0.8);
        let sum = Vec::from_iter(own.iter().zip(&groups.0[group]).map(|(own, shared)| own + 1.3 * shared));
        let length = sum.iter().map(|value| value * value).sum::<f32>().sqrt();
        Vec::from_iter(sum.iter().map(|value| value / length))
    };
    let mut partition = Partition::new(dims);
    partition.partitions = 1;
    partition.add(&Vec::from_iter((0..ROWS).flat_map(|row| vector(row % GROUPS))), true);
    partition.settle(&mut Trainer::new(dims, 1), 0);
    partition.merge(&[1.0]);

    let queries = Vec::from_iter((0..12).map(|_| Vectors::quantize(&vector(0), dims).unwrap()));
    let filters: [fn(&usize) -> bool; 3] =
        [|row| row % GROUPS == 1, |row| row % GROUPS != 0, |&row| row % GROUPS != 0 || row < 5 * GROUPS];
    filters.map(|passes| {
        let eligible = FixedBitSet::from_iter((0..ROWS).filter(passes));
        let search = |query| Search { eligible: Some(&eligible), ..Search::new(query) };
        recall(&partition, &Vec::from_iter(queries.iter().map(search)))
    })
}

#[test]
fn a_search_goes_on_past_cells_that_have_nothing_eligible() {
    let recalls = recalls(64);
    assert!(recalls.iter().all(|&recall| recall >= 0.95), "{recalls:?}");
}

#[test]
fn a_search_of_wide_vectors_goes_on_past_cells_that_have_nothing_eligible() {
    let recalls = recalls(384);
    assert!(recalls.iter().all(|&recall| recall >= 0.95), "{recalls:?}");
}
