//! The trainer keeps recall at its promise as an index grows and drifts.

use std::{cell::Cell, time::Duration};

use fixedbitset::FixedBitSet;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_vector::{Corpus, Crew, Directive, Effect, Generation, Sample, Trainer, Vectors, train};

use crate::{
    Topics, noise,
    partition::{Partition, Search, recall},
};

const DIMS: usize = 32;

fn trainer() -> Trainer {
    Trainer::new(DIMS, 5)
}

fn trained(vectors: &[f32]) -> (Partition, Trainer) {
    let (mut partition, mut trainer) = (Partition::new(DIMS), trainer());
    partition.add(vectors, true);
    partition.settle(&mut trainer, 0);
    assert_eq!(trainings(&partition), 1);
    partition.merge(&[1.0]);
    (partition, trainer)
}

fn trainings(partition: &Partition) -> u32 {
    partition.assignment().0.newest().trained().0
}

fn recall_of(
    partition: &Partition,
    queries: &[Vectors],
    partitions: u16,
    eligible: Option<&FixedBitSet>,
) -> f64 {
    let searches: Vec<_> =
        queries.iter().map(|query| Search { partitions, eligible, ..Search::new(query) }).collect();
    recall(partition, &searches)
}

#[test]
fn recall_holds_on_every_shape_with_any_share_eligible() {
    let random = &mut StdRng::seed_from_u64(1);
    let topics = Topics::new(random, DIMS, 100);
    let clustered = topics.vectors(random, 20_000, 0.7);
    let lengths = clustered.chunks(DIMS).flat_map(|vector| {
        let factor = random.random_range(-1.0..1.0_f32).exp() * 1e6;
        vector.iter().map(move |value| value * factor)
    });
    let shapes = [
        ("varied lengths", lengths.collect()),
        ("uniform", noise(random, 20_000 * DIMS, 100.0)),
        ("common offset", clustered.iter().map(|value| value + 0.4).collect()),
        (
            "near-duplicates",
            [&clustered, &Topics(topics.0[..2].to_vec()).vectors(random, 5000, 0.02)[..]].concat(),
        ),
        ("clustered", clustered),
    ];
    let queries = [topics.queries(random, 100), Topics::new(random, DIMS, 100).queries(random, 100)];
    for (shape, vectors) in shapes {
        let partition = trained(&vectors).0;
        for (share, partitions) in [(1.0, 8), (1.0, 1), (0.1, 8), (0.01, 1)] {
            let eligible: FixedBitSet =
                (0..vectors.len() / DIMS).filter(|_| random.random_bool(share)).collect();
            for queries in &queries {
                let recall = recall_of(&partition, queries, partitions, Some(&eligible));
                assert!(recall >= 0.95, "{shape}, {share} eligible, {partitions} partitions: {recall}");
            }
        }
    }
}

#[test]
fn recall_holds_when_a_querys_best_thousand_are_sealed() {
    let random = &mut StdRng::seed_from_u64(2);
    let topics = Topics::new(random, DIMS, 100);
    let partition = trained(&topics.vectors(random, 20_000, 0.7)).0;
    let recalls = topics.queries(random, 50).into_iter().map(|query| {
        let mut eligible: FixedBitSet = (0..20_000).collect();
        let best = partition.search(Search { exact: true, depth: 1000, ..Search::new(&query) });
        best.iter().for_each(|&(_, document)| eligible.remove(document as usize));
        recall_of(&partition, &[query], 1, Some(&eligible))
    });
    let mean = recalls.sum::<f64>() / 50.0;
    assert!(mean >= 0.95, "{mean}");
}

#[test]
fn after_a_drift_recall_never_falls_and_once_most_rows_fit_badly_a_new_codebook_is_trained() {
    let random = &mut StdRng::seed_from_u64(3);
    let (old, new) = (Topics::new(random, DIMS, 60), Topics::new(random, DIMS, 30));
    let (mut partition, mut trainer) = trained(&old.vectors(random, 20_000, 0.6));
    partition.add(&new.vectors(random, 4000, 0.6), true);
    let queries = new.queries(random, 100);
    for second in [10, 30, 100, 1000, 100_000] {
        assert!(recall_of(&partition, &queries, 1, None) >= 0.95, "at {second} s");
        partition.settle(&mut trainer, second);
    }
    assert_eq!(trainings(&partition), 2);
}

#[test]
fn drifted_rows_are_found_even_where_they_are_few_of_a_querys_neighbours() {
    let random = &mut StdRng::seed_from_u64(13);
    let (old, new) = (Topics::new(random, DIMS, 400), Topics::new(random, DIMS, 400));
    let (mut partition, mut trainer) = trained(&old.vectors(random, 30_000, 0.6));
    partition.add(&new.vectors(random, 2500, 0.6), true);
    let queries = old.queries(random, 500);
    let recall_of_drifted = |partition: &Partition| {
        let (mut found, mut wanted) = (0, 0);
        for search in queries.iter().map(Search::new) {
            let (hits, truth) =
                (partition.search(search), partition.search(Search { exact: true, ..search }));
            for hit in truth.iter().filter(|&&(_, document)| document >= 30_000) {
                found += u32::from(hits.contains(hit));
                wanted += 1;
            }
        }
        f64::from(found) / f64::from(wanted)
    };
    assert!(recall_of_drifted(&partition) >= 0.95);
    for second in [10, 30] {
        partition.settle(&mut trainer, second);
        let recall = recall_of_drifted(&partition);
        assert!(recall >= 0.95, "{recall} at {second} s");
    }
}

#[test]
fn a_load_is_not_trained_at_every_size_and_is_caught_up_with_at_its_end() {
    let random = &mut StdRng::seed_from_u64(4);
    let topics = Topics::new(random, DIMS, 100);
    let (mut partition, mut trainer) = (Partition::new(DIMS), trainer());
    let mut generations = Vec::new();
    for step in 0..8 {
        partition.add(&topics.vectors(random, if step < 6 { 6000 } else { 0 }, 0.7), true);
        partition.settle(&mut trainer, step * 5);
        generations.push(trainings(&partition));
    }
    assert_eq!(generations, [0, 0, 1, 1, 1, 1, 2, 2]);
}

#[test]
fn a_fast_load_gets_no_codebook_until_it_ends_or_needs_the_largest() {
    let random = &mut StdRng::seed_from_u64(9);
    let (mut partition, mut trainer) = (Partition::new(DIMS), trainer());
    let generations = [(0, 0), (1, 30_000), (2, 30_000), (3, 0)].map(|(second, added)| {
        partition.add(&noise(random, added * DIMS, 1.0), true);
        partition.settle(&mut trainer, second);
        trainings(&partition)
    });
    assert_eq!(generations, [0, 0, 0, 1]);
}

#[test]
fn a_move_takes_longer_steps_while_a_load_goes_on() {
    let random = &mut StdRng::seed_from_u64(7);
    let (mut partition, mut trainer) = (Partition::new(DIMS), trainer());
    let mut step_after = |added: usize| {
        partition.add(&noise(random, added * DIMS, 1.0), true);
        partition.apply(&trainer.step(&partition, Duration::ZERO, &|| false).unwrap());
        partition.assignment().0.moved()
    };
    let [installed, calm, loading] = [80_000, 0, 40_000].map(&mut step_after);
    assert_eq!((installed, calm), (Some(0), Some(104)));
    assert_eq!(loading, None, "a usual step would not have ended the move");
}

#[test]
fn rows_that_are_put_during_a_move_do_not_move() {
    let random = &mut StdRng::seed_from_u64(14);
    let mut partition = Partition::new(DIMS);
    partition.add(&noise(random, 17_000 * DIMS, 1.0), true);
    let mut sample = Sample::new(DIMS);
    partition.sample(4000, &mut sample);
    partition.apply(&train(Generation(1), &sample, 64, 1, &|| false).unwrap());
    // The length is that of all the rows together. This makes each as long as an earlier one.
    partition.add(&noise(random, 10_000 * DIMS, f32::sqrt(10.0 / 17.0)), true);
    let strays = partition.strays(0, &mut Sample::new(DIMS));
    let Effect::Moved(step) = partition.apply(&Directive::Move { generation: Generation(1), below: 1 })
    else {
        panic!("the move was ignored")
    };
    let mut movable = 0;
    partition.visit(&mut |segment, rows| {
        movable += rows.iter().filter(|row| step.rows(segment).contains(row)).count();
        true
    });
    assert!(
        strays < 1000 && (16_800..=17_000 + strays).contains(&movable),
        "{movable} rows, {strays} strays"
    );
}

#[test]
fn a_large_index_with_no_cells_gets_the_same_ones_on_any_threads_and_moves_in_long_steps() {
    const WIDE: usize = 1024;
    let mut partition = Partition::new(WIDE);
    partition.add(&noise(&mut StdRng::seed_from_u64(15), 25_000 * WIDE, 1.0), true);
    let mut trainers = [0, 2].map(|helpers| Trainer::new(WIDE, 1).with_crew(Crew { helpers, ..Crew::ALONE }));
    let [alone, shared] =
        trainers.each_mut().map(|trainer| trainer.step(&partition, Duration::ZERO, &|| false).unwrap());
    assert!(alone == shared);
    partition.apply(&shared);
    let step = trainers[1].step(&partition, Duration::ZERO, &|| false);
    assert!(matches!(step, Some(Directive::Move { below: 80.., .. })), "a usual step is 10 shares");
}

#[test]
fn training_replays_from_its_seed_and_stops_when_asked() {
    let mut partition = Partition::new(DIMS);
    partition.add(&noise(&mut StdRng::seed_from_u64(5), 17_000 * DIMS, 1.0), true);
    let step = |allowed_checks: u32| {
        let checks = Cell::new(0);
        let directive = trainer()
            .step(&partition, Duration::ZERO, &|| checks.replace(checks.get() + 1) >= allowed_checks);
        (directive, checks.get())
    };
    let (directive, checks) = step(u32::MAX);
    assert!(directive.is_some() && checks > 20);
    assert!(step(u32::MAX).0 == directive);
    assert!(step(3) == (None, 4) && step(checks - 1) == (None, checks));
}

#[test]
fn identical_and_zero_vectors_can_be_trained_on() {
    for value in [0.0, 1.0] {
        let partition = trained(&vec![value; 17_000 * DIMS]).0;
        let query = Vectors::quantize(&noise(&mut StdRng::seed_from_u64(6), DIMS, 1.0), DIMS).unwrap();
        assert_eq!(recall_of(&partition, &[query], 1, None), 1.0);
    }
}

#[test]
fn a_codebook_of_an_earlier_version_is_replaced() {
    for version in [1, 2, 3] {
        let mut partition = Partition::new(DIMS);
        partition.add(&noise(&mut StdRng::seed_from_u64(8), 17_000 * DIMS, 1.0), true);
        partition.apply(&crate::released::install(DIMS, version, 1));
        partition.settle(&mut trainer(), 0);
        let (assignment, codebooks) = partition.assignment();
        assert_eq!((trainings(&partition), assignment.moved()), (2, None));
        assert!(codebooks[&assignment.newest()].is_current());
    }
}

#[test]
fn sketches_hide_hardly_any_neighbour_on_awkward_shapes() {
    const WIDE: usize = 150;
    let random = &mut StdRng::seed_from_u64(10);
    let topics = Topics::new(random, WIDE, 40);
    type Change = fn(usize, f32) -> f32;
    let shapes: [(&str, Change); 5] = [
        ("sparse", |_, value| if value > 0.2 { value } else { 0.0 }),
        ("a few dominant dimensions", |dim, value| if dim % 64 == 3 { 8.0 * value } else { value }),
        ("common offset", |_, value| value + 0.3),
        ("huge", |_, value| value * 1e17),
        ("tiny", |_, value| value * 1e-17),
    ];
    for (shape, change) in shapes {
        let mut vectors = topics.vectors(random, 17_040, 1.5);
        vectors.iter_mut().enumerate().for_each(|(place, value)| *value = change(place % WIDE, *value));
        let (queries, documents) = vectors.split_at(40 * WIDE);
        let queries: Vec<_> =
            queries.chunks(WIDE).map(|query| Vectors::quantize(query, WIDE).unwrap()).collect();
        let mut partition = Partition::new(WIDE);
        partition.add(documents, true);
        let mut sample = Sample::new(WIDE);
        partition.sample(4000, &mut sample);
        partition.apply(&train(Generation(1), &sample, 64, 1, &|| false).unwrap());
        // Every cell is probed, so whatever is missed, a sketch hid.
        partition.apply(&Directive::Tolerate { generation: Generation(1), tolerance: 0.0 });
        partition.apply(&Directive::Move { generation: Generation(1), below: 256 });
        for partitions in [1, 12] {
            let recall = recall_of(&partition, &queries, partitions, None);
            assert!(recall >= 0.995, "{shape}, {partitions} partitions: {recall}");
        }
    }
}

#[test]
fn a_tolerance_fitted_to_the_indexs_size_holds_for_few_candidates_and_as_it_grows() {
    let random = &mut StdRng::seed_from_u64(11);
    let topics = Topics::new(random, DIMS, 100);
    let queries = [topics.queries(random, 200), Topics::new(random, DIMS, 200).queries(random, 200)];
    let (mut partition, mut trainer) = (Partition::new(DIMS), trainer());
    partition.partitions = 1;
    // The steps are too close for audits that go by the clock.
    for (second, added) in [(0, 20_000), (20, 8000), (40, 12_000), (60, 16_000)] {
        partition.add(&topics.vectors(random, added, 0.7), true);
        partition.settle(&mut trainer, second);
        for (queries, candidates) in queries.iter().flat_map(|queries| [(queries, 100), (queries, 10)]) {
            let search = |query| Search { candidates, depth: candidates as usize, ..Search::new(query) };
            let recall = recall(&partition, &queries.iter().map(search).collect::<Vec<_>>());
            assert!(recall >= 0.95, "{candidates} candidates at {second} s: {recall}");
        }
    }
}

#[test]
fn an_index_that_is_left_alone_gets_no_directives() {
    let random = &mut StdRng::seed_from_u64(12);
    let topics = Topics::new(random, DIMS, 100);
    let (mut partition, mut trainer) = (Partition::new(DIMS), trainer());
    partition.partitions = 1;
    partition.add(&topics.vectors(random, 16_000, 0.7), true);
    assert!(partition.settle(&mut trainer, 0).is_empty());
    partition.add(&topics.vectors(random, 4000, 0.7), true);
    assert!(matches!(partition.settle(&mut trainer, 1)[..], [Directive::Install { .. }, ..]));
    assert!(partition.settle(&mut trainer, 500).is_empty());
    assert!(recall_of(&partition, &topics.queries(random, 100), 1, None) >= 0.95);
}

#[test]
fn recall_holds_for_sparse_vectors_under_a_filter_before_the_first_audit() {
    const WIDE: usize = 128;
    let random = &mut StdRng::seed_from_u64(16);
    let mut vectors = noise(random, 100_040 * WIDE, 1.0);
    vectors.iter_mut().filter(|_| random.random_bool(0.9)).for_each(|value| *value = 0.0);
    let (queries, documents) = vectors.split_at(40 * WIDE);
    let queries = Vec::from_iter(queries.chunks(WIDE).map(|query| Vectors::quantize(query, WIDE).unwrap()));
    let (mut partition, mut trainer) = (Partition::new(WIDE), Trainer::new(WIDE, 1));
    partition.partitions = 4;
    partition.add(documents, true);
    partition.apply(&trainer.step(&partition, Duration::ZERO, &|| false).unwrap());
    partition.apply(&Directive::Move { generation: Generation(1), below: 256 });
    partition.settle_strays();
    let eligible: FixedBitSet = (0..100_000).step_by(50).collect();
    let unaudited = recall_of(&partition, &queries, 4, Some(&eligible));
    partition.settle(&mut trainer, 0);
    let audited = recall_of(&partition, &queries, 4, Some(&eligible));
    assert!(unaudited.min(audited) >= 0.95, "{unaudited}, then {audited}");
}

#[test]
fn an_audit_raises_no_tolerance_before_a_moves_strays_have_settled_and_is_repeated_at_once_when_they_have() {
    let random = &mut StdRng::seed_from_u64(17);
    let (mut partition, mut trainer) = (Partition::new(DIMS), trainer());
    partition.add(&Topics::new(random, DIMS, 100).vectors(random, 20_000, 0.7), true);
    partition.apply(&trainer.step(&partition, Duration::ZERO, &|| false).unwrap());
    partition.apply(&Directive::Move { generation: Generation(1), below: 256 });
    assert!(partition.strays(0, &mut Sample::new(DIMS)) > 19_000, "a small index doubts every row");
    assert!(trainer.step(&partition, Duration::ZERO, &|| false).is_none());
    partition.settle_strays();
    let next = trainer.step(&partition, Duration::from_secs(3), &|| false);
    assert!(matches!(next, Some(Directive::Tolerate { tolerance: 0.01.., .. })));
}
