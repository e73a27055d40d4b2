//! Gives a range such as `§§ 1981-1988` words for the sections that it does not write out.
//!
//! Each word stands for an aligned block of sections, so a range needs few of them, and a query for one section looks
//! for the one block of each size that has it. They begin with `§`, as no written word does.

use std::ops::{Range, RangeInclusive};

use super::{
    lists::{DASHES, JOINING_WORDS, Lead, before_lead, follows_federal_code, word_end},
    pages::skip_printed,
};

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
    /// See [`Counted::width`].
    width: usize,
}

/// Whether the word is one that a range implies.
pub(crate) fn is_implied(word: &str) -> bool {
    word.starts_with(SIGN)
}

/// In lower case, with a dot or a hyphen between its parts. `§ 7-7` is not among `§§ 7.1-7.9`.
fn plain(number: &str) -> String {
    number.to_ascii_lowercase().replace(|sign: char| !sign.is_ascii_alphanumeric() && sign != '.', "-")
}

/// A section's number, split where a range counts: before the `11` of `1604.11`, or the `d` of `270d`.
struct Counted {
    stem: String,
    count: u32,
    /// The count's digits if it has a leading zero, and otherwise 0. Section 1.05 is not 1.5.
    width: usize,
}

fn counted(number: &str) -> Option<Counted> {
    let number = plain(Some(number).filter(|number| number.len() <= MAX_NUMBER_BYTES)?);
    if let [.., b'0'..=b'9', letter @ b'a'..=b'z'] = *number.as_bytes() {
        let stem = format!("{}#", &number[..number.len() - 1]);
        return Some(Counted { stem, count: u32::from(letter - b'a' + 1), width: 0 });
    }
    let (stem, count) = number.split_at(number.rfind(['.', '-']).map_or(0, |dot| dot + 1));
    let width = if count.len() > 1 && count.starts_with('0') { count.len() } else { 0 };
    Some(Counted { stem: stem.to_owned(), count: count.parse().ok().filter(|_| count.len() <= 6)?, width })
}

fn block(stem: &str, first: u32, size: u32, width: usize) -> String {
    format!("{SIGN}{stem}{first:0width$}+{size}")
}

/// The words of which a range that has this section has one.
pub(crate) fn blocks_with(number: &str) -> Vec<String> {
    let Some(Counted { stem, count, width }) = counted(number) else { return Vec::new() };
    Vec::from_iter(BLOCK_SIZES.map(|size| block(&stem, count - count % size, size, width)))
}

/// Whether a number goes on after `end` with a part of its own, as in `13-703, -705`, `13-703 to -705` or `2-19- 119`.
fn has_later_part(text: &str, end: usize) -> bool {
    let skip =
        |at: usize, words: &[&str]| word_end(text, at, words).map_or(at, |end| skip_printed(text, end));
    let next = skip_printed(text, end);
    let after_dash = text[skip(skip(next, &[","]), JOINING_WORDS)..].strip_prefix(DASHES);
    after_dash.is_some_and(|rest| {
        text[skip_printed(text, text.len() - rest.len())..].starts_with(|first: char| first.is_ascii_digit())
    })
}

fn without_letter(number: &str) -> &str {
    number.trim_end_matches(|last: char| last.is_ascii_alphabetic())
}

/// The two numbers of a member such as `101-120`, if it is only digits around one dash.
fn two_numbers(number: &str) -> Option<[&str; 2]> {
    let (low, high) = number.split_once(DASHES)?;
    [low, high].iter().all(|it| it.bytes().all(|byte| byte.is_ascii_digit())).then_some([low, high])
}

/// Whether the member at `place` is rather a section in a chapter, whose number and dash take `chapter` bytes. A
/// neighbour in the same chapter shows that, as in `§§ 102-806, 102-807`, and so does `§§ 13-703, -705`.
fn is_in_chapter(text: &str, members: &[Member], place: usize, chapter: usize) -> bool {
    let number = &members[place].number;
    let chapter = &text[number.start..number.start + chapter];
    let near = &members[place.saturating_sub(1)..members.len().min(place + 2)];
    near.iter().filter(|it| text[it.number.clone()].starts_with(chapter)).count() > 1
        || (chapter.trim_end_matches(DASHES).len() < 4 && has_later_part(text, number.end))
}

/// Where the second number of each range such as `§§ 101-120` starts. These are plain however many sections they have.
pub(super) fn plain_ends(text: &str, members: &[Member]) -> impl Iterator<Item = usize> {
    members.iter().enumerate().filter_map(move |(place, Member { number, lead, .. })| {
        let [low, high] = two_numbers(&text[number.clone()]).filter(|_| *lead == Lead::Several)?;
        let is_range = low.len() >= 3 && high.len() == low.len() && high > low;
        (is_range && !is_in_chapter(text, members, place, number.len() - high.len()))
            .then_some(number.end - high.len())
    })
}

/// What a list as a whole says about the dashes of its members.
#[derive(Clone, Copy)]
struct Setting {
    /// It is of the United States Code, which numbers no section as `53-30`.
    is_federal: bool,
    /// Some member has no dash.
    has_undashed: bool,
    /// Its numbers only rise, as in `§§ 1-5, 7-9`, and no state's code is named before it.
    rises: bool,
}

impl Setting {
    fn of(text: &str, members: &[Member]) -> Self {
        const CODE_ENDINGS: &[&str] = &["Ann.", "Code", "Law", "Laws", "Stat.", "Stats.", "Statutes", "S."];
        let written = || members.iter().map(|member| &text[member.number.clone()]);
        let Some(first) = members.first().filter(|_| written().any(|number| number.contains(DASHES))) else {
            return Self { is_federal: false, has_undashed: true, rises: false };
        };
        let numbers = written().flat_map(|number| number.split(DASHES)).map(|it| it.parse::<u32>().ok());
        let before = before_lead(text, first.number.start);
        Self {
            is_federal: follows_federal_code(text, first.number.start),
            has_undashed: written().any(|number| !number.contains(DASHES)),
            rises: members.len() > 1
                && numbers.is_sorted_by(|one, next| one.is_some() && one < next)
                && members.iter().all(|member| !member.has_subsection)
                && !CODE_ENDINGS.iter().any(|ending| before.ends_with(ending)),
        }
    }
}

impl Sections {
    /// Those after `low`, up to `high`.
    fn between(low: &str, high: &str, low_end: usize) -> Option<Self> {
        let from = |low: &str, high: &str| {
            let Counted { stem, count: last, width } = counted(high)?;
            // As in `2000e to 2000e-17` and `717-717w`.
            let is_parent = stem.strip_suffix(['.', '-', '#']) == Some(&plain(low));
            let (first, width) = match is_parent {
                true => (0, width),
                false => counted(low).filter(|low| low.stem == stem).map(|low| (low.count, low.width))?,
            };
            (first < last && last - first <= MAX_SECTIONS).then_some(Self {
                low_end,
                stem,
                counts: first + 1..=last,
                width,
            })
        };
        from(low, high).or_else(|| from(without_letter(low), without_letter(high)))
    }

    /// Many states write one section as `53-30`, and list them as `§§ 53-30, 54-196`. So a dash after a number that
    /// short makes a range only where `§§` has nothing else to be plural for, or where the `setting` shows it.
    fn dashed(text: &str, members: &[Member], place: usize, setting: Setting) -> Option<Self> {
        let Member { number: at, lead, has_subsection, .. } = &members[place];
        let number = Some(&text[at.clone()]).filter(|number| number.len() <= MAX_NUMBER_BYTES)?;
        number.match_indices(DASHES).find_map(|(dash, sign)| {
            let (low, high) = (&number[..dash], &number[dash + sign.len()..]);
            let is_digits = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
            // After one `§`, only such as `1981-1988` is too unlike a state's section to be one.
            if *lead == Lead::One && !setting.is_federal && (low.len() < 4 || high.len() != low.len()) {
                return None;
            }
            if !is_digits(low) || !is_digits(without_letter(high)) {
                return Self::between(low, high, at.start + dash).filter(|_| low.len() >= 3);
            }
            let is_alone = members.len() == 1 && !has_subsection && !text[at.end..].starts_with(" et");
            let digits = without_letter(high).len();
            let is_doubtful =
                digits > low.len() || (low.len() < 3 && (*has_subsection || !setting.has_undashed));
            let is_shown = is_alone || setting.is_federal || setting.rises;
            if is_in_chapter(text, members, place, dash + sign.len()) || (is_doubtful && !is_shown) {
                return None;
            }
            // `1981-86` leaves out the digits that repeat.
            let shared = if digits >= 2 { low.len().saturating_sub(digits) } else { 0 };
            Self::between(low, &format!("{}{high}", &low[..shared]), at.start + dash)
        })
    }

    /// The ranges among a list's members, in order.
    pub fn among(text: &str, members: &[Member]) -> impl Iterator<Item = Self> {
        let setting = Setting::of(text, members);
        (0..members.len()).filter_map(move |place| {
            let number = |place: usize| &text[members[place].number.clone()];
            if members[place].ends_range {
                return Self::between(number(place - 1), number(place), members[place - 1].number.end);
            }
            let begins_range = members.get(place + 1).is_some_and(|next| next.ends_range);
            (!begins_range).then(|| Self::dashed(text, members, place, setting))?
        })
    }

    /// The blocks, last first, and then a bare sign: a citation's section is an aside only after another.
    pub fn words(&self) -> Vec<String> {
        let (mut words, mut first) = (vec![SIGN.to_owned()], *self.counts.start());
        let unpadded = if self.width == 0 { 0 } else { 10_u32.pow(self.width as u32 - 1) };
        for (end, width) in [(unpadded, self.width), (u32::MAX, 0)] {
            let end = end.min(self.counts.end() + 1);
            while let Some(size) =
                BLOCK_SIZES.into_iter().find(|&size| first % size == 0 && first + size <= end)
            {
                words.push(block(&self.stem, first, size, width));
                first += size;
            }
        }
        words.reverse();
        words
    }
}

/// Whether the word is a block, rather than the sign before them.
pub(super) fn is_block(word: &str) -> bool {
    word != SIGN
}
