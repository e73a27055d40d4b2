//! Cuts a query into tokens, and numbers its terms.
//!
//! The text between quotes, parentheses, operators and connectors is split into words just as a filing is,
//! so that `U. S. C.` is one word although it has spaces.

use std::ops::Range;

use tidemark_core::limits::MAX_QUERY_WORDS;

use super::{
    Connector, Problem, QueryError,
    operator::{self, Context},
    reading::Reading,
    spelling::{self, Phrase},
    terms::Terms,
};
use crate::{
    Mark,
    citations::{self, Citation, Compound, Kind, Role},
    words::nominative_end,
    written::Written,
};

/// Far more than the longest sensible query has; it bounds the memory that a run of operators can take.
const MAX_TOKENS: usize = 16 * MAX_QUERY_WORDS;
/// How far to look for the end of a parenthesis inside a word. It keeps `a(a(a(…` from taking square time.
const MAX_INNER_BYTES: usize = 256;
/// How far to look for a space. It does the same for `(.)(.)(.)…`.
const MAX_STRETCH_BYTES: usize = 256;

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Token {
    /// A word, a citation, or words with only punctuation between them.
    Bare(Phrase, Role),
    Cited(Cited),
    Quoted(Phrase),
    Open,
    Close,
    And,
    Or,
    Not,
    /// Excludes all that follows it.
    ButNot,
    Connector(Connector),
}

/// A citation or a case name, or a list of citations, with the other words that go with it.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Cited {
    pub citations: Vec<Phrase>,
    pub others: Vec<Phrase>,
    /// It begins with the name of a case or an act.
    pub has_name: bool,
    pub place: Range<usize>,
}

impl Token {
    pub fn is_operator(&self) -> bool {
        !self.begins_item() && !self.ends_item()
    }

    pub fn has_name(&self) -> bool {
        matches!(self, Self::Cited(cited) if cited.has_name)
    }

    pub fn is_unquoted(&self) -> bool {
        matches!(self, Self::Bare(..) | Self::Cited(_))
    }

    pub fn is_words(&self) -> bool {
        self.is_unquoted() || matches!(self, Self::Quoted(_))
    }

    pub fn begins_item(&self) -> bool {
        self.is_words() || *self == Self::Open
    }

    pub fn ends_item(&self) -> bool {
        self.is_words() || *self == Self::Close
    }
}

struct Lexer<'a> {
    text: &'a str,
    terms: Terms,
    /// Each with its byte offset.
    tokens: Vec<(usize, Token)>,
    /// Where the text that has not yet become tokens begins.
    pending: usize,
    /// The kind of the last citation read.
    cited: Option<Kind>,
    /// The places of the citations, inside which a parenthesis or an `&` is punctuation.
    citations: Vec<Range<usize>>,
}

pub(super) fn is_quote(character: char) -> bool {
    matches!(character, '"' | '“' | '”' | '„' | '‟' | '«' | '»' | '＂')
}

/// The last stretch of `text` that has no space in it.
pub(super) fn last_stretch(text: &str) -> &str {
    nearby_end(text.trim_end()).split_whitespace().next_back().unwrap_or_default()
}

pub(super) fn nearby_end(text: &str) -> &str {
    &text[text.ceil_char_boundary(text.len().saturating_sub(MAX_STRETCH_BYTES))..]
}

/// The places of the query's citations, if any of them may have a parenthesis or an `&` in its name.
fn citations_with_signs(text: &str) -> Vec<Range<usize>> {
    let Some(sign) = text.find(['(', '&']) else { return Vec::new() };
    if !text[sign..].contains(|next: char| next.is_ascii_digit()) {
        return Vec::new();
    }
    // A query with too many words is refused when the lexer reaches the limit.
    Terms::default().read(text, 0..text.len()).map_or_else(|_| Vec::new(), |words| citations::places(&words))
}

/// Each of the `compounds` becomes one token.
pub(super) fn tokenize(text: &str, terms: Terms, compounds: &[Compound]) -> Result<Reading, QueryError> {
    let citations = citations_with_signs(text);
    let mut lexer = Lexer { text, terms, tokens: Vec::new(), pending: 0, cited: None, citations };
    let mut compounds = compounds.iter().peekable();
    let mut at = 0;
    while let Some(character) = text[at..].chars().next() {
        at = match compounds.next_if(|compound| compound.place.start <= at) {
            Some(compound) => lexer.compound(compound)?,
            None => lexer.step(at, character)?,
        };
        at = compounds.peek().map_or(at, |next| at.min(next.place.start.max(lexer.pending)));
    }
    lexer.flush(text.len())?;
    Ok(Reading { tokens: lexer.tokens, terms: lexer.terms })
}

impl<'a> Lexer<'a> {
    fn error(&self, at: usize, problem: Problem) -> QueryError {
        QueryError::new(self.text, at, problem)
    }

    /// Reads what begins with the `character` at `at`. Returns where it ends.
    fn step(&mut self, at: usize, character: char) -> Result<usize, QueryError> {
        match character {
            '(' => match self.insert_end(at) {
                Some(close) => Ok(close + 1),
                None => self.push(at..at + 1, Token::Open),
            },
            ')' => self.push(at..at + 1, Token::Close),
            '&' if self.is_in_citation(at) => Ok(at + 1),
            _ if is_quote(character) => self.quoted(at, at + character.len_utf8()),
            _ if character.is_whitespace() => Ok(at + character.len_utf8()),
            _ => self.chunk(at),
        }
    }

    /// Whether the `&` at `at` is part of a citation's name.
    fn is_in_citation(&self, at: usize) -> bool {
        self.citation_end(at).is_some()
    }

    /// The end of the citation that has the sign at `at`, if one does.
    fn citation_end(&self, at: usize) -> Option<usize> {
        let place = self.citations.get(self.citations.partition_point(|place| place.end <= at))?;
        place.contains(&at).then_some(place.end)
    }

    /// The place of the `)` that ends a subsection or a part of a citation's name, if the `(` at `open` begins one and not a group.
    fn insert_end(&self, open: usize) -> Option<usize> {
        const NEARBY_BYTES: usize = 48;
        let close = open + self.text[open..].bytes().take(NEARBY_BYTES).position(|byte| byte == b')')?;
        let before = nearby_end(&self.text[..open]).trim_end();
        let follows_section = before.ends_with(|last: char| last.is_ascii_alphanumeric() || last == ')')
            || before.ends_with("subd.");
        let is_insert = (follows_section && citations::is_label(&self.text[open + 1..close]))
            || self.citation_end(open).is_some_and(|end| close < end)
            || nominative_end(self.text, open).is_some();
        is_insert.then_some(close)
    }

    fn compound(&mut self, compound: &Compound) -> Result<usize, QueryError> {
        let place = compound.place.start.max(self.pending)..compound.place.end.max(self.pending);
        self.flush(place.start)?;
        let words = self.words(place.clone())?;
        if words.is_empty() {
            return Ok(place.end);
        }
        if let Role::Citation(kind) = compound.role {
            self.cited = Some(kind);
        }
        let phrase = spelling::phrase(self.text, &words, false, &mut self.terms);
        self.push(place, Token::Bare(phrase, compound.role))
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
        let words = self.words(start..start + length)?;
        if words.is_empty() {
            return Err(self.error(quote, Problem::EmptyPhrase));
        }
        // Elsewhere a lone star stands for any word. Three in a row mark an omission.
        if let Some(word) = words
            .iter()
            .find(|word| word.gap.starts_with(' ') && word.gap.trim() == "*" && word.gap.ends_with(' '))
        {
            return Err(
                self.error(word.place.start - word.gap.trim_start().len(), Problem::MisplacedWildcard)
            );
        }
        if self.text[end..].trim_start().starts_with('~') {
            return Err(self.error(end, Problem::UnknownConnector));
        }
        let phrase = spelling::phrase(self.text, &words, false, &mut self.terms);
        self.push(quote..end, Token::Quoted(Phrase { place: start..start + length, ..phrase }))
    }

    /// Reads up to the next space, quote or grouping parenthesis. Those of `12(b)(6)` are punctuation.
    fn chunk(&mut self, start: usize) -> Result<usize, QueryError> {
        let rest = &self.text[start..];
        let ends = |character: char| character.is_whitespace() || is_quote(character);
        let head =
            rest.find(|character| ends(character) || matches!(character, '(' | ')')).unwrap_or(rest.len());
        let context = Context { before: &self.text[..start], chunk: &rest[..head], after: &rest[head..] };
        let problem = operator::near_field(context).or_else(|| operator::near_operator(context));
        if let Some(problem) = problem {
            return Err(self.error(start, problem));
        }
        if let Some((token, width)) = operator::read(context).map_err(|problem| self.error(start, problem))? {
            return self.push(start..start + width, token);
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

    /// Makes tokens of the unquoted words before `end`: one for each citation, and one wherever a space parts the rest.
    fn flush(&mut self, end: usize) -> Result<(), QueryError> {
        let mut words = self.words(self.pending..end)?;
        let mut wholes = citations::part_parties(self.text, &mut words);
        citations::part_initials(&mut words);
        let mut rest = &words[..];
        let mut last_citation = &words[..0];
        while let Some(first) = rest.first() {
            if let Some((length, whole)) = citations::later_section(last_citation, rest) {
                self.terms
                    .count(whole.len() - length)
                    .map_err(|problem| self.error(first.place.start, problem))?;
                let phrase = spelling::phrase(self.text, &whole, true, &mut self.terms);
                self.tokens.push((first.place.start, Token::Bare(phrase, Role::LaterSection)));
                rest = &rest[length..];
                continue;
            }
            let before = &words[..words.len() - rest.len()];
            let is_meant = |found: &Citation| !citations::is_party_and_section(before, rest, found);
            let (length, role) = match citations::find(rest).filter(is_meant) {
                Some(found) => {
                    self.cited = Some(found.kind);
                    (found.length, Role::Citation(found.kind))
                }
                None => {
                    // A citation needs no space after a comma: `Mapp v. Ohio,367 U.S. 643`.
                    let is_cited = |at: usize| {
                        rest[at].gap.ends_with(',')
                            && rest[at].starts_with_digit()
                            && !rest[at - 1].starts_with_digit()
                            && citations::find(&rest[at..]).is_some()
                    };
                    let attached =
                        (1..rest.len()).take_while(|&at| rest[at].is_attached() && !is_cited(at)).count();
                    // `No.08-1234` is read as if it had its space.
                    let is_lead = first.is_one_of(&["no", "nos"]) && citations::find(&rest[1..]).is_some();
                    let length = if is_lead { 1 } else { 1 + attached };
                    let is_incidental =
                        rest[..length].iter().all(|word| citations::goes_with(self.cited, word));
                    (length, if is_incidental { Role::Incidental } else { Role::Words })
                }
            };
            let (unit, after) = rest.split_at(length);
            let is_citation = matches!(role, Role::Citation(_));
            if is_citation {
                last_citation = unit;
            }
            let is_group = is_citation || unit.iter().any(Written::is_unspaced);
            let mut phrase = spelling::phrase(self.text, unit, is_group, &mut self.terms);
            if let Some(initials) =
                after.first().filter(|next| is_citation && next.place.start == unit[length - 1].place.end)
            {
                phrase.allow_ending(&format!("{}{}", unit[length - 1].text, initials.text), &mut self.terms);
            }
            self.tokens.push((first.place.start, Token::Bare(phrase, role)));
            if let Some(whole) = wholes.pop_if(|whole| whole.place.end <= unit[length - 1].place.end) {
                let phrase =
                    spelling::phrase(self.text, std::slice::from_ref(&whole), false, &mut self.terms);
                self.tokens.push((whole.place.start, Token::Bare(phrase, Role::Words)));
            }
            rest = after;
        }
        self.pending = end;
        Ok(())
    }

    /// The words in `place`, unless a wildcard stands before or inside one.
    fn words(&mut self, place: Range<usize>) -> Result<Vec<Written<'a>>, QueryError> {
        let mut words = self.terms.read(self.text, place)?;
        for index in 0..words.len() {
            let is_broken = words.get(index + 1).is_some_and(|next| next.marks.has(Mark::Rejoined));
            let word = &mut words[index];
            // A star before digits is a page mark, as in *692.
            let is_in_link = || last_stretch(&self.text[..word.place.start]).contains('/');
            let is_wild = word.gap.ends_with('*')
                || (index > 0 && matches!(word.gap, "?" | "??" | "!") && !is_in_link());
            if is_wild && word.text.starts_with(char::is_alphabetic) && !word.is_unspaced() {
                return Err(self.error(word.place.start - 1, Problem::MisplacedWildcard));
            }
            word.root = !is_broken && self.text[word.place.end..].starts_with(['!', '*']);
            if word.root {
                // In Westlaw `jur**` allows two more letters, so a root would find far more than was meant.
                if self.text[word.place.end..].starts_with("**") {
                    return Err(self.error(word.place.end + 1, Problem::MisplacedWildcard));
                }
                self.terms.note_root(&word.text).map_err(|problem| self.error(word.place.start, problem))?;
            }
        }
        Ok(words)
    }
}
