//! Random runs of the grammar's own words and signs are read within bounds on time and memory.
//!
//! `TIDEMARK_FUZZ_ROUNDS=50 cargo test -p tidemark-text --test fuzz` runs more of them.
#![cfg(target_os = "linux")]

mod peak;

use std::time::Duration;

use peak::peak_kib;
use proptest::{
    prelude::*,
    sample::select,
    test_runner::{RngSeed, TestRunner},
};
use rustix::time::{ClockId, clock_gettime};
use tidemark_text::{Query, Syntax, snippet};

const SCRAPS: &str = "1|410|1983|12,345|17A|1982-1|9th|2d|P66|IV|U.S.|F.3d|Fed.|Reg.|N.Y.S.|Chase|Cir.|R.|Cal.|Code|Const.|\
    art.|cl.|ch.|pmbl.|Rule|Title|section|§|§§|¶|at|No.|Exec. Order|25cv25|08-1234|(a)|(Second)|(1 Cranch)|(1973)|\
    Restatement|of|1 U.S. 1|1 F.2d 1|1 U.S.C. §§ 1, 2|Roe|roe|v.|V.|v.Wade|A. V.|V. A.|SMITH|In re|Ex parte|Inc.|Co.|et al.|\
    See|supra|Act|cert. denied|n.|'s|AND|OR|NOT|and|or|but not|&|%|/s|+5|(|)|[|]|{|}|\"|,|;|.|-|!|*|*692|___|im-\nmune|\
    [Q]ua|合同|é|lien";
const LONGEST: Duration = Duration::from_millis(500);
const MOST_KIB: usize = 64 << 10;

/// This thread's own, which a busy machine does not stretch.
fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// A few scraps, which now and then are repeated up to the limit on words.
fn texts() -> impl Strategy<Value = String> {
    let scrap = (select(Vec::from_iter(SCRAPS.split('|'))), select(&[" ", " ", " ", " ", ", ", ""]));
    let repeats = prop_oneof![50 => Just(1), 1 => 2..300_usize];
    (prop::collection::vec(scrap, 1..10), repeats).prop_map(|(scraps, repeats)| {
        String::from_iter(scraps.into_iter().flat_map(|(scrap, gap)| [scrap, gap])).repeat(repeats)
    })
}

#[test]
fn any_text_is_understood_or_refused_quickly() {
    let cases = 20_000 * std::env::var("TIDEMARK_FUZZ_ROUNDS").map_or(1, |rounds| rounds.parse().unwrap());
    let config = ProptestConfig {
        cases,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    };
    let memory_before = peak_kib();
    let outcome = TestRunner::new(config).run(&texts(), |text| {
        let before = cpu_time();
        let read = Query::understand(&text, Syntax::Legal);
        prop_assert!(cpu_time() - before < LONGEST);
        if let Ok((query, understood)) = read {
            prop_assert!(Query::parse(&understood, Syntax::Legal).as_ref() == Ok(&query));
            let filing = &text[..text.floor_char_boundary(200)];
            query.matches(filing);
            snippet(&query, filing, &mut || Ok::<_, ()>(())).unwrap();
        }
        Ok(())
    });
    outcome.unwrap();
    assert!(peak_kib() - memory_before < MOST_KIB, "{} KiB", peak_kib() - memory_before);
}
