//! What stands before a section's number in place of `§`, and the edition that may stand between the two.
//!
//! The lists here decide stored marks, so a change to them takes a new level. Queries have their own tables of codes.

use std::ops::Range;

use super::{
    is_abbreviation,
    lines::leading_digits,
    lists::{CODES, is_any_of, leading, word_end},
};

/// The initials by which codes and collections of rules are cited, in sorted order.
const INITIALS: &[&str] = &[
    "aac", "aca", "arm", "ars", "asca", "ccp", "ccr", "cgs", "cgsa", "cmr", "comar", "cpl", "cplr", "crs",
    "csr", "dcmr", "eptl", "gbl", "gca", "har", "hrs", "iac", "idapa", "ilcs", "irc", "kar", "krs", "ksa",
    "lpra", "lsa", "mca", "mcl", "mcla", "mcr", "mgl", "mrs", "mrsa", "msa", "nac", "ncac", "ncgs", "ndcc",
    "njac", "njsa", "nmac", "nmsa", "nrs", "nycrr", "oac", "oar", "ocga", "orc", "ors", "rcw", "rcwa",
    "rigl", "rsa", "rsmo", "sdcl", "tac", "tca", "uca", "ucc", "ussg", "vac", "vic", "vsa", "wac",
];
/// Two letters stand for too much else, so these count only before a number in parts, as in `R.C. 2903.02`.
const SHORT_INITIALS: &[&str] = &["as", "fs", "gl", "gs", "ic", "os", "ps", "rc", "rs", "ws"];
/// The words before `Code` that make it a body of law, in sorted order: a place's last word, or a subject's.
const BEFORE_CODE: &[&str] = &[
    "administrative",
    "agricultural",
    "agriculture",
    "alabama",
    "alaska",
    "annotated",
    "arizona",
    "arkansas",
    "banking",
    "bankruptcy",
    "beverage",
    "building",
    "business",
    "california",
    "carolina",
    "century",
    "children",
    "city",
    "civil",
    "colorado",
    "columbia",
    "commerce",
    "commercial",
    "connecticut",
    "corporation",
    "corporations",
    "county",
    "crimes",
    "criminal",
    "dakota",
    "delaware",
    "education",
    "election",
    "elections",
    "estates",
    "evidence",
    "family",
    "finance",
    "financial",
    "fire",
    "florida",
    "game",
    "general",
    "georgia",
    "gov",
    "government",
    "guam",
    "hampshire",
    "hawaii",
    "health",
    "highways",
    "housing",
    "idaho",
    "illinois",
    "indiana",
    "institutions",
    "insurance",
    "iowa",
    "island",
    "islands",
    "jersey",
    "judicial",
    "juvenile",
    "kansas",
    "kentucky",
    "labor",
    "louisiana",
    "maine",
    "maryland",
    "massachusetts",
    "mexico",
    "michigan",
    "minnesota",
    "mississippi",
    "missouri",
    "montana",
    "municipal",
    "navigation",
    "nebraska",
    "nevada",
    "occupations",
    "ohio",
    "oklahoma",
    "oregon",
    "organizations",
    "penal",
    "pennsylvania",
    "political",
    "probate",
    "procedure",
    "professions",
    "property",
    "remedies",
    "resources",
    "revenue",
    "revised",
    "rico",
    "safety",
    "school",
    "states",
    "tax",
    "taxation",
    "tennessee",
    "texas",
    "town",
    "traffic",
    "transportation",
    "tribal",
    "trust",
    "us",
    "utah",
    "utilities",
    "vehicle",
    "vermont",
    "veterans",
    "village",
    "virginia",
    "washington",
    "water",
    "wildlife",
    "wisconsin",
    "wyoming",
    "york",
    "zoning",
];
/// The words before `Code` whose numbers come in parts too, and are no sections: `Zip Code 10001-2345`.
const OTHER_CODES: &[&str] = &["area", "billing", "diagnosis", "post", "postal", "sort", "zip"];
/// The words before `Law` in the names of New York's most cited laws, as in `General Business Law 349`.
const NEW_YORK_LAWS: &[&str] = &[
    "business",
    "corporation",
    "education",
    "executive",
    "judiciary",
    "labor",
    "municipal",
    "obligations",
    "officers",
    "penal",
    "relations",
    "tax",
    "traffic",
];
/// No edition is longer than `1946 ed., Supp. III, 1950`, with some room for spaces.
const MAX_EDITION_BYTES: usize = 40;

/// Whether the sorted `names` have the word, whatever its case and dots.
fn is_listed(word: &str, names: &[&str]) -> bool {
    let letters = word.bytes().filter(u8::is_ascii_alphanumeric).map(|byte| byte.to_ascii_lowercase());
    names.binary_search_by(|name| name.bytes().cmp(letters.clone())).is_ok()
}

/// Whether the word is `section`, an abbreviation of it, or a federal code's initials.
#[inline]
pub(super) fn is_lead(word: &str) -> bool {
    let mut lower = [0; 16];
    if word.len() > lower.len() || !matches!(word.as_bytes(), [b's' | b'S' | b'u' | b'U' | b'c' | b'C', ..]) {
        return false;
    }
    let is_section = word.as_bytes()[0] | 0x20 == b's';
    let mut length = 0;
    for character in
        word.chars().filter(|&it| if is_section { it != '\u{ad}' } else { it.is_ascii_alphanumeric() })
    {
        lower[length] = u8::try_from(character).map_or(0, |byte| byte.to_ascii_lowercase());
        length += 1;
    }
    let lower = &lower[..length];
    if !is_section {
        return CODES.iter().any(|code| code.as_bytes() == lower);
    }
    let word = lower.strip_prefix(b"sub").unwrap_or(lower);
    let singular = word.strip_suffix(b"s").filter(|rest| !rest.is_empty()).unwrap_or(word);
    !singular.is_empty() && b"section".starts_with(singular)
}

/// The word before the one at `start`, with its dot if it has one.
fn word_before(text: &str, start: usize) -> &str {
    let nearby = &text[text.floor_char_boundary(start.saturating_sub(64))..start];
    nearby
        .split_whitespace()
        .rfind(|word| !word.starts_with('*'))
        .unwrap_or_default()
        .trim_start_matches(['(', '[', '"', '“'])
}

/// Whether the word ends the name of a code, so that a number at `next` is one of its sections.
#[inline]
pub(super) fn names_code(text: &str, word: &Range<usize>, next: usize) -> bool {
    // Most numbers follow prose, another number, or the name of the United States Reports.
    match &text.as_bytes()[word.clone()] {
        b"U.S" | b"U. S" => false,
        [b'A'..=b'Z', _, ..] | b"code" => {
            word.end <= next && word.len() <= 16 && is_codes_name(text, word, next)
        }
        _ => false,
    }
}

fn is_codes_name(text: &str, word: &Range<usize>, next: usize) -> bool {
    let name = &text[word.clone()];
    let gap = || text[word.end..next].trim_end_matches('*').trim();
    let after_number = || &text.as_bytes()[next + leading(&text[next..], u8::is_ascii_alphanumeric).len()..];
    let is_in_parts = || matches!(after_number(), [b'.' | b':' | b'-', b'0'..=b'9', ..]);
    let before = || word_before(text, word.start);
    let is_name = match name {
        // A sentence may end in `Code`, and the next begin with a volume.
        "Code" | "CODE" | "code" => {
            let before = before();
            let subject = before.split(['\'', '’']).next().unwrap_or_default();
            let stands_alone = name != "code"
                && (before.is_empty()
                    || before.ends_with([',', ';'])
                    || is_any_of(before, &["and", "by", "in", "of", "see", "the", "to", "under"]));
            gap().is_empty()
                && (stands_alone
                    || is_listed(subject, BEFORE_CODE)
                    || before
                        .strip_suffix('.')
                        .is_some_and(|short| is_abbreviation(short) || short.starts_with(char::is_uppercase))
                    || (is_in_parts() && !is_any_of(before, OTHER_CODES)))
        }
        // `78 Stat. 997` is a page.
        "Stat" | "Stats" | "Statutes" => {
            (before().starts_with(char::is_uppercase) && !before().ends_with([',', ';']))
                || (is_in_parts() && leading_digits(before()) == 0)
        }
        "Ann" | "Annotated" | "Regs" | "RSMo" => true,
        // `Criminal Law 443` is a treatise's page, and `Fed. Rule Civ. Proc. 54` a rule.
        "Law" | "Proc" => {
            matches!(after_number(), [b'.', b'0'..=b'9', ..]) || is_any_of(before(), NEW_YORK_LAWS)
        }
        "Laws" | "Reg" => is_in_parts() && before() != "Fed.",
        _ if name.bytes().any(|byte| byte.is_ascii_lowercase()) => false,
        _ => {
            // Most initials of a code end in that of Code, Statutes, Annotated, Laws or Rules.
            let may_be_code = || {
                name.bytes().filter(u8::is_ascii_uppercase).count() > 2
                    && name.ends_with(['C', 'S', 'A', 'L', 'R'])
            };
            is_listed(name, INITIALS) || (is_in_parts() && (is_listed(name, SHORT_INITIALS) || may_be_code()))
        }
    };
    is_name && matches!(gap(), "" | ".")
}

/// The end of the edition that begins with `word`, if it stands between a code's name and a section:
/// `18 U. S. C. (Supp. V) § 1001`, `8 U.S.C., 1940 ed., § 43`.
#[inline]
pub(super) fn edition_end(text: &str, previous: &Range<usize>, word: &Range<usize>) -> Option<usize> {
    let may_begin = matches!(
        &text.as_bytes()[word.clone()],
        b"Supp" | b"Sup" | b"Cum" | b"Rev" | b"West" | [b'1' | b'2', _, _, b'0'..=b'9']
    );
    (may_begin && text.as_bytes()[previous.start].is_ascii_uppercase() && !previous.is_empty())
        .then(|| read_edition(text, previous, word.start))?
}

fn read_edition(text: &str, name: &Range<usize>, start: usize) -> Option<usize> {
    let is_enclosed = text[..start].ends_with('(');
    let is_code = is_any_of(&text[name.clone()], CODES) || matches!(&text[name.clone()], "Code" | "App");
    let mut end = start;
    let mut is_edition = is_enclosed;
    while end - start < MAX_EDITION_BYTES && (is_code || is_enclosed) {
        let rest =
            text[end..].trim_start_matches(|sign: char| matches!(sign, '.' | ',') || sign.is_whitespace());
        let word = leading(rest, u8::is_ascii_alphanumeric);
        let is_named = is_any_of(word, &["supp", "sup", "ed", "edition", "cum", "rev", "west"]);
        let is_roman = !word.is_empty() && word.bytes().all(|byte| b"IVX".contains(&byte));
        if !(is_named || is_roman || (!word.is_empty() && leading_digits(word) == word.len())) {
            let after = if is_enclosed { rest.strip_prefix(')')? } else { rest };
            let section = after.trim_start_matches(|sign: char| sign == ',' || sign.is_whitespace());
            let is_section = section.starts_with('§')
                || word_end(section, 0, &["sec", "secs", "section", "sections", "tit", "title"]).is_some()
                || (is_code && leading_digits(section) > 0);
            return (is_edition && is_section && end > start).then_some(end);
        }
        is_edition |= is_named;
        end = text.len() - rest.len() + word.len();
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lists_are_sorted_for_binary_search() {
        assert!(INITIALS.is_sorted() && SHORT_INITIALS.is_sorted() && BEFORE_CODE.is_sorted());
    }
}
