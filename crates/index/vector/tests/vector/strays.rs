//! Vectors unlike those that the codebook saw are found from their first commit on, however few they are.

use fixedbitset::FixedBitSet;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_vector::{Corpus, Directive, Sample, Trainer, Vectors};

use crate::{
    Topics, noise,
    partition::{Partition, Search, recall},
};

const DIMS: usize = 64;

fn settled(topics: &Topics, rows: usize, partitions: u16, random: &mut StdRng) -> (Partition, Trainer) {
    let (mut partition, mut trainer) = (Partition::new(DIMS), Trainer::new(DIMS, 1));
    partition.partitions = partitions;
    partition.add(&topics.vectors(random, rows, 1.0), true);
    partition.settle(&mut trainer, 0);
    partition.merge(&[1.0]);
    (partition, trainer)
}

#[track_caller]
fn assert_recall(partition: &Partition, queries: &[Vectors], when: &str) {
    let search = |query| Search { partitions: partition.partitions, ..Search::new(query) };
    let recall = recall(partition, &queries.iter().map(search).collect::<Vec<_>>());
    assert!(recall >= 0.95, "{when}, {} partitions: {recall}", partition.partitions);
}

fn strays(partition: &Partition) -> usize {
    partition.strays(0, &mut Sample::new(DIMS))
}

#[test]
fn a_new_subject_of_120_documents_is_found_before_and_after_it_settles() {
    // With 4,096 topics, few of the old rows have a cell that fits them either.
    for (partitions, rows, topics, subjects, more_rows) in [
        (1, 60_000, 200, 10, 9000),
        (2, 30_000, 200, 10, 9000),
        (10, 20_000, 200, 10, 9000),
        (1, 60_000, 4096, 20, 12_000),
    ] {
        let random = &mut StdRng::seed_from_u64(1);
        let old = Topics::new(random, DIMS, topics);
        let (mut partition, mut trainer) = settled(&old, rows, partitions, random);
        // Several subjects, so that the mean is steady.
        let mut queries = Vec::new();
        for _ in 0..subjects {
            let subject = Topics::new(random, DIMS, 1);
            partition.add(&subject.vectors(random, 120 / usize::from(partitions), 1.0), true);
            queries.extend(subject.queries(random, 100 / subjects));
        }
        assert_recall(&partition, &queries, "at once");

        partition.add(&old.vectors(random, more_rows, 1.0), true);
        let before = strays(&partition);
        partition.settle(&mut trainer, 330);
        assert!(strays(&partition) < before, "{before} strays did not settle");
        assert_recall(&partition, &queries, "once settled");
    }
}

#[test]
fn a_drift_that_goes_on_is_found_at_every_step_and_gets_cells_with_no_move() {
    let random = &mut StdRng::seed_from_u64(2);
    let old = Topics::new(random, DIMS, 100);
    let (mut partition, mut trainer) = settled(&old, 70_000, 2, random);
    let (mut queries, mut directives) = (old.queries(random, 30), Vec::new());
    for step in 1..=8 {
        let new = Topics::new(random, DIMS, 100);
        partition.add(&new.vectors(random, 10_000, 1.0), true);
        let aimed = new.queries(random, 40);
        assert_recall(&partition, &aimed, &format!("before step {step}"));
        // Only the settler has time to act.
        directives.extend(partition.settle_strays());
        assert_recall(&partition, &aimed, &format!("after step {step}"));
        queries.extend(aimed.into_iter().take(10));
    }
    assert!(matches!(directives[..], [Directive::AddCells { .. }]), "{}", directives.len());
    assert!(strays(&partition) < 40_000);
    assert_recall(&partition, &queries, "at the end");
    partition.settle(&mut trainer, 600);
    assert_recall(&partition, &queries, "once the trainer has acted");
}

#[test]
fn a_crowd_of_near_duplicates_gets_a_cell_and_is_never_missed_whole() {
    let random = &mut StdRng::seed_from_u64(3);
    let old = Topics::new(random, DIMS, 100);
    let (mut partition, mut trainer) = settled(&old, 70_000, 2, random);
    let originals = old.vectors(random, 4, 1.0);
    let crowds = Topics(originals.chunks(DIMS).map(<[_]>::to_vec).collect());
    let cells = |partition: &Partition| {
        let (assignment, codebooks) = partition.assignment();
        codebooks[&assignment.newest()].cells()
    };
    let before = cells(&partition);
    // They are too few for the settler to act.
    partition.add(&crowds.vectors(random, 600, 0.1), true);
    partition.settle(&mut trainer, 10);
    assert_eq!(cells(&partition), before + 16);
    partition.add(&crowds.vectors(random, 2000, 0.1), true);
    partition.settle(&mut trainer, 20);
    assert_eq!(cells(&partition), before + 16, "a crowd needs only one cell");

    // These are like a crowd in some details only.
    for query in crowds.vectors(random, 200, 2.5).chunks(DIMS) {
        let query = Vectors::quantize(query, DIMS).unwrap();
        let recall = recall(&partition, &[Search { partitions: 2, ..Search::new(&query) }]);
        assert!(recall > 0.6, "{recall}");
    }
}

#[test]
fn longer_vectors_are_found_from_their_first_commit_however_many_come() {
    let random = &mut StdRng::seed_from_u64(4);
    let topics = Topics::new(random, DIMS, 300);
    let (mut partition, mut trainer) = settled(&topics, 120_000, 1, random);
    let queries = topics.queries(random, 60);
    let mut add = |partition: &mut Partition, rows, length: f32| {
        let vectors = topics.vectors(random, rows, 1.0);
        partition.add(&Vec::from_iter(vectors.into_iter().map(|value| value * length)), true);
    };
    add(&mut partition, 600, 1.2);
    add(&mut partition, 9000, 1.0);
    partition.settle_strays();
    assert_recall(&partition, &queries, "with a few that are just short of the limit");

    add(&mut partition, 600, 4.0);
    add(&mut partition, 9000, 1.0);
    partition.settle_strays();
    assert_recall(&partition, &queries, "with a few");

    add(&mut partition, 30_000, 4.0);
    partition.settle_strays();
    assert_recall(&partition, &queries, "with many");
    // An audit finds that they are many, and the next step trains again.
    partition.settle(&mut trainer, 600);
    partition.settle(&mut trainer, 601);
    assert!(strays(&partition) < 15_000, "{} strays", strays(&partition));
    assert_recall(&partition, &queries, "once the trainer has acted");
}

#[test]
fn recall_holds_where_some_vectors_were_longer_from_the_start() {
    for one_in in [100, 14, 4] {
        let random = &mut StdRng::seed_from_u64(5);
        let topics = Topics::new(random, DIMS, 300);
        let mut vectors = topics.vectors(random, 80_000, 1.0);
        vectors.chunks_mut(DIMS).step_by(one_in).flatten().for_each(|value| *value *= 3.0);
        let mut partition = Partition::new(DIMS);
        partition.add(&vectors, true);
        partition.settle(&mut Trainer::new(DIMS, 1), 0);
        let queries = topics.queries(random, 60);
        for share in [1.0, 0.5, 0.25] {
            let eligible: FixedBitSet = (0..80_000).filter(|_| random.random_bool(share)).collect();
            let search = |query| Search { eligible: Some(&eligible), ..Search::new(query) };
            let recall = recall(&partition, &Vec::from_iter(queries.iter().map(search)));
            assert!(recall >= 0.95, "one in {one_in}, {share} eligible: {recall}");
        }
    }
}

/// Real embeddings share a direction, so a little length outweighs much likeness.
#[test]
fn slightly_longer_vectors_are_found_where_all_share_a_direction() {
    // In the last case, over 4% of the trained rows were as long, but lay in other cells.
    for (offset, length, long_at_first) in [(2.0, 1.2, 0), (6.0, 1.02, 0), (3.0, 1.2, 4000)] {
        let random = &mut StdRng::seed_from_u64(6);
        let (topics, common) = (Topics::new(random, DIMS, 300), noise(random, DIMS, offset));
        let mut made = |among: usize, count, length: f32| {
            let mut vectors = Topics(topics.0[..among].to_vec()).vectors(random, count, 1.0);
            for vector in vectors.chunks_mut(DIMS) {
                vector.iter_mut().zip(&common).for_each(|(value, common)| *value += common);
                let factor = length / vector.iter().map(|value| value * value).sum::<f32>().sqrt();
                vector.iter_mut().for_each(|value| *value *= factor);
            }
            vectors
        };
        let mut partition = Partition::new(DIMS);
        partition.partitions = 1;
        partition.add(&[made(300, 70_000, 1.0), made(3, long_at_first, length)].concat(), true);
        partition.settle(&mut Trainer::new(DIMS, 1), 0);
        partition.add(&[made(300, 600, length), made(300, 9000, 1.0)].concat(), true);
        partition.settle_strays();
        let queries = made(300, 40, 1.0);
        let queries = Vec::from_iter(queries.chunks(DIMS).map(|it| Vectors::quantize(it, DIMS).unwrap()));
        assert_recall(&partition, &queries, &format!("offset {offset}, length {length}"));
    }
}

/// With no filter the best rows are strays here, so such searches say nothing of how far others must go.
#[test]
fn recall_holds_under_a_filter_that_passes_only_shorter_vectors() {
    const ROWS: usize = 100_000;
    let random = &mut StdRng::seed_from_u64(7);
    let topics = Topics::new(random, DIMS, 300);
    let mut vectors = topics.vectors(random, ROWS, 1.0);
    let lengths = Vec::from_iter(noise(random, ROWS, (ROWS as f32).sqrt()).into_iter().map(f32::exp));
    for (vector, length) in vectors.chunks_mut(DIMS).zip(&lengths) {
        let factor = length / vector.iter().map(|value| value * value).sum::<f32>().sqrt();
        vector.iter_mut().for_each(|value| *value *= factor);
    }
    let mut partition = Partition::new(DIMS);
    partition.partitions = 1;
    partition.add(&vectors, true);
    partition.settle(&mut Trainer::new(DIMS, 1), 0);
    partition.merge(&[1.0]);
    let queries = topics.queries(random, 60);
    for passed in [0.0..0.6, 0.0..1.0, 0.8..1.3, 0.0..3.6] {
        let eligible: FixedBitSet = (0..ROWS).filter(|&row| passed.contains(&lengths[row])).collect();
        let search = |query| Search { eligible: Some(&eligible), ..Search::new(query) };
        let recall = recall(&partition, &Vec::from_iter(queries.iter().map(search)));
        assert!(recall >= 0.95, "lengths of {passed:?}: {recall}");
    }
}
