//! Finds every case name in a text, with its parties and its place, and tells whether a title may be that case's.

use std::ops::Range;

use tidemark_core::Level;

use super::{MARKERS, MOST_UNMARKED_WORDS, SMALL_WORDS, party::Party};
use crate::{
    Mark,
    citations::{VERSUS, is_year, part_parties},
    query::written_words,
    written::Written,
};

/// Each takes a few hundred terms.
const MOST_NAMES: usize = 32;
const MOST_PARTY_WORDS: usize = 16;
/// The `V` after one of these is a number.
const DIVISIONS: &str = "amend amendment appendix art article ch chapter class count division exhibit part phase rule \
    schedule section subchapter subtitle table title vol volume";
/// These tell nothing of what a question is about. `will` is not among them, since it may be a testament.
const EMPTY_WORDS: &str = "a about after all also am an and any are as at be because been before being between both but by can \
    cannot cf could d did didn do does doesn doing don during each eg either for from had has have having he her him his how i \
    if in into is isn it its ll m may me might must my no nor not of on or other our s see shall she should so some such t \
    than that the their them then there these they this those to under until upon v ve versus vs was we were what when where \
    whether which while who whom whose why with within without would you your";

/// A word of a query or a title. The halves of `Ass'n` are one, and so are the letters of `N.L.R.B.`
pub(crate) struct Spoken<'a> {
    /// Folded, with a space for an apostrophe.
    pub text: String,
    pub place: Range<usize>,
    raw: &'a str,
    gap: &'a str,
    /// It is a `V` within a party, as in `Ivan V. v. City of New York`.
    is_initial_v: bool,
}

/// Level 7 cuts some names short, and their other words then match by themselves.
pub(crate) fn reads_whole_names() -> bool {
    Level::in_force() >= Level::L8
}

impl<'a> Spoken<'a> {
    pub fn all_of(text: &'a str) -> Vec<Self> {
        let mut words = written_words(text);
        part_parties(text, &mut words);
        let mut all = Vec::<Self>::new();
        for Written { text: folded, raw, gap, place, marks, .. } in words {
            match all.last_mut() {
                Some(first_piece) if marks.has(Mark::Rejoined) => {
                    *first_piece =
                        Self { text: folded, place, raw, gap: first_piece.gap, is_initial_v: false };
                }
                Some(whole) if place.end <= whole.place.end => {}
                Some(last) if ["'", "’"].contains(&gap) => {
                    if folded != "s" {
                        last.text.extend([" ", &folded]);
                    }
                    last.place.end = place.end;
                }
                _ => all.push(Self { text: folded, place, raw, gap, is_initial_v: false }),
            }
        }
        // A writer who parts the parties with a small `v.` does not do so with a capital too.
        for run in all.chunk_by_mut(|_, next| !next.begins_anew()).filter(|_| reads_whole_names()) {
            if run.iter().any(|word| word.is_versus() && !word.has_capital()) {
                run.iter_mut().for_each(|word| word.is_initial_v = word.raw == "V");
            }
        }
        all
    }

    fn is_in(&self, list: &str) -> bool {
        self.text.split(' ').all(|own| list.split(' ').any(|word| word == own))
    }

    pub fn has_capital(&self) -> bool {
        self.raw.contains(|sign: char| sign.is_uppercase() || sign.is_ascii_digit())
    }

    /// `May` in mid-sentence is a name or a month, and `WHO` a body, unless the whole text is in capitals.
    pub fn is_empty_word(&self, text: &str) -> bool {
        let begins_sentence = self.place.start == self.gap.len() || self.gap.contains(['.', '?', ':']);
        let has_later_capital = self.raw.chars().skip(1).any(char::is_uppercase);
        let is_name = has_later_capital || (self.text == "may" && self.has_capital() && !begins_sentence);
        self.is_in(EMPTY_WORDS) && !(is_name && text.contains(char::is_lowercase))
    }

    pub fn is_small(&self) -> bool {
        SMALL_WORDS.contains(&&*self.text)
    }

    /// As the second words of `Amazon.com` and `Columbia/hca` are.
    pub fn is_attached(&self) -> bool {
        ["/", "."].contains(&self.gap)
    }

    fn is_versus(&self) -> bool {
        VERSUS.contains(&&*self.text) && !self.is_initial_v
    }

    /// No name goes on past such a sign.
    pub fn begins_anew(&self) -> bool {
        self.gap.contains([';', ':', '"', '“', '”', '(', ')', '?', '|', '%'])
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Form {
    Versus(Party, Party),
    /// After `In re`, `Ex parte` or `Matter of`.
    Matter(Party),
    /// The words of a name such as `The Prize Cases`.
    Title(Vec<String>),
}

/// A case's name, as a text gives it.
#[derive(Clone, Debug, PartialEq)]
pub struct Naming {
    pub(crate) form: Form,
    /// In bytes, with a year or a court and date after it.
    pub(crate) place: Range<usize>,
    /// Its folded words, without the year.
    pub(crate) typed: String,
}

fn typed(words: &[Spoken<'_>]) -> String {
    Vec::from_iter(words.iter().map(|word| &*word.text)).join(" ")
}

fn party(words: &[Spoken<'_>]) -> Party {
    Party::of(&Vec::from_iter(words.iter().map(|word| &*word.text)))
}

/// How many words, from the nearest on, are a party's. Each comes with whether a sign parts it from the nearer ones.
fn party_length<'a>(text: &str, side: impl Iterator<Item = (&'a Spoken<'a>, bool)>) -> usize {
    let is_operator = |word: &Spoken<'_>| ["AND", "OR", "NOT", "BUT"].contains(&word.raw);
    let side = side.take_while(|(word, is_parted)| !is_parted && !word.is_versus() && !is_operator(word));
    let side = Vec::from_iter(side.map(|(word, _)| word).take(MOST_PARTY_WORDS));
    let Some(nearest) = side.iter().position(|word| !word.is_small()) else { return 0 };
    // A party in lower case has nothing to show where it ends, but the words of a question.
    let goes_on = |word: &&&Spoken<'_>| {
        word.is_small() || (!word.is_empty_word(text) && (word.has_capital() || !side[nearest].has_capital()))
    };
    let is_initial = |word: &&&Spoken<'_>| {
        let rest = &text[word.place.end..];
        // So are the halves of `AT & T`.
        let is_by_ampersand = word.gap.trim() == "&" || rest.trim_start().starts_with('&');
        ((word.raw.len() == 1 || word.raw == "No") && rest.starts_with('.'))
            || (word.raw.len() <= 2 && is_by_ampersand && (word.has_capital() || word.gap == "&"))
    };
    let belongs = |word: &&Spoken<'_>| goes_on(&word) || is_initial(&word) || word.gap == "-";
    // A capitalised word of a question is a party's too if the name goes on after it, as in `Continental Can Co.`
    let is_inner = |at: usize| {
        let beyond = side[at..].iter().take_while(|word| word.has_capital() || word.is_small());
        let mut own = beyond.filter(|word| !word.is_small() && !word.is_empty_word(text));
        reads_whole_names() && side[nearest].has_capital() && own.next().is_some()
    };
    let further = (nearest + 1..side.len()).take_while(|&at| belongs(&side[at]) || is_inner(at)).count();
    let whole = &side[..=nearest + further];
    whole.len() - whole.iter().rev().take_while(|word| word.is_small()).count()
}

/// The end of what dates a name that ends at the byte `end`, such as ` (9th Cir. 1990)`.
fn dated_end(text: &str, end: usize) -> usize {
    let rest = text[end..].trim_start_matches([' ', '.', ',']);
    let date = rest.strip_prefix('(').and_then(|inside| inside.find(')'));
    match date.filter(|&length| super::ends_in_year(&rest[..length + 2])) {
        Some(length) => text.len() - rest.len() + length + 2,
        None => end,
    }
}

impl Naming {
    /// The names among `words`, which are a stretch of `text` that has no citation.
    pub(crate) fn all_in(text: &str, words: &[Spoken<'_>]) -> Vec<Self> {
        let after = |at: usize| {
            let length = party_length(text, words[at..].iter().map(|word| (word, word.begins_anew())));
            let all = &words[at..at + length];
            let is_dated = length > 1 && is_year(&all[length - 1].text);
            Some((&all[..length - usize::from(is_dated)], dated_end(text, all.last()?.place.end)))
        };
        let versus = |at: usize| {
            // The party of `Carnegie Steel Co. (Limited) v. Cambria` stands before the parenthesis.
            let remark = words[..at]
                .iter()
                .rev()
                .take(MOST_PARTY_WORDS)
                .take_while(|it| it.has_capital() || it.is_small());
            let has_remark = words[at].gap.contains(')') && reads_whole_names();
            let end =
                at - remark.filter(|_| has_remark).position(|it| it.gap.contains('(')).map_or(0, |it| it + 1);
            let before = words[..=end].windows(2).enumerate().rev();
            let before = before
                .map(|(place, pair)| (&pair[0], pair[1].begins_anew() && (end == at || place + 1 < end)));
            let first = &words[end - party_length(text, before)..end];
            // Prose has `federal versus state law`.
            let is_name = words[at].text == "v" || first.iter().any(Spoken::has_capital);
            if !is_name || (first.last()?.is_in(DIVISIONS) && !words.get(at + 1)?.gap.starts_with(". ")) {
                return None;
            }
            let start = end - first.len();
            let (second, end) = after(at + 1)?;
            let typed = typed(&words[start..=at + second.len()]);
            Some(Self {
                form: Form::Versus(party(first), party(second)),
                place: first[0].place.start..end,
                typed,
            })
        };
        let matter = |at: usize| {
            let (word, next) = (&words[at], words.get(at + 1)?);
            // Prose has `as a matter of law` and `an ex parte order`.
            let is_lead =
                word.text == "in" || words.get(at + 2)?.has_capital() && (at == 0 || word.has_capital());
            let is_whole_query = word.place.start == 0 && word.text == "ex" && words.len() == 3;
            if !MARKERS.contains(&[&word.text, &next.text])
                || !(is_lead || (is_whole_query && word.has_capital()))
            {
                return None;
            }
            let (own, end) = after(at + 2)?;
            let typed = typed(&words[at..at + 2 + own.len()]);
            Some(Self { form: Form::Matter(party(own)), place: word.place.start..end, typed })
        };
        let found =
            (0..words.len()).filter_map(|at| if words[at].is_versus() { versus(at) } else { matter(at) });
        let mut names = Vec::from_iter(found.filter(Self::has_parties).take(MOST_NAMES));
        if names.is_empty() {
            names.extend(Self::title(text, words));
        }
        names
    }

    fn has_parties(&self) -> bool {
        match &self.form {
            Form::Versus(first, second) => !first.words.is_empty() && !second.words.is_empty(),
            Form::Matter(party) => !party.words.is_empty(),
            Form::Title(_) => true,
        }
    }

    /// A text that begins with these words and has no others, such as `The Paquete Habana` or `Civil Rights Cases`.
    fn title(text: &str, words: &[Spoken<'_>]) -> Option<Self> {
        let words = &words
            [..words.iter().skip(1).take_while(|word| !word.begins_anew()).count() + 1.min(words.len())];
        let [first, .., last] = words else { return None };
        let end = dated_end(text, last.place.end);
        let is_title = first.place.start == first.gap.len()
            && words.len() <= MOST_UNMARKED_WORDS
            && text.contains(char::is_lowercase)
            && words.iter().all(|word| word.has_capital() || word.is_small() || word.gap == "-")
            && (first.raw == "The" || ["Case", "Cases"].contains(&last.raw));
        let told = &words[usize::from(first.raw == "The" && words.len() > 2)..];
        let form = Form::Title(told.iter().map(|word| word.text.clone()).collect());
        is_title.then_some(Self { form, place: first.place.start..end, typed: typed(told) })
    }

    /// Whether a case with this title may be the one that is named.
    ///
    /// Courts shorten names, and turn them round on appeal. So it is enough that each party has a
    /// telling word of one of the title's, in any spelling. `Smith v. Arizona` is still not `Miranda v. Arizona`.
    pub fn may_be(&self, title: &str) -> bool {
        let words = Spoken::all_of(title);
        let is_marker = |pair: &[Spoken<'_>]| MARKERS.contains(&[&pair[0].text, &pair[1].text]);
        // The short words of `In re` would pass for a party's initials, and so for any party.
        let side = |words: &[Spoken<'_>]| match words.windows(2).take(3).position(is_marker) {
            Some(at) => party(&words[at + 2..]),
            None => party(words),
        };
        let sides = Vec::from_iter(words.split(Spoken::is_versus).map(side));
        match (&self.form, &sides[..]) {
            // A group of cases is often reported under the name of its first.
            (Form::Title(_), _) => true,
            (Form::Matter(party), _) => sides.iter().any(|side| party.may_be(side)),
            (Form::Versus(first, second), [only]) => first.may_be(only) || second.may_be(only),
            (Form::Versus(first, second), _) => sides.windows(2).any(|pair| {
                let are_parties = |one: &Party, other: &Party| first.may_be(one) && second.may_be(other);
                are_parties(&pair[0], &pair[1]) || are_parties(&pair[1], &pair[0])
            }),
        }
    }
}
