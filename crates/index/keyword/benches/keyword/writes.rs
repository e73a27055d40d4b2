//! The write path: steps of 2,000 puts and 2,000 deaths in four commits, as a busy partition gets them. Every
//! 7 segments of a size are merged into one, and the last is rewritten without a quarter of its rows.

use std::{hint::black_box, time::Duration};

use fixedbitset::FixedBitSet;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_core::Commit;
use tidemark_keyword::{KeywordSegment, Tally, encode, text_of};
use tidemark_segment::Format;
use tidemark_workload::{Corpus, Version};

use crate::{build, merge, open, timed, write_to};

const PUTS: u64 = 2000;
const COMMITS: u64 = 4;
const FAN_IN: usize = 7;
const TIERS: usize = 3;

pub fn run(corpus: &Corpus) {
    let steps = FAN_IN.pow(TIERS as u32) as u64;
    // The rows that die. Each is first counted in, so that every count stays right.
    let mut file = Vec::new();
    crate::write_documents(corpus, steps * PUTS..2 * steps * PUTS, &mut file);
    let old = open(file.into());
    let tally = Tally::rebuild(Commit::ZERO, &[&old], |_| FixedBitSet::from_iter(0..old.rows() as usize));
    let mut dying: Vec<u32> = (0..old.rows()).collect();
    let random = &mut StdRng::seed_from_u64(1);
    let [mut encoding, mut unpacking, mut building, mut reading, mut counting] = [Duration::ZERO; 5];
    let mut merging = [Duration::ZERO; TIERS];
    let mut tiers: [Vec<KeywordSegment>; TIERS + 1] = Default::default();
    let (mut text_bytes, mut content_bytes) = (0, 0);
    for step in 0..steps {
        let versions = (step * PUTS..(step + 1) * PUTS).map(Version::loaded);
        let puts: Vec<_> =
            versions.map(|version| (corpus.text(version), corpus.fields(version).json())).collect();
        let contents =
            timed(&mut encoding, || Vec::from_iter(puts.iter().map(|(text, fields)| encode(text, fields))));
        timed(&mut unpacking, || contents.iter().for_each(|content| drop(black_box(text_of(content)))));
        text_bytes += puts.iter().map(|(text, fields)| text.len() + fields.len()).sum::<usize>();
        content_bytes += contents.iter().map(|content| content.len()).sum::<usize>();
        let segment = timed(&mut building, || build(&contents));
        let commit_of = |row| row as usize % COMMITS as usize;
        let mut victim = || (&old, dying.swap_remove(random.random_range(0..dying.len())));
        let died = [(); COMMITS as usize].map(|()| Vec::from_iter((0..PUTS / COMMITS).map(|_| victim())));
        let changes = timed(&mut reading, || tally.changes(&segment, commit_of, &died));
        for (commit, change) in (step * COMMITS + 1..).zip(changes) {
            timed(&mut counting, || tally.apply(Commit(commit), &change));
        }
        tiers[0].push(segment);
        for tier in 0..TIERS {
            if tiers[tier].len() == FAN_IN {
                let merged = timed(&mut merging[tier], || {
                    let mut file = Vec::with_capacity(1200 * PUTS as usize * FAN_IN.pow(tier as u32 + 1));
                    merge(&std::mem::take(&mut tiers[tier]), &[], &mut file);
                    open(file.into())
                });
                tiers[tier + 1].push(merged);
            }
        }
    }
    let (mut rewriting, last) = (Duration::ZERO, &tiers[TIERS][0]);
    let kept = Vec::from_iter((0..last.rows()).filter(|_| random.random_ratio(3, 4)));
    timed(&mut rewriting, || write_to(&mut Vec::new(), |out| KeywordSegment::merge(&[(last, &kept)], out)));
    let each = |time: Duration| time.as_secs_f64() * 1e6 / (steps * PUTS) as f64;
    let puts = (steps * PUTS) as usize;
    println!("a put: {} B of text and fields, {} B encoded", text_bytes / puts, content_bytes / puts);
    println!(
        "encode {:.1} µs, unpack {:.1} µs, build {:.1} µs",
        each(encoding),
        each(unpacking),
        each(building)
    );
    let [reading, counting] = [reading, counting].map(each);
    println!("statistics of a birth and a death: reading {reading:.1} µs, counting {counting:.1} µs");
    for (tier, time) in (1..).zip(merging) {
        println!("merge into {} rows {:.1} µs", PUTS * (FAN_IN as u64).pow(tier), each(time));
    }
    println!("rewrite {:.1} µs", each(rewriting));
}
