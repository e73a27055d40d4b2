//! Finds a quotation's runs in an opinion's letters.

use std::ops::Range;

use memchr::memmem::Finder;

use super::{
    TooHard,
    letters::Letters,
    pattern::{Joint, Runs, is_negation},
};

/// The most words that an ellipsis leaves out, by the words of the shorter run beside it. A word or two can be found
/// again by chance, further on.
const OMITTED_WORDS: [usize; 5] = [30, 30, 80, 200, 1500];
/// The most letters that brackets stand for at a word's end.
const ENDING_LETTERS: usize = 8;
/// Leaving out a `not` among so few words turns the sense round.
const FEW_WORDS: usize = 3;
/// A `[not]` takes the place of a negation in its sentence, no further back than this many letters.
const NEGATED_LETTERS: usize = 200;
const CITATION_WORDS: usize = 120;
const NEGATING_PREFIXES: &[&[u8]] = &[b"un", b"in", b"im", b"il", b"ir", b"non", b"dis"];
/// The words that citations have in lower case.
const CITING_WORDS: &[&str] = &[
    "accord",
    "aff'd",
    "al",
    "also",
    "and",
    "ante",
    "at",
    "but",
    "c",
    "cert",
    "cf",
    "ch",
    "citing",
    "cl",
    "compare",
    "de",
    "denied",
    "e",
    "e.g",
    "ed",
    "et",
    "ex",
    "for",
    "g",
    "generally",
    "ibid",
    "id",
    "in",
    "infra",
    "n",
    "nn",
    "note",
    "of",
    "p",
    "parte",
    "post",
    "pp",
    "quoting",
    "re",
    "rel",
    "see",
    "seq",
    "supra",
    "the",
    "v",
    "with",
];

/// What may still be compared, in letters. Real quotations take a few times their opinion's length.
pub struct Budget(pub usize);

impl Budget {
    pub fn spend(&mut self, letters: usize) -> Result<(), TooHard> {
        self.0 = self.0.checked_sub(letters + 16).ok_or(TooHard)?;
        Ok(())
    }
}

pub struct Search<'a> {
    pub text: &'a str,
    pub letters: &'a Letters,
}

/// Whether the text between two words of a quotation is nothing but citations.
fn is_citation(text: &str) -> bool {
    let mut depth = 0_u32;
    let outside = text.chars().filter(|&sign| {
        depth += u32::from(sign == '(');
        let is_outside = depth == 0;
        depth = depth.saturating_sub(u32::from(sign == ')'));
        is_outside
    });
    let outside = String::from_iter(outside);
    let words = outside.split_whitespace().map(|word| word.trim_matches(|it: char| !it.is_alphanumeric()));
    let words = Vec::from_iter(words.filter(|word| !word.is_empty()));
    let is_one_of = |word: &str, list: &[&str]| list.iter().any(|it| it.eq_ignore_ascii_case(word));
    let is_end =
        |word: &&str| word.starts_with(char::is_numeric) || is_one_of(word, &["id", "ibid", "supra"]);
    let is_parted = |signs: &str| signs.contains(['.', ',', ';', ':', '(', ')', '"', '”', '\'', '’']);
    depth == 0
        && text.split(char::is_alphanumeric).next().is_some_and(is_parted)
        && text.rsplit(char::is_alphanumeric).next().is_some_and(is_parted)
        && words.last().map_or(text.contains(char::is_numeric), is_end)
        && words.iter().all(|word| !word.starts_with(char::is_lowercase) || is_one_of(word, CITING_WORDS))
        && !words.iter().any(|word| is_negation(word.to_lowercase().as_bytes()) && *word != "No")
}

impl Search<'_> {
    /// Where the run begins, within these letters.
    pub fn places(
        &self,
        (run, finder): (&Letters, &Finder<'_>),
        mut within: Range<usize>,
        budget: &mut Budget,
    ) -> Result<Vec<usize>, TooHard> {
        let Letters { bytes, gaps, .. } = self.letters;
        let mut places = Vec::new();
        budget.spend(within.len() / 8)?;
        while let Some(at) = finder.find(&bytes[within.clone()]).map(|at| within.start + at) {
            budget.spend(run.len())?;
            if run.gaps.iter().zip(&gaps[at..]).skip(1).all(|(own, other)| own.agrees_with(*other)) {
                places.push(at);
            }
            within.start = at + 1;
        }
        Ok(places)
    }

    /// Where the word ends whose letters a run has up to `at`, if the joint allows that.
    fn word_end(&self, at: usize, joint: &Joint) -> Option<usize> {
        let most = if joint.alters_ending { ENDING_LETTERS } else { 0 };
        let end = (at..=(at + most).min(self.letters.len())).find(|&at| self.letters.is_edge(at))?;
        let word = &self.letters.bytes[self.letters.edge_before(at.saturating_sub(1))..end];
        (end == at || joint.negates || !is_negation(word)).then_some(end)
    }

    /// The same for the word in which a run begins.
    fn word_start(&self, at: usize, joint: &Joint) -> Option<usize> {
        let start = self.letters.edge_before(at);
        let had = &self.letters.bytes[start..at];
        let fits = match &joint.beginning {
            None => had.is_empty(),
            Some(_) if joint.replaced_words > 0 => true,
            Some(given) => had == given || (had.is_empty() && !NEGATING_PREFIXES.contains(&&given[..])),
        };
        fits.then_some(start)
    }

    /// Roughly, and no further back than a negation reaches.
    fn sentence_start(&self, at: usize) -> usize {
        let earliest = at.saturating_sub(NEGATED_LETTERS);
        let begins_sentence = |&at: &usize| {
            let (before, after) = self.text.split_at(self.letters.source(self.text, &(at..at + 1)).start);
            let signs = before.rsplit(char::is_alphabetic).next().unwrap_or_default();
            after.starts_with(char::is_uppercase) && signs.contains(['.', '?']) && !before.ends_with("v. ")
        };
        (earliest..=at.min(self.letters.len() - 1)).rfind(begins_sentence).unwrap_or(earliest)
    }

    /// Whether the joint keeps the sense of the letters that it stands for, as far as a word such as `not` shows.
    fn keeps_sense(&self, joint: &Joint, omitted: Range<usize>) -> bool {
        let has_negation = |within| self.letters.words(within).any(is_negation);
        match joint.negates {
            true => has_negation(self.sentence_start(omitted.start)..omitted.end),
            false => self.letters.words(omitted.clone()).nth(FEW_WORDS).is_some() || !has_negation(omitted),
        }
    }

    /// Whether a run that ends at `end` and one that begins at `start` can be joined so.
    fn joins(&self, joint: &Joint, end: usize, start: usize, most_words: usize) -> bool {
        if joint.may_omit_citation && end == start && !joint.negates {
            return self.letters.gaps[start] != super::letters::Gap::None;
        }
        let is_one_word = joint.alters_ending && joint.beginning.is_some() && !joint.negates;
        if is_one_word && start - end <= ENDING_LETTERS && !(end..=start).any(|at| self.letters.is_edge(at)) {
            return true;
        }
        let (Some(from), Some(to)) = (self.word_end(end, joint), self.word_start(start, joint)) else {
            return false;
        };
        if from > to {
            return false;
        }
        if self.letters.words(from..to).nth(most_words).is_none() {
            return self.keeps_sense(joint, from..to);
        }
        let [before, after] = [from - 1, to].map(|at| self.letters.source(self.text, &(at..at + 1)));
        joint.may_omit_citation && is_citation(&self.text[before.end..after.start])
    }

    /// The letters of each match, in the order of their ends.
    pub fn all(
        &self,
        Runs { runs, joints }: &Runs,
        budget: &mut Budget,
    ) -> Result<Vec<Range<usize>>, TooHard> {
        let Some(first) = runs.first() else { return Ok(Vec::new()) };
        let mut found = Vec::new();
        for at in self.places((first, &Finder::new(&first.bytes)), 0..self.letters.len(), budget)? {
            budget.spend(if joints[0].negates { 4 * NEGATED_LETTERS } else { 0 })?;
            let start = self.word_start(at, &joints[0]).filter(|&it| self.keeps_sense(&joints[0], it..it));
            found.extend(start.map(|start| start..at + first.len()));
        }
        let words = |run: &Letters| run.words(0..run.len()).take(OMITTED_WORDS.len() - 1).count();
        for (pair, joint) in runs.windows(2).zip(&joints[1..]) {
            let omitted = OMITTED_WORDS[words(&pair[0]).min(words(&pair[1]))];
            let most_words = joint.replaced_words + if joint.has_ellipsis { omitted } else { 0 };
            let reach = most_words.max(if joint.may_omit_citation { CITATION_WORDS } else { 0 });
            let (run, finder) = (&pair[1], Finder::new(&pair[1].bytes));
            let mut longer = Vec::new();
            for so_far in found {
                let last = self.letters.edges_from(so_far.end).nth(reach + 2).unwrap_or(self.letters.len());
                budget.spend(last - so_far.end)?;
                for at in self.places(
                    (run, &finder),
                    so_far.end..(last + run.len()).min(self.letters.len()),
                    budget,
                )? {
                    budget.spend(at - so_far.end + if joint.negates { 4 * NEGATED_LETTERS } else { 0 })?;
                    if self.joins(joint, so_far.end, at, most_words) {
                        longer.push(so_far.start..at + run.len());
                    }
                }
            }
            // Of those that end alike, the shortest.
            longer.sort_unstable_by_key(|it| (it.end, std::cmp::Reverse(it.start)));
            longer.dedup_by_key(|it| it.end);
            found = longer;
        }
        let last = &joints[runs.len()];
        let whole = found.into_iter().filter_map(|it| Some(it.start..self.word_end(it.end, last)?));
        Ok(whole.filter(|it| self.keeps_sense(last, it.end..it.end)).collect())
    }

    /// The letters that have most of the quotation's pairs of words in about their places, if they have half.
    pub fn nearest(&self, written: &Runs, budget: &mut Budget) -> Result<Option<Range<usize>>, TooHard> {
        const MOST_PAIRS: usize = 48;
        const SLACK_LETTERS: usize = 60;
        let (mut pairs, mut length) = (Vec::new(), 0);
        for run in &written.runs {
            let edges = Vec::from_iter([0].into_iter().chain(run.edges_from(1)));
            pairs.extend(edges.windows(3).map(|it| (length + it[0], run, it[0]..it[2])));
            length += run.len();
        }
        let pairs = Vec::from_iter(pairs.iter().step_by(pairs.len().div_ceil(MOST_PAIRS).max(1)));
        // Each says where the quotation would begin.
        let mut votes = Vec::new();
        for (voter, (offset, run, within)) in pairs.iter().enumerate() {
            let pair = run.slice(within.clone());
            let places = self.places((&pair, &Finder::new(&pair.bytes)), 0..self.letters.len(), budget)?;
            votes.extend(places.into_iter().take(1000).map(|at| (at.saturating_sub(*offset), voter)));
        }
        votes.sort_unstable();
        let tallies = votes.iter().enumerate().map(|(place, &(start, _))| {
            let near =
                votes[place..].iter().take(4 * MOST_PAIRS).take_while(|it| it.0 <= start + SLACK_LETTERS);
            let (voters, last) = near.fold((0_u64, start), |(voters, _), it| (voters | 1 << it.1, it.0));
            (voters.count_ones() as usize, std::cmp::Reverse(last - start), start)
        });
        let best = tallies.max().filter(|&(voters, ..)| voters >= 2 && 2 * voters >= pairs.len());
        Ok(best.map(|(_, spread, start)| {
            let end = (start + spread.0 + length).min(self.letters.len());
            self.letters.edge_before(start)..self.letters.edges_from(end).next().unwrap_or(end)
        }))
    }
}
