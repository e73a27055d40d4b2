//! Finds a quotation's runs in an opinion's letters.

use std::ops::Range;

use memchr::memmem::Finder;
use tidemark_text::citations_in;

use super::{
    TooHard,
    letters::Letters,
    pattern::{Joint, Runs},
    sense::{
        NEGATING_PREFIXES, is_determiner, is_filler, is_negation, is_same_word, is_weighty, may_stand_for,
    },
};

/// The most words that an ellipsis leaves out, by the words of the shorter run beside it. A word or two can be found
/// again by chance, further on.
const OMITTED_WORDS: [usize; 5] = [30, 30, 80, 200, 1500];
/// The most letters that brackets stand for at a word's end.
const ENDING_LETTERS: usize = 8;
/// Leaving out a `not` within so few words of the quoted ones turns their sense round.
const FEW_WORDS: usize = 3;
/// Of its sentence, after a negation.
const NEGATED_WORDS: usize = 10;
/// No more of one sentence are looked at.
const SENTENCE_WORDS: usize = 60;
/// A `[not]` takes the place of a negation in its sentence, no further back than this many letters.
const NEGATED_LETTERS: usize = 200;
/// Words that brackets add may repeat those of so many letters before them.
const RECALLED_LETTERS: usize = 600;
const CITATION_WORDS: usize = 120;
/// A citation has these too, but does not begin with one.
const SMALL_WORDS: &[&str] = &["and", "for", "in", "of", "the", "with"];
const SHORT_FORMS: &[&str] = &["ante", "ibid", "id", "infra", "post", "supra"];
/// The words that citations have in lower case.
const CITING_WORDS: &[&str] = &[
    "accord",
    "aff'd",
    "al",
    "also",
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
    "g",
    "generally",
    "ibid",
    "id",
    "infra",
    "n",
    "nn",
    "note",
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
    "v",
];

/// What may still be compared, in letters. Real quotations take a few times their opinion's length.
pub struct Budget(pub usize);

impl Budget {
    pub fn spend(&mut self, letters: usize) -> Result<(), TooHard> {
        self.0 = self.0.checked_sub(letters + 16).ok_or(TooHard)?;
        Ok(())
    }
}

/// Of telling whether it keeps the sense at one place, in letters.
fn cost_of(joint: &Joint) -> usize {
    (16 * (joint.words + 1) + RECALLED_LETTERS) * joint.words
        + if joint.negations > 0 { 8 * NEGATED_LETTERS } else { 0 }
}

#[derive(Clone, Copy)]
pub struct Search<'a> {
    pub text: &'a str,
    pub letters: &'a Letters,
    pub rigour: Rigour,
}

/// What brackets and ellipses may do.
#[derive(Clone, Copy, PartialEq)]
pub enum Rigour {
    Anything,
    /// They hide or add no negation beside the quoted words.
    NoNegation,
    /// They surely keep the sense.
    Harmless,
}

/// Whether the text between two words of a quotation is nothing but citations.
fn is_citation(text: &str) -> bool {
    let is_one_of = |word: &str, list: &[&str]| list.iter().any(|it| it.eq_ignore_ascii_case(word));
    let is_end = |word: &&str| word.starts_with(char::is_numeric) || is_one_of(word, SHORT_FORMS);
    // A parenthesis after a citation goes with it. Any other has words of the sentence, as `(but not after 1990)` does.
    let (mut words, mut depth, mut passed_over) = (Vec::new(), 0_usize, None);
    for token in text.split_whitespace() {
        if token.starts_with('(') && words.last().is_some_and(is_end) {
            passed_over.get_or_insert(depth);
        }
        let word = token.trim_matches(|it: char| !it.is_alphanumeric());
        words.extend((passed_over.is_none() && !word.is_empty()).then_some(word));
        depth = (depth + token.matches('(').count()).saturating_sub(token.matches(')').count());
        passed_over = passed_over.filter(|&outside| depth > outside);
    }
    let is_parted = |signs: &str| signs.contains(['.', ',', ';', ':', '(', ')', '"', '”', '\'', '’']);
    depth == 0
        && text.split(char::is_alphanumeric).next().is_some_and(is_parted)
        && text.rsplit(char::is_alphanumeric).next().is_some_and(is_parted)
        && words.first().is_some_and(|word| !SMALL_WORDS.contains(word))
        && words.last().is_some_and(is_end)
        && words.iter().all(|word| {
            !word.starts_with(char::is_lowercase)
                || is_one_of(word, CITING_WORDS)
                || SMALL_WORDS.contains(word)
        })
        && !words.iter().any(|word| is_negation(word.to_lowercase().as_bytes()) && *word != "No")
        && (words.iter().any(|word| is_one_of(word, SHORT_FORMS)) || !citations_in(text).is_empty())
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
        let is_harmless = || {
            let given = [&word[..word.len() - (end - at)], &joint.ending].concat();
            !joint.alters_ending || is_same_word(word, &given) || (end == at && joint.negations > 0)
        };
        ((end == at || joint.negations > 0 || !is_negation(word))
            && (self.rigour != Rigour::Harmless || is_harmless()))
        .then_some(end)
    }

    /// The same for the word in which a run begins.
    fn word_start(&self, at: usize, joint: &Joint) -> Option<usize> {
        let start = self.letters.edge_before(at);
        let had = &self.letters.bytes[start..at];
        let fits = match &joint.beginning {
            None => had.is_empty(),
            Some(given) if self.rigour == Rigour::Harmless && joint.replaced_words > 0 => {
                given.ends_with(had)
            }
            Some(given) if self.rigour == Rigour::Harmless => had == given,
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

    /// The text between the letter before `from` and the one at `to`. Two letters may be one character's.
    fn between(&self, from: usize, to: usize) -> &str {
        let [before, after] = [from - 1, to].map(|at| self.letters.source(self.text, &(at..at + 1)));
        self.text.get(before.end..after.start).unwrap_or_default()
    }

    /// So does the text's end.
    fn begins_clause(&self, at: usize) -> bool {
        if at == 0 || at == self.letters.len() {
            return true;
        }
        self.between(at, at).contains(['.', ',', ';', ':', '?', '(', ')', '—', '\u{97}'])
    }

    /// Up to this many words of the clause that goes on at the edge `at`.
    fn clause_after(&self, at: usize, words: usize) -> Range<usize> {
        let mut edges = self.letters.edges_from(at).take(words + 1);
        let stop = edges.find(|&edge| self.begins_clause(edge));
        at..stop.or(self.letters.edges_from(at).nth(words)).unwrap_or(self.letters.len())
    }

    /// The same for the clause that leads up to it.
    fn clause_before(&self, at: usize, words: usize) -> Range<usize> {
        let earlier = |&edge: &usize| (!self.begins_clause(edge)).then(|| self.letters.edge_before(edge - 1));
        std::iter::successors(Some(at), earlier).take(words + 1).last().unwrap_or(at)..at
    }

    /// The `not` of `not only` denies nothing.
    fn negations(&self, within: Range<usize>) -> usize {
        let words = Vec::from_iter(self.letters.words(within));
        let denies =
            |&at: &usize| is_negation(words[at]) && words.get(at + 1).is_none_or(|next| *next != b"only");
        (0..words.len()).filter(denies).count()
    }

    /// Whether the joint keeps the sense of the `hidden` letters that it stands for, as far as a word such as `not` shows.
    /// The quotation begins at `start`.
    fn keeps_sense(&self, joint: &Joint, hidden: Range<usize>, start: usize) -> bool {
        if self.rigour == Rigour::Anything {
            return true;
        }
        if joint.negations == 0 && joint.has_ellipsis {
            // What an ellipsis leaves out further from the quoted words is not theirs.
            let near =
                [self.clause_after(hidden.start, FEW_WORDS), self.clause_before(hidden.end, FEW_WORDS)];
            let is_short = self.letters.words(hidden.clone()).nth(FEW_WORDS + joint.words).is_none();
            return if is_short {
                self.negations(hidden) == 0
            } else {
                near.into_iter().all(|it| self.negations(it) == 0)
            };
        }
        match (joint.negations, self.negations(hidden.clone())) {
            (0, had) => had == 0,
            (1, 1..) => true,
            // It may take the place of one that stands before the quotation, which has none of its own up to here.
            (1, 0) => {
                let quoted = self.sentence_start(hidden.start).max(start).min(hidden.start)..hidden.start;
                let before = self.sentence_start(hidden.start).min(start)..start;
                self.negations(before) > 0 && self.negations(quoted) == 0
            }
            (given, had) => given == had,
        }
    }

    /// The words of these letters, each with whether it begins with a capital in mid-sentence.
    fn written_words(&self, within: Range<usize>) -> Vec<(&[u8], bool)> {
        let mut at = within.start;
        let written = self.letters.words(within).map(|word| {
            let start = self.letters.source(self.text, &(at..at + 1)).start;
            let begins_sentence = at == 0 || self.between(at, at).contains(['.', '?', '\n']);
            at += word.len();
            (word, !begins_sentence && self.text[start..].starts_with(char::is_uppercase))
        });
        written.collect()
    }

    /// Up to this many words of the sentence that goes on at the edge `at`, past any commas.
    fn sentence_after(&self, at: usize, words: usize) -> Range<usize> {
        let ends = |&edge: &usize| {
            edge == self.letters.len() || (edge > 0 && self.between(edge, edge).contains(['.', '?', ';']))
        };
        let stop = self.letters.edges_from(at).take(words + 1).find(ends);
        at..stop.or(self.letters.edges_from(at).nth(words)).unwrap_or(self.letters.len())
    }

    /// The same for the sentence that leads up to it.
    fn sentence_before(&self, at: usize, words: usize) -> Range<usize> {
        let begins = |edge: usize| {
            edge == 0 || edge == self.letters.len() || self.between(edge, edge).contains(['.', '?', ';', ':'])
        };
        let earlier = |&edge: &usize| (!begins(edge)).then(|| self.letters.edge_before(edge - 1));
        std::iter::successors(Some(at), earlier).take(words + 1).last().unwrap_or(at)..at
    }

    /// Whether the joint adds a citation, writes out a short form such as `supra, at 12`, or leaves out a label such as `(2)`.
    fn only_touches_citation(&self, joint: &Joint, hidden: Range<usize>) -> bool {
        let is_short_form = |word: &[u8]| word == b"at" || SHORT_FORMS.iter().any(|it| it.as_bytes() == word);
        let is_number = |word: &[u8]| word.iter().all(u8::is_ascii_digit);
        let words = Vec::from_iter(self.letters.words(hidden.clone()).take(SENTENCE_WORDS));
        if joint.has_ellipsis {
            let is_label = || self.between(hidden.start, hidden.end).contains(" (");
            return joint.given.is_empty() && matches!(words[..], [only] if only.len() == 1 && is_label());
        }
        let is_cited = words.first().is_some_and(|it| is_short_form(it))
            && words.iter().all(|it| is_short_form(it) || is_number(it));
        let is_first_page = words == [b"at"]
            && self.between(hidden.start, hidden.start).contains('.')
            && joint.given.iter().all(|it| is_number(it));
        is_first_page || (joint.is_reference && (words.is_empty() || is_cited))
    }

    /// Whether a joint between two runs surely says what the `hidden` letters do.
    fn is_harmless_within(&self, joint: &Joint, hidden: Range<usize>) -> bool {
        if self.rigour != Rigour::Harmless {
            return true;
        }
        if self.only_touches_citation(joint, hidden.clone()) {
            return true;
        }
        // An added `[must]` may repeat one that stands earlier in the sentence.
        let earlier = Vec::from_iter(self.letters.words(self.sentence_before(hidden.start, SENTENCE_WORDS)));
        let is_repeated = |word: &[u8]| {
            hidden.is_empty() && !word.iter().any(u8::is_ascii_digit) && earlier.contains(&word)
        };
        let given = Vec::from_iter(joint.given.iter().map(Vec::as_slice).filter(|it| !is_repeated(it)));
        if !joint.has_ellipsis {
            let is_of_citation = || {
                {
                    let written = || self.between(hidden.start, hidden.end);
                    // As `[the statute]` is of `§ 244(c)`.
                    let is_section = || {
                        written().trim_start().starts_with('§')
                            && !written().trim_matches([' ', '§']).contains(' ')
                            && !given.iter().any(|it| is_weighty(it))
                    };
                    !hidden.is_empty() && ((given.is_empty() && is_citation(written())) || is_section())
                }
            };
            return self.may_replace(joint, &given, hidden.clone()) || is_of_citation();
        }
        // A negation reaches further forwards than back.
        let [head, tail] =
            [self.sentence_after(hidden.start, FEW_WORDS), self.sentence_before(hidden.end, NEGATED_WORDS)];
        let tail = tail.start.max(hidden.start)..tail.end;
        let near = self.negations(head.start..head.end.min(tail.start)) + self.negations(tail);
        let words = Vec::from_iter(self.letters.words(hidden.clone()).take(SENTENCE_WORDS));
        let is_short = words.len() <= FEW_WORDS + given.len();
        near <= joint.negations
            && given.iter().all(|word| !is_weighty(word) || words.contains(word))
            && (!is_short
                || is_citation(self.between(hidden.start, hidden.end))
                || words.iter().all(|word| !is_weighty(word) || given.contains(word)))
            && (given.is_empty()
                || if is_short {
                    self.may_replace(joint, &given, hidden)
                } else {
                    let is_had = |own: &&[u8]| is_filler(own) || words.iter().any(|it| is_same_word(it, own));
                    given.iter().all(is_had)
                        || self.may_replace_some(joint, |words| self.sentence_after(hidden.start, words))
                        || self.may_replace_some(joint, |words| self.sentence_before(hidden.end, words))
                })
    }

    fn may_replace(&self, joint: &Joint, given: &[&[u8]], hidden: Range<usize>) -> bool {
        let earliest = self.letters.edge_before(hidden.start.saturating_sub(RECALLED_LETTERS));
        let earlier = Vec::from_iter(self.letters.words(earliest..hidden.start));
        may_stand_for(given, joint.gives_a_name, &self.written_words(hidden), &earlier)
    }

    /// Whether the joint's words may stand for the first few of the `near` ones. Those must not stop short of a noun.
    fn may_replace_some(&self, joint: &Joint, near: impl Fn(usize) -> Range<usize>) -> bool {
        let given = Vec::from_iter(joint.given.iter().map(Vec::as_slice));
        (1..=given.len() + FEW_WORDS).map(&near).any(|letters| {
            let hidden = self.written_words(letters.clone());
            let is_cut =
                letters.start == near(0).start && hidden.last().is_some_and(|it| is_determiner(it.0));
            (!is_cut || given.iter().all(|it| is_filler(it)))
                && may_stand_for(&given, joint.gives_a_name, &hidden, &[])
        })
    }

    /// The same for a joint at a quotation's end, where nothing shows how many of the `near` words it stands for.
    fn is_harmless_at_an_end(&self, joint: &Joint, near: impl Fn(usize) -> Range<usize>) -> bool {
        if self.rigour != Rigour::Harmless || Self::reach_at_an_end(joint) == 0 {
            return true;
        }
        // Brackets replace nothing if they complete a case's name, or if the sentence ends too.
        let only_adds = joint.is_reference && (joint.given.contains(&b"v".into()) || near(1).is_empty());
        self.negations(near(Self::reach_at_an_end(joint))) <= joint.negations
            && (joint.given.is_empty() || only_adds || self.may_replace_some(joint, near))
    }

    /// How many words a joint at either end of a quotation stands for.
    fn reach_at_an_end(joint: &Joint) -> usize {
        if joint.words > 0 || joint.has_ellipsis { joint.words + FEW_WORDS } else { 0 }
    }

    /// Whether the letters `so_far` and a run that begins at `start` can be joined so.
    fn joins(&self, joint: &Joint, so_far: &Range<usize>, start: usize, most_words: usize) -> bool {
        let end = so_far.end;
        if joint.may_omit_citation && end == start && joint.negations == 0 {
            return self.letters.gaps[start] != super::letters::Gap::None;
        }
        let is_one_word = joint.alters_ending && joint.beginning.is_some() && joint.negations == 0;
        if is_one_word && start - end <= ENDING_LETTERS && !(end..=start).any(|at| self.letters.is_edge(at)) {
            let whole = self.letters.edge_before(end)..self.letters.edges_from(start).next().unwrap_or(start);
            let word = &self.letters.bytes[whole];
            return self.rigour != Rigour::Harmless
                || self.letters.bytes[end..start] == joint.ending
                || !(is_weighty(word) || is_negation(word) || start - end > 2 || joint.ending.len() > 2);
        }
        let (Some(from), Some(to)) = (self.word_end(end, joint), self.word_start(start, joint)) else {
            return false;
        };
        if from > to {
            return false;
        }
        if self.letters.words(from..to).nth(most_words).is_none() {
            return self.keeps_sense(joint, from..to, so_far.start)
                && self.is_harmless_within(joint, from..to);
        }
        joint.may_omit_citation && joint.negations == 0 && is_citation(self.between(from, to))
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
            budget.spend(cost_of(&joints[0]))?;
            let start = self.word_start(at, &joints[0]).filter(|&start| {
                self.keeps_sense(
                    &joints[0],
                    self.clause_before(start, Self::reach_at_an_end(&joints[0])),
                    start,
                ) && self.is_harmless_at_an_end(&joints[0], |words| self.sentence_before(start, words))
            });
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
                    budget.spend(at - so_far.end + cost_of(joint))?;
                    if self.joins(joint, &so_far, at, most_words) {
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
        budget.spend(found.len().saturating_mul(cost_of(last)))?;
        let whole = found.into_iter().filter_map(|it| Some(it.start..self.word_end(it.end, last)?));
        let hidden = |end| self.clause_after(end, Self::reach_at_an_end(last));
        let is_harmless = |end| self.is_harmless_at_an_end(last, |words| self.sentence_after(end, words));
        Ok(whole
            .filter(|it| self.keeps_sense(last, hidden(it.end), it.start) && is_harmless(it.end))
            .collect())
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
