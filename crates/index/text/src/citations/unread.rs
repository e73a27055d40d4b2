//! Finds loose words that have a citation's signs, though the grammar could not read them as one.
//!
//! Searched for one by one, such words match nearly every filing. So the query is refused where that would pass for an
//! answer: if it has an operator, or if it is nothing but such words. In a sentence they only add to the score.

use super::{
    Item, Kind, Piece, Role,
    authority::{MAX_SHORT_NAME_BYTES, NOT_REPORTERS},
    locator::is_year,
    names,
};

/// The most words that an unknown name between a volume and a page is taken to have.
const MAX_NAME_WORDS: usize = 6;

fn is_abbreviation(piece: &Piece<'_>) -> bool {
    piece.has_capital()
        && piece.is_dotted()
        && piece.word.len() <= MAX_SHORT_NAME_BYTES
        && !piece.is(NOT_REPORTERS)
}

/// Whether the piece is a `§` or a `¶` with its number.
fn is_signed(piece: &Piece<'_>) -> bool {
    (piece.text.starts_with('§') || piece.gap.contains('¶')) && piece.follows_only(".,¶")
}

/// Whether the piece is a law's citation whose name may begin earlier, as `Code § 5` may and `Cal. Code § 5` may not.
fn may_lack_its_head(piece: &Piece<'_>) -> bool {
    piece.role == Role::Citation(Kind::Law)
        && piece.follows_only(".")
        && !piece.starts_with_digit()
        && !names::is_state(piece.word)
        && names::name(piece.word).is_none()
}

/// Whether the piece is a number that may go on from the word before it.
fn is_number(piece: &Piece<'_>) -> bool {
    let is_alone =
        piece.is_loose() || piece.role == Role::Citation(Kind::Docket) || !piece.text.contains(' ');
    let is_numbered = piece.starts_with_digit() || (piece.word == "no" && !piece.is_loose());
    is_alone && is_numbered && piece.follows_only(".") && !is_year(piece.text)
}

/// Whether the pieces begin with a name and a number: `Sherman Act § 1`, `Op. Att'y Gen. 12`, `XYZ 12.345`, `Id. at 5`.
fn has_name_and_number(pieces: &[Piece<'_>]) -> bool {
    let [name, next, rest @ ..] = pieces else { return false };
    let is_led = next.is(&["at", "no"]) && next.follows_only(".,") && rest.first().is_some_and(is_number);
    let is_acronym = name.text.len() > 1 && name.text.bytes().all(|byte| byte.is_ascii_uppercase());
    name.has_capital()
        && (is_signed(next)
            || may_lack_its_head(next)
            || (next.is(&["on"]) && rest.first().is_some_and(may_lack_its_head))
            || (is_abbreviation(name) && (is_number(next) || is_led))
            || (name.is(&["id"]) && is_led)
            || (is_acronym && is_number(next) && next.text.contains(['.', ':', '-'])))
}

/// Whether the pieces begin with a volume, a name and a page, which may be left blank: `12 Foobar 345`, `576 U.S. ___`,
/// `[1932] AC 562`.
fn has_volume_and_page(pieces: &[Piece<'_>]) -> bool {
    let [volume, rest @ ..] = pieces else { return false };
    let is_bracketed_year = is_year(volume.text) && volume.after.starts_with(']');
    if !is_bracketed_year && !matches!(volume.text.parse(), Ok(1..1000)) {
        return false;
    }
    // `9 Ex. 341` may be an Exchequer report or an exhibit.
    let in_name = |piece: &&Piece<'_>| {
        piece.has_capital() && piece.follows_only(".]") && (!piece.is(NOT_REPORTERS) || piece.word == "ex")
    };
    let (name, after) = rest.split_at(rest.iter().take(MAX_NAME_WORDS).take_while(in_name).count());
    let page = after.iter().take(2).find(|piece| !piece.is(&["at"]));
    let is_blank = |last: &Piece<'_>| last.after.trim_start_matches(['.', ' ']).starts_with("__");
    name.last().is_some_and(|last| is_blank(last) || page.is_some_and(is_number))
}

/// Whether the query is only an abbreviated title and a section, as `Lewin on Trus. § 72` is.
fn is_title_alone(pieces: &[Piece<'_>], items: &[Item]) -> bool {
    let [item] = items else { return false };
    let title = &pieces[..item.pieces.start];
    item.pieces.end == pieces.len()
        && (is_signed(&pieces[item.pieces.start]) || may_lack_its_head(&pieces[item.pieces.start]))
        && title.last().is_some_and(is_abbreviation)
        && title.iter().all(|piece| piece.has_capital() || piece.is(&["of", "on"]))
}

/// The offset of the first words that look like a citation and are none, if the query must be refused for them.
pub(crate) fn unread(pieces: &[Piece<'_>], items: &[Item], has_operator: bool) -> Option<usize> {
    if !has_operator {
        return is_title_alone(pieces, items).then(|| pieces[0].place.start);
    }
    let is_in_item = |at: usize| {
        let next = items.partition_point(|item| item.pieces.end <= at);
        items.get(next).is_some_and(|item| item.pieces.contains(&at))
    };
    let is_free = |at: usize| pieces[at].is_loose() && !is_in_item(at);
    let found = (0..pieces.len()).find(|&at| {
        is_free(at) && (has_name_and_number(&pieces[at..]) || has_volume_and_page(&pieces[at..]))
    })?;
    let start = (0..found).rev().take_while(|&at| is_free(at) && pieces[at].has_capital()).last();
    Some(pieces[start.unwrap_or(found)].place.start)
}
