//! Joins a citation and the words that go with it into one item, so that an operator beside it takes the whole.

use super::{
    citation::{AUTHORITY_LEADS, Kind, LEADS},
    court::is_court,
    lexer::{Role, Token},
    terms::Terms,
};

/// What a parenthesis after a citation may say of the decision, beside its court and date.
const DECISIONS: &[&str] = &["en banc", "per curiam"];

/// What stands before a footnote's number.
const NOTES: &[&str] = &["n", "nn", "fn"];

struct Tokens<'a> {
    text: &'a str,
    terms: &'a Terms,
    all: &'a [(usize, Token)],
}

impl Tokens<'_> {
    fn role(&self, place: usize) -> Option<Role> {
        match self.all.get(place)? {
            (_, Token::Bare(_, role)) => Some(*role),
            _ => None,
        }
    }

    /// The first word of an unquoted item, folded.
    fn word(&self, place: usize) -> &str {
        match self.all.get(place) {
            Some((_, Token::Bare(phrase, _))) => &self.terms.list[phrase.scoring[0]].text,
            _ => "",
        }
    }

    /// The signs and spaces before an item.
    fn gap(&self, place: usize) -> &str {
        let before = &self.text[..self.all[place].0];
        &before[before.trim_end_matches(|last: char| !last.is_alphanumeric()).len()..]
    }

    fn leads(&self, place: usize, kind: Kind) -> bool {
        let leads = if kind == Kind::Docket { LEADS } else { AUTHORITY_LEADS };
        self.role(place) == Some(Role::Incidental) && leads.contains(&self.word(place))
    }

    /// Whether the item is a further page, a footnote, a judge's initials or `et seq.`, after a citation of this kind.
    fn trails(&self, place: usize, kind: Kind) -> bool {
        let (word, gap) = (self.word(place), self.gap(place));
        let is_number = |place| self.word(place).starts_with(|first: char| first.is_ascii_digit());
        let is_note = |place: usize| {
            let after =
                self.text[self.all[place].0..].trim_start_matches(|next: char| next.is_ascii_lowercase());
            NOTES.contains(&self.word(place))
                && after.trim_start_matches(['.', ' ']).starts_with(|first: char| first.is_ascii_digit())
        };
        let is_page =
            is_number(place) && (gap.contains(',') || self.word(place - 1) == "at" || is_note(place - 1));
        let is_initials = !gap.contains(char::is_whitespace)
            || self.text[self.all[place].0..].starts_with(&word.to_ascii_uppercase());
        match self.role(place) {
            Some(_) if is_note(place) => true,
            Some(Role::Incidental) => {
                is_page || matches!(word, "at" | "et" | "seq") || (kind == Kind::Docket && is_initials)
            }
            // A range of pages, as in `410 U.S. 113, 120-21`, has a docket number's shape.
            Some(Role::Citation(Kind::Docket)) => kind == Kind::Authority && is_page,
            _ => false,
        }
    }

    /// The end of the parenthesis that opens at `place`, if it only says which court decided, when or how.
    fn parenthesis_end(&self, place: usize) -> Option<usize> {
        let close = (place + 1..).find(|&inner| self.role(inner).is_none())?;
        if self.all[place].1 != Token::Open || self.all.get(close)?.1 != Token::Close {
            return None;
        }
        let is_incidental = |inner| self.role(inner) == Some(Role::Incidental);
        let has_year = is_incidental(close - 1) && matches!(self.word(close - 1).parse(), Ok(1600..2200));
        let words = Vec::from_iter((place + 1..close).map(|inner| self.word(inner))).join(" ");
        (has_year || (place + 1..close).all(is_incidental) || DECISIONS.contains(&words.as_str()))
            .then_some(close + 1)
    }

    /// The offset of the parenthesis at `place`, if its words before the year may as well be searched for.
    fn unclear_parenthesis(&self, place: usize) -> Option<usize> {
        let close = self.parenthesis_end(place)? - 1;
        let has_words = (place + 1..close).any(|inner| self.role(inner) != Some(Role::Incidental));
        let (open, last) = (self.all[place].0, self.all[close - 1].0);
        let has_year = self.word(close - 1).starts_with(|first: char| first.is_ascii_digit());
        (has_words && has_year && !is_court(&self.text[open..last])).then_some(open)
    }

    /// The places of the citations in the item that begins at `start`, if it has any, and the item's end.
    fn item(&self, start: usize) -> Option<(Vec<usize>, usize)> {
        let first = (start..).find(|&place| self.role(place) != Some(Role::Incidental))?;
        let Role::Citation(kind) = self.role(first)? else { return None };
        if !(start..first).all(|place| self.leads(place, kind)) {
            return None;
        }
        let (mut citations, mut end) = (vec![first], first + 1);
        while end < self.all.len() {
            let is_parallel =
                matches!(self.role(end), Some(Role::Citation(_))) && self.gap(end).contains(',');
            let joins_list =
                matches!(self.word(end), "and" | "or") && self.role(end + 1) == Some(Role::LaterSection);
            end = if self.trails(end, kind) || joins_list {
                end + 1
            } else if is_parallel || self.role(end) == Some(Role::LaterSection) {
                citations.push(end);
                end + 1
            } else if let Some(after) = self.parenthesis_end(end) {
                after
            } else {
                break;
            };
        }
        Some((citations, end))
    }
}

pub(super) fn join(text: &str, all: &[(usize, Token)], terms: &Terms) -> Vec<(usize, Token)> {
    let tokens = Tokens { text, terms, all };
    let (mut joined, mut start) = (Vec::new(), 0);
    while let Some((at, token)) = all.get(start) {
        let Some((places, end)) = tokens.item(start).filter(|(_, end)| end - start > 1) else {
            joined.push((*at, token.clone()));
            start += 1;
            continue;
        };
        let (mut citations, mut others) = (Vec::new(), Vec::new());
        for (place, (_, token)) in all.iter().enumerate().take(end).skip(start) {
            match token {
                Token::Bare(phrase, _) if places.contains(&place) => citations.push(phrase.clone()),
                Token::Bare(phrase, _) => others.push(phrase.clone()),
                _ => {}
            }
        }
        let mut opens = (start..end).filter(|&place| all[place].1 == Token::Open);
        let unclear = opens.find_map(|place| tokens.unclear_parenthesis(place));
        joined.push((*at, Token::Cited { citations, others, unclear }));
        start = end;
    }
    joined
}
