//! Tells the `&` of a party's name from the operator, and says where nothing can.

use super::{
    Kind, Piece, Role,
    case_name::{BODIES, SUFFIXES, VERSUS},
    names,
    subjects::is_subject,
};

/// Unlike `bank` or `union`, nobody searches for these alone.
const PARTNERS: &[&str] =
    &["associates", "bros", "brothers", "company", "manufacturing", "mfg", "others", "son", "sons"];
const OTHER_BODIES: &[&str] =
    &["agency", "authority", "comrs", "council", "dept", "dist", "district", "fund", "society", "works"];
/// Such a company is named for the places that it joins.
const RAILROADS: &[&str] = &["r", "railroad", "railway", "rr", "ry"];

/// Whether the `&` at `at` can only be a company's: `Heinszen & Co.`, `Johnson & Johnson`, `T. & S. F.`
fn is_plainly_in_company(pieces: &[Piece<'_>], at: usize) -> bool {
    let (Some(before), [after, ..]) = (pieces[..at].last(), &pieces[at + 1..]) else { return false };
    after.is(SUFFIXES)
        || after.is(PARTNERS)
        || before.word == after.word
        || [before.word, after.word] == ["bank", "trust"]
        || (before.is_dotted() && after.is_dotted())
}

/// Whether the `&` at `at` ends the last party as it does a firm's name: `Hishon v. King & Spalding`. One capitalised
/// word follows it, which is no legal subject, and no state or company is named in full before it.
fn ends_a_firm(pieces: &[Piece<'_>], at: usize) -> bool {
    let Some(versus) = pieces[..at].iter().rposition(|piece| piece.is(VERSUS)) else { return false };
    let (party, [partner, rest @ ..]) = (&pieces[versus + 1..at], &pieces[at + 1..]) else { return false };
    let is_whole = names::is_state(&Vec::from_iter(party.iter().map(|piece| piece.word)).join(" "))
        || party.last().is_none_or(|last| last.is(SUFFIXES) || last.is(BODIES) || last.is(&["states", "us"]));
    !is_whole
        && party.iter().chain([partner]).all(Piece::has_capital)
        && !is_subject(partner)
        && rest.first().is_none_or(|next| !next.has_capital())
}

/// The offset of the first `&` that may as well be part of a case's name as an operator beside it.
pub(crate) fn first_in_doubt(pieces: &[Piece<'_>]) -> Option<usize> {
    let has_capitals = pieces.iter().any(Piece::has_capital);
    let is_of_name = |piece: &Piece<'_>| piece.is_loose() && (piece.has_capital() || !has_capitals);
    let is_in_party = |piece: &&Piece<'_>| is_of_name(piece) || piece.is(VERSUS) || piece.is(&["of", "the"]);
    let is_in_doubt = |&at: &usize| {
        let ([.., before], [after, ..]) = (&pieces[..at], &pieces[at + 1..]) else { return false };
        let mut earlier = pieces[..at].iter().rev().take_while(is_in_party);
        let mut later = pieces[at + 1..].iter().take_while(is_in_party);
        let end = at + 1 + later.clone().count();
        // A railroad is named for two places, and a name with its citation was likely pasted whole.
        let is_pasted = later.clone().any(|piece| piece.is(RAILROADS))
            || pieces.get(end).is_some_and(|next| matches!(next.role, Role::Citation(Kind::Report)));
        // With a `v.` on both sides, it joins two cases.
        earlier.any(|piece| piece.is(VERSUS)) != later.any(|piece| piece.is(VERSUS))
            && is_of_name(before)
            && is_of_name(after)
            && !is_pasted
            && !is_plainly_in_company(pieces, at)
            && !is_beside_subject(pieces, at)
    };
    (0..pieces.len())
        .filter(|&at| pieces[at].role == Role::Ampersand)
        .find(is_in_doubt)
        .map(|at| pieces[at].place.start)
}

/// Those of the query's stretches between semicolons that have an `&`.
fn stretches<'a, 'q>(pieces: &'a [Piece<'q>]) -> impl Iterator<Item = &'a [Piece<'q>]> {
    let all = pieces.chunk_by(|_, next| !next.gap.contains(';'));
    all.filter(|stretch| stretch.iter().any(|piece| piece.role == Role::Ampersand))
}

/// Whether no `&` can stand between two cases.
pub(crate) fn are_beside_one_case(pieces: &[Piece<'_>]) -> bool {
    names_one_case(pieces) || stretches(pieces).all(names_one_case)
}

/// Whether each `&` stands in the name of a company that is a party, as in `coal & coke co. v. ohio`.
pub(crate) fn are_in_companies(pieces: &[Piece<'_>]) -> bool {
    stretches(pieces).all(is_one_case_of_companies)
}

fn is_one_case_of_companies(pieces: &[Piece<'_>]) -> bool {
    let has_capitals = pieces.iter().any(Piece::has_capital);
    let is_in_company = |at: usize| {
        let (Some(before), [after, ..]) = (pieces[..at].last(), &pieces[at + 1..]) else { return false };
        let is_of_name = |piece: &Piece<'_>| piece.is_loose() && (piece.has_capital() || !has_capitals);
        let is_in_party =
            |piece: &&Piece<'_>| (piece.is_loose() || piece.role == Role::Ampersand) && !piece.is(VERSUS);
        let mut later = pieces[at + 2..].iter().take_while(is_in_party);
        let next = pieces.get(at + 2 + later.clone().count());
        let is_cited = next.is_some_and(|it| it.role == Role::Citation(Kind::Report) && it.gap.contains(','));
        // No `v.` ends the last party's name. Only its citation, a company's ending or a body's capital tells it from a subject.
        let is_body =
            |piece: &Piece<'_>| [SUFFIXES, BODIES, OTHER_BODIES].iter().any(|words| piece.is(words));
        let is_bounded = pieces[at..].iter().any(|piece| piece.is(VERSUS))
            || is_cited
            || later.clone().last().is_none_or(|last| last.is(SUFFIXES))
            || later.clone().take_while(|it| it.has_capital() && !is_subject(it)).any(is_body);
        let is_company = is_plainly_in_company(pieces, at) || is_cited || later.any(is_body);
        ends_a_firm(pieces, at)
            || (is_of_name(before) && (after.is(SUFFIXES) || (is_of_name(after) && is_company && is_bounded)))
    };
    names_one_case(pieces)
        && (0..pieces.len()).filter(|&at| pieces[at].role == Role::Ampersand).all(is_in_company)
}

/// The offsets of those that stand between a legal subject and the query's one case.
pub(crate) fn beside_subjects(pieces: &[Piece<'_>]) -> Vec<usize> {
    let places = 0..if names_one_case(pieces) { pieces.len() } else { 0 };
    places.filter(|&at| is_beside_subject(pieces, at)).map(|at| pieces[at].place.start).collect()
}

/// Whether the piece is an `&` with a legal subject on the side away from the case, as in `Libel & Gannett Co. v. Doe` or
/// `Doe v. Acme & Zoning Board`.
fn is_beside_subject(pieces: &[Piece<'_>], at: usize) -> bool {
    if pieces[at].role != Role::Ampersand {
        return false;
    }
    let mut after =
        pieces[at + 1..].iter().take_while(|piece| piece.is_loose() || piece.role == Role::Ampersand);
    if after.clone().any(|piece| piece.is(VERSUS)) {
        // More words are rather a name, as in `Martha Graham School & Dance Foundation`.
        pieces[..at].last().is_some_and(is_subject)
            && pieces[..at].iter().rev().take_while(|it| it.has_capital()).count() <= 2
    } else {
        after.next().is_some_and(is_subject) && !after.any(|piece| piece.is(SUFFIXES))
    }
}

fn names_one_case(pieces: &[Piece<'_>]) -> bool {
    let marks_name = |pair: &&[Piece<'_>]| {
        pair[1].is(VERSUS) || matches!([pair[0].word, pair[1].word], ["in", "re"] | ["ex", "parte"])
    };
    pieces.windows(2).filter(marks_name).count() == 1
}
