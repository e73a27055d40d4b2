//! Finds a provision that is named without its code, such as `Title VII`, `section 1983` or `art. I, § 8`.
//!
//! Among plain words these stay words, as they are ordinary speech. An operator beside one takes the whole.

use super::{
    Compound, Kind, Piece, Role,
    locator::{CLAUSES, LARGE_DIVISIONS, SECTION_WORDS, is_roman, is_year},
    pieces::Doubt,
};

/// Whether the pieces begin with a division and its number.
fn is_division(pieces: &[Piece<'_>]) -> bool {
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

pub(super) fn find(pieces: &[Piece<'_>]) -> Vec<Compound> {
    let mut found = Vec::new();
    let mut end = 0;
    while let Some(start) = (end..pieces.len()).find(|&start| is_division(&pieces[start..])) {
        end = start + 2;
        let mut has_section = pieces[start].is(SECTION_WORDS);
        while let Some(next) = pieces.get(end).filter(|next| next.follows_only(".,")) {
            let is_signed = next.role == Role::Citation(Kind::Law) && next.text.starts_with('§');
            let is_section = is_signed || next.is(SECTION_WORDS);
            let goes_on = if is_section { !has_section } else { next.is(CLAUSES) };
            if !goes_on || !(is_signed || is_division(&pieces[end..])) {
                break;
            }
            has_section = true;
            end += if is_signed { 1 } else { 2 };
        }
        found.push(Compound::of(&pieces[start..end], Role::Citation(Kind::Law), Doubt::None));
    }
    found
}
