//! A load at full speed does not outrun the trainer.

use std::{cell::Cell, iter, time::Duration};

use fixedbitset::FixedBitSet;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_core::SlotRange;
use tidemark_vector::{
    Assignment, Codebooks, Corpus, DenseSegment, Directive, Effect, Generation, Policy, Sample, Settler,
    Trainer, Vectors, filing_backlog, train,
};

use crate::{
    Topics, noise,
    partition::{Partition, Search, recall},
};

/// At this width, few rows make an index that is dear to scan.
const DIMS: usize = 512;
const ROWS: usize = 33_000;

fn loaded(vectors: &[f32]) -> (Partition, Trainer) {
    let mut partition = Partition::new(DIMS);
    partition.add(vectors, true);
    (partition, Trainer::new(DIMS, 1))
}

fn decide(trainer: &mut Trainer, corpus: &dyn Corpus) -> Option<Directive> {
    trainer.decide(corpus, Duration::ZERO, &|| false)
}

/// Takes a directive and all its follow-ups before it applies any.
fn apply_in_one_go(partition: &mut Partition, trainer: &mut Trainer) {
    let first = decide(trainer, partition);
    for directive in Vec::from_iter(iter::successors(first, |_| trainer.follow_up())) {
        partition.apply(&directive);
    }
}

#[test]
fn a_first_codebook_saves_scanning_and_keeps_recall_while_the_load_goes_on_with_no_audit() {
    let random = &mut StdRng::seed_from_u64(1);
    let count = 2 * ROWS + 30;
    let clustered = Topics::new(random, DIMS, 300).vectors(random, count, 1.5);
    let mut sparse = noise(random, count * DIMS, 1.0);
    sparse.iter_mut().filter(|_| random.random_bool(0.97)).for_each(|value| *value = 0.0);
    for (shape, vectors, must_save) in [("clustered", clustered, true), ("sparse", sparse, false)] {
        let (queries, documents) = vectors.split_at(30 * DIMS);
        let (early, late) = documents.split_at(ROWS * DIMS);
        let (mut partition, mut trainer) = loaded(early);
        apply_in_one_go(&mut partition, &mut trainer);

        partition.add(late, true);
        partition.apply(&Directive::Settle { generation: Generation(1), shares: 0..256, least_fit: -1.0 });
        let queries =
            Vec::from_iter(queries.chunks(DIMS).map(|query| Vectors::quantize(query, DIMS).unwrap()));
        for one_in in [1, 50] {
            let eligible: FixedBitSet = (0..2 * ROWS).step_by(one_in).collect();
            let search = |query| Search { partitions: 8, eligible: Some(&eligible), ..Search::new(query) };
            let recall = recall(&partition, &Vec::from_iter(queries.iter().map(search)));
            assert!(recall >= 0.95, "{shape}, one row in {one_in}: {recall}");
        }
        // This directive is ignored by a codebook that already has every cell scanned.
        let effect = partition.apply(&Directive::Tolerate { generation: Generation(1), tolerance: 0.0 });
        assert!(!must_save || matches!(effect, Effect::Installed(_)), "{shape}");
    }
}

#[test]
fn an_outgrown_codebook_is_a_backlog_until_its_successor_is_filled_and_audited() {
    let (mut partition, mut trainer) = loaded(&noise(&mut StdRng::seed_from_u64(2), ROWS * DIMS, 1.0));
    let (generation, mut sample) = (Generation(1), Sample::new(DIMS));
    partition.sample(2000, &mut sample);
    partition.apply(&train(generation, &sample, 64, 1, &|| false).unwrap());
    partition.apply(&Directive::Move { generation, below: Assignment::SHARES });
    // The settler adds many cells during a load, and they do not make up for the lack of trained ones.
    let (centroids, lengths) = (vec![1; 1024 * DIMS].into(), vec![1.0; 1024]);
    partition.apply(&Directive::AddCells { generation, centroids, lengths });
    assert!(trainer.backlog(&partition) > 2.0 && filing_backlog(&partition, DIMS) > 2.0);

    apply_in_one_go(&mut partition, &mut trainer);
    assert_eq!(partition.assignment().0.generations(), [Generation(2)]);
    assert!(trainer.backlog(&partition) > 1.0 && filing_backlog(&partition, DIMS) <= 1.0);
    partition.settle(&mut trainer, 0);
    assert!(trainer.backlog(&partition) <= 1.0);
}

#[test]
fn a_load_that_waits_to_be_applied_gets_no_small_codebook_however_slow_it_seems() {
    let (random, mut partition, mut trainer) =
        (&mut StdRng::seed_from_u64(4), Partition::new(8), Trainer::new(8, 1));
    partition.is_behind = true;
    let trains = [(0, 10_000), (1, 4000), (2, 4000), (3, 0), (20, 0)].map(|(second, added)| {
        partition.add(&noise(random, added * 8, 1.0), true);
        trainer.decide(&partition, Duration::from_secs(second), &|| false).is_some()
    });
    assert_eq!(trains, [false, false, false, false, true]);
}

#[test]
fn the_strays_of_a_load_raise_no_tolerance_and_stay_out_of_an_outgrown_codebook() {
    let (random, mut partition, mut trainer) =
        (&mut StdRng::seed_from_u64(5), Partition::new(64), Trainer::new(64, 1));
    let topics = Topics::new(random, 64, 100);
    partition.add(&topics.vectors(random, 17_000, 0.7), true);
    apply_in_one_go(&mut partition, &mut trainer);
    // A small index doubts every row, so these are all strays. They come too fast for another small codebook, until
    // that is urgent.
    partition.add(&topics.vectors(random, 150_000, 0.7), true);
    assert!(decide(&mut trainer, &partition).is_none());
    partition.add(&topics.vectors(random, 100_000, 0.7), true);
    assert!(Settler::new(64, 1).step(&partition, &|| false).is_none());
}

/// The live rows that are strays or have no codebook, and the most rows for each trained cell of a codebook in use.
fn without_good_cells(partition: &Partition) -> (usize, usize) {
    let (assignment, codebooks) = partition.assignment();
    let documents = partition.documents() as usize;
    match codebooks.get(&assignment.generations()[0]) {
        Some(oldest) => (partition.strays(0, &mut Sample::new(oldest.dims())), documents / oldest.cells()),
        None => (documents, 0),
    }
}

#[test]
fn a_load_that_stops_only_for_the_brake_never_gets_far_past_its_cells_and_is_never_stuck() {
    const BATCH: usize = 4000;
    let random = &mut StdRng::seed_from_u64(7);
    let topics = Topics::new(random, DIMS, 300);
    let mut partition = Partition::new(DIMS);
    partition.is_behind = true;
    let mut trainer = Trainer::new(DIMS, 1).starting_from(&partition);
    let brake = Settler::new(DIMS, 1).brake();
    // The load is infinitely fast: no time passes, and the trainer gets a step only while puts wait.
    while partition.documents() < 224_000 {
        if brake.is_on(&partition, 0) {
            let directive = decide(&mut trainer, &partition).expect("puts wait only for work that is due");
            partition.apply(&directive);
        } else {
            partition.add(&topics.vectors(random, BATCH, 1.5), true);
        }
        let (unfiled, rows_a_cell) = without_good_cells(&partition);
        let has_codebook = rows_a_cell > 0;
        assert!(has_codebook || unfiled <= 33_792 + BATCH, "{unfiled} rows have no codebook");
        assert!(rows_a_cell <= 200, "{rows_a_cell} rows a cell");
    }
    assert_eq!(partition.assignment().0.newest(), Generation(2));
    assert!(brake.is_on(&partition, 400_000), "rows that wait to be applied count too");
}

#[test]
fn strays_put_the_brake_on_until_they_have_settled_or_are_known_never_to() {
    const NARROW: usize = 8;
    for (length, settles) in [(0.9, true), (3.0, false)] {
        let random = &mut StdRng::seed_from_u64(8);
        let topics = Topics::new(random, NARROW, 20);
        let mut partition = Partition::new(NARROW);
        let usual = topics.vectors(random, 17_000, 0.7);
        partition.add(&usual, true);
        apply_in_one_go(&mut partition, &mut Trainer::new(NARROW, 1));
        let mut settler = Settler::new(NARROW, 1);
        let brake = settler.brake();
        // A small index doubts every row.
        let more = topics.vectors(random, 420_000, 0.7);
        partition.add(&Vec::from_iter(more.iter().map(|value| value * length)), true);
        assert!(brake.is_on(&partition, 0));
        while brake.is_on(&partition, 0) {
            match settler.step(&partition, &|| false) {
                Some(directive) => drop(partition.apply(&directive)),
                None => assert!(!brake.is_on(&partition, 0), "puts wait only for work that is due"),
            }
        }
        assert_eq!(without_good_cells(&partition).0 < 400_000, settles);
    }
}

#[test]
fn a_load_that_began_before_the_first_step_gets_no_small_codebook() {
    let mut partition = Partition::new(8);
    let mut trainer = Trainer::new(8, 1).starting_from(&partition);
    partition.add(&noise(&mut StdRng::seed_from_u64(6), 30_000 * 8, 1.0), true);
    assert!(decide(&mut trainer, &partition).is_none());
    assert!(decide(&mut trainer, &partition).is_some(), "the load has ended");
}

/// A partition whose count of documents can be raised while it is being read.
struct Growing(Partition, Cell<u64>);

impl Corpus for Growing {
    fn assignment(&self) -> (Assignment, Codebooks) {
        self.0.assignment()
    }

    fn documents(&self) -> u64 {
        self.1.get()
    }

    fn slots(&self) -> SlotRange {
        self.0.slots()
    }

    fn is_behind(&self) -> bool {
        false
    }

    fn sample(&self, rows: usize, into: &mut Sample) {
        self.0.sample(rows, into);
    }

    fn newest(&self, rows: usize, into: &mut Sample) {
        self.0.newest(rows, into);
    }

    fn newly_written(&self, rows: usize, into: &mut Sample) {
        self.0.newly_written(rows, into);
    }

    fn strays(&self, rows: usize, into: &mut Sample) -> usize {
        self.0.strays(rows, into)
    }

    fn visit(&self, visit: &mut dyn FnMut(&DenseSegment, &[u32]) -> bool) {
        self.0.visit(visit);
    }
}

#[test]
fn a_small_codebook_is_given_up_once_the_load_has_brought_the_rows_for_the_largest() {
    for (documents, is_finished) in [(100_000, true), (2_000_000, false)] {
        let (partition, mut trainer) = loaded(&noise(&mut StdRng::seed_from_u64(3), 17_000 * DIMS, 1.0));
        let corpus = Growing(partition, Cell::new(17_000));
        let load_meanwhile = || {
            corpus.1.set(documents);
            false
        };
        assert_eq!(trainer.decide(&corpus, Duration::ZERO, &load_meanwhile).is_some(), is_finished);
    }
}
