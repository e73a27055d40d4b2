//! A text as the run of its folded letters and digits, with what parts each from the one before.
//!
//! Quotations are compared in this form. So capitals, punctuation and the breaking of lines make no difference, and all
//! else does: `notable` is not `not able`, `1.5` is not `15`, `$.50` is not `$50`, and `State's` is not `States`.

use std::ops::Range;

use tidemark_text::{Mark, Words, words};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Gap {
    None,
    /// Printers and writers add and drop these, so it agrees with any gap. But no quotation begins or ends at one, as
    /// `custodial` would in `non-custodial`.
    Hyphen,
    /// A dash, signs without a space, or a line's end, where a hyphen may have been lost.
    Loose,
    Space,
}

impl Gap {
    pub fn agrees_with(self, other: Self) -> bool {
        !matches!((self, other), (Self::None, Self::Space) | (Self::Space, Self::None))
    }
}

#[derive(Clone, Default)]
pub struct Letters {
    pub bytes: Vec<u8>,
    /// Before each byte.
    pub gaps: Vec<Gap>,
    /// For each byte, where its character begins in the text.
    offsets: Vec<u32>,
}

/// The bytes of the page marks, running heads, footnote calls and footnotes that interrupt a text, in order.
pub fn interruptions(text: &str) -> Vec<Range<usize>> {
    let (mut all, mut words) = (Vec::<Range<usize>>::new(), Words::new(text));
    let (mut notes, mut last_end) = (None, 0);
    while let Some((word, marks)) = words.next_with_marks() {
        if marks.has(Mark::Resumed)
            && let Some(start) = notes.take()
        {
            all.truncate(all.partition_point(|aside| aside.start < start));
            all.push(start..word.start);
        }
        if marks.has(Mark::Footnotes) {
            notes = Some(word.start);
        }
        if marks.has(Mark::Rejoined) || word.start < last_end {
            continue;
        }
        last_end = word.end;
        // The inner piece of `sh[oul]d` is marked too.
        let is_piece = text[..word.start].ends_with(['[', ']', '\'', '’'])
            && word.text.bytes().all(|it| it.is_ascii_lowercase());
        let is_call = word.text.len() <= 3
            && word.text.bytes().all(|it| it.is_ascii_digit())
            && text[word.end..].starts_with(']')
            && text[..word.start]
                .strip_suffix('[')
                .is_some_and(|it| it.ends_with(|last: char| last.is_alphabetic() || ",.;:".contains(last)));
        if (marks.has(Mark::Aside) && !is_piece) || is_call {
            all.push(word.start..word.end);
        }
    }
    all
}

const CURRENCIES: &str = "$£€¥¢";

/// Every other sign counts as a letter does.
fn is_punctuation(character: char) -> bool {
    match character {
        '$' | '%' | '<' | '>' | '=' | '+' | '‰' => false,
        _ if character.is_alphanumeric() => false,
        '\0'..='¡' | '¦'..='©' | '«'..='¯' | '´'..='¸' | '»' | '¿' | '−' => true,
        // Accents, general punctuation, marks of trade, rules and bullets, and what has no meaning of its own.
        '\u{2b0}'..='\u{36f}'
        | '\u{2000}'..='\u{206f}'
        | '™'
        | '\u{2500}'..='\u{25ff}'
        | '\u{3000}'..='\u{303f}' => true,
        _ => {
            matches!(character, '\u{e000}'..='\u{f8ff}' | '\u{fe00}'..='\u{fe0f}' | '\u{feff}' | '\u{fff0}'..='\u{ffff}')
        }
    }
}

/// Whether it is a sign such as `<`, which may have spaces around it or not.
fn stands_alone(character: char) -> bool {
    !character.is_alphanumeric() && character != '%' && !CURRENCIES.contains(character)
}

/// The minus and the point that belong to a number after this text, as in `-.5`, each with its place.
fn leading_signs(before: &str) -> impl Iterator<Item = (u8, usize)> {
    let unpointed = before.strip_suffix('.');
    let unsigned = unpointed.unwrap_or(before).strip_suffix(['-', '−', '–']);
    let rest = unsigned.or(unpointed).unwrap_or(before);
    let is_apart = !rest
        .ends_with(|it: char| !it.is_whitespace() && !"([\"“<>=+".contains(it) && !CURRENCIES.contains(it));
    let is_ellipsis = unsigned.is_none() && rest.ends_with(". . ");
    [(b'-', unsigned), (b'.', unpointed)]
        .into_iter()
        .filter_map(move |(sign, rest)| Some((sign, rest.filter(|_| is_apart && !is_ellipsis)?.len())))
}

impl Letters {
    /// Less the `skipped` bytes.
    pub fn of(text: &str, skipped: &[Range<usize>]) -> Self {
        let mut all = Self::default();
        let (mut from, mut last_end, mut has_skipped) = (0, 0, false);
        for skip in skipped.iter().chain([&(text.len()..text.len())]) {
            for (at, character) in text[from..skip.start.max(from)].char_indices() {
                if is_punctuation(character) {
                    continue;
                }
                let (at, mut buffer) = (from + at, [0; 4]);
                let foreign =
                    (!character.is_ascii()).then(|| words(character.encode_utf8(&mut [0; 4])).concat());
                let follows_digit = text[..at].ends_with(|it: char| it.is_ascii_digit());
                // A sign or a fraction folds to nothing, and so does the raised digit of a note's call.
                let is_sign = if "⁰¹²³⁴⁵⁶⁷⁸⁹".contains(character) {
                    follows_digit
                } else {
                    !character.is_alphabetic()
                };
                let folded = foreign.as_deref().filter(|it| !(it.is_empty() && is_sign));
                let folded = folded.unwrap_or(character.to_ascii_lowercase().encode_utf8(&mut buffer));
                let Some(&first) = folded.as_bytes().first() else { continue };
                let mut gap = match &text[last_end..at] {
                    _ if all.bytes.is_empty() => Gap::Space,
                    "" => Gap::None,
                    " " => Gap::Space,
                    signs => all.gap_of(signs, &text[at..], has_skipped, last_end),
                };
                let last = text[..last_end].chars().next_back().filter(|_| !all.bytes.is_empty());
                if first == b'%'
                    || last.is_some_and(|it| CURRENCIES.contains(it))
                    || (character.is_numeric() && !character.is_ascii() && follows_digit)
                {
                    gap = Gap::None;
                } else if !all.bytes.is_empty()
                    && [Some(character), last].into_iter().flatten().any(stands_alone)
                {
                    gap = Gap::Loose;
                }
                if first.is_ascii_digit() || CURRENCIES.contains(character) {
                    for (sign, at) in leading_signs(&text[..at]) {
                        all.push(sign, std::mem::replace(&mut gap, Gap::None), at);
                    }
                }
                for &byte in folded.as_bytes() {
                    all.push(byte, std::mem::replace(&mut gap, Gap::None), at);
                }
                (last_end, has_skipped) = (at + character.len_utf8(), false);
            }
            (from, has_skipped) = (skip.end.max(from), true);
        }
        all
    }

    fn push(&mut self, byte: u8, gap: Gap, at: usize) {
        self.bytes.push(byte);
        self.gaps.push(gap);
        self.offsets.push(at as u32);
    }

    /// Keeps a sign that belongs to its word or number.
    fn gap_of(&mut self, signs: &str, rest: &str, has_skipped: bool, at: usize) -> Gap {
        let digits = rest.bytes().take(4).take_while(u8::is_ascii_digit).count();
        let is_in_number = digits > 0 && self.bytes.last().is_some_and(u8::is_ascii_digit);
        let kept = match signs.trim_matches(['[', ']']) {
            "'" | "’" | "‘" | "\u{92}" => b'\'',
            "." if is_in_number => b'.',
            "/" | "⁄" if is_in_number => b'/',
            ":" if is_in_number => b':',
            "," if is_in_number && digits == 3 => return Gap::None,
            "" => return Gap::None,
            _ if is_in_number => return Gap::Space,
            // `i. e.` is `i.e.`
            ". " if self.gaps.last() != Some(&Gap::None) && rest.get(1..2) == Some(".") => return Gap::Loose,
            signs if signs.contains('\n') && signs.trim().is_empty() => return Gap::Loose,
            signs => {
                let is_hyphen = signs.starts_with(['-', '‐', '‑', '\u{ad}', '¬', '\u{2}', '\u{fffe}']);
                return match signs.contains(char::is_whitespace) {
                    _ if is_hyphen && !signs.starts_with("--") => Gap::Hyphen,
                    true if !has_skipped || signs.starts_with(char::is_whitespace) => Gap::Space,
                    _ => Gap::Loose,
                };
            }
        };
        self.push(kept, Gap::None, at);
        Gap::None
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// Whether a word begins or the text ends at `at`.
    pub fn is_edge(&self, at: usize) -> bool {
        self.gaps.get(at).is_none_or(|gap| matches!(gap, Gap::Loose | Gap::Space))
    }

    /// The edges from `at` on.
    pub fn edges_from(&self, at: usize) -> impl Iterator<Item = usize> {
        (at..=self.len()).filter(|&at| self.is_edge(at))
    }

    /// The last edge up to `at`, or else a place that is further back than any word is long.
    pub fn edge_before(&self, at: usize) -> usize {
        (at.saturating_sub(64)..=at).rfind(|&at| self.is_edge(at)).unwrap_or(at.saturating_sub(64))
    }

    pub fn words(&self, within: Range<usize>) -> impl Iterator<Item = &[u8]> {
        let mut start = within.start;
        let ends = (within.start + 1..=within.end).filter(move |&at| at == within.end || self.is_edge(at));
        ends.map(move |end| &self.bytes[std::mem::replace(&mut start, end)..end])
    }

    pub fn slice(&self, within: Range<usize>) -> Self {
        Self { bytes: self.bytes[within.clone()].into(), gaps: self.gaps[within].into(), offsets: Vec::new() }
    }

    /// The bytes of `text` that these letters, of which there must be some, come from.
    pub fn source(&self, text: &str, within: &Range<usize>) -> Range<usize> {
        self.offsets[within.start] as usize
            ..text.ceil_char_boundary(self.offsets[within.end - 1] as usize + 1)
    }
}
