//! Tells a case name's `V.` from an initial, among unquoted words.
//!
//! The rules for words keep both readings of `V. U. S.`, as one word in pieces. That suits a phrase. Unquoted, it would
//! make one item of them, though `SMITH V. U. S.` means the three items of `Smith v. U. S.`

use super::{spelling::VERSUS, terms::Written};
use crate::{Mark, Marks};

fn is_name(word: &Written<'_>) -> bool {
    !word.raw.starts_with(char::is_lowercase)
}

/// Whether a `V.` among the pieces has a party on each side: two or more initials, or a name.
fn has_versus(before: Option<&Written<'_>>, pieces: &[Written<'_>], after: Option<&Written<'_>>) -> bool {
    // A party may end in `et al.`
    let is_abbreviated = |word: &Written<'_>| pieces[0].gap.starts_with('.') && !word.is_one_of(VERSUS);
    let follows_name = before.is_some_and(|word| is_name(word) || is_abbreviated(word));
    let precedes_name = after.is_some_and(|word| is_name(word) && word.gap.trim_end() == ".");
    let is_party = |side: &[Written<'_>]| side.iter().map(|piece| piece.text.len()).sum::<usize>() > 1;
    (0..pieces.len()).any(|at| {
        pieces[at].raw == "V"
            && (follows_name || is_party(&pieces[..at]))
            && (precedes_name || is_party(&pieces[at + 1..]))
    })
}

/// Makes a word of each piece of the initials that have a case name's `V.`
pub(super) fn part_parties<'q>(query: &'q str, words: &mut Vec<Written<'q>>) {
    for at in (1..words.len()).rev() {
        let whole = &words[at];
        if !whole.marks.has(Mark::Rejoined) || whole.raw.as_bytes().get(1) != Some(&b'.') {
            continue;
        }
        let end = at + words[at..].iter().take_while(|word| word.place.start < whole.place.end).count();
        let mut pieces = [&words[at - 1..at], &words[at + 1..end]].concat();
        let is_broken_again = pieces.iter().any(|piece| piece.marks.has(Mark::Rejoined));
        if !is_broken_again && has_versus(words[..at - 1].last(), &pieces, words.get(end)) {
            for later in 1..pieces.len() {
                pieces[later].gap = &query[pieces[later - 1].place.end..pieces[later].place.start];
                pieces[later].marks = Marks::NONE;
            }
            words.splice(at - 1..end, pieces);
        }
    }
}
