//! Which characters belong to words, and the form in which each is compared.

use unicode_normalization::char::{decompose_compatible, is_combining_mark};

/// U+0092 is what a Windows apostrophe becomes when it is decoded as Latin-1.
pub(super) fn is_apostrophe(character: char) -> bool {
    matches!(character, '\'' | '’' | '‘' | 'ʼ' | '\u{92}')
}

#[inline]
pub(super) fn starts_word(character: char) -> bool {
    if character.is_ascii() {
        return character.is_ascii_alphanumeric();
    }
    // Footnote marks and fractions count as numeric, but would spoil the word that they touch.
    let raised = matches!(character, '²' | '³' | '¹' | '¼'..='¾' | '\u{2070}'..='\u{209f}' | '⅐'..='⅟');
    character.is_alphanumeric() && !raised && !is_apostrophe(character) && !is_ignored(character)
}

/// Accents and invisible marks, which neither change a word nor end it.
fn is_ignored(character: char) -> bool {
    matches!(character,
        '\u{ad}' | '\u{200c}' | '\u{200d}' | '\u{2060}' | '\u{feff}'
        | '\u{300}'..='\u{36f}' | '\u{1ab0}'..='\u{1aff}' | '\u{1dc0}'..='\u{1dff}'
        | '\u{20d0}'..='\u{20ff}' | '\u{fe00}'..='\u{fe0f}' | '\u{fe20}'..='\u{fe2f}')
}

/// Appends the folded form of the word that `text` starts with, and returns its width in `text`.
#[inline]
pub(super) fn fold_word(text: &str, folded: &mut String) -> usize {
    for (at, character) in text.char_indices() {
        if character.is_ascii_alphanumeric() {
            folded.push(character.to_ascii_lowercase());
        } else if character.is_ascii() || !fold_beyond_ascii(character, folded) {
            return at;
        }
    }
    text.len()
}

/// Returns false if the character ends the word.
fn fold_beyond_ascii(character: char, folded: &mut String) -> bool {
    let belongs = |character| starts_word(character) || is_combining_mark(character);
    if is_ignored(character) {
        return true;
    }
    if !belongs(character) {
        return false;
    }
    decompose_compatible(character, |part| {
        for lower in part.to_lowercase().filter(|&lower| belongs(lower) && !is_ignored(lower)) {
            // Unicode has no decomposition for these, but people type them so.
            match lower {
                'ß' => folded.push_str("ss"),
                'æ' => folded.push_str("ae"),
                'œ' => folded.push_str("oe"),
                'ø' => folded.push('o'),
                'ł' => folded.push('l'),
                'đ' => folded.push('d'),
                'ħ' => folded.push('h'),
                'ı' => folded.push('i'),
                'ς' => folded.push('σ'),
                other => folded.push(other),
            }
        }
    });
    true
}
