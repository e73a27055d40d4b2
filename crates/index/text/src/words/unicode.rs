//! The properties of characters in Unicode 17, which stored words depend on.
//!
//! The standard library's tables change with the compiler, so these come from libraries whose versions are
//! pinned. The test `every_character_reads_as_it_always_has` fails if any of them changes a word.

use icu_casemap::CaseMapper;
use icu_properties::{
    CodePointMapData, CodePointSetData,
    props::{Alphabetic, GeneralCategory, GeneralCategoryGroup, Lowercase, Script},
};

/// The letters and digits that the libraries know from Unicode 18.
fn is_later(character: char) -> bool {
    matches!(u32::from(character),
        0x558 | 0x58b..=0x58c | 0x5c8..=0x5c9 | 0x208f | 0x209d..=0x209f | 0xa7dd | 0xa7e2 | 0xab6c..=0xab6d
        | 0x107bb..=0x107bf | 0x10ecb..=0x10ecd | 0x10ed9..=0x10eee | 0x10ef3 | 0x10ef5 | 0x10ef7..=0x10ef8
        | 0x11b0a | 0x11df0..=0x11df1 | 0x1246f | 0x12475..=0x1247f | 0x12550..=0x12686 | 0x18cd6..=0x18cda
        | 0x18d1f..=0x18d20 | 0x18e00..=0x19191 | 0x191a0..=0x191d2 | 0x1b123..=0x1b128 | 0x1b168 | 0x1d6a6
        | 0x1df1f..=0x1df24 | 0x1df2b..=0x1df81 | 0x1df90..=0x1df96 | 0x1dfcd..=0x1dfff | 0x2b81e
        | 0x3d000..=0x3fc3f)
}

pub(super) fn is_alphabetic(character: char) -> bool {
    character.is_ascii_alphabetic()
        || (!character.is_ascii()
            && CodePointSetData::new::<Alphabetic>().contains(character)
            && !is_later(character))
}

pub(super) fn is_alphanumeric(character: char) -> bool {
    let category = CodePointMapData::<GeneralCategory>::new().get(character);
    if GeneralCategoryGroup::Letter.union(GeneralCategoryGroup::Number).contains(category) {
        return !is_later(character);
    }
    is_alphabetic(character)
}

pub(super) fn is_lowercase(character: char) -> bool {
    character.is_ascii_lowercase()
        || (!character.is_ascii()
            && CodePointSetData::new::<Lowercase>().contains(character)
            && !is_later(character))
}

pub(super) fn to_lowercase(character: char) -> char {
    if is_later(character) { character } else { CaseMapper::new().simple_lowercase(character) }
}

/// Whether its script puts no spaces between words or, as Korean does, none before their endings.
pub(super) fn is_unspaced(character: char) -> bool {
    // The long-vowel and closing marks of Japanese belong to no one script.
    character >= '\u{e00}'
        && (matches!(character, 'ー' | 'ｰ' | '〆')
            || matches!(
                CodePointMapData::<Script>::new().get(character),
                Script::Han
                    | Script::Hiragana
                    | Script::Katakana
                    | Script::Bopomofo
                    | Script::Hangul
                    | Script::Thai
                    | Script::Lao
                    | Script::Khmer
                    | Script::Myanmar
            ))
}
