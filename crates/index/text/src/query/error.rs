//! Why a query was refused, and where.

use tidemark_core::limits::{MAX_QUERY_TEXT_BYTES, MAX_QUERY_WORDS};

use super::fields::MAX_FIELD_QUERIES;

/// Parsing and matching recurse once for each level.
pub(super) const MAX_DEPTH: usize = 32;
/// Each root is a merge of many posting lists, in every segment.
pub(super) const MAX_ROOTS: usize = 32;
/// Each connector may keep a list of places as long as the filing.
pub(super) const MAX_CONNECTORS: usize = 32;
/// Each unordered group beside an ordered connector doubles the chains, and each connector is a pass over the filing.
pub(super) const MAX_SPELLED_CONNECTORS: usize = 1024;
/// One letter would stand for a tenth of the index.
pub(super) const MIN_ROOT_CHARACTERS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Problem {
    #[error("this quote is never closed")]
    UnclosedQuote,
    #[error("this parenthesis is never closed")]
    UnclosedParenthesis,
    #[error("this parenthesis closes nothing")]
    UnopenedParenthesis,
    #[error("these quotes hold no word")]
    EmptyPhrase,
    #[error("a word, a phrase or a group is needed here")]
    MissingOperand,
    #[error("this is not a connector; use /5, /s, /p, or +5, +s, +p for a fixed order")]
    UnknownConnector,
    #[error("+ does not require a word; put the word in quotes, or join it with AND")]
    Plus,
    #[error("this may or may not be meant to exclude; write NOT before what is to be left out")]
    UnclearExclusion,
    #[error(
        "this looks like a citation, but not in a known form; put it in quotes to find it as written, or join its parts with AND or a connector"
    )]
    UnreadCitation,
    #[error("it is not clear where this name begins or ends; put the name in quotes")]
    UnclearName,
    #[error("this & may be part of the case's name or may mean AND; put the name in quotes, or write AND")]
    UnclearAmpersand,
    #[error("this case follows another with no operator between them; join them with OR or AND")]
    ListOfCases,
    #[error("only the first of these words would be excluded; put all that is to be excluded in quotes")]
    PartlyExcluded,
    #[error("write AND, OR or NOT, with a space on each side")]
    UnknownOperator,
    #[error("~ and ^ are not supported; use a root such as liab! for variants, and /5 for nearness")]
    FuzzyOrBoost,
    #[error("ranges, functions and such fields cannot be searched in the text; use `filter` for fields")]
    Field,
    #[error(
        "a field must be required of every hit or excluded by a NOT of its own, so it cannot stand in a group, or beside OR or a connector; put those inside it, as in title:(roe OR doe)"
    )]
    OptionalField,
    #[error(
        "this field would take only the first word of a citation or a name; put all that it is to have in parentheses, as in title:(Roe v. Wade)"
    )]
    PartlyInField,
    #[error(
        "the and, or or not in this field may be a word or an operator; write it in capitals, or put the words in quotes"
    )]
    UnclearInField,
    #[error("a field takes no space beside its colon; write it as in title:brown, or leave the colon out")]
    SpacedField,
    #[error("this field has a case name and more; give each its own, as in ti(Roe v. Wade) ci(410 U.S. 113)")]
    MoreThanAName,
    #[error(
        "# goes directly before a word or a quote, with no other sign; write NOT #damages, or #damages OR #awards"
    )]
    MisplacedExactMark,
    #[error("a query may have at most {MAX_FIELD_QUERIES} conditions on fields")]
    TooManyFields,
    #[error(
        "a connector joins words, roots, phrases or their OR groups, but this has an AND, a NOT or a list"
    )]
    NotPlaceable,
    #[error(
        "a group here has no clear order, so it cannot stand beside a + connector; use + inside it and on both its sides"
    )]
    UnclearOrder,
    #[error("this only excludes filings; say what to find too, as in: fraud NOT securities")]
    OnlyExcludes,
    #[error("the only wildcard is ! or * at the end of a root, as in: employ*")]
    MisplacedWildcard,
    #[error("a root needs at least {MIN_ROOT_CHARACTERS} characters")]
    ShortRoot,
    #[error("a query may have at most {MAX_ROOTS} different roots")]
    TooManyRoots,
    #[error("a query may have at most {MAX_CONNECTORS} connectors")]
    TooManyConnectors,
    #[error(
        "written out in every order that its groups allow, this has over {MAX_SPELLED_CONNECTORS} connectors; use + inside the groups"
    )]
    TooManyOrders,
    #[error("parentheses may nest at most {MAX_DEPTH} deep")]
    TooDeep,
    #[error("a query may have at most {MAX_QUERY_WORDS} words")]
    TooManyWords,
    #[error("a query may have at most {MAX_QUERY_TEXT_BYTES} bytes, for its {MAX_QUERY_WORDS} words")]
    TooLong,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("at character {character} of the query ({}): {problem}{}", self.place(), self.advice())]
pub struct QueryError {
    pub problem: Problem,
    /// Counted in code points, from 1.
    pub character: usize,
    /// The first few characters from there on.
    pub excerpt: String,
}

/// The first 24 characters, and the rest of the word that they end in, unless that is absurdly long.
fn excerpt(text: &str) -> String {
    let is_kept =
        |&(place, character): &(usize, char)| place < 24 || (place < 64 && !character.is_whitespace());
    text.chars().enumerate().take_while(is_kept).map(|(_, character)| character).collect()
}

impl QueryError {
    pub(super) fn new(text: &str, at: usize, problem: Problem) -> Self {
        Self { problem, character: text[..at].chars().count() + 1, excerpt: excerpt(&text[at..]) }
    }

    /// Whether the query is past a limit, rather than malformed.
    pub fn is_too_large(&self) -> bool {
        matches!(
            self.problem,
            Problem::TooManyWords
                | Problem::TooLong
                | Problem::TooManyRoots
                | Problem::TooManyConnectors
                | Problem::TooManyOrders
                | Problem::TooManyFields
                | Problem::TooDeep
        )
    }

    fn place(&self) -> String {
        if self.excerpt.is_empty() {
            return "its end".to_owned();
        }
        format!("`{}`", self.excerpt.replace(char::is_control, " "))
    }

    fn advice(&self) -> &'static str {
        match self.problem {
            Problem::TooManyWords | Problem::TooLong => "",
            _ => ". To search for the words alone, set \"syntax\" to \"plain\"",
        }
    }
}
