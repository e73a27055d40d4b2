//! Reads runs of ordinary words 64 bytes at a time. It is only a short cut: the words are those of [`Words`].
//!
//! An ordinary word is short and ASCII, begins with a letter, follows a space or a comma and a space, and is followed by a space or a
//! comma. No rule can join, split or mark it.

use super::Words;

const WINDOW: usize = 64;
/// A word's head is loaded whole, wherever in the window it starts.
const LOADED: usize = WINDOW + size_of::<u128>();

/// A bit for each byte of a window.
#[derive(Debug, Default, PartialEq)]
struct Classes {
    alphanumeric: u64,
    digits: u64,
    spaces: u64,
    commas: u64,
}

impl Classes {
    #[cfg(any(test, not(target_arch = "x86_64")))]
    fn portable(bytes: &[u8; LOADED]) -> Self {
        let bits = |test: fn(&u8) -> bool| (0..WINDOW).map(|at| u64::from(test(&bytes[at])) << at).sum();
        let alphanumeric = bits(u8::is_ascii_alphanumeric);
        Self {
            alphanumeric,
            digits: bits(u8::is_ascii_digit),
            spaces: bits(|&byte| byte == b' '),
            commas: bits(|&byte| byte == b','),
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
                classes.spaces |= bits(_mm_cmpeq_epi8(part, each(b' ')));
                classes.commas |= bits(_mm_cmpeq_epi8(part, each(b',')));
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

impl Words<'_> {
    /// The longest word that [`Self::read_ordinary`] takes.
    pub const ORDINARY_BYTES: usize = 12;

    /// Visits the [heads](super::Word::head) of the next words, for as long as they are ordinary ones, which have no
    /// marks. It may stop sooner, so call it before each [`Self::next_word`] or [`Self::next_with_marks`].
    #[inline(always)]
    pub fn read_ordinary(&mut self, mut visit: impl FnMut(u128)) {
        if self.layout.is_interrupted() {
            return;
        }
        while self.at == self.last.1 && matches!(self.quick.get(self.at), Some(b' ' | b',')) {
            let (base, mut padded) = (self.at, [0; LOADED]);
            let rest = &self.quick[base..];
            let bytes = rest.first_chunk().unwrap_or_else(|| {
                padded[..rest.len()].copy_from_slice(rest);
                &padded
            });
            let Classes { alphanumeric, digits, spaces, commas } = Classes::of(bytes);
            // The window starts at the end of the last word.
            let (starts, ends) = (alphanumeric & !(alphanumeric << 1), !alphanumeric & (alphanumeric << 1));
            let commas_between = commas & (ends | 1) & (spaces >> 1);
            let spaces_between = spaces & (ends | 1 | commas_between << 1);
            let run = (alphanumeric & !(starts & digits) | commas_between | spaces_between).trailing_ones();
            let through_run = u64::MAX >> (u64::BITS - 1).saturating_sub(run);
            let (mut starts, mut ends) = (starts, ends & (spaces | commas) & through_run);
            if ends == 0 {
                return;
            }
            while ends != 0 {
                let (start, end) =
                    (starts.trailing_zeros() as usize % WINDOW, ends.trailing_zeros() as usize);
                if end - start > Self::ORDINARY_BYTES {
                    return;
                }
                let written = u128::from_le_bytes(*bytes[start..].first_chunk().expect("it was loaded"));
                // Digits have the bit of lower case already.
                visit((written | (0x20 * (u128::MAX / 255))) & HEAD_MASKS[end - start]);
                (self.last, self.at) = ((base + start, base + end), base + end);
                (starts, ends) = (starts & (starts - 1), ends & (ends - 1));
            }
            if run < u64::BITS - 1 {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Marks, Rules};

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
                     im\u{ad}mune *692 [6] § & s sections and (b) 12(a) \u{c}8\n \nCite as [t]he A. V. §§101-120";
        let words: Vec<&str> = words.split(' ').collect();
        let gaps = [
            " ", " ", " ", " ", " ", " ", " ", ", ", ", ", ". ", ".", ",", "  ", " ,", ",, ", "\n\n", "-",
            "- ", "'", "", "; ", "\0",
        ];
        let (mut random, mut taken) = (1_u64, 0);
        let mut pick = |count: usize| {
            random = random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            (random >> 33) as usize % count
        };
        for round in 0..25_000 {
            let (kinds_of_word, kinds_of_gap) = (1 + pick(words.len()), 1 + pick(gaps.len()));
            let mut text = String::new();
            for _ in 0..pick(60) {
                text.extend([gaps[pick(kinds_of_gap)], words[pick(kinds_of_word)]]);
            }
            let mut read = |short_cut: bool| {
                let (mut reader, mut all) = (
                    Words::under(
                        [Rules::First, Rules::Second, Rules::Third, Rules::Fourth, Rules::Fifth][round % 5],
                        &text,
                    ),
                    Vec::new(),
                );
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
