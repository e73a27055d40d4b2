//! What a text says about a word's place, beyond the word itself. The index lists the positions of each mark.

use std::ops::{BitOr, Range};

use serde::{Deserialize, Serialize};

use super::Unit;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mark {
    /// The word begins a sentence, other than the first.
    Sentence,
    Paragraph,
    /// It interrupts the text, as a page mark or a running header does. Phrases and distances pass over it.
    Aside,
    /// It is the whole of a word that a hyphen broke at a line end, and stands between the two halves.
    /// Nothing in the text tells `immu-nity` from `well-known`, so both readings are kept. So they are for a word
    /// in pieces, such as `sh[oul]d`, whose inner pieces are asides.
    Rejoined,
    /// It follows `&`.
    Ampersand,
    /// It follows `§`.
    Section,
    /// It begins the first member of a [`List`], or a later one.
    FirstSection,
    LaterSection,
    FirstSubsection,
    LaterSubsection,
    /// It is three digits after a number and a comma, as the `345` of `12,345` is.
    Thousands,
    /// It begins footnotes that may interrupt a sentence, up to the next word that is [`Self::Resumed`].
    Footnotes,
    Resumed,
    /// It is a number that may be a section's.
    MaybeSection,
    /// It is the whole of a word whose halves stand before and after footnotes. It is an aside after the second half.
    Parted,
    /// It is digits after a number's point, as the `5` of `14.5` is.
    Decimal,
    /// A dash links it to a number, as in `20-54` and `384-b`.
    Dashed,
    /// A colon does, as in `2C:11`.
    Colon,
    /// It surely goes on with the number before it, so no match of a number begins at it or ends before it.
    Continues,
    /// It is a label in parentheses, as the `a` of `10(a)` is.
    Enclosed,
    /// It begins a sum of dollars.
    Money,
    /// It ends a percentage.
    Percent,
    /// It begins a section whose [`Self::Title`] follows, as in `sections 5 and 7 of title 18`.
    Titled,
    /// It is the number of a federal code's title, after its sections.
    Title,
    /// It is [`Self::Titled`], and that title is of the Code of Federal Regulations.
    Regulation,
    /// It is a number before a fraction's sign, as in `5½`. The sign is no word.
    Fractional,
    /// These say which sign that is. They are the bits of its place in [`FRACTIONS`].
    Fraction1,
    Fraction2,
    Fraction4,
    Fraction8,
    Fraction16,
    /// It is capitalised, and follows three or more unspaced initials, as in `J.E.B. Stuart`.
    AfterInitials,
}

/// The commonest is first, since it needs no mark but [`Mark::Fractional`].
const FRACTIONS: [char; 18] =
    ['½', '¼', '¾', '⅓', '⅔', '⅛', '⅜', '⅝', '⅞', '⅕', '⅖', '⅗', '⅘', '⅙', '⅚', '⅐', '⅑', '⅒'];

/// A list whose later members leave out what they share with the first. Each belongs to the nearest first one before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum List {
    /// `42 U.S.C. §§ 1983, 1985`
    Sections,
    /// `12(b)(1) and (6)`
    Subsections,
}

impl List {
    /// The marks of its first member and of its later ones.
    pub fn marks(self) -> [Mark; 2] {
        match self {
            Self::Sections => [Mark::FirstSection, Mark::LaterSection],
            Self::Subsections => [Mark::FirstSubsection, Mark::LaterSubsection],
        }
    }
}

impl Mark {
    pub const ALL: [Self; 32] = [
        Self::Sentence,
        Self::Paragraph,
        Self::Aside,
        Self::Rejoined,
        Self::Ampersand,
        Self::Section,
        Self::FirstSection,
        Self::LaterSection,
        Self::FirstSubsection,
        Self::LaterSubsection,
        Self::Thousands,
        Self::Footnotes,
        Self::Resumed,
        Self::MaybeSection,
        Self::Parted,
        Self::Decimal,
        Self::Dashed,
        Self::Colon,
        Self::Continues,
        Self::Enclosed,
        Self::Money,
        Self::Percent,
        Self::Titled,
        Self::Title,
        Self::Regulation,
        Self::Fractional,
        Self::Fraction1,
        Self::Fraction2,
        Self::Fraction4,
        Self::Fraction8,
        Self::Fraction16,
        Self::AfterInitials,
    ];
}

impl From<Unit> for Mark {
    fn from(unit: Unit) -> Self {
        match unit {
            Unit::Sentence => Self::Sentence,
            Unit::Paragraph => Self::Paragraph,
        }
    }
}

/// The marks of one word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks(u32);

impl Marks {
    pub const NONE: Self = Self(0);

    #[inline]
    pub(crate) fn when(holds: bool, mark: Mark) -> Self {
        Self(u32::from(holds) << mark as u8)
    }

    #[inline]
    pub(crate) fn of(mark: Mark) -> Self {
        Self::when(true, mark)
    }

    #[inline]
    pub(crate) fn without(self, mark: Mark) -> Self {
        Self(self.0 & !(1 << mark as u8))
    }

    #[inline]
    pub fn has(self, mark: Mark) -> bool {
        self.0 & 1 << mark as u8 != 0
    }

    #[inline]
    pub fn iter(self) -> impl Iterator<Item = Mark> {
        let mut left = self.0;
        std::iter::from_fn(move || {
            let mark = *Mark::ALL.get(left.trailing_zeros() as usize)?;
            left &= left - 1;
            Some(mark)
        })
    }

    /// Those of a number that `rest` follows, if that begins with a fraction's sign.
    #[inline]
    pub(super) fn of_fraction(rest: &str) -> Self {
        let sign = rest.chars().next().filter(|sign| !sign.is_ascii());
        let place = sign.and_then(|sign| FRACTIONS.iter().position(|&it| it == sign));
        place.map_or(Self::NONE, |place| {
            Self::of(Mark::Fractional) | Self((place as u32) << Mark::Fraction1 as u8)
        })
    }

    /// Those that a sign gives the word at `start`. The word before it ends at `previous_end`.
    #[inline]
    pub(super) fn of_signs(text: &str, previous_end: usize, start: usize) -> Self {
        let bytes = text.as_bytes();
        let is_joined =
            matches!(bytes[previous_end..start].trim_ascii_end(), [.., b'&'] | [.., b'&', 0xc2, 0xa0]);
        let is_section = bytes[start].is_ascii_digit() && text[previous_end..start].trim_end().ends_with('§');
        Self::when(is_joined, Mark::Ampersand) | Self::when(is_section, Mark::Section)
    }
}

impl BitOr for Marks {
    type Output = Self;

    #[inline]
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

/// Recognises `*692`, `[*692]`, a footnote's `[6]`, and `-8-` at the foot of a page.
pub(super) fn is_aside(text: &str, word: Range<usize>) -> bool {
    let (before, number, after) = (&text[..word.start], &text[word.clone()], &text[word.end..]);
    if number.len() > 5 || !number.bytes().all(|byte| byte.is_ascii_digit()) {
        return false;
    }
    if let Some(before) = before.strip_suffix('[') {
        // The brackets of `§ 240[1]` hold a subsection.
        return number.len() <= 3
            && after.starts_with(']')
            && !before.ends_with(|last: char| last.is_ascii_digit());
    }
    let after_dash = after.strip_prefix(' ').unwrap_or(after).strip_prefix('-');
    let ends_page = |rest: &str| rest.trim_start_matches([' ', '\r', '\n']).starts_with('\u{c}');
    before.ends_with('*')
        || ((before.ends_with('-') || before.ends_with("- ")) && after_dash.is_some_and(ends_page))
}
