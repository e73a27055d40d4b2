//! What a query of plain words matches when it is counted, sorted or followed.
//!
//! Any one word is a match, and a ranking buries the filings that share only `v` or `when`. A count or a list cannot. So
//! there a case's name is one item, the pages and year of its citation are none, and the words of a question match nothing.

use std::ops::Range;

use foldhash::HashSet;

use super::{
    name_patterns::{NamePatterns, within},
    references::{Mentions, Reference},
};
use crate::{
    Condition, Pattern, Query, Syntax, TermId,
    name::{COMPANY_ENDINGS, Spoken, reads_whole_names},
    query::{lexer::Token, reading, sentence, terms::Terms, written_words},
};

/// From the first telling word of a name's second party to the volume of its citation.
const WORDS_TO_CITATION: u32 = 6;
/// Only a longer one can have three links in a row, as `Commission of the State of Ohio v. Doe` does.
const MOST_WORDS_IN_A_SHORT_NAME: usize = 6;
/// A longer one is a pasted caption.
const MOST_WORDS_IN_A_NAME: usize = 16;
/// The words in lower case that a caption may have between its capitalised ones, or at its end.
const CAPTION_LINKS: &str =
    "a al an and ante as at by et etc for her his in of on post supra the through to ux";
const FURTHER_LINKS: &str = "against from its their with";
/// As in `(two cases)`.
const COUNTS_OF_CASES: &str = "two three four five six seven eight nine ten cases judgments";

pub struct Meaning {
    /// It scores each filing as the query does.
    pub query: Query,
    /// Finds the titles of the cases that are named with no citation.
    pub titles: Option<Query>,
}

impl Meaning {
    /// `query` is what `text` was parsed to. Nothing, if it matches just the same.
    ///
    /// The words of a question are left out beside a case, and in a search that `is_followed`.
    pub fn of(text: &str, syntax: Syntax, query: &Query, is_followed: bool) -> Option<Self> {
        let may_be_caption = syntax == Syntax::Legal && (text.contains('&') || text.contains(" AND "));
        if (query.binds && !may_be_caption) || (syntax == Syntax::Plain && !is_followed) {
            return None;
        }
        let tokens = match syntax {
            Syntax::Legal => reading::read(text, Terms::default()).ok()?.tokens,
            Syntax::Plain => Vec::new(),
        };
        if query.binds && !is_caption(text, &tokens) {
            return None;
        }
        let citations = Vec::from_iter(tokens.iter().flat_map(|(_, token)| super::unquoted_citations(token)));
        let mentions = match syntax {
            Syntax::Legal => Mentions::of(text, &Vec::from_iter(citations.iter().map(|it| it.place.clone()))),
            Syntax::Plain => {
                Mentions { words: Spoken::all_of(text), references: Vec::new(), names: Vec::new() }
            }
        };
        if query.binds {
            return Self::of_caption(query, &mentions);
        }
        let cases = places_of_cases(text, &tokens, &mentions);
        let Mentions { words, references, names } = &mentions;
        if cases.is_empty() && !is_followed {
            return None;
        }
        let is_idle = |word: &&Spoken<'_>| {
            word.is_empty_word(text) || cases.iter().any(|place| place.contains(&word.place.start))
        };
        let (idle, others): (Vec<_>, Vec<_>) = words.iter().partition(is_idle);
        if idle.is_empty() || (others.is_empty() && cases.is_empty()) {
            return None;
        }
        let is_in_name = |at: usize| mentions.all_names().any(|name| name.place.contains(&at));
        let mut items = query.items_without(&query.idle_terms(text, &idle));
        // The `No. 1` of a party and the pages `278-279` have the shape of a docket number.
        let in_names = citations.iter().copied().filter(|it| is_in_name(it.place.start));
        let details = tokens.iter().flat_map(|(_, token)| match token {
            Token::Cited(cited) if cases.iter().any(|place| place.contains(&cited.place.start)) => {
                &cited.others[..]
            }
            _ => &[],
        });
        for phrase in in_names.chain(details).filter(|phrase| query.groups.contains(&phrase.pattern)) {
            items.retain(|item| !matches!(item, Condition::Has(pattern) if *pattern == phrase.pattern));
        }
        let mut meant = Query { binds: others.is_empty(), ..query.clone() };
        let mut patterns = NamePatterns::new(&mut meant.terms);
        items.extend(names.iter().map(|name| Condition::Has(patterns.name(name, false))));
        // At level 7 only a long name is also found as it is typed.
        for name in names.iter().filter(|_| !reads_whole_names()) {
            let own = Vec::from_iter(
                words.iter().filter(|it| name.place.contains(&it.place.start)).map(|it| &*it.text),
            );
            if own.len() > MOST_WORDS_IN_A_SHORT_NAME {
                items.push(Condition::Has(patterns.any_of(&[own.join(" ")])));
            }
        }
        for same_case in references.chunk_by(|one, next| one.name == next.name) {
            items.extend(named_without_citation(same_case, &mut patterns));
        }
        meant.condition = Some(Condition::Any(items));

        let mut titles = Query { binds: true, ..Query::default() };
        let mut patterns = NamePatterns::new(&mut titles.terms);
        let each = names.iter().map(|name| Condition::Has(patterns.name(name, true)));
        titles.condition = Some(Condition::Any(each.collect()));
        titles.terms.iter_mut().for_each(|term| term.repeats = 1);
        Some(Self { query: meant, titles: (!names.is_empty()).then_some(titles) })
    }

    /// Any one word on each side of its operators is a match, so a case that it names is required too.
    fn of_caption(query: &Query, mentions: &Mentions<'_>) -> Option<Self> {
        mentions.all_names().next()?;
        let mut meant = query.clone();
        let mut patterns = NamePatterns::new(&mut meant.terms);
        let names = mentions.all_names().map(|name| patterns.name(name, false));
        let cases = Condition::Any(names.chain(query.groups.iter().cloned()).map(Condition::Has).collect());
        meant.condition = Some(Condition::All(vec![meant.condition?, cases]));
        Some(Self { query: meant, titles: None })
    }
}

/// Whether it has only such operators as a pasted caption does, and its names have stayed loose words beside them.
fn is_caption(text: &str, tokens: &[(usize, Token)]) -> bool {
    let is_loose = |token: &Token| token.is_unquoted() && !token.has_name();
    tokens.iter().any(|(_, token)| *token == Token::And)
        && tokens.iter().all(|it| match &it.1 {
            Token::And => !sentence::is_sure_operator(text, it),
            other => is_loose(other) || matches!(other, Token::Open | Token::Close),
        })
}

/// How many of the words beside a name, from the nearest on, go on with its caption: `, Individually and as Trustee`.
/// Each comes with the signs between it and the nearer ones. Only a comma among them shows a caption, unless the name `is_one`.
fn caption_length<'a>(side: impl Iterator<Item = (&'a Spoken<'a>, &'a str)>, is_one: bool) -> usize {
    let is_link = |word: &Spoken<'_>| CAPTION_LINKS.split(' ').any(|link| link == word.text);
    let goes_on = |(word, gap): &(&Spoken<'_>, &str)| {
        (word.has_capital() || is_link(word)) && !gap.contains([';', ':', '?', '('])
    };
    let run = Vec::from_iter(side.take_while(goes_on));
    if is_one || run.iter().any(|(_, gap)| gap.contains(',')) { run.len() } else { 0 }
}

/// The same from level 8 on, where capitals show a caption with no comma: `Citizens to Preserve`, `(Two Cases)`, `Amazon.com`.
///
/// A parenthesis counts whole or not at all. `signs` open and close one, as seen from the name.
fn capitalised_length<'a>(side: impl Iterator<Item = (&'a Spoken<'a>, &'a str)>, signs: [char; 2]) -> usize {
    let is_in = |list: &str, word: &Spoken<'_>| list.split(' ').any(|it| it == word.text);
    let (mut length, mut all, mut is_open) = (0, 0, false);
    for (count, (word, gap)) in side.enumerate() {
        if gap.contains(signs[1]) && !std::mem::take(&mut is_open) {
            return count;
        }
        length = if is_open { length } else { count };
        is_open |= gap.contains(signs[0]);
        let goes_on = word.has_capital()
            || word.is_small()
            || is_in(CAPTION_LINKS, word)
            || is_in(FURTHER_LINKS, word)
            || word.is_attached()
            || (is_open && is_in(COUNTS_OF_CASES, word));
        if !goes_on || gap.contains([';', ':', '?']) {
            return length;
        }
        all = count + 1;
    }
    all
}

/// The name's place, with the rest of its caption and a short form's `supra, at 444`.
fn widened(text: &str, words: &[Spoken<'_>], name: &Range<usize>) -> Range<usize> {
    let [first, end] = [name.start, name.end].map(|at| words.partition_point(|word| word.place.start < at));
    let gap = |pair: &[Spoken<'_>]| text.get(pair[0].place.end..pair[1].place.start).unwrap_or_default();
    let has_role =
        |pair: &[Spoken<'_>]| gap(pair).contains(',') && !COMPANY_ENDINGS.contains(&&*pair[1].text);
    let is_caption = end - first > MOST_WORDS_IN_A_NAME || words[first..end].windows(2).any(has_role);
    let before =
        caption_length(words[..=first].windows(2).rev().map(|pair| (&pair[0], gap(pair))), is_caption);
    let after = caption_length(words[end - 1..].windows(2).map(|pair| (&pair[1], gap(pair))), is_caption);
    let (mut first, mut last) = (first - before, end - 1 + after);
    if reads_whole_names() {
        let earlier = words[..=first].windows(2).rev().map(|pair| (&pair[0], gap(pair)));
        let later = words[last..].windows(2).map(|pair| (&pair[1], gap(pair)));
        let (before, after) =
            (capitalised_length(earlier, [')', '(']), capitalised_length(later, ['(', ')']));
        (first, last) = (first - before, last + after);
    }
    words[first].place.start..name.end.max(words[last].place.end)
}

/// The places of the text's cases, with all that goes with them.
fn places_of_cases(text: &str, tokens: &[(usize, Token)], mentions: &Mentions<'_>) -> Vec<Range<usize>> {
    let Mentions { words, references, .. } = mentions;
    let mut places = Vec::from_iter(mentions.all_names().map(|name| widened(text, words, &name.place)));
    for (_, token) in tokens {
        let Token::Cited(cited) = token else { continue };
        if references.iter().any(|reference| cited.place.contains(&reference.place.start)) {
            // A short name goes with it too, as in `Miranda, 384 U.S. 436`.
            let before = &words[..words.partition_point(|word| word.place.start < cited.place.start)];
            let has_comma = text[..cited.place.start].trim_end_matches([' ', '{']).ends_with(',');
            let short_name = before.iter().rev().take_while(|word| has_comma && word.has_capital()).last();
            places.push(short_name.map_or(cited.place.start, |word| word.place.start)..cited.place.end);
        }
    }
    places
}

/// That a text names the case of these parallel citations, and not a namesake in another volume of their reporters.
fn named_without_citation(references: &[Reference], patterns: &mut NamePatterns<'_>) -> Option<Condition> {
    let name = patterns.name(references[0].name.as_ref()?, false);
    let (mut volumes, mut reporters) = (Vec::new(), Vec::new());
    for Reference { citation, .. } in references {
        let words = Spoken::all_of(citation);
        let [volume, reporter @ .., _] = &words[..] else { continue };
        volumes.push(volume.text.clone());
        reporters.push(Vec::from_iter(reporter.iter().map(|word| &*word.text)).join(" "));
    }
    let beside = |other: Pattern, words: u32| {
        Condition::Has(Pattern::Chain(vec![name.clone(), other], vec![within(words, true)]))
    };
    let in_own_volume = beside(patterns.any_of(&volumes), WORDS_TO_CITATION);
    let in_no_volume = Condition::Not(Box::new(beside(patterns.any_of(&reporters), WORDS_TO_CITATION + 1)));
    Some(Condition::All(vec![Condition::Has(name), Condition::Any(vec![in_own_volume, in_no_volume])]))
}

impl Query {
    /// For each of its citations, the query with the same terms that finds only that one.
    pub fn each_citation(&self) -> impl Iterator<Item = Self> {
        self.groups
            .iter()
            .map(|group| Self { condition: Some(Condition::Has(group.clone())), ..self.clone() })
    }

    /// The terms that only these words of the text have, with their plurals.
    fn idle_terms(&self, text: &str, idle: &[&Spoken<'_>]) -> HashSet<TermId> {
        let (mut idle_words, mut others) = (HashSet::default(), HashSet::default());
        for word in written_words(text) {
            let is_idle = idle.iter().any(|it| it.place.contains(&word.place.start));
            if is_idle { &mut idle_words } else { &mut others }.insert(word.text);
        }
        let is_idle = |id: TermId| {
            let term = &self.terms[id];
            term.group.is_none() && idle_words.contains(&term.text) && !others.contains(&term.text)
        };
        let forms = self.forms.iter().filter(|form| is_idle(form.written)).map(|form| form.added);
        let forms = forms.filter(|&id| !others.contains(&self.terms[id].text));
        (0..self.terms.len()).filter(|&id| is_idle(id)).chain(forms).collect()
    }

    /// The items of a query of plain words, of which any one is a match, less those that have only `idle` terms.
    fn items_without(&self, idle: &HashSet<TermId>) -> Vec<Condition> {
        fn is_idle(pattern: &Pattern, idle: &HashSet<TermId>) -> bool {
            match pattern {
                Pattern::Phrase(terms) => terms.iter().all(|id| idle.contains(id)),
                Pattern::Spelled(slots) => {
                    slots.iter().flat_map(|slot| &slot.spellings[0]).all(|id| idle.contains(id))
                }
                Pattern::Either(forms) => is_idle(&forms[0], idle),
                Pattern::Chain(..) => false,
            }
        }
        let (mut items, mut waiting) = (Vec::new(), Vec::from_iter(self.clone().binding().condition));
        while let Some(condition) = waiting.pop() {
            match condition {
                Condition::Any(parts) => waiting.extend(parts),
                Condition::Has(pattern) if is_idle(&pattern, idle) => {}
                item => items.push(item),
            }
        }
        items
    }
}
