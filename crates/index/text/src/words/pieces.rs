//! Finds words that may be one or several: `[Q]ualified`, `Hawai'i`, `R. A. V.`, `Exhibit A. J. Smith`.
//!
//! Nothing in the text decides, so both readings are kept, as they are for a word that a hyphen broke.

use super::{boundary::has_blank_line, fold, inserts, lines::is_line_end};

/// No word has more pieces, and no name more initials. It keeps the pieces within a phrase's step.
const MAX_PIECES: usize = 12;

/// Places in the text.
pub(super) struct Pieces {
    /// The first piece ends by here.
    pub second_start: usize,
    pub last_start: usize,
    pub end: usize,
}

/// Where the word goes on, if a bracket, an apostrophe between vowels, or one of `signs` parts it at `end`.
fn next_piece(text: &str, end: usize, signs: &[char]) -> Option<usize> {
    let (before, rest) = text.split_at(end);
    if rest.starts_with([' ', '.', ',']) || inserts::bracketed_end(text, end).is_some() {
        return None;
    }
    let is_vowel = |letter: char| "aeiouAEIOU".contains(letter);
    let after_apostrophe = || {
        rest.strip_prefix(fold::is_apostrophe)
            .filter(|rest| before.ends_with(is_vowel) && rest.starts_with(is_vowel))
    };
    let rest = rest
        .strip_prefix("[]")
        .or_else(|| rest.strip_prefix(['[', ']']))
        .or_else(|| rest.strip_prefix(signs))
        .or_else(after_apostrophe)?;
    rest.starts_with(fold::is_spaced_letter).then_some(text.len() - rest.len())
}

/// The pieces of a word whose first ends at `first_end`, if it has more.
pub(super) fn of_word(text: &str, first_end: usize, signs: &[char]) -> Option<Pieces> {
    let second_start = next_piece(text, first_end, signs)?;
    let end_of = |start: usize| start + fold::fold_word(&text[start..], &mut String::new());
    let starts = std::iter::successors(Some(second_start), |&start| next_piece(text, end_of(start), signs));
    let last_start = starts.take(MAX_PIECES).last()?;
    Some(Pieces { second_start, last_start, end: end_of(last_start) })
}

/// Appends the pieces that follow a word's first, which ends at `end`. Returns where the last one ends.
pub(super) fn fold_rest(text: &str, mut end: usize, folded: &mut String) -> usize {
    for _ in 0..MAX_PIECES {
        let Some(start) = next_piece(text, end, &[]) else { break };
        end = start + fold::fold_word(&text[start..], folded);
    }
    end
}

/// A dotted initial after the first.
struct Initial<'a> {
    /// The space after the dot before it.
    gap: &'a str,
    start: usize,
}

/// The initial after the one at `previous`. A `v` in lower case is a case name's.
fn next_initial(text: &str, previous: usize) -> Option<Initial<'_>> {
    let after_dot = text[previous + 1..].strip_prefix('.')?;
    let rest = after_dot.trim_start();
    let (gap, start) = (&after_dot[..after_dot.len() - rest.len()], text.len() - rest.len());
    let after = rest.strip_prefix(|letter: char| letter.is_ascii_alphabetic())?;
    let is_versus = [previous, start].iter().any(|&at| text.as_bytes()[at] == b'v');
    let joins = match gap {
        "" => !after.starts_with(fold::continues_word),
        _ => after.starts_with('.') && !is_versus && !has_blank_line(gap),
    };
    joins.then_some(Initial { gap, start })
}

/// The pieces of the initials that begin with the letter at `start`, if a `V.` among them may be a case name's, or if
/// a sentence may end among them. In a query, none does.
pub(super) fn of_initials(text: &str, start: usize, is_query: bool) -> Option<Pieces> {
    // The commonest initials by far are a reporter's, which have no pieces.
    if let [b'U', b'.', b' ', b'S', b'.', b' ', b'0'..=b'9', ..]
    | [b'U', b'.', b'S', b'.', b' ', b'0'..=b'9', ..] = text.as_bytes()[start..]
    {
        return None;
    }
    let later =
        std::iter::successors(Some(next_initial(text, start)?), |last| next_initial(text, last.start));
    let later = Vec::from_iter(later.take(MAX_PIECES));
    let end = later.last().filter(|_| later.len() < MAX_PIECES)?.start + 1;
    let pieces = |first: usize, last: usize| Pieces {
        second_start: later[first].start,
        last_start: later[last].start,
        end,
    };
    let next = text[end..]
        .trim_start_matches(|sign: char| sign.is_whitespace() || matches!(sign, '.' | ',' | '"' | '“' | '§'));
    let is_before_capital = next.starts_with(|first: char| first.is_ascii_uppercase());
    let mut spaced = (0..later.len()).filter(|&place| !later[place].gap.is_empty());

    let is_v = |at: usize| text.as_bytes()[at] == b'V';
    let before = |place: usize| place.checked_sub(1).map_or(start, |place| later[place].start);
    let mut beside_v = spaced.clone().filter(|&place| is_v(before(place)) || is_v(later[place].start));
    if let Some(first) = beside_v.next() {
        // In a query, the `V.` of `U. S. V. JONES` or of `SMITH V. U.S.` is a case name's.
        let is_uneven = later.iter().any(|initial| initial.gap.is_empty());
        let is_caption =
            is_query && (is_uneven || (first > 0 && first + 1 == later.len() && is_before_capital));
        return (!is_caption).then(|| pieces(first, beside_v.next_back().unwrap_or(first)));
    }
    // A number after them makes them a reporter's or a code's name.
    if is_query || next.starts_with(|first: char| first.is_ascii_digit()) {
        return None;
    }
    let is_tight =
        |place: Option<usize>| place.and_then(|it| later.get(it)).is_some_and(|it| it.gap.is_empty());
    let uneven = spaced.clone().find(|&place| is_tight(place.checked_sub(1)) || is_tight(Some(place + 1)));
    let at_line_end = || spaced.clone().rfind(|&place| later[place].gap.bytes().any(is_line_end));
    let cut = uneven.or_else(at_line_end).or_else(|| {
        // A sentence can end in a label's letter, or in `U. S.`
        let word = text[..start].trim_end();
        let follows_word =
            word.strip_suffix('.').unwrap_or(word).ends_with(|last: char| last.is_ascii_alphabetic());
        spaced
            .nth(usize::from(text[start..].starts_with("U. S.")))
            .filter(|_| follows_word && is_before_capital)
    })?;
    Some(pieces(cut, cut))
}
