//! Gives a range such as `§§ 1981-1988` words for the sections that it does not write out.
//!
//! Each word stands for an aligned block of sections, so a range needs few of them, and a query for one section looks
//! for the one block of each size that has it. They begin with `§`, as no written word does.

use std::ops::{Range, RangeInclusive};

use super::lists::{DASHES, Lead};

const BLOCK_SIZES: [u32; 5] = [256, 64, 16, 4, 1];
/// A range of this many takes up to 31 blocks, which a phrase can still pass over.
const MAX_SECTIONS: u32 = 2000;
/// No section's number is longer.
const MAX_NUMBER_BYTES: usize = 48;
const SIGN: &str = "§";

/// A section of a list.
pub(super) struct Member {
    pub number: Range<usize>,
    pub lead: Lead,
    pub has_subsection: bool,
    /// `to` or `through` joins it to the one before.
    pub ends_range: bool,
}

/// Sections whose numbers differ only in their last part.
pub(super) struct Sections {
    /// Where its first number ends in the text. The implied words stand there, so that they part no word from an aside.
    pub low_end: usize,
    stem: String,
    counts: RangeInclusive<u32>,
}

/// Whether the word is one that a range implies.
pub(crate) fn is_implied(word: &str) -> bool {
    word.starts_with(SIGN)
}

/// In lower case, with a dot between its parts.
fn plain(number: &str) -> String {
    number.to_ascii_lowercase().replace(|sign: char| !sign.is_ascii_alphanumeric(), ".")
}

/// Splits off what a range counts in: the `11` of `1604.11`, or the `d` of `270d`.
fn counted(number: &str) -> Option<(String, u32)> {
    let number = plain(Some(number).filter(|number| number.len() <= MAX_NUMBER_BYTES)?);
    if let [.., b'0'..=b'9', letter @ b'a'..=b'z'] = *number.as_bytes() {
        return Some((format!("{}#", &number[..number.len() - 1]), u32::from(letter - b'a' + 1)));
    }
    let (stem, count) = number.split_at(number.rfind('.').map_or(0, |dot| dot + 1));
    Some((stem.to_owned(), count.parse().ok().filter(|_| count.len() <= 6)?))
}

fn block(stem: &str, first: u32, size: u32) -> String {
    format!("{SIGN}{stem}{first}+{size}")
}

/// The words of which a range that has this section has one.
pub(crate) fn blocks_with(number: &str) -> Vec<String> {
    let Some((stem, count)) = counted(number) else { return Vec::new() };
    Vec::from_iter(BLOCK_SIZES.map(|size| block(&stem, count - count % size, size)))
}

fn without_letter(number: &str) -> &str {
    number.trim_end_matches(|last: char| last.is_ascii_alphabetic())
}

impl Sections {
    /// Those after `low`, up to `high`.
    fn between(low: &str, high: &str, low_end: usize) -> Option<Self> {
        let from = |low: &str, high: &str| {
            let (stem, last) = counted(high)?;
            // As in `2000e to 2000e-17` and `717-717w`.
            let is_parent = stem.strip_suffix(['.', '#']) == Some(&plain(low));
            let first = if is_parent { 0 } else { counted(low).filter(|(own, _)| *own == stem)?.1 };
            (first < last && last - first <= MAX_SECTIONS).then_some(Self {
                low_end,
                stem,
                counts: first + 1..=last,
            })
        };
        from(low, high).or_else(|| from(without_letter(low), without_letter(high)))
    }

    /// Many states write one section as `53-30`, and list them as `§§ 53-30, 53-31`.
    fn dashed(text: &str, members: &[Member], place: usize) -> Option<Self> {
        let Member { number: at, lead, has_subsection, .. } = &members[place];
        let number = Some(&text[at.clone()]).filter(|number| number.len() <= MAX_NUMBER_BYTES)?;
        number.match_indices(DASHES).find_map(|(dash, sign)| {
            let (low, high) = (&number[..dash], &number[dash + sign.len()..]);
            let is_digits = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
            // After one `§`, only such as `1981-1988` is too unlike a state's section to be one.
            if *lead == Lead::One && (low.len() < 4 || high.len() != low.len()) {
                return None;
            }
            if !is_digits(low) || !is_digits(without_letter(high)) {
                return Self::between(low, high, at.start + dash).filter(|_| low.len() >= 3);
            }
            let near = &members[place.saturating_sub(1)..members.len().min(place + 2)];
            let in_chapter =
                near.iter().filter(|it| text[it.number.clone()].starts_with(&number[..dash + sign.len()]));
            let is_alone = members.len() == 1 && !has_subsection && !text[at.end..].starts_with(" et");
            let digits = without_letter(high).len();
            let is_doubtful = digits > low.len() || (low.len() < 3 && *has_subsection);
            if in_chapter.count() > 1 || (is_doubtful && !is_alone) {
                return None;
            }
            // `1981-86` leaves out the digits that repeat.
            let shared = if digits >= 2 { low.len().saturating_sub(digits) } else { 0 };
            Self::between(low, &format!("{}{high}", &low[..shared]), at.start + dash)
        })
    }

    /// The ranges among a list's members, in order.
    pub fn among(text: &str, members: &[Member]) -> impl Iterator<Item = Self> {
        (0..members.len()).filter_map(move |place| {
            let number = |place: usize| &text[members[place].number.clone()];
            if members[place].ends_range {
                return Self::between(number(place - 1), number(place), members[place - 1].number.end);
            }
            let begins_range = members.get(place + 1).is_some_and(|next| next.ends_range);
            (!begins_range).then(|| Self::dashed(text, members, place))?
        })
    }

    /// The blocks, last first, and then a bare sign: a citation's section is an aside only after another.
    pub fn words(&self) -> Vec<String> {
        let (mut words, mut first) = (vec![SIGN.to_owned()], *self.counts.start());
        while let Some(size) =
            BLOCK_SIZES.into_iter().find(|&size| first % size == 0 && first + size - 1 <= *self.counts.end())
        {
            words.push(block(&self.stem, first, size));
            first += size;
        }
        words.reverse();
        words
    }
}

/// Whether the word is a block, rather than the sign before them.
pub(super) fn is_block(word: &str) -> bool {
    word != SIGN
}
