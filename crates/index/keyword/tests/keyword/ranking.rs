//! Scores and rankings of plain words.

use std::{collections::HashMap, ops::Range};

use fixedbitset::{Block, FixedBitSet};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tidemark_keyword::{Instructions, Ranking, Source, search};
use tidemark_segment::{Collector, GROUP_ROWS, RowFilter, Scored, Stopped};
use tidemark_text::{Query, Statistics, Syntax, Term, words};

use crate::support::*;

/// BM25 straight from its formula, in f64.
pub struct Exact {
    /// Each document's length, and its words with their counts.
    documents: Vec<(usize, HashMap<String, u32>)>,
}

impl Exact {
    pub fn new(texts: &[String]) -> Self {
        let counted = texts.iter().map(|text| words(text)).map(|words| {
            let mut counts = HashMap::new();
            words.iter().for_each(|word| *counts.entry(word.clone()).or_default() += 1);
            (words.len(), counts)
        });
        Self { documents: counted.collect() }
    }

    fn tf(&self, document: usize, term: &Term) -> u32 {
        let counts = &self.documents[document].1;
        match term.root {
            true => counts.iter().filter(|(word, _)| word.starts_with(&term.text)).map(|(_, tf)| tf).sum(),
            false => counts.get(&term.text).copied().unwrap_or(0),
        }
    }

    pub fn statistics(&self, query: &Query, visible: &[bool]) -> Statistics {
        let held = || (0..self.documents.len()).filter(|&n| visible[n]);
        let frequency =
            |term: &Term| held().filter(|&n| term.repeats > 0 && self.tf(n, term) > 0).count() as u64;
        Statistics {
            documents: held().count() as u64,
            total_length: held().map(|n| self.documents[n].0 as u64).sum(),
            frequencies: query.terms().iter().map(frequency).collect(),
        }
    }

    pub fn score(&self, document: usize, query: &Query, statistics: &Statistics) -> f64 {
        let all = statistics.documents as f64;
        let relative_length = self.documents[document].0 as f64 / (statistics.total_length as f64 / all);
        let parts = query.terms().iter().zip(&statistics.frequencies).map(|(term, &df)| {
            let (tf, df) = (f64::from(self.tf(document, term)), df as f64);
            let idf = ((all - df + 0.5) / (df + 0.5)).ln_1p();
            f64::from(term.repeats) * idf * tf / (tf + 1.2 * (0.25 + 0.75 * relative_length))
        });
        parts.sum()
    }

    /// Checks that `hits` are just the `expected` documents, with scores inside the promised error.
    pub fn check(&self, hits: &[(usize, f32)], expected: &[usize], query: &Query, statistics: &Statistics) {
        let mut found: Vec<usize> = hits.iter().map(|hit| hit.0).collect();
        found.sort();
        assert_eq!(found, expected, "{query:?}");
        for &(document, score) in hits {
            let exact = self.score(document, query, statistics);
            assert!((f64::from(score) / exact - 1.0).abs() < 1e-4, "{score} is not {exact} for {query:?}");
        }
    }
}

fn plain(text: &str) -> Query {
    Query::parse(text, Syntax::Plain).unwrap()
}

fn random_corpus(random: &mut StdRng, documents: usize, vocabulary: u32) -> Vec<String> {
    let mut texts: Vec<String> = Vec::new();
    for _ in 0..documents {
        let words = *[0, 3, 20, 20, 60].choose(random).unwrap() + random.random_range(0..12);
        texts.push(match random.random_range(0..400) {
            0 => random_text(random, 6, 900),
            1..30 if !texts.is_empty() => texts.choose(random).unwrap().clone(),
            _ => random_text(random, vocabulary, words),
        });
    }
    texts
}

/// An unpruned search is checked against the formula, and every pruned one against that, bit for bit.
fn compare_with_brute_force(seed: u64, documents: usize, queries: usize) {
    let random = &mut StdRng::seed_from_u64(seed);
    let vocabulary = *[30, 3000, 100_000].choose(random).unwrap();
    let texts = random_corpus(random, documents, vocabulary);
    let visible = random_flags(random, documents, [0.93, 0.5, 1.0][seed as usize % 3]);
    let (exact, whole, split) =
        (Exact::new(&texts), one_segment(&texts), random_layout(random, &texts, &visible));
    let (whole, split) = (Searcher::new(&whole, &visible), Searcher::new(&split, &visible));
    for _ in 0..queries {
        let words = *[1, 2, 3, 5, 8, 20, 100].choose(random).unwrap();
        let query = plain(&random_text(random, vocabulary, words));
        let mut statistics = exact.statistics(&query, &visible);
        assert_eq!(split.statistics(&query), statistics);
        // Other partitions, whose documents may be far longer or shorter.
        let total_length = *[100, 30_000, 900_000].choose(random).unwrap();
        let frequencies = query.terms().iter().map(|_| 1000f64.powf(random.random()) as u64).collect();
        statistics.add(&Statistics { documents: 1000, total_length, frequencies });

        let all = whole.best_with(Instructions::best(), &query, &statistics, None, usize::MAX);
        let matching = (0..documents).filter(|&n| visible[n] && exact.score(n, &query, &statistics) > 0.0);
        exact.check(&all, &Vec::from_iter(matching), &query, &statistics);
        for share in [None, Some(0.3), Some(0.005)] {
            let passes = share.map(|share| random_flags(random, documents, share));
            let limit = *[1, 10, 100].choose(random).unwrap();
            let passing =
                all.iter().copied().filter(|hit| passes.as_ref().is_none_or(|passes| passes[hit.0]));
            let expected: Vec<_> = passing.take(limit).collect();
            for instructions in Instructions::available() {
                for layout in [&whole, &split] {
                    // Starting from the final threshold leaves the last row's bounds no room to be too low.
                    for floor in [expected.last().map_or(0.0, |last| last.1), f32::NEG_INFINITY] {
                        layout.floor.set(floor);
                        let hits =
                            layout.best_with(instructions, &query, &statistics, passes.as_deref(), limit);
                        assert_eq!(hits, expected, "seed {seed}, {instructions:?}, {floor}, {query:?}");
                    }
                }
            }
        }
    }
}

#[test]
fn small_corpora_rank_as_brute_force_does_in_any_layout() {
    for seed in 0..60 {
        compare_with_brute_force(seed, 1 + (seed * seed) as usize / 4, 12);
    }
}

#[test]
fn large_corpora_rank_as_brute_force_does_in_any_layout() {
    for seed in 100..104 {
        compare_with_brute_force(seed, 40_000, 25);
    }
}

#[test]
fn the_longest_query_and_the_smallest_weight_stay_within_the_error() {
    let many: String = (0..1023).map(|n| format!("w{n} ")).collect();
    let texts = [format!("the {many}"), format!("the {}", "long ".repeat(200_000)), "the".to_owned()];
    let query = plain(&texts[0]);
    let mut frequencies = vec![400_000_000];
    frequencies.extend((0..1023).map(|n| 1 + n * n));
    let statistics = Statistics { documents: 400_000_000, total_length: 38_000_000_000, frequencies };
    let parts = one_segment(&texts);
    let hits =
        Searcher::new(&parts, &[true; 3]).best_with(Instructions::best(), &query, &statistics, None, 3);
    Exact::new(&texts).check(&hits, &[0, 1, 2], &query, &statistics);
    assert!(hits[0].1 / hits[2].1 > 1e14);
}

#[test]
fn a_search_ends_when_its_collector_says_so() {
    struct Impatient(usize);
    impl Collector for Impatient {
        fn threshold(&self) -> f32 {
            0.0
        }
        fn offer(&mut self, _: usize, rows: &[Scored]) {
            self.0 += rows.len();
        }
        fn check(&mut self) -> Result<(), Stopped> {
            Err(Stopped)
        }
    }
    impl Ranking for Impatient {
        fn places(&self) -> usize {
            usize::MAX
        }
        fn score_after(&self, _: usize) -> Option<f32> {
            None
        }
    }
    let (parts, query) = (one_segment(&vec!["word".to_owned(); 20_000]), plain("word"));
    let statistics = Statistics { documents: 20_000, total_length: 20_000, frequencies: vec![20_000] };
    let mut collector = Impatient(0);
    let sources = [Source { segment: &parts[0].segment, filter: None }];
    assert_eq!(search(&sources, &query, &statistics, &mut collector), Err(Stopped));
    assert!(collector.0 < 5000);
}

/// With one length and equal weights, every bound is as tight as it can be and the threshold is a tie.
#[test]
fn no_tie_is_lost_where_bounds_have_no_slack() {
    // The words have bitmaps, and then blocks.
    for (seed, share) in (0..12).flat_map(|seed| [(seed, 0.8), (seed, 0.015)]) {
        let random = &mut StdRng::seed_from_u64(seed);
        let terms: Vec<String> = (0..2 + seed % 6).map(|n| format!("w{n} ")).collect();
        let mut text =
            || terms.iter().map(|term| if random.random_bool(share) { term } else { "other " }).collect();
        let texts: Vec<String> = (0..6000).map(|_| text()).collect();
        let (visible, query) = (vec![true; texts.len()], plain(&terms.concat()));
        let parts = random_layout(random, &texts, &visible);
        let searcher = Searcher::new(&parts, &visible);
        let statistics = Statistics { frequencies: vec![4800; terms.len()], ..searcher.statistics(&query) };
        let all = searcher.best_with(Instructions::best(), &query, &statistics, None, usize::MAX);
        for instructions in Instructions::available() {
            assert_eq!(searcher.best_with(instructions, &query, &statistics, None, 20), all[..20]);
        }
    }
}

/// From one row in a thousand to most, so with blocks, coarse cells and full ones. Some tfs do not fit a byte.
#[test]
fn one_word_ranks_as_brute_force_does_and_few_rows_are_offered() {
    let random = &mut StdRng::seed_from_u64(5);
    let shares = [0.001, 0.015, 0.05, 0.9];
    let mut text = || {
        let mut text = "other ".repeat(random.random_range(0..30));
        for (word, share) in shares.into_iter().enumerate() {
            let tf = 400f64.powf(random.random::<f64>().powi(12)) as usize;
            text += &format!("w{word} ").repeat(tf * usize::from(random.random_bool(share)));
        }
        text
    };
    let texts = Vec::from_iter((0..20_000).map(|_| text()));
    let (exact, visible) = (Exact::new(&texts), random_flags(random, texts.len(), 0.9));
    for parts in [one_segment(&texts), random_layout(random, &texts, &visible)] {
        let searcher = Searcher::new(&parts, &visible);
        for query in (0..shares.len()).map(|word| plain(&format!("w{word}"))) {
            let (statistics, all) = (searcher.statistics(&query), searcher.best(&query, usize::MAX));
            let matching =
                (0..texts.len()).filter(|&n| visible[n] && exact.score(n, &query, &statistics) > 0.0);
            exact.check(&all, &Vec::from_iter(matching), &query, &statistics);
            for (instructions, limit) in
                Instructions::available().flat_map(|own| [1, 10, 300].map(|limit| (own, limit)))
            {
                let expected = &all[..limit.min(all.len())];
                for floor in [expected[expected.len() - 1].1, f32::NEG_INFINITY] {
                    searcher.floor.set(floor);
                    assert_eq!(searcher.best_with(instructions, &query, &statistics, None, limit), expected);
                    assert!(searcher.last_offers.get() < 5000);
                }
            }
        }
    }
}

/// Texts that favour the first segments, so that the threshold is guessed far too high from them.
#[test]
fn segments_that_are_no_fair_sample_lose_no_row() {
    for seed in 0..8 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut texts = Vec::new();
        let mut parts = Vec::new();
        for (rows, favoured) in [(30, 12), (200, 6), (2000, 0), (9000, 0)] {
            let first = texts.len();
            for row in 0..rows {
                let extra = if row < favoured { "w1 w2 w3 ".repeat(5 + row) } else { String::new() };
                texts.push(random_text(random, 200, 20) + &extra);
            }
            parts.push(Part::build(&texts, &Vec::from_iter(first..texts.len())));
        }
        let (visible, query) = (random_flags(random, texts.len(), 0.9), plain("w1 w2 w3"));
        let searcher = Searcher::new(&parts, &visible);
        let (statistics, all) = (searcher.statistics(&query), searcher.best(&query, usize::MAX));
        for instructions in Instructions::available() {
            assert_eq!(searcher.best_with(instructions, &query, &statistics, None, 50), all[..50]);
        }
    }
}

/// Words that never meet, so that no row reaches the score that their frequencies promise.
#[test]
fn an_opening_guess_that_is_too_high_loses_no_row() {
    let text = |n: usize| format!("w{} {}", n % 3, "filler ".repeat(if n < 600 { 3 } else { 4 }));
    let texts = Vec::from_iter((0..30_000).map(text));
    let parts = [0..200, 200..600, 600..texts.len()].map(|own| Part::build(&texts, &Vec::from_iter(own)));
    let visible = vec![true; texts.len()];
    let searcher = Searcher::new(&parts, &visible);
    for limit in [10, 700] {
        let hits = searcher.best(&plain("w0 w1 w2"), limit);
        assert_eq!(Vec::from_iter(hits.iter().map(|hit| hit.0)), Vec::from_iter(0..limit));
    }
}

/// The newest segments are the smallest, and while another index lags, none of their rows is eligible.
#[test]
fn small_segments_with_no_eligible_row_are_not_offered_whole() {
    let random = &mut StdRng::seed_from_u64(3);
    let texts = Vec::from_iter((0..40_000).map(|_| random_text(random, 50, 12)));
    let ranges = [0..1000, 1000..3000, 3000..6000, 6000..10_000, 10_000..texts.len()];
    let parts = ranges.map(|documents| Part::build(&texts, &Vec::from_iter(documents)));
    let visible = Vec::from_iter((0..texts.len()).map(|document| document >= 10_000));
    let (searcher, query) = (Searcher::new(&parts, &visible), plain("w1 w3 w9"));
    let all = searcher.best(&query, usize::MAX);
    assert_eq!(searcher.best(&query, 20), all[..20]);
    assert!(searcher.last_offers.get() < 2000, "{} rows were offered", searcher.last_offers.get());
}

/// Its weight is then too small to change a sum of the others' bounds.
#[test]
fn a_word_that_is_rare_here_and_in_all_other_documents_still_finds_its_rows() {
    let text = |n: usize| if n.is_multiple_of(500) { "everywhere" } else { "local" }.to_owned();
    let (texts, query) = (Vec::from_iter((0..4000).map(text)), plain("everywhere local"));
    let frequencies = vec![4_000_000_000 - 3992, 3992];
    let statistics = Statistics { documents: 4_000_000_000, total_length: 4_000_000_000, frequencies };
    let (parts, visible) = (one_segment(&texts), vec![true; texts.len()]);
    let passes = Vec::from_iter((0..texts.len()).map(|n| n % 1000 < 2));
    for instructions in Instructions::available() {
        let hits =
            Searcher::new(&parts, &visible).best_with(instructions, &query, &statistics, Some(&passes), 9);
        assert_eq!(Vec::from_iter(hits.iter().map(|hit| hit.0)), [1, 1001, 2001, 3001, 0, 1000, 2000, 3000]);
    }
}

/// Only here does a window take many steps, and a segment many windows of the largest size.
#[test]
fn a_large_segment_ranks_as_an_unpruned_search_does() {
    let random = &mut StdRng::seed_from_u64(7);
    let text = |_| {
        let words = random.random_range(1..6);
        random_text(random, 20_000, words)
    };
    let texts = Vec::from_iter((0..600_000).map(text));
    let parts = [0..3000, 3000..texts.len()].map(|documents| Part::build(&texts, &Vec::from_iter(documents)));
    let visible = vec![true; texts.len()];
    let searcher = Searcher::new(&parts, &visible);
    // The filters are tested on finalists, applied as masks, and listed.
    let filtered = [(2, 0.7), (5, 0.1), (5, 0.002), (3, 0.0004), (30, 0.0004)];
    for (words, share) in [2, 3, 6, 12, 40].map(|words| (words, 1.0)).into_iter().chain(filtered) {
        let (query, passes) =
            (plain(&random_text(random, 3000, words)), random_flags(random, texts.len(), share));
        let (statistics, all) = (searcher.statistics(&query), searcher.best(&query, usize::MAX));
        let expected = Vec::from_iter(all.into_iter().filter(|hit| passes[hit.0]).take(60));
        let filter = (share < 1.0).then_some(&passes[..]);
        for instructions in Instructions::available() {
            assert_eq!(
                searcher.best_with(instructions, &query, &statistics, filter, 60),
                expected,
                "{query:?}"
            );
        }
    }
}

/// A sketch has one class for the tfs of four rows, and most classes stand for several tfs.
#[test]
fn tfs_that_a_sketch_only_bounds_are_scored_exactly() {
    let random = &mut StdRng::seed_from_u64(5);
    // The first two words have full cells, the third has coarse ones, and the last has blocks.
    let shares = [0.9, 0.3, 0.1, 0.019];
    let mut text = |_| {
        let mut run = |(word, &share)| {
            let tf = f64::powf(300.0, random.random()) as usize * usize::from(random.random_bool(share));
            format!("w{word} ").repeat(tf)
        };
        shares.iter().enumerate().map(&mut run).collect::<String>() + "end"
    };
    let texts = Vec::from_iter((0..5000).map(&mut text));
    let (parts, visible, exact) = (one_segment(&texts), vec![true; texts.len()], Exact::new(&texts));
    let searcher = Searcher::new(&parts, &visible);
    for query in ["w0 end", "w0 w1 w2 w3 end", "w3 w3 w1 end"].map(plain) {
        let (statistics, all) = (searcher.statistics(&query), searcher.best(&query, usize::MAX));
        exact.check(&all, &Vec::from_iter(0..texts.len()), &query, &statistics);
        for (instructions, floor) in Instructions::available().flat_map(|it| [(it, 0.0), (it, all[29].1)]) {
            searcher.floor.set(floor);
            assert_eq!(searcher.best_with(instructions, &query, &statistics, None, 30), all[..30]);
        }
        searcher.floor.set(0.0);
    }
}

/// Some rows, which says what groups of rows they are in.
struct Grouped {
    rows: FixedBitSet,
    groups: FixedBitSet,
}

impl RowFilter for Grouped {
    fn share(&self) -> f32 {
        self.rows.share()
    }
    fn groups(&self) -> Option<&FixedBitSet> {
        Some(&self.groups)
    }
    fn listing_cost(&self) -> f32 {
        self.rows.listing_cost()
    }
    fn list(&self, rows: Range<u32>, passing: &mut Vec<u32>) {
        self.rows.list(rows, passing);
    }
    fn test(&self, rows: &[u32], passed: &mut [bool]) {
        self.rows.test(rows, passed);
    }
    fn sift(&self, first_row: u32, blocks: &mut [Block]) -> bool {
        self.rows.sift(first_row, blocks)
    }
}

/// With one length, a segment is one zone, so a piece takes the groups that are left from as far as it can reach.
#[test]
fn groups_with_gaps_of_any_size_between_them_lose_no_row() {
    let random = &mut StdRng::seed_from_u64(11);
    let texts = Vec::from_iter((0..200_300).map(|_| random_text(random, 300, 4)));
    let (parts, visible) = (one_segment(&texts), vec![true; texts.len()]);
    let searcher = Searcher::new(&parts, &visible);
    let count = texts.len().div_ceil(GROUP_ROWS as usize);
    for (of_groups, of_rows) in [(0.9, 1.0), (0.5, 0.3), (0.2, 1.0), (0.1, 0.003), (0.2, 0.001)] {
        let mut groups = FixedBitSet::with_capacity(count);
        groups.extend((0..count).filter(|&group| random.random_bool(of_groups) || group + 1 == count));
        let mut rows = FixedBitSet::with_capacity(texts.len());
        rows.extend(
            (0..texts.len()).filter(|row| groups[row / GROUP_ROWS as usize] && random.random_bool(of_rows)),
        );
        let mut passes = vec![false; texts.len()];
        rows.ones().for_each(|row| passes[parts[0].documents[row]] = true);
        let filter = Grouped { rows, groups };
        for words in [1, 2, 5, 30] {
            let query = plain(&random_text(random, 300, words));
            let (statistics, all) = (searcher.statistics(&query), searcher.best(&query, usize::MAX));
            let expected = Vec::from_iter(all.into_iter().filter(|hit| passes[hit.0]).take(40));
            for instructions in Instructions::available() {
                searcher.floor.set(expected.last().map_or(0.0, |last| last.1));
                let hits = searcher.best_under(instructions, &query, &statistics, &[Some(&filter)], 40);
                assert_eq!(hits, expected, "{query:?} in {of_groups} of the groups, with {instructions:?}");
            }
            searcher.floor.set(f32::NEG_INFINITY);
        }
    }
}

/// A sketch's cells are full where the copies lie, so they change kind many times, and each word's elsewhere.
#[test]
fn runs_of_near_copies_rank_as_an_unpruned_search_does() {
    let random = &mut StdRng::seed_from_u64(13);
    let mut texts = Vec::new();
    while texts.len() < 100_000 {
        let original = random_text(random, 60, 6);
        texts.extend(
            (0..random.random_range(1..6000)).map(|_| format!("{original} {}", random_text(random, 400, 2))),
        );
        texts.extend((0..random.random_range(1..9000)).map(|_| random_text(random, 400, 8)));
    }
    let (parts, visible) = (one_segment(&texts), vec![true; texts.len()]);
    let searcher = Searcher::new(&parts, &visible);
    for (words, share) in [(1, 1.0), (3, 1.0), (8, 1.0), (40, 1.0), (8, 0.3), (40, 0.002)] {
        let (query, passes) =
            (plain(&random_text(random, 80, words)), random_flags(random, texts.len(), share));
        let (statistics, all) = (searcher.statistics(&query), searcher.best(&query, usize::MAX));
        let expected = Vec::from_iter(all.into_iter().filter(|hit| passes[hit.0]).take(60));
        let filter = (share < 1.0).then_some(&passes[..]);
        for instructions in Instructions::available() {
            assert_eq!(
                searcher.best_with(instructions, &query, &statistics, filter, 60),
                expected,
                "{query:?}"
            );
        }
    }
}
