//! A query cut into citations, single words and signs, which is what the grammar of items reads.

use std::ops::Range;

use super::Kind;

/// What a piece is to the query.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Role {
    Words,
    Citation(Kind),
    /// A section of a list, after the first.
    LaterSection,
    /// Words that may go with a citation, such as `No.`, a page, a year or a judge's initials.
    Incidental,
    /// Words that surely go with the citation after them, such as its case's name.
    Lead,
    Open,
    Close,
    Ampersand,
    /// A quoted phrase, a connector or any other operator.
    Other,
}

#[derive(Clone)]
pub(crate) struct Piece<'a> {
    pub role: Role,
    pub place: Range<usize>,
    /// As the query has it, without the punctuation around it.
    pub text: &'a str,
    /// Its first word, folded. A sign or an operator has none.
    pub word: &'a str,
    /// The punctuation and spaces before it.
    pub gap: &'a str,
    /// The rest of the query.
    pub after: &'a str,
}

impl Piece<'_> {
    /// Whether it is unquoted and no citation.
    pub(super) fn is_loose(&self) -> bool {
        matches!(self.role, Role::Words | Role::Incidental)
    }

    pub(super) fn is_quoted(&self) -> bool {
        self.role == Role::Other && !self.text.is_empty()
    }

    /// Whether it is one of these words, and no more than that.
    pub(super) fn is(&self, words: &[&str]) -> bool {
        self.is_loose()
            && words.contains(&self.word)
            && self.text.bytes().filter(|byte| !b". ".contains(byte)).count() == self.word.len()
    }

    /// Whether it is a loose word with a capital, as in `Wade` or `eBay`.
    pub(super) fn has_capital(&self) -> bool {
        self.is_loose() && self.text.contains(char::is_uppercase)
    }

    pub(super) fn is_dotted(&self) -> bool {
        self.after.starts_with('.') || self.text.ends_with('.')
    }

    pub(super) fn starts_with_digit(&self) -> bool {
        self.word.starts_with(|first: char| first.is_ascii_digit())
    }

    /// Whether the gap before it has nothing but spaces and these signs.
    pub(super) fn follows_only(&self, signs: &str) -> bool {
        self.gap.chars().all(|sign| sign.is_whitespace() || signs.contains(sign))
    }
}

/// Words that are loose in a query of plain words, but are one piece in a query that has an operator.
pub(crate) struct Compound {
    pub place: Range<usize>,
    pub role: Role,
    pub doubt: Doubt,
}

/// How sure the ends of a compound are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Doubt {
    None,
    /// It ends at an `&` or an `and` that may be part of it, as in `Smith v. Barnes & Noble`, or at a quote or a
    /// parenthesis. If every operator is `AND`, reading the parts one by one loses no hit.
    Conjunction,
    Ends,
}

impl Compound {
    pub(super) fn of(pieces: &[Piece<'_>], role: Role, doubt: Doubt) -> Self {
        Self { place: pieces[0].place.start..pieces[pieces.len() - 1].place.end, role, doubt }
    }

    /// Whether the query must be refused, because other ends would find other filings.
    pub fn is_unclear(&self, has_only_and: bool) -> bool {
        self.doubt == Doubt::Ends || (self.doubt == Doubt::Conjunction && !has_only_and)
    }
}
