//! Reads one short ASCII word that no sign beside it can join to another, as nearly all words are.

use std::ops::RangeInclusive;

/// For each of 16 bytes that is ASCII and within `range`, its top bit. It tests all at once.
#[inline]
fn bytes_within(bytes: u128, range: RangeInclusive<u8>) -> u128 {
    const EACH: u64 = u64::MAX / 255;
    let half = |bytes: u64| {
        // Adding to seven bits carries into the eighth just if they are at least `least`.
        let at_least = |least: u8| (bytes & (0x7f * EACH)) + u64::from(0x80 - least) * EACH;
        u128::from(at_least(*range.start()) & !at_least(range.end() + 1) & !bytes & (0x80 * EACH))
    };
    half(bytes as u64) | half((bytes >> 64) as u64) << 64
}

pub(super) struct AsciiWord {
    pub start: usize,
    pub end: usize,
    /// See [`Word::head`](super::Word::head).
    pub head: u128,
    is_plain: bool,
}

impl AsciiWord {
    /// The next word from `at`, if it is such a word.
    #[inline(always)]
    pub fn next(text: &[u8], at: usize) -> Option<Self> {
        const EACH: u128 = u128::MAX / 255;
        let rest = text.get(at..)?;
        let gap = rest.iter().position(|byte| byte.is_ascii_alphanumeric() || !byte.is_ascii())?;
        let ahead: &[u8; 18] = rest[gap..].first_chunk()?;
        let written = u128::from_le_bytes(*ahead.first_chunk()?);
        let lower = written | (0x20 * EACH);
        let belonging = bytes_within(lower, b'a'..=b'z') | bytes_within(written, b'0'..=b'9');
        let length = (!belonging & (0x80 * EACH)).trailing_zeros() as usize / 8;
        let ends_plainly = |byte: u8| byte.is_ascii() && byte != b'\'';
        let simple = match ahead[length] {
            b'.' => length > 1 && ends_plainly(ahead[length + 1]),
            b'-' => ahead[length + 1].is_ascii_alphanumeric(),
            b'*' => false,
            b'[' => ahead[length + 1].is_ascii_digit(),
            b']' => matches!(ahead[length + 1], b' '..=b',' | b'.'..=b'@' | b'[' | b']' | b'\n'),
            next => ends_plainly(next),
        };
        // A page mark may be written against the next word.
        let is_starred = rest[..gap].last() == Some(&b'*');
        if !simple || is_starred || !(1..16).contains(&length) {
            return None;
        }
        let mask = (1 << (8 * length)) - 1;
        let head = lower & mask;
        Some(Self { start: at + gap, end: at + gap + length, head, is_plain: head == written & mask })
    }

    /// Returns whether the word is written as it folds. If it is not, `folded` gets its folded form.
    #[inline(always)]
    pub fn is_plain_or_fold(&self, folded: &mut String) -> bool {
        if !self.is_plain {
            // A copy of fixed length needs no call.
            let bytes = self.head.to_le_bytes();
            folded.clear();
            // SAFETY: the head has only ASCII letters, digits and zeros.
            folded.push_str(unsafe { str::from_utf8_unchecked(&bytes) });
            folded.truncate(self.end - self.start);
        }
        self.is_plain
    }
}
