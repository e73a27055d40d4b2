//! Finds each place where a draft refers to an authority, whether that is a case or not. An `Id.` means the last of any kind.

use std::ops::Range;

use tidemark_text::{Reference, citations_in};

use super::{
    names::{self, Name},
    prose::Prose,
};
use crate::pin::{Pin, after_at};

/// The grammar of citations reads a query, so it gets this much at a time.
const WINDOW_BYTES: usize = 1500;
/// No citation is longer.
const CITATION_BYTES: usize = 200;
const PARENTHESIS_BYTES: usize = 3000;
/// Before a number, these cite the record, a brief or another paged work.
const PAPERS: &[&str] = &[
    "Add.",
    "Aff.",
    "Ante",
    "App.",
    "Appendix",
    "Appx.",
    "Arg.",
    "Br.",
    "Brief",
    "Cert.",
    "Compl.",
    "Complaint",
    "CT",
    "Decl.",
    "Dep.",
    "Dkt.",
    "Doc.",
    "ECF",
    "ER",
    "Ex.",
    "Exh.",
    "Exhibit",
    "Hearings",
    "Infra",
    "J.A.",
    "JA",
    "Mem.",
    "Mot.",
    "Op.",
    "Opp.",
    "Order",
    "Pet.",
    "Post",
    "R.",
    "ROA",
    "RT",
    "Record",
    "Rep.",
    "Reply",
    "Resp.",
    "Tr.",
    "ante",
    "infra",
    "op.",
    "post",
];

#[derive(Clone, Debug, PartialEq)]
pub enum Form {
    /// `384 U.S. 436`
    Full(String),
    /// The `384 U.S.` of `384 U.S. at 444`.
    Short(String),
    Supra,
    Id,
    /// A case's name, with a docket number or a blank page.
    Unreported,
    /// A statute, a book or the record.
    Other,
}

pub struct Mention {
    /// From its name to its date.
    pub bytes: Range<usize>,
    pub form: Form,
    pub name: Option<Name>,
    pub pin: Option<Pin>,
    pub year: Option<i16>,
    /// It has a page that could not be read, as `at 12a` and `at *4` are.
    pub has_odd_pin: bool,
    /// Only a comma parts it from the citation before, so it is of the same case.
    pub is_parallel: bool,
    /// Where the parentheses after it end.
    pub tail_end: usize,
}

impl Mention {
    fn new(bytes: Range<usize>, form: Form) -> Self {
        Self {
            tail_end: bytes.end,
            bytes,
            form,
            name: None,
            pin: None,
            year: None,
            has_odd_pin: false,
            is_parallel: false,
        }
    }

    pub fn is_reported(&self) -> bool {
        matches!(self.form, Form::Full(_) | Form::Short(_))
    }
}

/// The places of the citations that the grammar knows.
fn citation_places(text: &str) -> Vec<Range<usize>> {
    let (mut places, mut start) = (Vec::new(), 0);
    while start < text.len() {
        let end = text.floor_char_boundary(start + WINDOW_BYTES);
        let sure = if end == text.len() { end } else { text.floor_char_boundary(end - CITATION_BYTES) };
        let mut next = text[sure..end].find([' ', '\n']).map_or(end, |space| sure + space);
        for citation in citations_in(&text[start..end]) {
            let at = citation.as_ptr().addr() - text.as_ptr().addr();
            if at < next {
                places.push(at..at + citation.len());
                next = next.max(at + citation.len());
            }
        }
        start = next;
    }
    places
}

/// Nothing for a docket number, or a law that a sentence only speaks of.
fn of_citation(text: &str, place: Range<usize>) -> Option<Mention> {
    let citation = &text[place.clone()];
    // The last number of `Rule 4(a)(2)` is no page.
    let is_section = text[..place.start].trim_end().ends_with('§')
        || citation.trim_end_matches(char::is_alphanumeric).ends_with(['(', '[']);
    if !is_section && Reference::is_of_a_case(citation) {
        let citation = citation.replace('\n', " ");
        return Some(Mention::new(place, Form::Full(citation)));
    }
    // That of `30 Stat. 494` is no word.
    let is_word =
        |&at: &usize| !citation[..at].ends_with(char::is_alphabetic) && after_at(&citation[at..]).is_some();
    if let Some(at) = citation.rfind("at").filter(is_word) {
        let volume = citation[..at].trim_end_matches([',', ' ', '\n']);
        if Reference::is_of_a_case(&format!("{volume} 1")) {
            let form = Form::Short(volume.replace('\n', " "));
            return Some(Mention::new(place.start..place.start + volume.len(), form));
        }
    }
    let before = text[..place.start].trim_end_matches([' ', '§']);
    let after = text[place.end..].trim_start_matches([')', ' ']);
    let is_spoken_of = after.starts_with(char::is_lowercase)
        || (before.ends_with(char::is_lowercase) && !before.ends_with("ee") && !before.ends_with("also"));
    (!is_spoken_of && !citation.starts_with("No")).then(|| Mention::new(place, Form::Other))
}

/// What the word at `at` refers to, if it is `Id.`, `supra` or a sign of another work.
fn of_word(text: &str, at: usize, word: &str) -> Option<Mention> {
    let bare = word.trim_end_matches([',', ';', ':', ')', ']']);
    let after = &text[at + bare.len()..];
    let form = match bare {
        "Id." | "id." | "Ibid." | "ibid." | "Ibid" | "ibid" | "Ib." | "ib." | "Idem" => Form::Id,
        "Id" | "id" if after_at(after).is_some() => Form::Id,
        "supra" | "supra." => return Some(Mention::new(at..at + "supra".len(), Form::Supra)),
        "Restatement" if after.starts_with(" (") || after.starts_with(" of ") => Form::Other,
        _ if PAPERS.contains(&bare) && leads_to_a_number(after) => Form::Other,
        _ if is_author_and_page(&text[..at], word, after) => Form::Other,
        _ if bare.starts_with('¶') => Form::Other,
        // The date of a book, as in `(2d ed. 1988)`.
        _ if word.split_once(')').is_some_and(|it| is_year(it.0)) => {
            return Some(Mention::new(at..at + 4, Form::Other));
        }
        _ => return None,
    };
    Some(Mention::new(at..at + bare.len(), form))
}

/// As in `See Overstreet 170;`.
fn is_author_and_page(before: &str, word: &str, after: &str) -> bool {
    let page = after.strip_prefix(' ').unwrap_or_default();
    let rest = page.trim_start_matches(|it: char| it.is_ascii_digit() || "-–".contains(it));
    word.starts_with(char::is_uppercase)
        && word.chars().all(char::is_alphabetic)
        && rest.len() < page.len()
        && rest.starts_with(['.', ';'])
        && [". ", "\" ", "” ", "; ", "See ", "see "].iter().any(|it| before.ends_with(it))
}

fn is_year(word: &str) -> bool {
    matches!(word.parse(), Ok(1500..2200))
}

/// As ` for Petitioner 12` and ` at 4` do.
fn leads_to_a_number(text: &str) -> bool {
    let near = &text[..text.floor_char_boundary(80)];
    let mut words = near.split([' ', ',']).filter(|word| !word.is_empty());
    let is_passed = |word: &str| {
        ["at", "for", "of", "to", "in", "as", "et", "al.", "p.", "pp.", "¶", "¶¶"].contains(&word)
            || word.starts_with(char::is_uppercase)
    };
    words.find(|word| !is_passed(word)).is_some_and(|word| word.starts_with(|it: char| it.is_ascii_digit()))
}

/// The end of the parenthesis that follows `at`, if one does.
fn parenthesis_end(text: &str, at: usize) -> Option<usize> {
    let inside = text[at..].trim_start_matches([' ', '\n']).strip_prefix('(')?;
    let mut depth = 1;
    let close = inside.bytes().take(PARENTHESIS_BYTES).position(|byte| {
        depth += i32::from(byte == b'(') - i32::from(byte == b')');
        depth == 0
    })?;
    Some(text.len() - inside.len() + close + 1)
}

/// Takes in the pin and the date that follow, short of the next citation at `limit`.
fn read_on(text: &str, mention: &mut Mention, limit: usize) {
    let rest = &text[mention.bytes.end..limit];
    let is_section = rest.trim_start_matches([',', ' ']).starts_with(['§', '¶']);
    match Pin::read(rest) {
        _ if is_section && mention.form == Form::Id => mention.form = Form::Other,
        Some((pin, length)) => (mention.pin, mention.bytes.end) = (Some(pin), mention.bytes.end + length),
        None => mention.has_odd_pin = after_at(rest).is_some(),
    }
    let is_date = |end: &usize| {
        let inside = &text[mention.bytes.end..end - 1];
        *end <= limit && inside.len() < 60 && inside.rsplit([' ', '(']).next().is_some_and(is_year)
    };
    if let Some(end) = parenthesis_end(text, mention.bytes.end).filter(is_date) {
        let year = text[..end - 1].rsplit([' ', '(']).next().and_then(|year| year.parse().ok());
        (mention.year, mention.bytes.end) = (year, end);
    }
    let ends = std::iter::successors(Some(mention.bytes.end), |&end| parenthesis_end(text, end));
    mention.tail_end = ends.take(8).last().unwrap_or(mention.bytes.end);
}

/// All that a word or the grammar shows, in order, before names and pins are read.
fn cores(text: &str) -> Vec<Mention> {
    let mut all = Vec::from_iter(citation_places(text).into_iter().filter_map(|it| of_citation(text, it)));
    for word in text.split([' ', '\n', '(', '[', '—', '\u{97}', '"', '”']) {
        all.extend(of_word(text, word.as_ptr().addr() - text.as_ptr().addr(), word));
    }
    all.sort_by_key(|mention| (mention.bytes.start, !mention.is_reported()));
    all.dedup_by(|next, kept| next.bytes.start < kept.bytes.end);
    all
}

/// The mentions in order, and the names that no citation follows.
pub fn all_in(prose: &Prose) -> (Vec<Mention>, Vec<Name>) {
    let text = &prose.text;
    let cores = cores(text);
    let mut limits = vec![text.len(); cores.len()];
    for place in (1..cores.len()).rev() {
        let is_firm = cores[place].form != Form::Other;
        limits[place - 1] = if is_firm { cores[place].bytes.start } else { limits[place] };
    }
    let mut all = Vec::<Mention>::new();
    for (mut mention, limit) in cores.into_iter().zip(limits) {
        let start = mention.bytes.start;
        if all.last().is_some_and(|last| start < last.bytes.end) {
            continue;
        }
        let limit = if mention.form == Form::Other { mention.bytes.end } else { limit };
        read_on(text, &mut mention, limit);
        let is_joined = |last: &Mention| matches!(text[last.bytes.end..start].trim(), "," | "[" | ", [");
        // In `Miranda, supra, 384 U.S. at 444` the two are one.
        if mention.is_reported() {
            all.pop_if(|last| last.form == Form::Supra && last.pin.is_none() && is_joined(last));
        }
        mention.is_parallel = mention.is_reported()
            && all.last().is_some_and(|last| {
                last.form != Form::Other && is_joined(last) && !text[..last.bytes.end].ends_with(')')
            });
        if (mention.is_reported() || mention.form == Form::Supra) && !mention.is_parallel {
            // A name may have what looked like another work, as `Local 28, R. 5 v. Smith` does.
            let firm = all.iter().rev().take(4).find(|last| last.form != Form::Other);
            mention.name = names::before(prose, firm.map_or(0, |last| last.bytes.end), start);
            if let Some(name) = &mention.name {
                mention.bytes.start = name.bytes.start;
                while all.pop_if(|last| last.bytes.end > name.bytes.start).is_some() {}
            }
        }
        all.push(mention);
    }
    with_loose_names(prose, all)
}

/// Adds the cases that are cited in no reporter.
fn with_loose_names(prose: &Prose, mentions: Vec<Mention>) -> (Vec<Mention>, Vec<Name>) {
    let text = &prose.text;
    let (mut all, mut loose) = (Vec::<Mention>::new(), Vec::new());
    for mention in mentions.into_iter().map(Some).chain([None]) {
        let end = mention.as_ref().map_or(text.len(), |next| next.bytes.start);
        for name in names::within(prose, all.last().map_or(0, |last| last.bytes.end)..end) {
            let after = text[name.bytes.end..].strip_prefix(", ").unwrap_or_default();
            let is_cited =
                after.starts_with("No") || after.starts_with(|it: char| it.is_ascii_digit() || it == '_');
            if !is_cited || all.last().is_some_and(|last| name.bytes.start < last.bytes.end) {
                loose.push(name);
            } else {
                all.push(Mention::new(name.bytes, Form::Unreported));
            }
        }
        all.extend(mention);
    }
    (all, loose)
}
