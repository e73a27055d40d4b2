//! Tells a case name's `V.` from an initial, among unquoted words.
//!
//! The rules for words keep both readings of `V. U. S.`, as one word in pieces. That suits a phrase. Unquoted, it would
//! make one item of them, though `SMITH V. U. S.` means the three items of `Smith v. U. S.`

use std::ops::Range;

use super::VERSUS;
use crate::{Mark, Marks, written::Written};

/// Which of the initials is a case name's `V.`, with a party on each side.
///
/// A party is two or more initials, or a name. Beside a single initial only a name in capitals counts, since
/// `Tennessee T. V. A. Act` is no caption.
fn versus(
    before: Option<&Written<'_>>,
    gap: &str,
    letters: &[u8],
    after: Option<&Written<'_>>,
) -> Option<usize> {
    let is_name = |word: &Written<'_>| !word.raw.starts_with(char::is_lowercase);
    // A party may end in `et al.`
    let before = before.filter(|word| is_name(word) || (gap.starts_with('.') && !word.is_one_of(VERSUS)));
    let after = after.filter(|word| is_name(word) && word.gap.trim_end() == ".");
    let is_in_capitals = |word: &Written<'_>| !word.raw.contains(char::is_lowercase);
    let has_parties = |at: usize| {
        let (left, right) = (at > 1, letters.len() - at > 2);
        let is_party =
            |name: Option<&Written<'_>>| name.is_some_and(|it| left || right || is_in_capitals(it));
        (left || is_party(before)) && (right || is_party(after))
    };
    // One at either end leaves the others whole, as in `R. A. V. V. ST. PAUL`.
    let mut places = [0, letters.len() - 1].into_iter().chain(0..letters.len());
    places.find(|&at| letters[at] == b'V' && has_parties(at))
}

/// Makes a word of a case name's `V.` among initials, and one of those on each side of it.
///
/// Returns the initials that may as well be one word, the last first. `DISABILITY V. A. BENEFITS` has the shape of
/// `SMITH V. J. DOE`, so both readings are searched for.
pub(crate) fn part_parties<'q>(query: &'q str, words: &mut Vec<Written<'q>>) -> Vec<Written<'q>> {
    let mut wholes = Vec::new();
    for at in (1..words.len()).rev() {
        let (first, whole) = (&words[at - 1], &words[at]);
        let is_initials = || whole.raw.split('.').all(|letter| letter.trim_start().len() == 1);
        if !whole.marks.has(Mark::Rejoined) || !is_initials() {
            continue;
        }
        let end = at + words[at..].iter().take_while(|word| word.place.start < whole.place.end).count();
        if words[at + 1..end].iter().any(|piece| piece.marks.has(Mark::Rejoined)) {
            continue;
        }
        let starts =
            Vec::from_iter(whole.place.clone().filter(|&at| query.as_bytes()[at].is_ascii_alphabetic()));
        let letters = Vec::from_iter(starts.iter().map(|&at| query.as_bytes()[at]));
        let Some(v) = versus(words[..at - 1].last(), first.gap, &letters, words.get(end)) else { continue };
        let part = |among: Range<usize>| {
            let place = starts[among.start]..starts[among.end - 1] + 1;
            let previous = among.start.checked_sub(1).map(|previous| starts[previous]);
            Written {
                text: letters[among].iter().map(|letter| char::from(letter.to_ascii_lowercase())).collect(),
                raw: &query[place.clone()],
                gap: previous.map_or(first.gap, |previous| &query[previous + 1..place.start]),
                marks: previous.map_or(first.marks, |_| Marks::NONE),
                root: whole.root && place.end == whole.place.end,
                place,
            }
        };
        let sides = [0..v, v..v + 1, v + 1..letters.len()].into_iter().filter(|among| !among.is_empty());
        let parts = Vec::from_iter(sides.map(part));
        if letters.len() == 2 {
            wholes.push(Written { marks: Marks::NONE, ..whole.clone() });
        }
        words.splice(at - 1..end, parts);
    }
    wholes
}
