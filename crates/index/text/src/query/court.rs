//! Tells a court or a date, in the parenthesis after a citation, from words that may be searched for.

use crate::words::is_abbreviation;

/// The words of courts' names and of dates that no rule of shape tells. Each state has one here.
const TELLING_WORDS: &str = "alabama alaska amended april arizona arkansas august banc cadc california carolina \
                             circuit colorado columbia connecticut court curiam dakota december decided delaware \
                             district enacted february florida georgia guam hampshire hawaii idaho illinois indiana \
                             iowa island islands january jersey july june kansas kentucky louisiana maine march \
                             maryland massachusetts may mexico michigan minnesota mississippi missouri montana \
                             nebraska nevada november october ohio oklahoma oregon pennsylvania repealed reprint \
                             reprinted rico scotus september tennessee texas utah vermont virginia washington west \
                             wisconsin wyoming york";

/// These tell only when they stand last: `(Official translation 1990)`, but not `(translation errors 1990)`.
const EDITIONS: &[&str] = &["edition", "translation"];

/// A federal district, as in `sdny`, `edpa` or `d me`.
fn is_district(word: &str) -> bool {
    matches!(word.as_bytes(), [b'd'] | [b'n' | b's' | b'e' | b'w' | b'm' | b'c', b'd', _, _])
}

/// Whether the text before a year shows that it says who decided or published, or when. It does if it has a dot,
/// a number, an abbreviation or a telling word, or if it is a name or an edition.
pub(super) fn is_court(written: &str) -> bool {
    let words = || written.split(|next: char| !next.is_alphanumeric()).filter(|word| !word.is_empty());
    let is_telling = |word: &str| {
        let lower = word.to_ascii_lowercase();
        (word.len() > 1 && is_abbreviation(&word.to_ascii_uppercase()))
            || is_district(&lower)
            || TELLING_WORDS.split(' ').any(|listed| listed == lower)
    };
    written.contains(|next: char| next == '.' || next.is_ascii_digit())
        || words().any(is_telling)
        || words().next_back().is_some_and(|last| EDITIONS.contains(&last))
        || is_name(written)
}

/// A name begins and ends with a capitalised word, as `Vernon's` and `Commission on Civil Rights` do.
fn is_name(written: &str) -> bool {
    let words =
        written.split_whitespace().map(|word| word.trim_matches(|sign: char| !sign.is_alphanumeric()));
    let mut words = words.filter(|word| !matches!(*word, "" | "of" | "the" | "and"));
    [words.next(), words.next_back()].into_iter().flatten().all(|word| word.starts_with(char::is_uppercase))
}
