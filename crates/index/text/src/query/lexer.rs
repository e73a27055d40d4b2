//! Cuts a query into tokens, and numbers its terms.
//!
//! The text between quotes, parentheses, operators and connectors is split into words just as a filing is,
//! so that `U. S. C.` is one word although it has spaces.

use std::ops::Range;

use foldhash::HashMap;
use tidemark_core::limits::MAX_QUERY_WORDS;

use super::{
    Connector, Problem, QueryError, Reach, Term, TermId,
    error::{MAX_ROOTS, MIN_ROOT_CHARACTERS},
};
use crate::{Unit, Words};

/// Far more than the longest sensible query has; it bounds the memory that a run of operators can take.
const MAX_TOKENS: usize = 16 * MAX_QUERY_WORDS;
/// How far to look for the end of a parenthesis inside a word. It keeps `a(a(a(…` from taking square time.
const MAX_INNER_BYTES: usize = 256;

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Token {
    /// A word, or words with only punctuation between them.
    Bare(Vec<TermId>),
    Quoted(Vec<TermId>),
    Open,
    Close,
    And,
    Or,
    Not,
    Connector(Connector),
}

/// A query's distinct terms.
#[derive(Default)]
pub(super) struct Terms {
    pub list: Vec<Term>,
    ids: HashMap<(String, bool), TermId>,
    written: usize,
}

impl Terms {
    pub fn id(&mut self, text: &str, root: bool) -> Result<TermId, Problem> {
        self.written += 1;
        if self.written > MAX_QUERY_WORDS {
            return Err(Problem::TooManyWords);
        }
        let id = *self.ids.entry((text.to_owned(), root)).or_insert_with(|| {
            self.list.push(Term { text: text.to_owned(), root, repeats: 0 });
            self.list.len() - 1
        });
        if root && text.chars().count() < MIN_ROOT_CHARACTERS {
            return Err(Problem::ShortRoot);
        }
        if root && self.list.iter().filter(|term| term.root).count() > MAX_ROOTS {
            return Err(Problem::TooManyRoots);
        }
        Ok(id)
    }
}

struct Lexer<'a> {
    text: &'a str,
    terms: Terms,
    /// Each with its byte offset.
    tokens: Vec<(usize, Token)>,
    /// Where the text that has not yet become tokens begins.
    pending: usize,
}

fn is_quote(character: char) -> bool {
    matches!(character, '"' | '“' | '”' | '„' | '‟' | '«' | '»' | '＂')
}

pub(super) fn tokenize(text: &str) -> Result<(Vec<(usize, Token)>, Terms), QueryError> {
    let mut lexer = Lexer { text, terms: Terms::default(), tokens: Vec::new(), pending: 0 };
    let mut at = 0;
    while let Some(character) = text[at..].chars().next() {
        at = match character {
            '(' => lexer.push(at..at + 1, Token::Open)?,
            ')' => lexer.push(at..at + 1, Token::Close)?,
            _ if is_quote(character) => lexer.quoted(at, at + character.len_utf8())?,
            _ if character.is_whitespace() => at + character.len_utf8(),
            _ => lexer.chunk(at)?,
        };
    }
    lexer.flush(text.len())?;
    Ok((lexer.tokens, lexer.terms))
}

/// The operator or connector that `chunk` spells, if any.
fn operator(chunk: &str) -> Result<Option<Token>, Problem> {
    let reach = |text: &str| match text {
        "s" | "S" => Some(Reach::Same(Unit::Sentence)),
        "p" | "P" => Some(Reach::Same(Unit::Paragraph)),
        _ if text.starts_with('+') => None,
        _ => text.parse().ok().filter(|&words| words > 0).map(Reach::Words),
    };
    let has_word = |text: &str| text.contains(char::is_alphanumeric);
    Ok(match chunk {
        "AND" => Some(Token::And),
        "OR" => Some(Token::Or),
        "NOT" => Some(Token::Not),
        _ if chunk.starts_with(['/', '+']) && has_word(chunk) => {
            let reach = reach(&chunk[1..]).ok_or(Problem::UnknownConnector)?;
            Some(Token::Connector(Connector { reach, ordered: chunk.starts_with('+') }))
        }
        _ => {
            // Other services' spellings, such as w/5 and NEAR/10, must not pass for words.
            let foreign = chunk.split_once('/').is_some_and(|(name, rest)| {
                ["w", "pre", "near", "adj"].iter().any(|known| name.eq_ignore_ascii_case(known))
                    && (reach(rest).is_some() || ["sent", "para", "seg"].contains(&rest))
            });
            if foreign {
                return Err(Problem::UnknownConnector);
            }
            None
        }
    })
}

impl Lexer<'_> {
    fn error(&self, at: usize, problem: Problem) -> QueryError {
        QueryError::new(self.text, at, problem)
    }

    /// Adds the token at `place`, after the words before it. Returns where it ends.
    fn push(&mut self, place: Range<usize>, token: Token) -> Result<usize, QueryError> {
        self.flush(place.start)?;
        if self.tokens.len() >= MAX_TOKENS {
            return Err(self.error(place.start, Problem::TooManyWords));
        }
        // Parentheses around no word, as in "(+)", are punctuation.
        if self.tokens.pop_if(|(_, last)| token == Token::Close && *last == Token::Open).is_none() {
            self.tokens.push((place.start, token));
        }
        self.pending = place.end;
        Ok(place.end)
    }

    fn quoted(&mut self, quote: usize, start: usize) -> Result<usize, QueryError> {
        self.flush(quote)?;
        let closing = self.text[start..].char_indices().find(|&(_, character)| is_quote(character));
        let (length, closing) = closing.ok_or_else(|| self.error(quote, Problem::UnclosedQuote))?;
        let end = start + length + closing.len_utf8();
        let phrase: Vec<_> =
            self.units(start..start + length)?.into_iter().flat_map(|(_, unit)| unit).collect();
        if phrase.is_empty() {
            return Err(self.error(quote, Problem::EmptyPhrase));
        }
        if self.text[end..].starts_with('~') {
            return Err(self.error(end, Problem::UnknownConnector));
        }
        self.push(quote..end, Token::Quoted(phrase))
    }

    /// Reads up to the next space, quote or grouping parenthesis. Those of `12(b)(6)` are punctuation.
    fn chunk(&mut self, start: usize) -> Result<usize, QueryError> {
        let rest = &self.text[start..];
        let ends = |character: char| character.is_whitespace() || is_quote(character);
        let head =
            rest.find(|character| ends(character) || matches!(character, '(' | ')')).unwrap_or(rest.len());
        if let Some(token) = operator(&rest[..head]).map_err(|problem| self.error(start, problem))? {
            return self.push(start..start + head, token);
        }
        let (mut depth, mut outermost, mut length) = (0, 0, rest.len());
        for (at, character) in rest.char_indices().skip_while(|&(at, _)| at < head) {
            match character {
                _ if depth > 0 && at > outermost + MAX_INNER_BYTES => break,
                '(' if depth == 0 => (depth, outermost) = (1, at),
                '(' => depth += 1,
                ')' if depth > 0 => depth -= 1,
                _ if character == ')' || ends(character) => {
                    length = at;
                    break;
                }
                _ => {}
            }
        }
        // A parenthesis that stays open past the chunk begins a group.
        Ok(start + if depth > 0 { outermost } else { length })
    }

    fn flush(&mut self, end: usize) -> Result<(), QueryError> {
        let units = self.units(self.pending..end)?;
        self.tokens.extend(units.into_iter().map(|(at, unit)| (at, Token::Bare(unit))));
        self.pending = end;
        Ok(())
    }

    /// The terms in `place`, grouped where no space parts them.
    fn units(&mut self, place: Range<usize>) -> Result<Vec<(usize, Vec<TermId>)>, QueryError> {
        let text = &self.text[place.clone()];
        let mut units: Vec<(usize, Vec<TermId>)> = Vec::new();
        let mut words = Words::new(text);
        let mut previous_end = 0;
        while let Some(word) = words.next_word() {
            let at = place.start + word.start;
            let gap = &text[previous_end..word.start];
            // A star before digits is a page mark, as in *692.
            if gap.ends_with('*') && word.text.starts_with(char::is_alphabetic) {
                return Err(self.error(at - 1, Problem::MisplacedWildcard));
            }
            let root = text[word.end..].starts_with(['!', '*']);
            let id = self.terms.id(word.text, root).map_err(|problem| self.error(at, problem))?;
            match units.last_mut() {
                Some((_, unit)) if !gap.contains(char::is_whitespace) => unit.push(id),
                _ => units.push((at, vec![id])),
            }
            previous_end = word.end;
        }
        Ok(units)
    }
}
