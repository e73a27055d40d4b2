//! The case that a query names, and how much a title is like that name.

mod given;
mod naming;
mod party;

pub use given::{Fit, GivenName};
pub use naming::Naming;
pub(crate) use naming::{Form, Spoken, reads_whole_names};
pub(crate) use party::{COMPANY_ENDINGS, Kind, Party, PartyWord, spellings_of};
use serde::{Deserialize, Serialize};

use crate::{
    Words,
    citations::{VERSUS, is_year},
    query::{NAME_WORDS, RAILROAD},
};

const MOST_WORDS: usize = 24;
/// Without a `v.` or the like, as in `The Prize Cases`.
const MOST_UNMARKED_WORDS: usize = 6;
const MARKERS: [[&str; 2]; 3] = [["in", "re"], ["ex", "parte"], ["matter", "of"]];
/// The words that a name may have in lower case.
const SMALL_WORDS: &[&str] = &[
    "al", "and", "d", "de", "del", "du", "et", "ex", "for", "in", "la", "of", "on", "rel", "the", "ux",
    "van", "von",
];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CaseName {
    /// Distinct, and without the `v.`
    pub words: Vec<NameWord>,
    /// It has `v.`, `In re` or the like. Other words are a name only if a title has just those.
    pub is_marked: bool,
    /// All the words around it, which a title may equal.
    text: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NameWord {
    pub text: String,
    others: Vec<String>,
    pub is_after_versus: bool,
    /// A whole number, so that a sum is the same in any order.
    pub weight: u32,
}

/// Each share is from 0 to 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Likeness {
    /// The share of the name's weight that the title has.
    pub anywhere: f32,
    /// The share that it has on the same side of its `v.`
    pub on_same_side: f32,
    /// The share of the title's words that the name has.
    pub of_title: f32,
    pub sameness: Sameness,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Sameness {
    #[default]
    None,
    /// The title has just the name's words, in some spelling.
    Words,
    /// It is what was typed, but for capitals and signs.
    Text,
}

/// A query's folded word, and whether it is written with a capital or a digit.
type Written = (String, bool);

/// How many of the words on one side of a `v.`, from the nearest on, are that party's.
fn party_length<'a>(side: impl ExactSizeIterator<Item = &'a Written>) -> usize {
    let all = side.len();
    let run = side.take_while(|(word, has_capital)| *has_capital || SMALL_WORDS.contains(&word.as_str()));
    // A party in lower case has nothing to show where it ends.
    run.enumerate().filter(|(_, (_, has_capital))| *has_capital).last().map_or(all, |(last, _)| last + 1)
}

impl CaseName {
    /// The first name in a text that has no citation, with weights of 1.
    ///
    /// For example, it is the three capitalised words of `what did Miranda v. Arizona hold`.
    pub fn find(text: &str) -> Option<Self> {
        let stretches = between_dates(text);
        let is_alone = stretches[1..].iter().all(|rest| !rest.contains(char::is_alphanumeric));
        let mut names = stretches.iter().filter_map(|stretch| Self::within(stretch));
        names.find(|name| name.is_marked || is_alone)
    }

    fn within(text: &str) -> Option<Self> {
        let mut reader = Words::of_query(text);
        let mut capitalised_end = None;
        let written = std::iter::from_fn(|| {
            let word = reader.next_word()?;
            let raw = &text[word.start..word.end];
            // The `t` of `At&t` and the `n` of `Ass'n` go with their capitals.
            let gap = capitalised_end.and_then(|end| text.get(end..word.start));
            let has_capital = raw.contains(|sign: char| sign.is_uppercase() || sign.is_ascii_digit())
                || matches!(gap, Some("&" | "'" | "’"));
            capitalised_end = has_capital.then_some(word.end);
            Some((word.text.to_owned(), has_capital && !matches!(raw, "AND" | "OR" | "NOT" | "BUT")))
        });
        let mut words = Vec::from_iter(written);
        let text = plainly(words.iter().take(2 * MOST_WORDS).map(|it| &it.0));
        let versus = (1..words.len().saturating_sub(1)).find(|&at| VERSUS.contains(&words[at].0.as_str()));
        if versus.is_some_and(|at| at + 2 < words.len()) {
            words.pop_if(|last| is_year(&last.0));
        }
        let is_marker = |pair: &[Written]| MARKERS.contains(&[&*pair[0].0, &*pair[1].0]);
        // Prose has `as a matter of law`.
        let is_lead =
            |&at: &usize| is_marker(&words[at..]) && (at == 0 || words[at].1 || words[at].0 != "matter");
        let marker = (0..words.len().saturating_sub(2)).find(is_lead);
        let (first, second) = match (versus, marker) {
            (Some(at), _) => {
                let (before, after) = (&words[..at], &words[at + 1..]);
                (&before[at - party_length(before.iter().rev())..], &after[..party_length(after.iter())])
            }
            (None, Some(at)) => (&words[at..at + 2 + party_length(words[at + 2..].iter())], &words[..0]),
            (None, None) => {
                let is_capitalised = |word: &Written| word.1 || SMALL_WORDS.contains(&word.0.as_str());
                // In lower case, `motion to dismiss` is a subject though a filing has that title.
                let is_like_a_name = matches!(&words[..], [first, .., last] if first.0 == "the" || ["case", "cases"].contains(&&*last.0));
                let fits = words.len() <= MOST_UNMARKED_WORDS
                    && (is_like_a_name || words.iter().all(is_capitalised));
                (fits.then_some(&words[..])?, &words[..0])
            }
        };
        let mut name = Self { words: Vec::new(), is_marked: versus.or(marker).is_some(), text };
        for (party, is_after_versus) in [(first, false), (second, true)] {
            for (at, (text, _)) in party.iter().enumerate().take(MOST_WORDS + 1) {
                if !name.words.iter().any(|it| it.text == *text && it.is_after_versus == is_after_versus) {
                    let others = other_spellings(party, at);
                    name.words.push(NameWord { text: text.clone(), others, is_after_versus, weight: 1 });
                }
            }
        }
        (1..=MOST_WORDS).contains(&name.words.len()).then_some(name)
    }

    pub fn weight(&self) -> u32 {
        self.words.iter().map(|word| word.weight).sum()
    }

    pub fn likeness(&self, title: &str) -> Likeness {
        let mut reader = Words::new(title);
        let all = Vec::from_iter(std::iter::from_fn(|| reader.next_word().map(|word| word.text.to_owned())));
        let is_versus = |at: usize| at > 0 && VERSUS.contains(&all[at].as_str());
        let sides = all.split_at((0..all.len()).find(|&at| is_versus(at)).map_or(all.len(), |at| at + 1));
        let has = |words: &[String], own: &NameWord| own.is_in(|word| words.iter().any(|it| it == word));
        let is_on_its_side = |own: &NameWord| has(if own.is_after_versus { sides.1 } else { sides.0 }, own);
        let share = |is_had: &dyn Fn(&NameWord) -> bool| {
            let had = self.words.iter().filter(|own| is_had(own));
            had.map(|own| own.weight).sum::<u32>() as f32 / self.weight().max(1) as f32
        };
        let spellings = self.words.iter().flat_map(NameWord::spellings);
        let had = spellings.filter(|it| it.split(' ').all(|word| all.iter().any(|it| it == word)));
        let had = Vec::from_iter(had.flat_map(|it| it.split(' ')));
        let counted = (0..all.len()).filter(|&at| !is_versus(at));
        let (length, shared) =
            (counted.clone().count(), counted.filter(|&at| had.contains(&&*all[at])).count());
        let sameness = if self.text == plainly(all.iter()) {
            Sameness::Text
        } else if shared == length && self.words.iter().all(is_on_its_side) {
            Sameness::Words
        } else {
            Sameness::None
        };
        Likeness {
            anywhere: share(&|own| has(&all, own)),
            on_same_side: share(&is_on_its_side),
            of_title: shared as f32 / length.max(1) as f32,
            sameness,
        }
    }
}

impl NameWord {
    /// Its own is first. Each is folded words with spaces between them.
    pub fn spellings(&self) -> impl Iterator<Item = &str> {
        [&self.text].into_iter().chain(&self.others).map(String::as_str)
    }

    /// Whether a title that `has` these words has all those of a spelling.
    fn is_in(&self, has: impl Fn(&str) -> bool) -> bool {
        self.spellings().any(|spelling| spelling.split(' ').all(&has))
    }
}

/// The words with spaces between them, and with one spelling of `v.`
fn plainly<'a>(words: impl Iterator<Item = &'a String>) -> String {
    Vec::from_iter(words.map(|word| if VERSUS.contains(&word.as_str()) { "v" } else { word })).join(" ")
}

/// The other spellings of the word at `at`, or of the two that it is one of: `us` for each of `United States`.
fn other_spellings(party: &[Written], at: usize) -> Vec<String> {
    let stretches = [at.saturating_sub(1)..at + 1, at..at + 2, at..at + 1].into_iter();
    let mut written = stretches.filter_map(|places| Some(plainly(party.get(places)?.iter().map(|it| &it.0))));
    let others = written.find_map(|written| {
        let forms = NAME_WORDS.iter().chain([&RAILROAD]).find(|forms| forms.contains(&written.as_str()))?;
        Some(forms.iter().filter(|&&form| form != written).map(|&form| form.into()).collect())
    });
    others.unwrap_or_default()
}

/// As `Roe v. Wade (1973)` does.
pub(crate) fn ends_in_year(text: &str) -> bool {
    text.strip_suffix(')').and_then(|rest| rest.rsplit([' ', '(']).next()).is_some_and(is_year)
}

/// The stretches of a text between parentheses such as `(6th Cir. 1990)`.
fn between_dates(text: &str) -> Vec<&str> {
    let (mut stretches, mut start, mut open) = (Vec::new(), 0, None);
    for (at, sign) in text.match_indices(['(', ')']) {
        if sign == "(" {
            open = Some(at);
        } else if let Some(open) = open.take().filter(|&open| ends_in_year(&text[open..=at])) {
            stretches.push(&text[start..open]);
            start = at + 1;
        }
    }
    stretches.push(&text[start..]);
    stretches
}
