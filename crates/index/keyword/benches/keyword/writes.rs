//! The write path: commits of 100 puts and 100 deaths, with every 8 segments of a size merged into one.

use std::time::Duration;

use fixedbitset::FixedBitSet;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_core::Commit;
use tidemark_keyword::{KeywordSegment, Tally, encode};
use tidemark_workload::{Corpus, Version};

use crate::{build, merge, open, timed};

const PUTS: u64 = 100;
const FAN_IN: usize = 8;
const TIERS: usize = 4;

pub fn run(corpus: &Corpus) {
    let commits = FAN_IN.pow(TIERS as u32) as u64;
    // The rows that die. Each is first counted in, so that every count stays right.
    let mut file = Vec::new();
    crate::write_documents(corpus, commits * PUTS..2 * commits * PUTS, &mut file);
    let old = open(file.into());
    let tally = Tally::rebuild(Commit::ZERO, &[&old], |_| FixedBitSet::from_iter(0..old.rows() as usize));
    let mut dying: Vec<u32> = (0..old.rows()).collect();
    let random = &mut StdRng::seed_from_u64(1);
    let [mut encoding, mut building, mut counting] = [Duration::ZERO; 3];
    let mut merging = [Duration::ZERO; TIERS];
    let mut tiers: [Vec<KeywordSegment>; TIERS + 1] = Default::default();
    let (mut text_bytes, mut content_bytes) = (0, 0);
    for commit in 0..commits {
        let versions = (commit * PUTS..(commit + 1) * PUTS).map(Version::loaded);
        let puts: Vec<_> =
            versions.map(|version| (corpus.text(version), corpus.fields(version).json())).collect();
        let contents =
            timed(&mut encoding, || Vec::from_iter(puts.iter().map(|(text, fields)| encode(text, fields))));
        text_bytes += puts.iter().map(|(text, fields)| text.len() + fields.len()).sum::<usize>();
        content_bytes += contents.iter().map(|content| content.len()).sum::<usize>();
        let segment = timed(&mut building, || build(&contents));
        let born = Vec::from_iter(0..segment.rows());
        let died = Vec::from_iter((0..PUTS).map(|_| dying.swap_remove(random.random_range(0..dying.len()))));
        timed(&mut counting, || tally.apply(Commit(commit + 1), &[(&segment, &born)], &[(&old, &died)]));
        tiers[0].push(segment);
        for tier in 0..TIERS {
            if tiers[tier].len() == FAN_IN {
                let merged = timed(&mut merging[tier], || {
                    let mut file = Vec::new();
                    merge(&std::mem::take(&mut tiers[tier]), &mut file);
                    open(file.into())
                });
                tiers[tier + 1].push(merged);
            }
        }
    }
    let each = |time: Duration| time.as_secs_f64() * 1e6 / (commits * PUTS) as f64;
    let puts = (commits * PUTS) as usize;
    println!("a put: {} B of text and fields, {} B encoded", text_bytes / puts, content_bytes / puts);
    println!("encode {:.1} µs, build {:.1} µs", each(encoding), each(building));
    println!("statistics {:.1} µs for a put and a death", each(counting));
    for (tier, time) in (1..).zip(merging) {
        println!("merge into {} rows {:.1} µs", PUTS * (FAN_IN as u64).pow(tier), each(time));
    }
}
