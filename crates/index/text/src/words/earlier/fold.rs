//! Folds words as the earlier rules do.

pub(super) use crate::words::fold::{is_apostrophe, starts_word};
use crate::words::{
    Rules,
    fold::{self, fold_beyond_ascii, fold_unspaced},
    unicode,
};

/// Before [`Rules::Fourth`], the ʻokina is a letter.
fn is_glottal_stop(character: char, rules: Rules) -> bool {
    rules >= Rules::Fourth && fold::is_glottal_stop(character)
}

pub(super) fn is_spaced_letter(character: char, rules: Rules) -> bool {
    fold::is_spaced_letter(character) || (rules < Rules::Fourth && fold::is_glottal_stop(character))
}

/// Appends the folded form of the word that `text` starts with, and returns its width in `text`.
#[inline(always)]
pub(super) fn fold_word(text: &str, rules: Rules, folded: &mut String) -> usize {
    for (at, character) in text.char_indices() {
        if character.is_ascii_alphanumeric() {
            folded.push(character.to_ascii_lowercase());
        } else if character.is_ascii() {
            return at;
        } else if rules != Rules::First && unicode::is_unspaced(character) && starts_word(character) {
            return if at == 0 { fold_unspaced(text, folded) } else { at };
        } else if !is_glottal_stop(character, rules) && !fold_beyond_ascii(character, folded) {
            return at;
        }
    }
    text.len()
}
