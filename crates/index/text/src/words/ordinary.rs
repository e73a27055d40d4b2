//! Reads runs of ordinary words 64 bytes at a time. It is only a short cut: the words are those of [`Words`].
//!
//! An ordinary word is short and ASCII, and begins with a letter. The signs beside it are such that no rule can join,
//! split or mark it: most often, a space on each side.

use std::ops::Range;

use super::{Words, lines::plain_wrap};

const WINDOW: usize = 64;
/// A word's head is loaded whole, wherever in the window it starts.
const LOADED: usize = WINDOW + size_of::<u128>();

/// A bit for each byte of a window.
#[derive(Debug, Default, PartialEq)]
struct Classes {
    alphanumeric: u64,
    digits: u64,
    /// Spaces and commas.
    separators: u64,
    /// The letter `n`, which makes a footnote's mark of `n1` and `FN1`.
    ens: u64,
}

impl Classes {
    #[cfg(any(test, not(target_arch = "x86_64")))]
    fn portable(bytes: &[u8; LOADED]) -> Self {
        let bits = |test: fn(&u8) -> bool| (0..WINDOW).map(|at| u64::from(test(&bytes[at])) << at).sum();
        let alphanumeric = bits(u8::is_ascii_alphanumeric);
        Self {
            alphanumeric,
            digits: bits(u8::is_ascii_digit),
            separators: bits(|&byte| byte == b' ' || byte == b','),
            ens: bits(|byte| byte | 0x20 == b'n'),
        }
    }

    #[cfg(not(target_arch = "x86_64"))]
    fn of(bytes: &[u8; LOADED]) -> Self {
        Self::portable(bytes)
    }

    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    fn of(bytes: &[u8; LOADED]) -> Self {
        use std::arch::x86_64::*;
        let mut classes = Self::default();
        for at in (0..WINDOW).step_by(16) {
            // SAFETY: SSE2 is part of every x86-64 processor, and the 16 bytes are within `bytes`.
            unsafe {
                let (part, each) =
                    (_mm_loadu_si128(bytes[at..].as_ptr().cast()), |byte: u8| _mm_set1_epi8(byte as i8));
                // The comparisons are signed, so bytes beyond ASCII are below every range.
                let within = |part, first: u8, last: u8| {
                    _mm_and_si128(_mm_cmpgt_epi8(part, each(first - 1)), _mm_cmplt_epi8(part, each(last + 1)))
                };
                let bits = |matches| u64::from(_mm_movemask_epi8(matches) as u16) << at;
                let letters = within(_mm_or_si128(part, each(0x20)), b'a', b'z');
                let digits = bits(within(part, b'0', b'9'));
                classes.alphanumeric |= bits(letters) | digits;
                classes.digits |= digits;
                let equal = |byte| _mm_cmpeq_epi8(part, each(byte));
                classes.ens |= bits(_mm_cmpeq_epi8(_mm_or_si128(part, each(0x20)), each(b'n')));
                classes.separators |= bits(_mm_or_si128(equal(b' '), equal(b',')));
            }
        }
        classes
    }
}

/// For each length, the bits of a head that a word has.
const HEAD_MASKS: [u128; 16] = {
    let (mut masks, mut length) = ([0; 16], 0);
    while length < 16 {
        masks[length] = (1 << (8 * length)) - 1;
        length += 1;
    }
    masks
};

/// A reader's place in its text.
pub(super) struct Run<'r> {
    pub text: &'r [u8],
    /// Where the search for the next word begins.
    pub at: &'r mut usize,
    /// The byte range of the word last read.
    pub last: &'r mut (usize, usize),
    /// Whether a word such as `immunity1` is left to the reader.
    pub stops_at_glued_numbers: bool,
    /// Before this place, a [`plain_wrap`] gives the next word no mark.
    pub wraps_end: usize,
}

/// Whether a word of this length surely ends where `rest` begins.
#[inline(always)]
fn ends_plainly(rest: &[u8], length: usize) -> bool {
    match *rest {
        [b'\n' | b'\r' | b';' | b':' | b'"' | b')' | b' ' | b',', ..] => true,
        [b'.', b' ' | b'\n' | b'\r' | b',' | b'"', ..] => length > 1,
        [b'-', next, ..] => next.is_ascii_alphanumeric(),
        _ => false,
    }
}

impl Run<'_> {
    /// Where the next word starts, if it begins with a letter and the signs before it can give it no mark.
    #[inline(always)]
    fn next_start(&self) -> Option<usize> {
        let rest = self.text.get(*self.at..).filter(|_| *self.at == self.last.1)?;
        let signs =
            rest.iter().position(|byte| !matches!(byte, b' ' | b',' | b';' | b':' | b'"' | b')' | b'-'))?;
        if rest[signs].is_ascii_alphabetic() {
            return (signs > 0).then_some(*self.at + signs);
        }
        let start = *self.at + plain_wrap(rest)?;
        (start < self.wraps_end).then_some(start)
    }

    /// Visits each word's head, its bytes as a head has them, and where they lie.
    #[inline(always)]
    pub fn read(self, mut visit: impl FnMut(u128, u128, Range<usize>)) {
        while let Some(base) = self.next_start() {
            let mut padded;
            let rest = &self.text[base..];
            let bytes = match rest.first_chunk() {
                Some(bytes) => bytes,
                None => {
                    padded = [0; LOADED];
                    padded[..rest.len()].copy_from_slice(rest);
                    &padded
                }
            };
            let Classes { alphanumeric, digits, separators, ens } = Classes::of(bytes);
            let mut starts = alphanumeric & !(alphanumeric << 1);
            let mut unusual = (starts | ens << 1) & digits;
            if digits != 0 && self.stops_at_glued_numbers {
                let letters = alphanumeric & !digits;
                unusual |= digits & letters << 1 & letters << 2 & letters << 3;
            }
            let run = (alphanumeric & !unusual | separators).trailing_ones();
            let through_run = u64::MAX >> (u64::BITS - 1).saturating_sub(run);
            let mut ends = !alphanumeric & (alphanumeric << 1) & through_run;
            if ends & !separators != 0 {
                // Some other sign ends both the run and its last word.
                let length = (alphanumeric << (u64::BITS - run)).leading_ones();
                if !ends_plainly(&bytes[run as usize..], length as usize) {
                    ends &= separators;
                }
            }
            if ends == 0 {
                return;
            }
            let mut last = *self.last;
            while ends != 0 {
                let start = starts.trailing_zeros() as usize % WINDOW;
                let end = ends.trailing_zeros() as usize;
                if end - start > Words::ORDINARY_BYTES {
                    break;
                }
                let written = u128::from_le_bytes(*bytes[start..].first_chunk().expect("it was loaded"));
                // Digits have the bit of lower case already.
                let (lower, mask) = (written | (0x20 * (u128::MAX / 255)), HEAD_MASKS[end - start]);
                visit(lower & mask, written & mask, base + start..base + end);
                last = (base + start, base + end);
                starts &= starts - 1;
                ends &= ends - 1;
            }
            *self.last = last;
            *self.at = last.1;
            if ends != 0 {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Marks;

    #[test]
    fn every_byte_is_classed_alike_in_both_forms() {
        for first in 0..=u8::MAX {
            let bytes = std::array::from_fn(|at| first.wrapping_add(at as u8));
            assert_eq!(Classes::of(&bytes), Classes::portable(&bytes));
        }
    }

    #[test]
    fn the_short_cut_changes_no_word_or_mark() {
        let words = "the Court a U v I 347 2d twelveletter thirteenchars unconstitutionality Inc Smith's café 法院 immu-\nnity \
                     im\u{ad}mune *692 [6] § & s sections and (b) 12(a) \u{c}8\n \nCite as [t]he A. V. §§101-120 immunity1 law2 3 1See FN1 n2 [FN3] causeFN4 384-b $5 im\u{2}mune";
        let words: Vec<&str> = words.split(' ').collect();
        let gaps = [
            " ", " ", " ", " ", " ", " ", " ", ", ", ", ", ". ", ".", ",", "  ", " ,", ",, ", "\n\n", "-",
            "- ", "'", "", "; ", "\0", "\n", " \r\n", ") ", " \"", ": ", ".\"", " (",
        ];
        let (mut random, mut taken) = (1_u64, 0);
        let mut pick = |count: usize| {
            random = random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            (random >> 33) as usize % count
        };
        for _ in 0..50_000 {
            let (kinds_of_word, kinds_of_gap) = (1 + pick(words.len()), 1 + pick(gaps.len()));
            let mut text = String::new();
            for _ in 0..pick(60) {
                text.extend([gaps[pick(kinds_of_gap)], words[pick(kinds_of_word)]]);
            }
            let mut read = |short_cut: bool| {
                let (mut reader, mut all) = (Words::new(&text), Vec::new());
                loop {
                    if short_cut {
                        let before = all.len();
                        reader.read_ordinary(|head| all.push((head, Marks::NONE)));
                        taken += all.len() - before;
                    }
                    let Some((word, marks)) = reader.next_with_marks() else { return all };
                    all.push((word.head, marks));
                }
            };
            assert_eq!(read(true), read(false), "{text:?}");
        }
        assert!(taken > 200_000, "{taken}");
    }
}
