//! Tells the `&` of a party's name from the operator, in a query that has no other operator.

use super::{
    Piece, Role,
    case_name::{BODIES, SUFFIXES, VERSUS},
};

/// Unlike `bank` or `union`, nobody searches for these alone.
const PARTNERS: &[&str] =
    &["associates", "bros", "brothers", "company", "manufacturing", "mfg", "others", "son", "sons"];
const OTHER_BODIES: &[&str] =
    &["agency", "authority", "comrs", "council", "dept", "dist", "district", "fund", "society", "works"];

/// Whether the query names just one case, and each `&` stands in the name of a company, as in `coal & coke co. v. ohio`.
pub(crate) fn are_in_companies(pieces: &[Piece<'_>]) -> bool {
    let has_capitals = pieces.iter().any(Piece::has_capital);
    let is_in_company = |at: usize| {
        let (Some(before), [after, ..]) = (pieces[..at].last(), &pieces[at + 1..]) else { return false };
        let is_of_name = |piece: &Piece<'_>| piece.is_loose() && (piece.has_capital() || !has_capitals);
        let is_in_party =
            |piece: &&Piece<'_>| (piece.is_loose() || piece.role == Role::Ampersand) && !piece.is(VERSUS);
        let mut later = pieces[at + 2..].iter().take_while(is_in_party);
        // No `v.` ends the last party's name, so only a company's ending tells it from a subject that follows.
        let is_bounded = pieces[at..].iter().any(|piece| piece.is(VERSUS))
            || later.clone().last().is_none_or(|last| last.is(SUFFIXES));
        let is_company = after.is(PARTNERS)
            || before.word == after.word
            || [before.word, after.word] == ["bank", "trust"]
            || (before.is_dotted() && after.is_dotted())
            || later.any(|piece| [SUFFIXES, BODIES, OTHER_BODIES].iter().any(|words| piece.is(words)));
        is_of_name(before) && (after.is(SUFFIXES) || (is_of_name(after) && is_company && is_bounded))
    };
    names_one_case(pieces)
        && (0..pieces.len()).filter(|&at| pieces[at].role == Role::Ampersand).all(is_in_company)
}

pub(crate) fn names_one_case(pieces: &[Piece<'_>]) -> bool {
    let marks_name = |pair: &&[Piece<'_>]| {
        pair[1].is(VERSUS) || matches!([pair[0].word, pair[1].word], ["in", "re"] | ["ex", "parte"])
    };
    pieces.windows(2).filter(marks_name).count() == 1
}
