//! Finds a provision that is named without its code, such as `Title VII`, `First Amendment`, `section 1983` or `Form 1040`.
//!
//! Among plain words these stay words, as they are ordinary speech. An operator beside one takes the whole.

use super::{
    Compound, Kind, Piece, Role,
    locator::{CLAUSES, LARGE_DIVISIONS, SECTION_WORDS, is_roman, is_year},
    pieces::Doubt,
};

const ORDINALS: &str = "first second third fourth fifth sixth seventh eighth ninth tenth eleventh twelfth thirteenth \
                        fourteenth fifteenth sixteenth seventeenth eighteenth nineteenth twentieth twenty";
/// With a capital, these name a paper by its number or letter: `Notice 2014-21`, `Regulation Z`.
const PAPERS: &[&str] = &[
    "announcement",
    "bulletin",
    "circular",
    "exhibit",
    "form",
    "notice",
    "ordinance",
    "proposition",
    "regulation",
    "resolution",
    "schedule",
];

/// Whether the pieces begin with `First Amendment`, `14th Amendment` or a numbered paper.
fn is_named_in_two_words(pieces: &[Piece<'_>]) -> bool {
    let [first, second, ..] = pieces else { return false };
    let is_ordinal = || {
        let ending = first.word.trim_start_matches(|next: char| next.is_ascii_digit());
        let is_numeral = first.starts_with_digit() && matches!(ending, "st" | "nd" | "rd" | "th");
        first.is_loose() && (is_numeral || ORDINALS.split(' ').any(|ordinal| ordinal == first.word))
    };
    let is_number = || {
        let is_word = second.is_loose() || second.role == Role::Citation(Kind::Docket);
        let is_letter = second.has_capital() && second.text.len() == 1;
        is_letter || (is_word && second.starts_with_digit() && !is_year(second.text))
    };
    second.follows_only("")
        && ((second.is(&["amendment"]) && is_ordinal())
            || (first.is(PAPERS) && first.has_capital() && is_number()))
}

/// Whether the pieces begin with a division and its number.
pub(super) fn is_division(pieces: &[Piece<'_>]) -> bool {
    let [division, number, ..] = pieces else { return false };
    let is_number = number.is_loose() && number.follows_only(".") && !number.text.ends_with(['!', '*']);
    // `First Amendment 1791` has a year, but `section 1983` does not.
    is_number
        && if number.starts_with_digit() {
            division.is(SECTION_WORDS)
                || (!is_year(number.word) && (division.is(LARGE_DIVISIONS) || division.is(CLAUSES)))
        } else {
            is_roman(number.word) && division.is(LARGE_DIVISIONS)
        }
}

/// Whether the section is numbered by its title, as Medicaid's `Title XIX § 1902` is.
fn is_of_title(section: &str, title: &str) -> bool {
    let titles = (16..).zip(["xvi", "xvii", "xviii", "xix", "xx", "xxi"]);
    let is_own = |number: u32| titles.into_iter().any(|it| it == (number / 100, title));
    section.parse().is_ok_and(is_own) && !is_of_civil_rights(section)
}

/// These sections of the Code are often named by their number alone.
fn is_of_civil_rights(section: &str) -> bool {
    matches!(section.parse(), Ok(1981..=1988))
}

pub(super) fn find(pieces: &[Piece<'_>]) -> Vec<Compound> {
    let mut found = Vec::new();
    let mut end = 0;
    let begins_one =
        |&start: &usize| is_division(&pieces[start..]) || is_named_in_two_words(&pieces[start..]);
    while let Some(start) = (end..pieces.len()).find(begins_one) {
        end = start + 2;
        // `Fourth Amendment § 1983` is two provisions.
        let mut takes_section = is_division(&pieces[start..]) && !pieces[start].is(SECTION_WORDS);
        while let Some(next) = pieces.get(end).filter(|next| next.follows_only(".,")) {
            let is_signed = next.role == Role::Citation(Kind::Law) && next.text.starts_with('§');
            let is_section = is_signed || next.is(SECTION_WORDS);
            // So is `Title VII § 1983`: an act's own sections have shorter numbers than the Code's.
            let number = pieces.get(end + usize::from(!is_signed)).map_or("", |it| it.word);
            let is_of_the_code = pieces[start].is(&["title"])
                && is_roman(pieces[start + 1].word)
                && number.get(..4).is_some_and(|it| is_year(it) && !is_of_title(it, pieces[start + 1].word));
            let goes_on = if is_section { takes_section && !is_of_the_code } else { next.is(CLAUSES) };
            if !goes_on || !(is_signed || is_division(&pieces[end..])) {
                break;
            }
            takes_section = false;
            end += if is_signed { 1 } else { 2 };
        }
        found.push(Compound::of(&pieces[start..end], Role::Citation(Kind::Law), Doubt::None));
    }
    found
}
