//! Finds where a case's name begins and ends in prose.

use std::{ops::Range, sync::LazyLock};

use regex::Regex;
use tidemark_text::GivenName;

use super::{prose::Prose, sheet::pattern};

/// No party is written longer.
const PARTY_BYTES: usize = 160;
/// With its dot.
const ABBREVIATION_BYTES: usize = 7;
const VERSUS: &[&str] = &["v", "vs", "versus"];
/// The words that a name may have in lower case.
const SMALL_WORDS: &[&str] = &[
    "&", "al", "and", "d/b/a", "de", "del", "der", "di", "du", "et", "etc", "ex", "for", "from", "la", "of",
    "on", "per", "rel", "the", "to", "ux", "van", "von", "y",
];
/// Between a `v.` and a citation, these are a party's too: `Bank of Alabama at Mobile`.
const INNER_WORDS: &[&str] =
    &["a", "against", "an", "another", "as", "at", "by", "her", "his", "in", "its", "others", "use", "wife"];
/// These lead to a name, with a capital if they begin a sentence.
const LEADS: &[&str] = &[
    "accord",
    "after",
    "also",
    "although",
    "applying",
    "as",
    "because",
    "before",
    "both",
    "but",
    "by",
    "cf",
    "citing",
    "compare",
    "contra",
    "construing",
    "discussing",
    "distinguishing",
    "drawing",
    "e.g",
    "even",
    "finally",
    "following",
    "here",
    "however",
    "in",
    "indeed",
    "like",
    "moreover",
    "neither",
    "nor",
    "overruling",
    "quoting",
    "relying",
    "see",
    "similarly",
    "since",
    "then",
    "there",
    "thus",
    "under",
    "unlike",
    "until",
    "when",
    "while",
    "with",
    "yet",
];
const ORDINALS: &[&str] = &["first", "second", "third", "fourth", "fifth", "further", "instead", "next"];
/// With a comma, these end the words before a name: `under the Sherman Act, Smith v. Jones`.
const LAWS: &[&str] = &["act", "amendment", "amendments", "clause", "clauses", "constitution"];
/// After `Ex Parte`, these make no case's name.
const PROCEEDINGS: &[&str] =
    &["application", "communication", "communications", "hearing", "motion", "order", "relief"];
/// A party has a comma before these.
const ENDINGS: &[&str] = &[
    "co", "corp", "et", "etc", "inc", "jr", "l.l.c", "l.p", "llc", "llp", "lp", "ltd", "n.a", "p.c", "s.a",
    "sr",
];
/// Capitalised words that end in one of these are no case's short name.
const SUBJECTS: &[&str] = &[
    "act",
    "amendment",
    "amendments",
    "clause",
    "congress",
    "constitution",
    "court",
    "government",
    "i",
    "ibid",
    "id",
    "j",
    "jj",
    "state",
    "states",
];
const OPENING_SIGNS: [char; 6] = ['(', '"', '“', '[', '`', '‘'];
const MATTERS: [&str; 5] = ["In re ", "In Re ", "Ex parte ", "Ex Parte ", "Matter of "];
/// These stand before the `v.` of the draft's own caption.
const ROLES: &[&str] = &["appellant", "appellee", "plaintiff", "petitioner", "respondent"];

#[derive(Clone)]
pub struct Name {
    pub bytes: Range<usize>,
    pub given: GivenName,
    /// It has `v.`, `In re` or the like.
    pub is_full: bool,
}

/// A run of characters between spaces.
#[derive(Clone, Copy)]
struct Token<'a> {
    start: usize,
    text: &'a str,
}

impl Token<'_> {
    fn end(&self) -> usize {
        self.start + self.text.len()
    }

    fn is(&self, list: &[&str]) -> bool {
        let bare = self.text.trim_matches(|it: char| !it.is_alphanumeric() && it != '&');
        list.iter().any(|word| word.eq_ignore_ascii_case(bare))
    }

    fn is_small(&self) -> bool {
        self.is(SMALL_WORDS) && !self.text.contains(char::is_uppercase)
    }

    fn is_versus(&self) -> bool {
        self.is(VERSUS) && self.text.starts_with('v')
    }

    fn may_be_in_name(&self) -> bool {
        (self.is_small() || self.text.contains(|it: char| it.is_uppercase() || it.is_ascii_digit()))
            && !self.text.contains([';', ':', '"', '“', '”', '?', '[', ']', '§'])
            && (!self.is(LEADS) || self.text.chars().filter(|it| it.is_uppercase()).count() > 1)
    }
}

fn tokens(text: &str, bytes: Range<usize>) -> Vec<Token<'_>> {
    let words = text[bytes].split([' ', '\n', '—', '\u{97}']).filter(|word| !word.is_empty());
    words.map(|word| Token { start: word.as_ptr().addr() - text.as_ptr().addr(), text: word }).collect()
}

/// The tokens from `floor` to `end`, or the last of them.
fn tokens_before(text: &str, floor: usize, end: usize) -> Vec<Token<'_>> {
    tokens(text, text.ceil_char_boundary(end.saturating_sub(2 * PARTY_BYTES)).clamp(floor.min(end), end)..end)
}

/// Where the party that ends with the last of the tokens begins.
fn party_start(prose: &Prose, tokens: &[Token<'_>]) -> Option<usize> {
    let mut first = tokens.len().checked_sub(1)?;
    // The nearest places where it begins if the words before are prose.
    let (mut after_comma, mut after_stop) = (None, None);
    while let [.., before, own] = &tokens[..=first] {
        let is_aside = |token: &Token<'_>| token.text.starts_with('(') && token.text.ends_with(')');
        let unopened = Token { text: before.text.trim_start_matches(OPENING_SIGNS), ..*before };
        let is_broken = prose.may_continue_word(before.start)
            && before.text.chars().all(char::is_alphabetic)
            && first > 1
            && tokens[first - 2].may_be_in_name();
        let has_comma = before.text.ends_with(',') && !own.is(ENDINGS);
        let has_stop = prose.begins_sentence(own.start)
            && !own.is(ENDINGS)
            && before.text.strip_suffix('.').is_some_and(|word| !GivenName::is_abbreviation(word));
        let goes_on = (unopened.may_be_in_name() || (is_broken && !before.is(LEADS) && !before.is_versus()))
            && !(has_comma && (before.text.ends_with("ly,") || before.is(ORDINALS) || before.is(LAWS)))
            && !(has_stop
                && (before.text.len() > ABBREVIATION_BYTES || !before.text.starts_with(char::is_uppercase)))
            && (!own.text.starts_with(OPENING_SIGNS) || is_aside(own))
            && (!before.text.contains(')') || (is_aside(before) && own.is(ENDINGS)))
            && !prose.text[..own.start].ends_with(['\n', '—', '\u{97}']);
        if !goes_on {
            break;
        }
        if has_comma && !tokens[first..].iter().any(|it| it.text == "&") {
            after_comma.get_or_insert(first);
        }
        if has_stop {
            after_stop.get_or_insert(first);
        }
        first -= 1;
    }
    // `Board of Comm'rs, Wabaunsee Cty.` and `Planned Parenthood of Se. Pa.` are one party each if they begin a citation.
    // `In Arizona, Smith` and `the Court. Smith` are none.
    let lead = tokens[..first].last().filter(|before| {
        let is_signal =
            before.is(&["see", "also", "cf", "e.g", "g", "accord", "citing", "quoting", "compare"]);
        !is_signal && before.text.ends_with(|it: char| it.is_alphanumeric() || it == ',')
    });
    let is_in_prose = lead.is_some() || tokens[first].is_small();
    let is_led = lead.is_some_and(|it| it.is(LEADS)) && !tokens[first].is_small();
    let after_comma = after_comma.filter(|after| is_in_prose && after - first <= 3);
    let after_stop =
        after_stop.filter(|after| (is_in_prose && !is_led) || after - first <= 2 * usize::from(is_in_prose));
    let first = after_comma.max(after_stop).unwrap_or(first);
    let first = tokens[first..].iter().find(|token| !token.is_small()).or(tokens.last())?;
    let opening = first.text.len() - first.text.trim_start_matches(OPENING_SIGNS).len();
    Some(first.start + opening).filter(|_| opening < first.text.len())
}

/// With the halves of `Indus try` joined, if a line ended between them.
fn mended(prose: &Prose, bytes: Range<usize>) -> String {
    let words = tokens(&prose.text, bytes).into_iter();
    words
        .flat_map(|it| [if prose.may_continue_word(it.start) && !it.is_small() { "" } else { " " }, it.text])
        .collect()
}

fn versus(prose: &Prose, before: &[Token<'_>], second: Range<usize>) -> Option<Name> {
    let first = party_start(prose, before)?..before.last()?.end();
    let given = GivenName::of_parties(&mended(prose, first.clone()), Some(&mended(prose, second.clone())))?;
    Some(Name { bytes: first.start..second.end, given, is_full: true })
}

/// What may stand between a name and its citation: `supra`, a year, a docket number, or a short name in marks.
static BETWEEN: LazyLock<Regex> = LazyLock::new(|| {
    pattern(concat!(
        r"(?:, (?:(?:Case|Civ\.|Civil|Civ\. A\.|Civil Action|C\.A\.) )?Nos?\.(?:,? [A-Z]{0,4}\.?[\w:()–-]*[0-9][\w:()–-]*| [A-Z]\w{0,4}\.?)+)?",
        r#"(?: \((?:hereinafter,? )?["“][^()]*\)| \(hereinafter [^()]*\)| \((?<short>\w+) [IVX]+\))?"#,
        r"(?:,? [(\[](?:[^()]*[ .])?(?<year>[0-9]{4})[)\]])?[, ]*(?:supra)?[, \n]*[(\[]?$",
    ))
});

/// The end of the name that leads to what follows this text, and the bytes of a year between the two.
pub fn name_end(text: &str) -> (usize, Option<Range<usize>>) {
    let found = BETWEEN.captures_at(text, text.ceil_char_boundary(text.len().saturating_sub(120)));
    // The name in `(Venn II)` must be a party's.
    let is_own = |short: regex::Match<'_>| {
        text[text.ceil_char_boundary(short.start().saturating_sub(PARTY_BYTES))..short.start()]
            .contains(short.as_str())
    };
    let found = found.filter(|it| it.name("short").is_none_or(is_own));
    found.map_or((text.len(), None), |it| (it.get_match().start(), it.name("year").map(|year| year.range())))
}

/// The name that leads to the citation at `citation`, and begins at `floor` or later.
pub fn before(prose: &Prose, floor: usize, citation: usize) -> Option<Name> {
    let text = &prose.text;
    let end = name_end(&text[..citation]).0.max(floor.min(citation));
    let tokens = tokens_before(text, floor, end);
    let last = tokens.last()?;
    let is_capital_versus = |token: &Token<'_>| ["V.", "VS.", "Vs."].contains(&token.text);
    let may_be_in_name = |token: &Token<'_>| {
        token.may_be_in_name()
            || (token.is(INNER_WORDS) && token.text.starts_with(char::is_lowercase))
            || (prose.may_continue_word(token.start) && !token.text.contains(['"', '”']))
    };
    if let Some(at) = tokens.iter().rposition(Token::is_versus).or(tokens.iter().rposition(is_capital_versus))
        && let party @ [first, ..] = &tokens[at + 1..]
        && (party.len() == 1 || party.iter().all(may_be_in_name))
    {
        return versus(prose, &tokens[..at], first.start..end);
    }
    let matter = MATTERS.iter().filter_map(|lead| {
        let at = tokens[0].start + text[tokens[0].start..end].rfind(lead)?;
        let party = at + lead.len();
        tokens.iter().all(|token| token.start < party || may_be_in_name(token)).then_some((at, party))
    });
    if let Some((start, party)) = matter.max() {
        return Some(Name {
            bytes: start..end,
            given: GivenName::of_matter(&text[party..end])?,
            is_full: true,
        });
    }
    // A sentence's last word is no name of the citation after it.
    let is_parted = !text[end..citation].contains(',') && prose.begins_sentence(citation);
    let is_numeral = last.text == "I" && tokens.len() > 1;
    if is_parted || !last.may_be_in_name() || last.is_small() || (last.is(SUBJECTS) && !is_numeral) {
        return None;
    }
    let start = party_start(prose, &tokens)?;
    let name = &text[start..end];
    let is_a_thing = ["the ", "this ", "that the ", "a ", "an "].iter().any(|it| text[..start].ends_with(it))
        && !last.is(&["case", "cases"]);
    if is_a_thing
        || ["Justice ", "Part "].iter().any(|it| name.starts_with(it))
        || !name.contains(char::is_uppercase)
        || name.contains(')')
    {
        return None;
    }
    Some(Name { bytes: start..end, given: GivenName::of_parties(name, None)?, is_full: false })
}

static SIGN: LazyLock<Regex> =
    LazyLock::new(|| pattern(r" (vs?\.?) |(?-u:\b)(?:[Ii]n [Rr]e|Ex [Pp]arte|Matter of) (?:the )?"));

/// The names with a `v.`, an `In re` or the like in these bytes, which have no citation.
pub fn within(prose: &Prose, bytes: Range<usize>) -> impl Iterator<Item = Name> {
    let text = &prose.text;
    SIGN.captures_iter(&text[bytes.clone()]).filter_map(move |found| {
        let (sign, start) = (bytes.start + found.get_match().start(), bytes.start + found.get_match().end());
        let limit = text
            .floor_char_boundary(start + PARTY_BYTES)
            .min(bytes.end)
            .min(prose.paragraph_around(start).end);
        let after = tokens(text, start..limit.max(start));
        let goes_on = |pair: &&[Token<'_>]| {
            pair[1].may_be_in_name()
                && !pair[1].text.starts_with('(')
                && !pair[0].text.ends_with([')', ';', ':'])
                && (pair[1].is(ENDINGS)
                    || !(pair[0].text.ends_with(',') || prose.begins_sentence(pair[1].start)))
        };
        let party = after.get(..=after.windows(2).take_while(goes_on).count())?;
        let last = party.iter().rfind(|token| !token.is_small())?;
        let end = last.start + last.text.trim_end_matches([',', ';', ':', ')']).len();
        let has_capital = !text[start..].starts_with(char::is_lowercase);
        let Some(written) = found.get(1) else {
            let given = GivenName::of_matter(&text[start..end])
                .filter(|_| has_capital && !party[0].is(PROCEEDINGS))?;
            return Some(Name { bytes: sign..end, given, is_full: true });
        };
        let before = tokens_before(text, bytes.start, sign);
        let lead = before.last()?.text.to_lowercase();
        let is_name = written.as_str() == "v." || (has_capital && before.last()?.may_be_in_name());
        versus(prose, &before, start..end).filter(|_| is_name && !ROLES.iter().any(|it| lead.contains(it)))
    })
}
