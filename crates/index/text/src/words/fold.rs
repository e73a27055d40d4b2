//! Which characters belong to words, and the form in which each is compared.

use unicode_normalization::char::{decompose_compatible, is_combining_mark};

use super::unicode;

/// Ends the folded form of a character that is a word by itself.
const UNSPACED_END: char = '_';

/// U+0092 is what a Windows apostrophe becomes when it is decoded as Latin-1.
pub(super) fn is_apostrophe(character: char) -> bool {
    matches!(character, '\'' | '’' | '‘' | 'ʼ' | '\u{92}')
}

#[inline]
pub(super) fn starts_word(character: char) -> bool {
    if character.is_ascii() {
        return character.is_ascii_alphanumeric();
    }
    // The commonest signs, dashes and quotes need no table.
    if matches!(character, '\u{80}'..='©' | '\u{2000}'..='\u{206f}') {
        return false;
    }
    // Footnote marks and fractions count as numeric, but would spoil the word that they touch.
    let raised = matches!(character, '²' | '³' | '¹' | '¼'..='¾' | '\u{2070}'..='\u{209f}' | '⅐'..='⅟');
    unicode::is_alphanumeric(character) && !raised && !is_apostrophe(character) && !is_ignored(character)
}

/// Whether a word that begins with this character begins with a letter, of a script that has spaces.
pub(super) fn is_spaced_letter(character: char) -> bool {
    if character.is_ascii() {
        return character.is_ascii_alphabetic();
    }
    // A few letters fold to nothing.
    let mut folded = String::new();
    fold_beyond_ascii(character, &mut folded);
    starts_word(character)
        && unicode::is_alphabetic(character)
        && !unicode::is_unspaced(character)
        && !folded.is_empty()
        && !is_glottal_stop(character)
}

/// Whether it is the ʻokina of `Hawaiʻi` or a like sign, which counts as an accent does.
pub(super) fn is_glottal_stop(character: char) -> bool {
    matches!(character, 'ʻ' | 'ʽ' | 'ʾ' | 'ʿ')
}

pub(super) fn continues_word(character: char) -> bool {
    starts_word(character) || is_combining_mark(character) || is_ignored(character)
}

/// Accents and invisible marks, which neither change a word nor end it.
fn is_ignored(character: char) -> bool {
    matches!(character,
        '\u{ad}' | '\u{200c}' | '\u{200d}' | '\u{2060}' | '\u{feff}'
        | '\u{300}'..='\u{36f}' | '\u{1ab0}'..='\u{1aff}' | '\u{1dc0}'..='\u{1dff}'
        | '\u{20d0}'..='\u{20ff}' | '\u{fe00}'..='\u{fe0f}' | '\u{fe20}'..='\u{fe2f}')
}

/// Appends the folded form of the word that `text` starts with, and returns its width in `text`.
#[inline(always)]
pub(super) fn fold_word(text: &str, folded: &mut String) -> usize {
    for (at, character) in text.char_indices() {
        if character.is_ascii_alphanumeric() {
            folded.push(character.to_ascii_lowercase());
        } else if character.is_ascii() {
            return at;
        } else if unicode::is_unspaced(character) && starts_word(character) {
            return if at == 0 { fold_unspaced(text, folded) } else { at };
        } else if !is_glottal_stop(character) && !fold_beyond_ascii(character, folded) {
            return at;
        }
    }
    text.len()
}

/// Appends the first character of `text` with the marks that attach to it, and returns their width.
pub(super) fn fold_unspaced(text: &str, folded: &mut String) -> usize {
    // Korean syllables may be spelled out letter by letter, and narrow kana have voicing marks of their own.
    let attaches = |next| {
        is_combining_mark(next) || is_ignored(next) || matches!(next, '\u{1160}'..='\u{11ff}' | 'ﾞ' | 'ﾟ')
    };
    let width =
        text.char_indices().skip(1).find(|&(_, next)| !attaches(next)).map_or(text.len(), |(at, _)| at);
    // A variation selector chooses among the shapes of one character.
    for character in
        text[..width].chars().filter(|character| !('\u{e0100}'..='\u{e01ef}').contains(character))
    {
        fold_beyond_ascii(character, folded);
    }
    folded.push(UNSPACED_END);
    width
}

/// Whether a folded word is one character of a script that has no spaces.
pub(crate) fn is_unspaced_word(word: &str) -> bool {
    word.ends_with(UNSPACED_END)
}

/// Returns false if the character ends the word.
pub(super) fn fold_beyond_ascii(character: char, folded: &mut String) -> bool {
    let belongs = |character| starts_word(character) || is_combining_mark(character);
    if is_ignored(character) {
        return true;
    }
    if !belongs(character) {
        return false;
    }
    decompose_compatible(character, |part| {
        let lower = unicode::to_lowercase(part);
        if belongs(lower) && !is_ignored(lower) {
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
