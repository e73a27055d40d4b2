//! Tells operators from words and punctuation.
//!
//! Researchers bring the syntax of Westlaw, Lexis, Bloomberg Law, Google and Lucene. Reading any of it as words
//! would answer another question with no warning, so each form either works or is refused. Signs as prose has
//! them, such as `5%`, `AT&T`, `Held: no` and `why?`, stay punctuation.

use super::{
    Connector, Problem, Reach, citations_in,
    lexer::{Token, is_quote, last_stretch, nearby_end},
};
use crate::{
    Unit,
    citations::{VERSUS, is_label},
};

pub(super) const HYPHENS: [char; 4] = ['-', '−', '‐', '‑'];
/// What other services write before the slash of a connector.
const CONNECTOR_NAMES: &[&str] =
    &["w", "pre", "near", "onear", "adj", "around", "within", "n", "np", "p", "s"];
/// Their connectors that are words in capitals, perhaps with a number attached.
const CONNECTOR_WORDS: &[&str] = &["NEAR", "ONEAR", "ADJ", "AROUND"];
/// Their functions and fields that take parentheses, apart from the two-letter ones.
const FUNCTIONS: &[&str] = &[
    "adv",
    "advanced",
    "allcaps",
    "around",
    "atl",
    "atleast",
    "attorney",
    "atty",
    "caps",
    "citation",
    "cite",
    "con",
    "concur",
    "concurby",
    "counsel",
    "court",
    "date",
    "digest",
    "dis",
    "dissent",
    "dissentby",
    "headnote",
    "headnotes",
    "judge",
    "judges",
    "name",
    "near",
    "nocaps",
    "number",
    "opinion",
    "opinionby",
    "panel",
    "plural",
    "singular",
    "syllabus",
    "synopsis",
    "title",
    "topic",
    "writtenby",
];

/// Westlaw's fields that no word is spelled like, so that a space before the parenthesis leaves no doubt.
const SPACED_FIELDS: &[&str] = &["allcaps", "atleast", "ci", "da", "ju", "nocaps", "sy", "ti"];

/// Before a colon and a space these are fields, unless they stand inside a sentence.
const USUAL_FIELDS: &[&str] = &["ci", "citation", "ju", "judge", "judges", "ti", "title"];
/// These are fields only at the start or after an operator, unlike in `Supreme Court: standing`.
const USUAL_FILTERS: &[&str] = &["court", "docket", "filed"];
/// After these, `title` is a subject.
const TITLE_KINDS: &[&str] = &["clear", "equitable", "legal", "marketable", "of", "quiet"];
/// A longer query is taken for a sentence.
const MAX_TERSE_BYTES: usize = 60;

/// A stretch of the query up to a space, quote or parenthesis, and the text on either side.
#[derive(Clone, Copy)]
pub(super) struct Context<'a> {
    pub before: &'a str,
    pub chunk: &'a str,
    pub after: &'a str,
}

impl<'a> Context<'a> {
    fn previous(self) -> &'a str {
        last_stretch(self.before)
    }

    fn next(self) -> &'a str {
        let rest = self.after.trim_start();
        &rest[..rest.find(|character: char| !character.is_alphanumeric()).unwrap_or(rest.len())]
    }

    /// Whether a sign here belongs to what follows it, unlike the hyphen of `(a)-(c)`.
    fn stands_first(self) -> bool {
        self.before.chars().next_back().is_none_or(|last| last.is_whitespace() || last == '(')
    }

    /// Whether a word, a phrase or a group begins at `rest`, which is the end of the chunk.
    fn is_operand(self, rest: &str) -> bool {
        rest.starts_with(char::is_alphabetic)
            || (rest.is_empty() && self.after.starts_with(|next| next == '(' || is_quote(next)))
    }
}

fn reach(text: &str) -> Option<Reach> {
    match text {
        "s" | "S" => Some(Reach::Same(Unit::Sentence)),
        "p" | "P" => Some(Reach::Same(Unit::Paragraph)),
        _ if text.starts_with('+') => None,
        _ => text.parse().ok().filter(|&words| words > 0).map(Reach::Words),
    }
}

fn is_any_of(text: &str, names: &[&str]) -> bool {
    names.iter().any(|name| text.eq_ignore_ascii_case(name))
}

/// The operator that the chunk is or begins with, if any, and its width in bytes.
pub(super) fn read(context: Context<'_>) -> Result<Option<(Token, usize)>, Problem> {
    let Context { chunk, after, .. } = context;
    let token = match chunk {
        "AND" | "&" | "&&" | "＆" => Token::And,
        "OR" | "|" | "||" => Token::Or,
        "NOT" => Token::Not,
        "%" if !context.previous().ends_with(|last: char| last.is_ascii_digit()) => Token::ButNot,
        "%" if context.next() == "of" || context.next().is_empty() && after.trim_start().is_empty() => {
            return Ok(None);
        }
        "%" => return Err(Problem::UnclearExclusion),
        _ if chunk.eq_ignore_ascii_case("but") && context.next() == "NOT"
            || chunk == "BUT" && context.next() == "not" =>
        {
            let space = after.len() - after.trim_start().len();
            return Ok(Some((Token::ButNot, chunk.len() + space + "NOT".len())));
        }
        // The signature line of a filing.
        "/s/" => return Ok(None),
        _ if chunk.starts_with(['/', '+']) && chunk.contains(char::is_alphanumeric) => {
            let ordered = chunk.starts_with('+');
            let problem = if ordered && context.is_operand(&chunk[1..]) {
                Problem::Plus
            } else {
                Problem::UnknownConnector
            };
            Token::Connector(Connector { reach: reach(&chunk[1..]).ok_or(problem)?, ordered })
        }
        _ => {
            return match prefix(context)? {
                None => foreign(context).map_or(Ok(None), Err),
                found => Ok(found),
            };
        }
    };
    Ok(Some((token, chunk.len())))
}

/// Whether `rest`, which follows a dash, is closed by another, as in a caption's `-v-` or `-against-`.
fn is_between_parties(rest: &str) -> bool {
    let is_dash = |sign: char| HYPHENS.contains(&sign) || sign == '–';
    let Some((word, after)) = rest.split_once(is_dash) else { return false };
    let word = word.trim_end_matches('.');
    let is_closed = !after.contains(char::is_alphanumeric) && word.starts_with(char::is_alphabetic);
    let is_versus = is_any_of(word, VERSUS) || is_any_of(word, &["against"]);
    is_closed || (is_versus && after.starts_with(char::is_uppercase))
}

/// A sign that is written against the word, phrase or group that it acts on.
fn prefix(context: Context<'_>) -> Result<Option<(Token, usize)>, Problem> {
    let mut characters = context.chunk.chars();
    let (Some(sign), rest) = (characters.next().filter(|_| context.stands_first()), characters.as_str())
    else {
        return Ok(None);
    };
    // `-(1)` and `&c.` are prose.
    let is_label = rest.is_empty()
        && context.after.starts_with('(')
        && context.after.bytes().take(4).any(|byte| byte == b')');
    let is_operand = context.is_operand(rest) && !is_label && !context.chunk.starts_with("&c.");
    // `-1983` may be a number or an exclusion, but `-8-` is a page's number.
    let is_number =
        rest.starts_with(|first: char| first.is_ascii_digit() || first == '§') && !rest.ends_with('-');
    let follows_operator = || rest.is_empty() && matches!(context.previous(), "AND" | "OR" | "&" | "&&");
    let is_hyphen = HYPHENS.contains(&sign);
    let token = match sign {
        _ if (is_hyphen || sign == '–') && is_between_parties(rest) => return Ok(None),
        _ if is_hyphen && is_any_of(rest.trim_end_matches('.'), VERSUS) => {
            return Err(Problem::UnclearExclusion);
        }
        _ if (is_hyphen || sign == '!') && is_operand => Token::Not,
        '%' if is_operand => Token::ButNot,
        '&' if is_operand || is_number => Token::And,
        '+' if context.after.starts_with('(') && rest.is_empty() => return Err(Problem::Plus),
        // Word processors turn a hyphen after a space into a dash.
        '–' if is_operand => return Err(Problem::UnclearExclusion),
        '-' | '−' | '–' | '!' | '%' if is_number || follows_operator() => {
            return Err(Problem::UnclearExclusion);
        }
        '!' if rest.is_empty() && !context.after.trim_start().is_empty() => {
            return Err(Problem::UnclearExclusion);
        }
        _ => return Ok(None),
    };
    Ok(Some((token, sign.len_utf8())))
}

/// Why the chunk is refused, if it is syntax that has no meaning here.
fn foreign(context: Context<'_>) -> Option<Problem> {
    let Context { chunk, after, .. } = context;
    if chunk.contains("://") {
        return None;
    }
    let name_length =
        chunk.find(|next: char| !next.is_ascii_alphabetic() && next != '_').unwrap_or(chunk.len());
    let (name, rest) = chunk.split_at(name_length);
    let is_digits = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
    let has_word = chunk.contains(char::is_alphanumeric);

    // As in `breach / 5 contract`, but not in `1 / 2`.
    let is_parted = (chunk == "+" || (rest == "/" && (name.is_empty() || is_any_of(name, CONNECTOR_NAMES))))
        && reach(context.next()).is_some()
        && !context.previous().ends_with(|last: char| last.is_ascii_digit());
    let is_connector = match rest.trim_start_matches(['!', '*']).strip_prefix('/') {
        _ if is_parted => true,
        Some("") => is_any_of(name, &["s", "p"]) && context.previous() != "",
        Some(distance) if is_any_of(name, CONNECTOR_NAMES) => {
            reach(distance).is_some()
                || is_any_of(distance, &["sent", "para", "seg", "sentence", "paragraph"])
        }
        // At the end, `defendant/s` is a plural.
        Some("s" | "p" | "S" | "P") => name.len() > 2 && !after.trim_start().is_empty(),
        Some(distance) => name.len() > 2 && (1..=3).contains(&distance.len()) && is_digits(distance),
        // "NEAR v. MINNESOTA" is a case.
        None => {
            CONNECTOR_WORDS.contains(&name)
                && is_digits(rest)
                && !context.previous().is_empty()
                && context.next() != "v"
        }
    };
    // Their operators that are also ordinary words count as such only in capitals, after a word that is not.
    let stands_out = context.previous().contains(char::is_lowercase) && !after.trim_start().is_empty();
    let has_distance = chunk == "WITHIN" && context.next().starts_with(|first: char| first.is_ascii_digit());
    if stands_out && matches!(chunk, "EXCEPT" | "EXCLUDE") {
        return Some(Problem::UnclearExclusion);
    }
    if name.len() > 2 && name.contains(char::is_lowercase) && matches!(rest, "$" | "#") {
        return Some(Problem::MisplacedWildcard);
    }
    if is_connector || (stands_out && (chunk == "SAME" || has_distance)) {
        return Some(Problem::UnknownConnector);
    }
    if matches!(chunk, "XOR" | "&!" | "&&!" | "ANDNOT" | "BUTNOT" | "AND_NOT" | "BUT_NOT")
        || (has_word && (chunk.contains('|') || chunk.contains("&&") || chunk.ends_with('&')))
        || (!name.is_empty()
            && rest.starts_with('%')
            && !rest[1..].starts_with(|next: char| next.is_ascii_digit()))
    {
        return Some(Problem::UnknownOperator);
    }
    // `~5` with a space before it means "about five".
    let is_estimate =
        context.stands_first() && chunk.strip_prefix('~').is_some_and(|rest| !context.is_operand(rest));
    let is_boost = chunk.split_once('^').is_some_and(|(word, weight)| {
        weight.starts_with(|first: char| first.is_ascii_digit()) && (word.is_empty() || !is_digits(word))
    });
    if (chunk.contains('~') && !is_estimate) || is_boost {
        return Some(Problem::FuzzyOrBoost);
    }
    let value = rest.trim_start_matches([':', '=', '<', '>']);
    let is_field = name.len() > 1
        && value.len() < rest.len()
        && (context.is_operand(value)
            || value.starts_with(|first: char| {
                first.is_ascii_digit() || "[{*".contains(first) && !value.contains(']')
            }));
    let is_range = (chunk == "TO" && context.previous().starts_with(['[', '{']))
        || chunk
            .split_once("..")
            .is_some_and(|(from, to)| [from, to].iter().all(|end| !end.is_empty() && is_digits(end)));
    (is_field || is_function(context) || is_range).then_some(Problem::Field)
}

/// Why the chunk is refused, if it is meant as a field and is not written as one: `title: brown`, `party1:acme`.
pub(super) fn near_field(context: Context<'_>) -> Option<Problem> {
    let Context { before, chunk, after } = context;
    let (name, value) = chunk.split_once(':').or_else(|| after.strip_prefix(" :").map(|_| (chunk, "")))?;
    if !name.starts_with(char::is_alphabetic) {
        return None;
    }
    if context.is_operand(value) {
        let is_sign = |sign: char| "_-".contains(sign) || (sign == '.' && !name.contains(char::is_uppercase));
        let is_name = name.len() > 2 && name.chars().all(|it| it.is_alphanumeric() || is_sign(it));
        let is_writable = name.chars().all(|it| it.is_ascii_alphabetic() || it == '_');
        return (is_name && !is_writable).then_some(Problem::Field);
    }
    let follows_nothing = matches!(context.previous(), "" | "AND" | "OR" | "NOT" | "&" | "(");
    let is_terse = before.len() + after.len() <= MAX_TERSE_BYTES;
    let is_subject = || {
        is_any_of(context.previous(), TITLE_KINDS)
            || (is_any_of(name, &["citation"]) && !after.contains(|it: char| it.is_ascii_digit()))
    };
    let is_field = name.contains('_')
        || (follows_nothing && is_any_of(name, USUAL_FILTERS))
        || (is_any_of(name, USUAL_FIELDS) && (follows_nothing || (is_terse && !is_subject())));
    (value.is_empty() && is_field && !after.trim_start().is_empty()).then_some(Problem::SpacedField)
}

/// Why the chunk is refused, if it is meant as an operator and would pass for prose: `"a b"%c`, `"a b" AND/OR c`, or a root
/// that makes loose words of `42 U.S.C. § 2000e!`.
pub(super) fn near_operator(context: Context<'_>) -> Option<Problem> {
    let Context { before, chunk, after } = context;
    let is_tight = before.ends_with(|last| last == ')' || is_quote(last))
        && chunk.strip_prefix(['%', '&', '!']).is_some_and(|rest| rest.starts_with(char::is_alphanumeric));
    let is_either = chunk.eq_ignore_ascii_case("and/or")
        && (before.trim_end().ends_with(is_quote) || after.trim_start().starts_with(is_quote));
    if is_tight || is_either {
        return Some(Problem::UnknownOperator);
    }
    let is_number = chunk.trim_start_matches('§').starts_with(|first: char| first.is_ascii_digit());
    let follows_name = || {
        let lead = before.trim_end_matches(|it: char| it.is_whitespace() || it == '§');
        let name = last_stretch(lead);
        let is_signed = chunk.starts_with('§') || before[lead.len()..].contains('§');
        let is_title =
            is_signed && name.starts_with(char::is_uppercase) && !is_any_of(name, &["and", "or", "not"]);
        // Without its star, `Acme Corp. 199*` is no citation either.
        let is_cited = || {
            let whole = [nearby_end(before), chunk.trim_end_matches(['!', '*'])].concat();
            citations_in(&whole).last().is_some_and(|it| it.len() > chunk.len() && whole.ends_with(it))
        };
        let is_initials = name.matches('.').count() > 1;
        is_title
            || (name.ends_with('.') && (is_signed || is_initials || is_cited()))
            || is_any_of(name, &["usc", "cfr"])
    };
    (is_number && chunk.ends_with(['!', '*']) && follows_name()).then_some(Problem::UnreadCitation)
}

/// Whether the chunk names a field or a function, whose parenthesis follows: `ju(scalia)`, `sy,di(lien)`, `atleast5(lien)`.
fn is_function(Context { chunk, after, .. }: Context<'_>) -> bool {
    let Some(inside) = after.strip_prefix('(').or_else(|| after.strip_prefix(" (")) else { return false };
    let first = &inside[..inside.find(|next: char| !next.is_alphanumeric()).unwrap_or(inside.len())];
    let written = chunk.rsplit(',').next().unwrap_or(chunk);
    let name = written.trim_end_matches(|last: char| last.is_ascii_digit());
    let is_in_capitals = name.bytes().all(|byte| byte.is_ascii_uppercase());
    // The parentheses of `judge(s)` make a plural, and those of `ii(a)` a subsection.
    let is_closed = inside[first.len()..].starts_with(')');
    if is_closed && (first == "s" || (is_label(first) && name.len() == 2 && !is_in_capitals)) {
        return false;
    }
    if after.starts_with(' ') {
        // Prose explains its initials, as in `the DA (district attorney)`.
        let is_date = is_any_of(first, &["aft", "after", "bef", "before", "last"]);
        return is_any_of(name, SPACED_FIELDS) && (is_date || !matches!(name, "DA" | "CI" | "TI"));
    }
    is_any_of(name, FUNCTIONS)
        || (written.len() == 2 && written.bytes().all(|byte| byte.is_ascii_alphabetic()))
}
