//! What a phrase's signs demand of a text, so that its numbers match only whole.
//!
//! The query is read by the same rules as a filing. A sign that it writes inside a number must be in the text too, and a
//! number at either end of it must not go on there. So `"$1,000"` needs the `$` and the comma, and no `,000` after them.

use super::Demand;
use crate::{
    Mark, Marks,
    citations::{NOTES, is_label},
    written::Written,
};

/// A number after one of these also finds its parts: `Rule 14` finds `Rule 14.1`, and `29 C.F.R. 1604` finds `1604.11`.
const WITH_PARTS: &[&str] = &["rule", "rules", "r", "cfr", "part", "pt"];
const FRACTION_BITS: [Mark; 5] =
    [Mark::Fraction1, Mark::Fraction2, Mark::Fraction4, Mark::Fraction8, Mark::Fraction16];

/// Whether the word is a number that other digits could make another. `2000e` is one only as a section.
fn is_whole_number(word: &Written<'_>) -> bool {
    let is_in_section = word.marks.has(Mark::MaybeSection) || word.marks.has(Mark::Continues);
    word.is_number() || (word.starts_with_digit() && is_in_section)
}

/// What the text's word must be like that stands for `words[at]`.
pub(super) fn demand(query: &str, words: &[Written<'_>], at: usize) -> Demand {
    let word = &words[at];
    let own = |mark| word.marks.has(mark);
    let follows_number =
        at > 0 && (words[at - 1].starts_with_digit() || words[at - 1].marks.has(Mark::Enclosed));
    // `"paragraph (1)"` finds `paragraph 1`, but `"subsection (a)"` must not find the article.
    let is_subsection = follows_number || (at > 0 && is_label(word.raw) && !word.starts_with_digit());
    // The `[2]` of `20[2]` may call a footnote, which only the rest of a text shows.
    let may_be_call = word.is_number() && word.gap.ends_with('[');
    let demanded = [
        (Mark::Thousands, at > 0),
        (Mark::Decimal, at > 0 || word.gap.ends_with('.')),
        (Mark::Dashed, at > 0 && own(Mark::Continues)),
        (Mark::Colon, at > 0 && own(Mark::Continues)),
        (Mark::Enclosed, is_subsection && !may_be_call),
        (Mark::Money, word.gap.contains('$')),
        (Mark::Fractional, true),
        (Mark::Percent, percent_end(query, word.place.end).is_some()),
    ];
    let has =
        demanded.into_iter().fold(Marks::NONE, |all, (mark, is)| all | Marks::when(is && own(mark), mark));
    let has_subsection =
        word.starts_with_digit() && words.get(1).is_some_and(|next| next.marks.has(Mark::Enclosed));
    let begins_number = at == 0 && !own(Mark::Continues) && (is_whole_number(word) || has_subsection);
    // `§ 2(a)` is not in `§ 8(b)(2)(A)`.
    let is_outermost = at == 0 && has_subsection && !own(Mark::Enclosed);
    // Texts vary in how they part two numbers, but `5-4` is never `5.4`, nor `9/11` a range.
    let is_parted = follows_number && word.is_number() && !own(Mark::Decimal);
    let is_slashed = is_parted && word.gap == "/";
    let is_note = follows_number && word.is_one_of(NOTES) && !word.gap.contains('.');
    let forbidden = [
        (Mark::Continues, begins_number),
        (Mark::Enclosed, is_outermost),
        (Mark::Decimal, is_slashed || (is_parted && own(Mark::Dashed))),
        (Mark::Dashed, is_slashed),
        (Mark::Sentence, is_note),
        (Mark::Fractional, word.is_number() && !own(Mark::Fractional) && !own(Mark::Enclosed)),
    ];
    let lacks = forbidden.into_iter().fold(Marks::NONE, |all, (mark, is)| all | Marks::when(is, mark));
    let bits = FRACTION_BITS.into_iter().filter(|_| own(Mark::Fractional));
    bits.fold(Demand { has, lacks }, |demand, bit| Demand {
        has: demand.has | Marks::when(own(bit), bit),
        lacks: demand.lacks | Marks::when(!own(bit), bit),
    })
}

/// Whether the phrase's last word ends a number, which must end there in the text too.
pub(super) fn ends_number(words: &[Written<'_>]) -> bool {
    let (last, before) = words.split_last().expect("a phrase has words");
    let has_parts = before.last().is_some_and(|word| word.is_one_of(WITH_PARTS));
    is_whole_number(last) && !last.marks.has(Mark::Enclosed) && !has_parts
}

/// The end of the `%` that follows the number which ends at `end`, if one does.
pub(super) fn percent_end(query: &str, end: usize) -> Option<usize> {
    let rest = query[end..].strip_prefix(".00").unwrap_or(&query[end..]);
    rest.strip_prefix(' ').unwrap_or(rest).strip_prefix('%').map(|after| query.len() - after.len())
}
