//! The case that a query names, and how much a title is like that name.

use serde::{Deserialize, Serialize};

use crate::{Rules, Words, citations::VERSUS};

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
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NameWord {
    pub text: String,
    pub is_after_versus: bool,
    /// A whole number, so that a sum is the same in any order.
    pub weight: u32,
}

/// Each is from 0 to 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Likeness {
    /// The share of the name's weight that the title has.
    pub anywhere: f32,
    /// The share that it has on the same side of its `v.`
    pub on_same_side: f32,
    /// The share of the title's words that the name has.
    pub of_title: f32,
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
        let mut reader = Words::of_query(text);
        let written = std::iter::from_fn(|| {
            let word = reader.next_word()?;
            let raw = &text[word.start..word.end];
            let has_capital = raw.contains(|sign: char| sign.is_uppercase() || sign.is_ascii_digit());
            Some((word.text.to_owned(), has_capital && !matches!(raw, "AND" | "OR" | "NOT" | "BUT")))
        });
        let words = Vec::from_iter(written);
        let versus = (1..words.len().saturating_sub(1)).find(|&at| VERSUS.contains(&words[at].0.as_str()));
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
                let fits = words.len() <= MOST_UNMARKED_WORDS && words.iter().all(is_capitalised);
                (fits.then_some(&words[..])?, &words[..0])
            }
        };
        let mut name = Self { words: Vec::new(), is_marked: versus.or(marker).is_some() };
        for (party, is_after_versus) in [(first, false), (second, true)] {
            for (text, _) in party.iter().take(MOST_WORDS + 1) {
                let word = NameWord { text: text.clone(), is_after_versus, weight: 1 };
                if !name.words.contains(&word) {
                    name.words.push(word);
                }
            }
        }
        (1..=MOST_WORDS).contains(&name.words.len()).then_some(name)
    }

    pub fn weight(&self) -> u32 {
        self.words.iter().map(|word| word.weight).sum()
    }

    pub fn likeness(&self, title: &str, rules: Rules) -> Likeness {
        let mut reader = Words::under(rules, title);
        let mut is_after_versus = false;
        // A bit for each of the name's words.
        let mut anywhere = 0_u32;
        let mut on_same_side = 0_u32;
        let mut length = 0_u32;
        let mut shared = 0_u32;
        while let Some(word) = reader.next_word() {
            let mut is_shared = false;
            for (place, own) in self.words.iter().enumerate().filter(|(_, own)| own.text == word.text) {
                anywhere |= 1 << place;
                on_same_side |= u32::from(own.is_after_versus == is_after_versus) << place;
                is_shared = true;
            }
            let is_versus = length > 0 && VERSUS.contains(&word.text);
            is_after_versus |= is_versus;
            length += u32::from(!is_versus);
            shared += u32::from(is_shared && !is_versus);
        }
        let share = |bits: u32| {
            let had = self.words.iter().enumerate().filter(|(place, _)| bits >> place & 1 == 1);
            had.map(|(_, word)| word.weight).sum::<u32>() as f32 / self.weight().max(1) as f32
        };
        Likeness {
            anywhere: share(anywhere),
            on_same_side: share(on_same_side),
            of_title: shared as f32 / length.max(1) as f32,
        }
    }
}
