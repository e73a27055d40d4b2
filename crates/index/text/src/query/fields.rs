//! Takes a query's conditions on fields out of it: `title:(miranda AND arizona)`, `judges:scalia`, `ti(miranda)`.
//!
//! They restrict the search as a filter does, and add nothing to a score. So each must be required of every hit, or excluded from all.

use super::{
    Manner, Problem, Query, QueryError, Syntax, citations_in,
    lexer::{Token, is_quote, last_stretch},
    reading,
    terms::Terms,
};
use crate::{CaseName, name::ends_in_year};

/// Each is a pass over the query, and a look-up in every segment.
pub(super) const MAX_FIELD_QUERIES: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FieldName {
    Written(String),
    /// Westlaw's `ti`, whichever field has that role.
    Title,
    /// Its `ci`.
    Citation,
}

/// A query that a value of one field must match.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FieldQuery {
    pub name: FieldName,
    /// It parses in the legal syntax, and has a word.
    pub text: String,
    /// No value may match it, as in `privacy NOT ju(brennan)`.
    pub is_excluded: bool,
}

/// A query's conditions on fields, and the rest of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fielded {
    pub fields: Vec<FieldQuery>,
    /// The conditions are blanked out, so that its other characters keep their places.
    pub rest: String,
}

impl Fielded {
    /// For a text in the legal syntax. Nothing, if it has no condition on a field.
    pub fn of(text: &str) -> Result<Option<Self>, QueryError> {
        let mut fielded = Self { fields: Vec::new(), rest: with_operators_in_capitals(text)? };
        while let Some((start, error)) = first_field(&fielded.rest) {
            fielded.take(start).map_err(|problem| QueryError { problem, ..error })?;
        }
        Ok((!fielded.fields.is_empty()).then_some(fielded))
    }

    fn take(&mut self, start: usize) -> Result<(), Problem> {
        if self.fields.len() == MAX_FIELD_QUERIES {
            return Err(Problem::TooManyFields);
        }
        let (before, from) = self.rest.split_at(start);
        let (name, value) = name_and_value(from).ok_or(Problem::Field)?;
        let (written, after) = value.split_at(value_length(value).ok_or(Problem::UnclosedParenthesis)?);
        let next = after.split_whitespace().next().unwrap_or_default();
        let exclusion = before_exclusion(before, next.is_empty());
        let before = exclusion.unwrap_or(before);
        let previous = last_stretch(before);
        if !is_at_top(before) || [previous, next].into_iter().any(may_be_optional) || is_exclusion(previous) {
            return Err(Problem::OptionalField);
        }
        if is_cut_short(value, written.len()) {
            return Err(Problem::PartlyInField);
        }
        self.fields.push(FieldQuery { name, text: checked(written)?, is_excluded: exclusion.is_some() });

        // An `AND` that joins it to the rest goes with it.
        let mut taken = before.len()..self.rest.len() - after.len();
        let is_last = next.is_empty();
        if is_and(next) && (previous.is_empty() || is_and(previous)) {
            taken.end += after.len() - after.trim_start().len() + next.len();
        } else if is_and(previous) && is_last {
            taken.start = before.trim_end().len() - previous.len();
        }
        let blank = " ".repeat(self.rest[taken.clone()].chars().count());
        self.rest.replace_range(taken, &blank);
        Ok(())
    }

    /// The rest as a query, which every hit must match.
    pub fn parse_rest(&self) -> Result<Query, QueryError> {
        let terms = Terms::of(Manner { is_operand: true, ..Manner::default() });
        Query::parse_into(&self.rest, Syntax::Legal, terms, false, None).map(Query::binding)
    }

    /// `rest` is how the rest of the query was understood.
    pub fn understood(&self, rest: &str) -> String {
        let written = self.fields.iter().map(|FieldQuery { name, text, is_excluded }| {
            let not = if *is_excluded { "NOT " } else { "" };
            match name {
                FieldName::Written(name) => format!("{not}{name}:({text})"),
                FieldName::Title => format!("{not}ti({text})"),
                FieldName::Citation => format!("{not}ci({text})"),
            }
        });
        let rest = Some(rest.trim().to_owned()).filter(|rest| !rest.is_empty());
        let parts = Vec::from_iter(written.chain(rest));
        let joined = parts.join(" AND ");
        // An `AND` before `search and seizure` would make an operator of its `and`.
        if with_operators_in_capitals(&joined).is_ok_and(|again| again == joined) {
            joined
        } else {
            parts.join(" ")
        }
    }
}

/// The lexer refuses a field wherever it sees one, which finds its offset.
fn first_field(text: &str) -> Option<(usize, QueryError)> {
    let parsed = Query::parse(text, Syntax::Legal);
    let error = parsed.err().filter(|error| error.problem == Problem::Field)?;
    Some((offset_of(&error, text), error))
}

fn offset_of(error: &QueryError, text: &str) -> usize {
    text.char_indices().nth(error.character - 1).map_or(0, |(at, _)| at)
}

/// Whether a word in lower case is an operator depends on the whole query, so it is decided before the fields are taken out,
/// with a quote in the place of each. The rest of `ti(roe) and lien and bail` would be three loose words.
fn with_operators_in_capitals(text: &str) -> Result<String, QueryError> {
    const QUOTE: &str = "\"x\"";
    let mut quoted = text.to_owned();
    for _ in 0..MAX_FIELD_QUERIES {
        let Some((start, _)) = first_field(&quoted) else { break };
        let Some((_, value)) = name_and_value(&quoted[start..]) else { break };
        let Some(length) = value_length(value) else { break };
        let field = start..quoted.len() - value.len() + length;
        quoted.replace_range(field.clone(), &format!("{QUOTE:0$.0$}", field.len()));
    }
    let mut spelled = text.to_owned();
    if quoted == text {
        return Ok(spelled);
    }
    let tokens = match reading::read(&quoted, Terms::default()) {
        Ok(reading) => reading.tokens,
        Err(error) if error.problem == Problem::UnclearExclusion => {
            return Err(QueryError::new(text, offset_of(&error, &quoted), error.problem));
        }
        // The fields or the rest have the same fault.
        Err(_) => Vec::new(),
    };
    for pair in tokens.windows(2) {
        if let [(at, Token::And | Token::Or | Token::Not | Token::ButNot), (next, _)] = pair
            && let Some(operator) = spelled.get_mut(*at..*next)
        {
            operator.make_ascii_uppercase();
        }
    }
    Ok(spelled)
}

/// The field that `text` begins with, and all that follows its name.
fn name_and_value(text: &str) -> Option<(FieldName, &str)> {
    let (name, rest) = text.split_at(text.find(|next: char| !next.is_ascii_alphabetic() && next != '_')?);
    if let Some(value) = rest.strip_prefix(':') {
        let is_range = value.starts_with(['[', '{', '<', '>', '=', '*', ':']);
        return (!is_range).then(|| (FieldName::Written(name.into()), value));
    }
    let value = Some(rest.trim_start()).filter(|value| value.starts_with('('))?;
    match name.to_ascii_lowercase().as_str() {
        "ti" => Some((FieldName::Title, value)),
        "ci" => Some((FieldName::Citation, value)),
        "ju" => Some((FieldName::Written("judges".into()), value)),
        _ => None,
    }
}

/// Each character's end, and how many parentheses and quotes are open there.
fn depths(text: &str) -> impl Iterator<Item = (usize, usize)> {
    let mut parentheses = 0_usize;
    let mut is_quoted = false;
    text.char_indices().map(move |(at, character)| {
        match character {
            _ if is_quote(character) => is_quoted = !is_quoted,
            '(' if !is_quoted => parentheses += 1,
            ')' if !is_quoted => parentheses = parentheses.saturating_sub(1),
            _ => {}
        }
        (at + character.len_utf8(), parentheses + usize::from(is_quoted))
    })
}

fn is_enclosed(value: &str) -> bool {
    value.starts_with(|first| first == '(' || is_quote(first))
}

/// Whether the first `length` bytes of `text` are a bare word that begins a longer item, as in `citation:410 U.S. 113`.
fn is_cut_short(text: &str, length: usize) -> bool {
    let end = || first_field(text).map_or(text.len(), |(next, _)| next);
    !is_enclosed(text) && reading::is_inside_item(&text[..end()], length)
}

/// Of the word, phrase or group that `text` begins with.
fn value_length(text: &str) -> Option<usize> {
    let ends = |end: usize| is_enclosed(text) || text[end..].chars().next().is_none_or(char::is_whitespace);
    depths(text).find(|&(end, depth)| depth == 0 && ends(end)).map(|(end, _)| end)
}

/// Whether what follows `before` is in no group, and not among all that a `BUT NOT` excludes.
fn is_at_top(before: &str) -> bool {
    let words = Vec::from_iter(before.split_whitespace());
    let is_but_not =
        |pair: &[&str]| pair[0].eq_ignore_ascii_case("but") && pair[1].eq_ignore_ascii_case("not");
    depths(before).last().is_none_or(|(_, depth)| depth == 0)
        && !words.iter().any(|word| word.starts_with('%'))
        && !words.windows(2).any(is_but_not)
}

/// The text before the operator that excludes just the field after it, if `before` ends in one. `BUT NOT` excludes all
/// that follows, so the field must be the last.
fn before_exclusion(before: &str, is_last: bool) -> Option<&str> {
    let without = |text: &'_ str, word: &str| {
        let rest = text.strip_suffix(word)?;
        (rest.is_empty() || rest.ends_with(char::is_whitespace)).then_some(rest.len())
    };
    let trimmed = before.trim_end();
    let all_after =
        || without(trimmed, "%").or_else(|| without(before[..without(trimmed, "NOT")?].trim_end(), "BUT"));
    let end = match all_after() {
        Some(end) => is_last.then_some(end),
        None => without(trimmed, "NOT").or_else(|| without(before, "-")),
    };
    Some(&before[..end?])
}

fn is_and(word: &str) -> bool {
    matches!(word, "AND" | "and" | "&" | "&&" | "＆")
}

/// Whether the word is an operator that would take the field's condition for one of its sides.
fn may_be_optional(word: &str) -> bool {
    matches!(word, "OR" | "or" | "|" | "||") || word.starts_with(['/', '+'])
}

fn is_exclusion(word: &str) -> bool {
    matches!(word, "NOT" | "not") || word.ends_with(['-', '−', '‐', '‑']) || word == "!"
}

/// The query of a field, without its parentheses.
fn checked(written: &str) -> Result<String, Problem> {
    let text = written.strip_prefix('(').and_then(|rest| rest.strip_suffix(')')).unwrap_or(written).trim();

    let understand = |text| Query::understand(text, Syntax::Legal).map_err(|error| error.problem);
    let (query, understood) = understand(text)?;
    if query.terms().is_empty() {
        return Err(Problem::EmptyPhrase);
    }
    // Any one of loose words is enough, and nearly every title has the `v.` of `title:(roe v. wade)`.
    let name = CaseName::find(text).filter(|name| name.is_marked);
    // Beside an `&` with two readings, the name's words would stay loose too.
    let understood = if name.is_some() && query.binds() && text.contains('&') {
        let whole =
            Query::understand_as(text, Syntax::Legal, Manner { is_operand: true, ..Manner::default() });
        whole.map_err(|error| error.problem)?.1
    } else {
        understood
    };
    let name = name.filter(|_| !query.binds());
    let doubtful = words_like_operators(text);
    if !doubtful.is_empty() {
        // The parentheses make operators of such words, as they do outside a field.
        let (_, understood) = understand(written)?;
        if words_like_operators(written).is_empty() {
            return Ok(understood);
        }
        let in_name = name.iter().flat_map(|name| &name.words).filter(|word| word.text == "and").count();
        if doubtful.len() > in_name || doubtful.iter().any(|word| !word.eq_ignore_ascii_case("and")) {
            return Err(Problem::UnclearInField);
        }
    }
    let has_more =
        || citations_in(text).iter().any(|it| it.starts_with(char::is_numeric)) || ends_in_year(text);
    match name {
        Some(_) if has_more() => Err(Problem::MoreThanAName),
        Some(_) => Ok(format!("\"{text}\"")),
        None => Ok(understood),
    }
}

/// Each unquoted `and`, `or` and `not` beside other words that is read as a word.
fn words_like_operators(text: &str) -> Vec<&str> {
    let tokens = reading::read(text, Terms::default()).map(|it| it.tokens).unwrap_or_default();
    let words = tokens.iter().filter_map(|(_, token)| match token {
        Token::Bare(phrase, _) if tokens.len() > 1 => Some(&text[phrase.place.clone()]),
        _ => None,
    });
    words.filter(|word| ["and", "or", "not"].iter().any(|it| word.eq_ignore_ascii_case(it))).collect()
}
