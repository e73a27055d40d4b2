//! Pairs each case citation of a text with the name that the text gives it.

use std::ops::Range;

use crate::{Naming, Query, name::Spoken, query::written_words};

/// One of these in its name shows that a work with volumes and pages reports no cases.
const NOT_REPORTS: &[&str] = &[
    "cong", "fr", "globe", "j", "jur", "journal", "lj", "lq", "pol", "q", "rec", "reg", "rev", "review",
    "stat", "ust", "unts", "cb", "irb",
];

/// A citation of a case.
#[derive(Clone, Debug, PartialEq)]
pub struct Reference {
    /// As the text writes it.
    pub citation: String,
    /// Finds that citation in any spelling.
    pub query: Query,
    pub name: Option<Naming>,
    pub(super) place: Range<usize>,
}

/// A text's words, names and case citations.
pub(super) struct Mentions<'a> {
    pub words: Vec<Spoken<'a>>,
    pub references: Vec<Reference>,
    /// Those that no citation follows.
    pub names: Vec<Naming>,
}

impl Reference {
    /// Whether it is a volume, a reporter and a first page, and not a short form, a statute or an article.
    pub fn is_of_a_case(citation: &str) -> bool {
        let words = written_words(citation);
        let [volume, name @ .., page] = &words[..] else { return false };
        let is_code = |word: &str| ["usc", "usca", "uscs", "cfr", "code", "at", "const"].contains(&word);
        // The `J.` of `N.J.` is no journal's.
        let is_state = name.iter().any(|word| ["nj", "mj"].contains(&&*word.text));
        volume.starts_with_digit()
            && page.starts_with_digit()
            && !page.gap.contains(['(', '['])
            && !citation.contains(['§', ':'])
            && name.first().is_some_and(|word| word.gap.contains(' ') || !word.gap.contains('-'))
            && !name
                .iter()
                .any(|word| is_code(&word.text) || (!is_state && NOT_REPORTS.contains(&&*word.text)))
    }
}

impl<'a> Mentions<'a> {
    pub fn all_names(&self) -> impl Iterator<Item = &Naming> {
        self.names.iter().chain(self.references.iter().flat_map(|reference| &reference.name))
    }

    /// `citations` are the places of the text's citations of any kind, in order.
    pub fn of(text: &'a str, citations: &[Range<usize>]) -> Self {
        let words = Spoken::all_of(text);
        // The `No. 1` of `School District No. 1` is no docket.
        let is_of_a_party = |place: &&Range<usize>| {
            text[place.start..].starts_with("No. ")
                && !text[..place.start].trim_end_matches([' ', '{']).ends_with(',')
        };
        let apart = Vec::from_iter(citations.iter().filter(|place| !is_of_a_party(place)));
        let is_cited = |word: &Spoken<'_>| apart.iter().any(|place| place.contains(&word.place.start));
        let mut names = Vec::from_iter(words.split(is_cited).flat_map(|words| Naming::all_in(text, words)));
        let mut references = Vec::<Reference>::new();
        for place in citations.iter().filter(|&place| Reference::is_of_a_case(&text[place.clone()])) {
            let citation = &text[place.clone()];
            let Some(query) = Query::of_citations(&[citation]) else { continue };
            // Only signs, further pages and the ends of a party stand between a name and its citations.
            let leads_here = |end: usize| {
                text.get(end..place.start).is_some_and(|gap| {
                    let mut words = gap.split(|it: char| !it.is_alphabetic());
                    !gap.contains(';')
                        && words.all(|word| {
                            ["", "c", "et", "al", "ux", "No", "Ltd", "Inc", "supra"].contains(&word)
                        })
                })
            };
            let name = match names.iter().position(|name| leads_here(name.place.end)) {
                Some(own) => Some(names.remove(own)),
                None => {
                    references.last().filter(|last| leads_here(last.place.end)).and_then(|it| it.name.clone())
                }
            };
            references.push(Reference { citation: citation.into(), query, name, place: place.clone() });
        }
        // As in `384 U.S. 436, Miranda v. Arizona`.
        if let ([only @ Reference { name: None, .. }], [name]) = (&mut references[..], &names[..])
            && text
                .get(only.place.end..name.place.start)
                .is_some_and(|gap| !gap.contains(char::is_alphabetic))
        {
            only.name = names.pop();
        }
        Self { words, references, names }
    }
}
