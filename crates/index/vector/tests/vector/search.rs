//! A dense answer follows from the query and the commit, and is never short.

use fixedbitset::FixedBitSet;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_core::{DocKey, SlotRange};
use tidemark_segment::SectionWriter;
use tidemark_vector::{
    Assignment, Codebooks, Corpus, Directive, Effect, Generation, Reach, Sample, Trainer, Vectors, train,
};

use crate::{
    Topics, noise,
    partition::{Partition, Search, recall},
};

const DIMS: usize = 20;
const DOCUMENTS: usize = 12_000;

fn install(partition: &Partition, generation: u32, cells: usize) -> Directive {
    let mut sample = Sample::new(DIMS);
    partition.sample(2000, &mut sample);
    train(Generation(generation), &sample, cells, 1, &|| false).unwrap()
}

fn move_to(generation: u32, below: u16) -> Directive {
    Directive::Move { generation: Generation(generation), below }
}

fn tolerate(generation: u32, tolerance: f32) -> Directive {
    Directive::Tolerate { generation: Generation(generation), tolerance }
}

#[test]
fn layout_hints_depth_and_strategy_change_nothing() {
    let random = &mut StdRng::seed_from_u64(1);
    let topics = Topics::new(random, DIMS, 60);
    let mut vectors = topics.vectors(random, DOCUMENTS - 500, 0.8);
    // Equal scores must not disturb it either.
    vectors.extend_from_within(..500 * DIMS);

    // One replica has every dead row and many small segments. The other merges at each step.
    let (mut scattered, mut merged) = (Partition::new(DIMS), Partition::new(DIMS));
    let mut batches = vectors.chunks(DOCUMENTS / 6 * DIMS);
    let mut approximate = 0;
    for step in 0..6 {
        let batch = batches.next().unwrap();
        batch.chunks(150 * DIMS).for_each(|batch| scattered.add(batch, false));
        merged.add(batch, true);
        let directive = match step {
            0 => install(&merged, 1, 64),
            1 => move_to(1, 100),
            2 => move_to(1, 256),
            3 => install(&merged, 2, 600),
            4 => move_to(2, 30),
            _ => move_to(2, 256),
        };
        for replica in [&mut scattered, &mut merged] {
            assert!(!matches!(replica.apply(&directive), Effect::Ignored));
            // These few cells would otherwise all be scanned.
            replica.apply(&tolerate(1 + step / 3, 0.9));
        }
        merged.merge(&[1.0]);

        let zero = Vectors::quantize(&[0.0; DIMS], DIMS).unwrap();
        for query in topics.queries(random, 40).iter().chain([&zero]) {
            let share = [1.0, 0.5, 0.1, 0.02, 0.001][random.random_range(0..5)];
            let set: FixedBitSet =
                (0..merged.documents() as usize).filter(|_| random.random_bool(share)).collect();
            let (candidates, partitions) =
                [(100, 1), (100, 8), (100, 128), (3, 2)][random.random_range(0..4)];
            let search =
                Search { candidates, partitions, depth: 400, eligible: Some(&set), ..Search::new(query) };
            let expected = merged.search(search);
            assert!(expected.len() >= set.count_ones(..).min(candidates as usize));
            approximate += usize::from(expected != merged.search(Search { exact: true, ..search }));

            let hints = merged.hints(query);
            for (depth, listing_cost) in [
                (400, None),
                (1, None),
                (30, Some(0)),
                (400, Some(1)),
                (5, Some(set.count_ones(..))),
                (60, Some(600)),
            ] {
                for (replica, probes) in [(&scattered, &hints[..]), (&scattered, &[]), (&merged, &hints[..])]
                {
                    let found = replica.search(Search { depth, listing_cost, probes, ..search });
                    assert_eq!(found, expected[..depth.min(expected.len())], "step {step}, share {share}");
                }
            }
        }
    }
    assert!(approximate > 50, "only {approximate} searches left any cell out");
}

#[test]
fn eligible_rows_are_found_however_far_from_the_query() {
    let random = &mut StdRng::seed_from_u64(2);
    let topic = Topics::new(random, DIMS, 1);
    let near = topic.vectors(random, 30, 0.1);
    let mut partition = Partition::new(DIMS);
    partition.add(&near, true);
    partition.add(&topic.vectors(random, 70, 0.1).iter().map(|value| -value).collect::<Vec<_>>(), true);
    partition.add(&Topics::new(random, DIMS, 50).vectors(random, 5000, 0.3), true);
    partition.apply(&install(&partition, 1, 128));
    partition.apply(&move_to(1, 256));

    let (query, eligible) = (Vectors::quantize(&near[..DIMS], DIMS).unwrap(), (0..100).collect());
    for listing_cost in [None, Some(100)] {
        let search = Search { partitions: 8, eligible: Some(&eligible), listing_cost, ..Search::new(&query) };
        assert_eq!(partition.search(search).len(), 100);
    }
}

/// Hashed keys all but never fall so, but a writer could choose its ids.
#[test]
fn recall_holds_when_one_jury_has_all_the_best_rows() {
    let random = &mut StdRng::seed_from_u64(8);
    let topics = Topics::new(random, DIMS, 60);
    let mut partition = Partition::new(DIMS);
    partition.add(&topics.vectors(random, DOCUMENTS, 0.8), true);
    partition.apply(&install(&partition, 1, 256));
    partition.apply(&tolerate(1, 0.17));
    partition.apply(&move_to(1, 256));

    let queries = topics.queries(random, 40);
    for (half, others) in [(0, 0), (1, 0), (0, 200), (1, 200)] {
        let is_eligible = |&document: &usize| {
            document < others || SlotRange::of_partition(half, 2).contains(DocKey::of(&document.to_string()))
        };
        let eligible: FixedBitSet = (0..DOCUMENTS).filter(is_eligible).collect();
        let searches = queries.iter().map(|query| Search { eligible: Some(&eligible), ..Search::new(query) });
        let recall = recall(&partition, &Vec::from_iter(searches));
        assert!(recall >= 0.95, "{recall} in half {half} with {others} others");
    }
}

#[test]
fn directives_that_do_not_fit_are_ignored() {
    let random = &mut StdRng::seed_from_u64(3);
    let mut partition = Partition::new(DIMS);
    partition.add(&noise(random, 200 * DIMS, 1.0), true);
    let (first, second) = (install(&partition, 1, 16), install(&partition, 2, 16));
    let settle = |generation| Directive::Settle { generation, shares: 0..256, least_fit: 0.0 };
    let add = |generation, cells| Directive::AddCells {
        generation,
        centroids: vec![1; 32 * cells].into(),
        lengths: vec![1.0; cells],
    };
    let [once, twice] = [1 << 20 | 1, 2 << 20 | 1];
    let tune = |generation| Directive::Tune { generation: Generation(generation), reach: Reach::default() };

    let (mut assignment, mut codebooks) = (Assignment::default(), Codebooks::new());
    assert!(matches!(assignment.apply(&first.encode(), &codebooks, DIMS + 1), Effect::Ignored));
    assert!(matches!(assignment.apply(&first.encode().slice(..99), &codebooks, DIMS), Effect::Ignored));
    for (directive, fits, generations) in [
        (&move_to(0, 256), false, &[0][..]),
        (&second, false, &[0]),
        (&first, true, &[0, 1]),
        (&first, false, &[0, 1]),
        (&second, false, &[0, 1]),
        (&move_to(1, 90), true, &[0, 1]),
        (&move_to(1, 90), false, &[0, 1]),
        (&move_to(2, 256), false, &[0, 1]),
        (&tune(0), false, &[0, 1]),
        (&move_to(1, 256), true, &[1]),
        (&move_to(1, 256), false, &[1]),
        (&tune(1), false, &[1]),
        (&settle(Generation(2)), false, &[1]),
        (&tolerate(1, 0.01), true, &[once]),
        (&tolerate(1, 0.01), false, &[once]),
        (&add(Generation(1), 16), false, &[once]),
        (&add(Generation(once), 15), false, &[once]),
        (&add(Generation(once), 16), true, &[twice]),
        (&add(Generation(once), 16), false, &[twice]),
        (&settle(Generation(1)), true, &[twice]),
        (&second, true, &[twice, 2]),
        (&add(Generation(twice), 16), false, &[twice, 2]),
        (&add(Generation(2), 16), true, &[twice, 1 << 20 | 2]),
        (&move_to(2, 256), true, &[1 << 20 | 2]),
    ] {
        let effect = assignment.apply(&directive.encode(), &codebooks, DIMS);
        assert_eq!(!matches!(effect, Effect::Ignored), fits, "{directive}");
        if let Effect::Installed(codebook) = effect {
            codebooks.insert(codebook.generation(), codebook);
        }
        assert_eq!(
            assignment.generations().iter().map(|generation| generation.0).collect::<Vec<_>>(),
            generations
        );
    }
}

#[test]
fn a_newer_programs_directives_are_refused_and_not_ignored() {
    let codebooks = Codebooks::new();
    let mut newer_directive = move_to(1, 256).encode().to_vec();
    newer_directive[0] = 99;

    let mut newer_codebook = Vec::new();
    let mut out = SectionWriter::new(&mut newer_codebook);
    out.section("c.header", &[9, 1, DIMS as u32, 0].map(u32::to_le_bytes).concat()).unwrap();
    out.finish().unwrap();
    let install = Directive::Install { codebook: newer_codebook.into(), reach: Reach::default() };

    assert!(matches!(
        Assignment::default().apply(&newer_directive.into(), &codebooks, DIMS),
        Effect::Unreadable(100)
    ));
    assert!(matches!(
        Assignment::default().apply(&install.encode(), &codebooks, DIMS),
        Effect::Unreadable(9)
    ));
}

/// Checks that seals only remove hits and leave the list full. Returns how many of 240 first answers were inexact, and
/// the mean recall after the seals of each of four kinds of search.
fn seal_ever_more(tolerance: f32) -> (usize, [f64; 4]) {
    let random = &mut StdRng::seed_from_u64(4);
    let topics = Topics::new(random, DIMS, 60);
    let mut partition = Partition::new(DIMS);
    partition.add(&topics.vectors(random, DOCUMENTS, 0.8), true);
    partition.apply(&install(&partition, 1, 256));
    partition.apply(&tolerate(1, tolerance));
    partition.apply(&move_to(1, 256));

    let (mut inexact, mut recalls) = (0, [0.0; 4]);
    for (number, query) in topics.queries(random, 240).iter().enumerate() {
        let (candidates, partitions, depth) =
            [(100, 1, 100), (10, 1, 10), (100, 2, 70), (100, 16, 17)][number % 4];
        let hints = partition.hints(query);
        let search = Search { candidates, partitions, depth, probes: &hints, ..Search::new(query) };
        let truth = partition.search(Search { exact: true, depth: 1000, ..search });
        let (mut sealed, mut hits) = (FixedBitSet::with_capacity(DOCUMENTS), partition.search(search));
        inexact += usize::from(hits != truth[..depth]);
        // Near misses, then more and more of the best, and in the end all of the best thousand.
        for (ranks, share) in [(depth..depth + 30, 1.0), (0..200, 0.1), (0..400, 0.6), (0..1000, 1.0)] {
            sealed
                .extend(truth[ranks].iter().map(|hit| hit.1 as usize).filter(|_| random.random_bool(share)));
            hits.retain(|hit| !sealed.contains(hit.1 as usize));
            let search = Search { sealed: Some(&sealed), ..search };
            let later = partition.search(search);
            assert!(later.len() == depth && later.starts_with(&hits), "query {number}, share {share}");
            assert_eq!(partition.search(Search { depth: 5, ..search }), later[..5]);
            hits = later;
        }
        recalls[number % 4] += recall(&partition, &[Search { sealed: Some(&sealed), ..search }]) / 60.0;

        // Only the neighbours that were missed, and a few far rows, are left.
        let first = partition.search(search);
        sealed.insert_range(5..);
        truth[..depth]
            .iter()
            .filter(|hit| !first.contains(hit))
            .for_each(|hit| sealed.remove(hit.1 as usize));
        let left = partition.search(Search { sealed: Some(&sealed), ..search });
        assert_eq!(left.len(), sealed.count_zeroes(..).min(depth));
    }
    (inexact, recalls)
}

#[test]
fn later_seals_only_remove_hits_and_the_list_stays_full_and_good() {
    let (inexact, recalls) = seal_ever_more(0.4);
    assert!(inexact > 30, "{inexact} were inexact");
    assert!(recalls.iter().all(|&recall| recall >= 0.95), "recall after sealing is {recalls:?}");
}

#[test]
fn later_seals_only_remove_hits_from_a_search_that_stops_far_too_soon() {
    let (inexact, _) = seal_ever_more(0.9);
    assert!(inexact > 30, "{inexact} were inexact");
}

#[test]
fn recall_holds_however_many_of_the_best_are_sealed_later() {
    let random = &mut StdRng::seed_from_u64(5);
    let topics = Topics::new(random, DIMS, 60);
    let mut partition = Partition::new(DIMS);
    partition.add(&topics.vectors(random, DOCUMENTS, 0.8), true);
    partition.apply(&install(&partition, 1, 256));
    partition.apply(&tolerate(1, 0.17));
    partition.apply(&move_to(1, 256));

    let queries = topics.queries(random, 60);
    // These leave the last rows of a band, or of the search that serves it.
    for best in [18, 130, 340, 790, 1600] {
        let recall_of = |query| {
            let hints = partition.hints(query);
            let search = Search { probes: &hints, ..Search::new(query) };
            let truth = partition.search(Search { exact: true, depth: best + 1, ..search });
            let mut sealed = FixedBitSet::with_capacity(DOCUMENTS);
            sealed.extend(truth[..best].iter().map(|hit| hit.1 as usize));
            recall(&partition, &[Search { sealed: Some(&sealed), ..search }])
        };
        let mean = queries.iter().map(recall_of).sum::<f64>() / queries.len() as f64;
        assert!(mean >= 0.95, "recall is {mean} with the best {best} sealed");
    }
}

/// Mean recall at the tolerance that an audit fits, with so many of a partition's best rows sealed after the pinned commits.
/// A topic has few rows, so a search finds its best at once, and the next only far off.
fn recall_after_later_seals<const N: usize>(
    (partitions, rows, topics): (u16, usize, usize),

    sealed_rows: [usize; N],
) -> [f64; N] {
    let random = &mut StdRng::seed_from_u64(7);
    let (topics, mut partition) = (Topics::new(random, 64, topics), Partition::new(64));
    partition.partitions = partitions;
    partition.add(&topics.vectors(random, rows, 0.8), true);
    partition.settle(&mut Trainer::new(64, 1), 0);

    partition.merge(&[1.0]);
    let queries = topics.queries(random, 50);
    sealed_rows.map(|best| {
        let recall_of = |query| {
            let search = Search { partitions, ..Search::new(query) };
            let truth = partition.search(Search { exact: true, depth: best, ..search });
            let sealed: FixedBitSet = truth.iter().map(|hit| hit.1 as usize).collect();
            recall(&partition, &[Search { sealed: Some(&sealed), ..search }])
        };
        queries.iter().map(recall_of).sum::<f64>() / queries.len() as f64
    })
}

/// What the first search missed stays missed, and it misses most among the last rows of its band.
#[test]
fn later_seals_leave_a_good_list_at_the_tolerance_that_an_audit_fits() {
    for (shape, sealed) in [
        ((1, 30_000, 350), [50, 75, 150]),
        ((2, 30_000, 1200), [30, 50, 1000]),
        ((2, 60_000, 4096), [30, 150, 1000]),
        ((4, 30_000, 2000), [20, 30, 50]),
        ((8, 30_000, 2000), [20, 25, 30]),
        ((8, 60_000, 4096), [20, 25, 30]),
        ((32, 30_000, 2000), [15, 20, 25]),
    ] {
        let recalls = recall_after_later_seals(shape, sealed);
        assert!(recalls.iter().all(|&recall| recall >= 0.95), "{shape:?}: {recalls:?}");
    }
}

/// After a forced recovery, two partitions may have different codebooks under one number.
#[test]
fn a_hint_from_another_codebook_of_the_same_generation_changes_nothing() {
    let random = &mut StdRng::seed_from_u64(6);
    let topics = Topics::new(random, DIMS, 60);
    let [own, other] = [(); 2].map(|()| {
        let mut partition = Partition::new(DIMS);
        partition.add(&topics.vectors(random, DOCUMENTS, 0.8), true);
        partition.apply(&install(&partition, 1, 256));
        partition.apply(&tolerate(1, 0.17));
        partition.apply(&move_to(1, 256));
        partition
    });
    for query in &topics.queries(random, 20) {
        let hinted = own.search(Search { probes: &other.hints(query), ..Search::new(query) });
        assert_eq!(hinted, own.search(Search::new(query)));
    }
}
