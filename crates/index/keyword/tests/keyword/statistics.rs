//! Statistics at old and new commits, through births, deaths, merges and restarts.

use std::{cell::Cell, ops::Range, sync::Arc};

use fixedbitset::FixedBitSet;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_core::Commit;
use tidemark_keyword::{Change, Subset, Tally};
use tidemark_text::{Query, Syntax};

use crate::{ranking::Exact, support::*};

/// Documents, each held over a range of commits.
struct History {
    texts: Vec<String>,
    lives: Vec<Range<u64>>,
    parts: Vec<Part>,
    /// How often the tally has asked for a segment's visible rows.
    recounts: Cell<usize>,
}

impl History {
    fn visible(&self, at: u64) -> impl Fn(usize) -> FixedBitSet {
        move |place| {
            self.recounts.update(|recounts| recounts + 1);
            self.parts[place].row_set(|document| self.lives[document].contains(&at))
        }
    }

    /// The last part must hold just the rows that are born.
    fn change(&self, tally: &Tally, commit: u64) -> Change {
        let died = Vec::from_iter(self.parts.iter().flat_map(|part| {
            part.rows(|n| self.lives[n].end == commit).into_iter().map(|row| (&part.segment, row))
        }));
        let (first, later) = died.split_at(died.len() / 2);
        let mut change = tally.changes(&self.parts.last().unwrap().segment, |_| 0, &[first.into()]).remove(0);
        later.chunks(5).for_each(|some| change.add_deaths(some));
        change
    }

    fn maintain(&self, tally: &Tally, at: u64) -> bool {
        tally.maintain(Commit(at), &segments(&self.parts), self.visible(at))
    }

    fn check(&self, tally: &Tally, exact: &Exact, query: &str, at: u64) {
        let query = Query::parse(query, Syntax::Legal).unwrap();
        let held: Vec<bool> = self.lives.iter().map(|life| life.contains(&at)).collect();
        let statistics =
            tally.statistics(&query, Commit(at), &segments(&self.parts), self.visible(at), &mut || Ok(()));
        assert_eq!(statistics, Ok(exact.statistics(&query, &held)), "commit {at}");
    }
}

/// Each commit brings up to `births` documents of `words` words, which live for up to 30 commits.
/// Returns the number of recounts.
fn replay(seed: u64, commits: u64, births: usize, words: usize, restarts: f64) -> usize {
    let random = &mut StdRng::seed_from_u64(seed);
    let mut history =
        History { texts: Vec::new(), lives: Vec::new(), parts: Vec::new(), recounts: Cell::new(0) };
    for commit in 1..=commits {
        for _ in 0..random.random_range(0..=births) {
            history.texts.push(random_text(random, u32::MAX, words) + "Peña's U. S. C. W1. So");
            history.lives.push(commit..commit + random.random_range(0..30));
        }
    }
    let exact = Exact::new(&history.texts);
    let mut tally = Tally::rebuild(Commit::ZERO, &[], |_| FixedBitSet::new());
    for commit in 1..=commits {
        let born = Vec::from_iter((0..history.lives.len()).filter(|&n| history.lives[n].start == commit));
        history.parts.push(Part::build(&history.texts, &born));
        let change = history.change(&tally, commit);
        // Upkeep may come between the two steps of a commit.
        if words < 100 && random.random_bool(0.2) {
            history.maintain(&tally, commit - 1);
        }
        tally.apply(Commit(commit), &change);
        if history.parts.len() > 8 {
            let inputs = history.parts.split_off(random.random_range(1..6));
            history.parts.push(Part::merge(&inputs, |_| true));
        }
        if random.random_bool(restarts) {
            tally = Tally::rebuild(Commit(commit), &segments(&history.parts), history.visible(commit));
        }
        for at in [commit, commit - 1, random.random_range(0..=commit), random.random_range(0..=commit)] {
            let root = |random: &mut StdRng| format!("{}! ", random_word(random, 300));
            let root =
                if words < 100 { root(random) + &root(random) + "pe! pena! w1!" } else { String::new() };
            history.check(
                &tally,
                &exact,
                &format!("{} pena usc {root} NOT so", random_text(random, 5000, 12)),
                at,
            );
        }
    }
    history.recounts.get()
}

#[test]
fn every_commit_has_exact_statistics_across_merges_and_restarts() {
    for seed in 0..6 {
        replay(seed, 120, 1 + seed as usize * 2, 12, 0.02);
    }
}

#[test]
fn common_roots_need_no_recount_once_searches_have_asked_for_roots() {
    let random = &mut StdRng::seed_from_u64(9);
    let long = "incontrovertibl incontrovertible incontrovertibly Übermaß überall ";
    let texts =
        Vec::from_iter((0..600).map(|n| random_text(random, 3000, 20) + &long[..long.len() * (n % 2)]));
    let lives = (0..600).map(|n| n / 30 + 1).map(|born| born..born + random.random_range(0..9)).collect();
    let (exact, mut history) =
        (Exact::new(&texts), History { texts, lives, parts: Vec::new(), recounts: Cell::new(0) });
    let tally = Tally::rebuild(Commit::ZERO, &[], |_| FixedBitSet::new());
    let query = "w1! w12! w2! in! incontrovertib! uber! w3";
    for commit in 1..=20 {
        history.parts.push(Part::build(
            &history.texts,
            &Vec::from_iter(30 * commit as usize - 30..30 * commit as usize),
        ));
        tally.apply(Commit(commit), &history.change(&tally, commit));
        if commit == 5 {
            assert!(!history.maintain(&tally, commit));
            history.check(&tally, &exact, query, commit);
            while history.maintain(&tally, commit) {}
            history.recounts.set(0);
        }
        (5..=commit).for_each(|at| history.check(&tally, &exact, query, at));
    }
    assert_eq!(history.recounts.get(), 0);
    history.check(&tally, &exact, "incontrovertibl! incontrovertible!", 20);
    history.check(&tally, &exact, query, 4);
}

#[test]
fn commits_that_have_left_the_log_are_still_exact() {
    // About 3 million changes, which is more than the log keeps.
    assert!(replay(7, 70, 60, 1500, 0.0) > 0);
}

#[test]
fn commits_in_the_log_need_no_recount() {
    assert_eq!(replay(8, 40, 5, 200, 0.0), 0);
}

#[test]
fn a_dying_row_takes_away_the_sections_of_its_ranges() {
    let texts = vec!["under §§ 1981-1988 and [t]he re-\n\n1 See below.\n\u{c}st".to_owned(); 2];
    let (parts, query) = (one_segment(&texts), Query::parse("§ 1985 the rest", Syntax::Legal).unwrap());
    let (part, segments) = (&parts[0], segments(&parts));
    let tally = Tally::rebuild(Commit(1), &segments, |_| part.row_set(|_| true));
    let mut change = Change::default();
    change.add_deaths(&[(&part.segment, part.rows(|document| document == 0)[0])]);
    tally.apply(Commit(2), &change);
    let left = tally.statistics(&query, Commit(2), &segments, |_| part.row_set(|n| n != 0), &mut || Ok(()));
    assert_eq!(left.unwrap(), Searcher::new(&parts, &[false, true]).statistics(&query));
}

#[test]
fn a_subset_whose_rows_come_and_go_stays_exact_and_seldom_counts_a_term_again() {
    let random = &mut StdRng::seed_from_u64(3);
    let text = |number: usize| {
        let odd = ["Incontrovertibly incontrovertible", "Peña's U. S. C.", "überall Übermaß", "the court"];
        // It gets no codes.
        let foreign = if number.is_multiple_of(3) {
            " совершенно другой язык".repeat(2)
        } else {
            String::new()
        };
        random_text(random, 40, 6) + odd[number % 4] + &foreign
    };
    let texts = Vec::from_iter((0..8000).map(text));
    let (parts, exact) = (one_segment(&texts), Exact::new(&texts));
    let query = "w1 w2 w1! pena usc court incontrovertible incontrovertib! uber! unheard NOT w3";
    let query = Query::parse(query, Syntax::Legal).unwrap();
    let all = exact.statistics(&query, &vec![true; texts.len()]);
    for share in [0.004, 0.5] {
        let (mut hidden, mut subset) = (random_flags(random, texts.len(), share), Arc::<Subset>::default());
        for commit in 0..40 {
            let is_sweeping = commit % 20 == 19;
            if is_sweeping {
                hidden = random_flags(random, texts.len(), share);
            } else {
                let others = Vec::from_iter((0..texts.len()).filter(|&it| hidden[it] == (commit % 2 == 0)));
                hidden[others[random.random_range(0..others.len())]] ^= true;
            }
            subset = Arc::new(subset.changed_to(&parts[0].segment, parts[0].row_set(|it| hidden[it])));
            let expected = exact.statistics(&query, &Vec::from_iter(hidden.iter().map(|it| !it)));
            for search in 0..3 {
                // It asks whether to stop before each count.
                let (mut statistics, mut counted) = (all.clone(), 0);
                let stop = &mut || {
                    counted += 1;
                    Ok(())
                };
                Subset::subtract(&[(subset.clone(), &parts[0].segment)], &mut statistics, &query, stop)
                    .unwrap();
                assert_eq!(statistics, expected, "{share}, commit {commit}");
                let is_afresh = search == 0 && (commit == 0 || is_sweeping);
                assert!(is_afresh || counted == 0, "{share}, commit {commit}: {counted} terms");
            }
        }
    }
}
