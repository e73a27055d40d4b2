//! The trainer audits early when new vectors drift, and not when the store files old ones again.

use std::{cell::Cell, time::Duration};

use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_core::Index;
use tidemark_env::MemoryDisk;
use tidemark_vector::{Corpus, Directive, Generation, Sample, Trainer};

use crate::history::{DENSE_DIMS, Filing, History, Op, open};

#[test]
fn settled_strays_do_not_pass_for_a_drift() {
    let (random, store, mut history) =
        (&mut StdRng::seed_from_u64(1), open(&MemoryDisk::new(0)), History::new());
    let mut commit = |directives: &[Directive], documents: std::ops::Range<u32>, sign: f32| {
        history.directives = directives.iter().map(Directive::encode).collect();
        let put = |document| {
            let vector = (0..DENSE_DIMS).map(|_| sign * random.random::<f32>()).collect();
            Op::Put(document, 1, Filing { vector, ..Filing::from_seed(0) })
        };
        history.commit(Index::Dense, documents.map(put));
        history.feed(&store);
    };
    commit(&[], 0..20_000, 1.0);
    let (generation, mut sample) = (Generation(1), Sample::new(DENSE_DIMS));
    store.sample(20_000, &mut sample);
    let install = tidemark_vector::train(generation, &sample, 640, 1, &|| false).unwrap();
    commit(&[install, Directive::Move { generation, below: 256 }], 0..0, 1.0);

    // An audit reads every row, and asks whether to stop after each few thousand.
    let mut trainer = Trainer::new(DENSE_DIMS, 1);
    let mut audits_at = |second| {
        let checks = Cell::new(0);
        trainer.step(&store, Duration::from_secs(second), &|| checks.replace(checks.get() + 1) == u32::MAX);
        checks.get() >= 5
    };
    assert!(audits_at(0));
    commit(&[Directive::Settle { generation, shares: 0..256, least_fit: -1.0 }], 20_000..20_500, 1.0);
    assert!(!audits_at(10));
    commit(&[], 20_500..21_000, -1.0);
    // The first look may end with a cell for a crowd of the new rows.
    assert!(audits_at(20) || audits_at(21));
}
