//! The grammar of citations and case names in a query.
//!
//! ```text
//! item      = {lead} ( [case name] citation {detail | "," citation} | case name {detail} )    items.rs
//! case name = party "v." party | ("In re" | "Ex parte" | "Matter of") party                   case_name.rs
//! citation  = [volume] name locator | section                                                 authority/
//!           | docket number                                                                   docket.rs
//! name      = a reporter, a code or a set of rules                                            names.rs
//! locator   = ["at"] number | {division number} ["§" number]                                  locator.rs
//! ```
//!
//! A query is read in two steps. First [`find`] recognises the citations among its words, which cuts it into
//! [`Piece`]s. Then the pieces that belong together become items, and [`unread`] finds any that look like a citation
//! but are none. For example, `See Roe v. Wade, 410 U.S. 113, 153 (1973)` is one item: a lead, a case name, a citation
//! and two details.
//!
//! Only queries are read by this grammar. Its tables may therefore grow without a change to any stored filing.

pub(crate) mod ampersands;
mod authority;
mod caption;
mod case_name;
mod docket;

mod items;
mod locator;
mod names;
mod pieces;
mod provision;
pub(crate) mod spellings;
mod subjects;
mod title;
mod unread;

use std::ops::Range;

pub(crate) use authority::is_party_and_section;
pub(crate) use caption::part_parties;
pub(crate) use case_name::VERSUS;
pub(crate) use docket::part_initials;
pub(crate) use items::{Item, goes_with, items};
pub(crate) use locator::{LONG_PAGED, NOTES, SECTION_WORDS, has_thousands, is_label, is_year};
pub(crate) use pieces::{Compound, Piece, Role};
pub(crate) use unread::unread;

use crate::{Mark, written::Written};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Kind {
    /// A page of a reporter or a journal: `410 U.S. 113`.
    Report,
    /// A part of a code, a constitution or a set of rules: `42 U.S.C. § 1983`.
    Law,
    Docket,
    /// A case name that has no citation after it.
    CaseName,
}

pub(crate) struct Citation {
    pub kind: Kind,
    /// Its number of words.
    pub length: usize,
    /// The words that texts spell in several ways: a reporter's or a code's name, or a docket's year, type and number.
    pub name: Range<usize>,
}

/// The citation or docket number that `words` begin with.
pub(crate) fn find(words: &[Written<'_>]) -> Option<Citation> {
    // The volume of `1982-1 Trade Cas. ¶ 64,689` has a docket number's shape, so the longer reading wins.
    match (docket::find(words), authority::find(words)) {
        (Some(docket), Some(authority)) if authority.length > docket.length => Some(authority),
        (docket, authority) => docket.or(authority).or_else(|| authority::section(words)),
    }
}

/// The places in the query of the citations among these words.
pub(crate) fn places(mut words: &[Written<'_>]) -> Vec<Range<usize>> {
    let mut places = Vec::new();
    while let Some(first) = words.first() {
        let length = find(words).map(|found| found.length);
        places.extend(length.map(|length| first.place.start..words[length - 1].place.end));
        words = &words[length.unwrap_or(1)..];
    }
    places
}

/// If `words` begin with a later section of a list, its length and its whole citation. `first` is the list's first.
pub(crate) fn later_section<'q>(
    first: &[Written<'q>],
    words: &[Written<'q>],
) -> Option<(usize, Vec<Written<'q>>)> {
    let length = locator::number_end(words, 0).filter(|_| words[0].marks.has(Mark::LaterSection))?;
    let place = first.iter().position(|word| word.marks.has(Mark::FirstSection))?;
    let mut whole = [&first[..place], &words[..length]].concat();
    (whole[place].gap, whole[place].marks) = (first[place].gap, first[place].marks);
    Some((length, whole))
}

/// The case names and provisions among the pieces, in the order of the query.
pub(crate) fn compounds(pieces: &[Piece<'_>]) -> Vec<Compound> {
    let mut all = case_name::find(pieces);
    let is_apart = |provision: &Compound| {
        all.iter()
            .all(|name| name.place.end <= provision.place.start || provision.place.end <= name.place.start)
    };
    all.extend(Vec::from_iter(provision::find(pieces).into_iter().filter(is_apart)));
    all.sort_by_key(|compound| compound.place.start);
    all
}
