//! Joins a citation and the words that go with it into one item, so that an operator beside it takes the whole.

use std::ops::Range;

use super::{
    Kind, Piece, Role,
    locator::{is_label, is_year},
};
use crate::{words::is_abbreviation, written::Written};

/// Words that introduce a docket number.
pub(super) const LEADS: &[&str] = &[
    "action", "appeal", "ca", "case", "cause", "index", "civ", "civil", "crim", "criminal", "dkt", "docket",
    "no", "nos", "number", "rule", "sec", "section", "see", "title",
];
/// Words that introduce a report, a code or a rule.
const AUTHORITY_LEADS: &[&str] = &["rule", "sec", "section", "see", "title"];
/// One of these in a parenthesis shows that it says who decided, or how.
const DECISIONS: &[&str] = &["banc", "concurring", "curiam", "dissenting", "mem", "plurality", "unpublished"];
/// These name a part of what is cited, before its number or letter: `n. 4`, `subd. (a)`, `cmt. k`.
const PARTS: &[&str] = &[
    "cl",
    "clause",
    "cmt",
    "cmts",
    "comment",
    "comments",
    "fn",
    "footnote",
    "footnotes",
    "headnote",
    "illus",
    "illustration",
    "n",
    "nn",
    "note",
    "notes",
    "p",
    "par",
    "para",
    "paragraph",
    "pp",
    "subd",
    "subdivision",
    "subsec",
    "subsection",
];
/// The standard endings of a citation. The words that an ending needs come last, and `?` marks one that it may lack.
const ENDINGS: &[&str] = &[
    "advisory? committee? note|notes|nt",
    "advisory comm note|notes",
    "application|historical|reporter|reporters|reviser|revisers|revision|statutory|editorial|official|explanatory note|notes",
    "official? comment|comments|commentary|cmt|cmts",
    "note|notes of advisory committee",
    "as amended|added|codified|enacted",
    "annot|annotation|annotations|app|appendix|ff|foll|repealed|syllabus|headnotes",
];
/// The words of a case's later history, as in `, cert. denied, 500 U.S. 1`. Those of `aff'd` and `rev'd` end at the apostrophe.
const HISTORY: &[&str] = &[
    "aff",
    "affd",
    "affirmed",
    "appeal",
    "cert",
    "denied",
    "dismissed",
    "granted",
    "grounds",
    "in",
    "on",
    "other",
    "part",
    "reh",
    "rev",
    "revd",
    "reversed",
    "vacated",
];

pub(crate) struct Item {
    pub pieces: Range<usize>,
    /// The pieces that are citations. A filing must have one of them, and the other pieces only add to its score.
    pub citations: Vec<usize>,
}

/// Whether a word may go with a citation. `cited` is the kind of the last one before it.
pub(crate) fn goes_with(cited: Option<Kind>, word: &Written<'_>) -> bool {
    let is_initials = || {
        word.text.len() <= 3
            || (word.text.len() == 4
                && (word.is_attached() || word.raw.bytes().all(|byte| byte.is_ascii_uppercase())))
    };
    let is_detail = || {
        word.starts_with_digit()
            || is_abbreviation(word.raw)
            || word.is_one_of(&["and", "at", "cir", "et", "or", "seq"])
    };
    word.is_one_of(LEADS)
        || (!word.root && cited.is_some_and(|kind| is_detail() || (kind == Kind::Docket && is_initials())))
}

/// No item reaches past a brace, so that a query which has been written out with them is read in the same way again.
pub(crate) fn items(pieces: &[Piece<'_>]) -> Vec<Item> {
    let mut items: Vec<Item> = Vec::new();
    for (at, piece) in pieces.iter().enumerate() {
        let floor = items.last().map_or(0, |item| item.pieces.end);
        if let Role::Citation(kind) = piece.role
            && at >= floor
        {
            let leads = if kind == Kind::Docket { LEADS } else { AUTHORITY_LEADS };
            let is_lead = |&at: &usize| {
                let Piece { role, word, .. } = pieces[at];
                (role == Role::Lead || (role == Role::Incidental && leads.contains(&word)))
                    && !pieces[at + 1].gap.contains('{')
            };
            let start = (floor..at).rev().take_while(is_lead).last().unwrap_or(at);
            let mut item = Item { pieces: start..at + 1, citations: vec![at] };
            while item.take_more(pieces, kind) {}
            items.push(item);
        }
    }
    items
}

impl Item {
    /// Takes the next pieces, if they go with a citation of this kind.
    fn take_more(&mut self, pieces: &[Piece<'_>], kind: Kind) -> bool {
        let at = self.pieces.end;
        let Some(next) = pieces.get(at).filter(|next| !next.gap.contains(['{', '}'])) else { return false };
        let role = |at: usize| pieces.get(at).map(|piece| piece.role);
        let joins_list = next.is(&["and", "or"]) && role(at + 1) == Some(Role::LaterSection);
        let history =
            pieces[at..].iter().take_while(|piece| piece.is_loose() && HISTORY.contains(&piece.word));
        let later = at + history.count();
        let is_parallel = next.gap.contains(',')
            && matches!(role(later), Some(Role::Citation(kind)) if kind != Kind::CaseName);
        self.pieces.end = if is_detail(pieces, at, kind) || joins_list {
            at + 1
        } else if let Some(length) =
            ending_length(&pieces[at..]).filter(|_| matches!(kind, Kind::Law | Kind::Report))
        {
            at + length
        } else if let Some(length) = heading_length(&pieces[at - 1..]) {
            at + length
        } else if is_parallel || next.role == Role::LaterSection {
            self.citations.push(later);
            later + 1
        } else {
            at + parenthesis_length(&pieces[at..]).unwrap_or(0)
        };
        self.pieces.end > at
    }
}

/// The length of the longest of the [`ENDINGS`] that the pieces begin with, with any `to 1993 amendment` after it.
fn ending_length(pieces: &[Piece<'_>]) -> Option<usize> {
    let is_at = |at: usize, words: &str| {
        let is_word = |piece: &Piece<'_>| piece.is_loose() && words.split('|').any(|word| word == piece.word);
        pieces.get(at).is_some_and(|piece| {
            is_word(piece) && !piece.text.ends_with(['!', '*']) && piece.follows_only(".,'’")
        })
    };
    let length = |ending: &&str| {
        ending.split(' ').try_fold(0, |at, words| match words.strip_suffix('?') {
            Some(words) => Some(at + usize::from(is_at(at, words))),
            None => is_at(at, words).then_some(at + 1),
        })
    };
    let end = ENDINGS.iter().filter_map(length).max()?;
    let is_dated = is_at(end, "to|on")
        && pieces.get(end + 1).is_some_and(|year| is_year(year.word))
        && is_at(end + 2, "amendment|amendments|amend|amdt");
    Some(end + if is_dated { 3 } else { 0 })
}

/// The length of the parenthesis after the first piece, if that ends in `note`: `§ 1101 note (Effective Date)`.
fn heading_length(pieces: &[Piece<'_>]) -> Option<usize> {
    let [note, Piece { role: Role::Open, .. }, rest @ ..] = pieces else { return None };
    let words = rest.iter().take_while(|piece| piece.is_loose()).count();
    let is_heading = note.text.ends_with(" note") && rest.first().is_some_and(Piece::has_capital);
    (is_heading && rest.get(words)?.role == Role::Close).then_some(words + 2)
}

/// Whether the piece at `at` is a further page, a footnote, a judge's initials or `et seq.`, after a citation of this kind.
fn is_detail(pieces: &[Piece<'_>], at: usize, kind: Kind) -> bool {
    let piece = &pieces[at];
    // The number is part of the piece in `n.55`, and is the next piece in `n. 55`.
    let is_part = |at: usize| {
        let is_numbered =
            |next: &Piece<'_>| next.follows_only(".(") && (next.starts_with_digit() || is_label(next.word));
        pieces[at].is(PARTS) && pieces.get(at + 1).is_some_and(is_numbered)
    };
    let is_whole_part =
        PARTS.contains(&piece.word) && piece.text.ends_with(|last: char| last.is_ascii_digit());
    let is_page =
        piece.starts_with_digit() && (piece.gap.contains([',', '¶']) || pieces[at - 1].word == "at");
    let is_initials = !piece.gap.contains(char::is_whitespace) || !piece.text.contains(char::is_lowercase);
    match piece.role {
        Role::Words | Role::Incidental => {
            is_page
                || is_part(at)
                || is_part(at - 1)
                || is_whole_part
                || piece.is(&["et", "seq", "supra"])
                || (piece.is(&["at"])
                    && pieces.get(at + 1).is_some_and(|next| next.starts_with_digit() || is_part(at + 1)))
                || (kind == Kind::CaseName && is_year(piece.word))
                || (kind == Kind::Docket && piece.role == Role::Incidental && is_initials)
        }
        // A range of pages, as in `410 U.S. 113, 120-21`, has a docket number's shape.
        Role::Citation(Kind::Docket) => kind != Kind::Docket && (is_page || is_part(at - 1)),
        _ => false,
    }
}

/// The length of the parenthesis that the pieces begin with, if it ends in a year or says who decided or how.
pub(super) fn parenthesis_length(pieces: &[Piece<'_>]) -> Option<usize> {
    let [Piece { role: Role::Open, .. }, rest @ ..] = pieces else { return None };
    let is_inside = |at: usize| match rest[at].role {
        Role::Open | Role::Close | Role::Other => false,
        Role::Ampersand => rest.get(at + 1).is_some_and(|next| next.is(&["cum", "supp"])),
        _ => true,
    };
    let close = (0..rest.len()).find(|&at| !is_inside(at)).filter(|&at| rest[at].role == Role::Close)?;
    let inside = &rest[..close];
    let last = inside.last()?;
    let goes_with = (last.is_loose() && is_year(last.word))
        || inside.iter().all(|piece| piece.role == Role::Incidental)
        || ending_length(inside) == Some(inside.len())
        || inside.iter().any(|piece| piece.is(DECISIONS) || piece.is(&["ed", "supp"]));
    goes_with.then_some(close + 2)
}
