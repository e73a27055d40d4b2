//! Looks a written name up in the table, apart from its series and from any publisher or edition in parentheses.

use super::{
    locator::split_series,
    names::{self, Name},
};
use crate::written::{Written, joined};

/// Whether a word is in parentheses, given its gap and whether the word before it was.
pub(super) fn is_enclosed(word: &Written<'_>, was_enclosed: bool) -> bool {
    let last_sign = word.gap.bytes().rfind(|sign| b"()[]".contains(sign));
    last_sign.map_or(was_enclosed, |sign| matches!(sign, b'(' | b'['))
}

pub(super) fn has_series(word: &Written<'_>) -> bool {
    split_series(&word.text).is_some()
}

/// The name's words that are, or that are not, in parentheses.
pub(super) fn part<'a, 'q>(
    name: &'a [Written<'q>],
    in_parentheses: bool,
) -> impl Iterator<Item = &'a Written<'q>> {
    let mut enclosed = false;
    name.iter().enumerate().filter_map(move |(at, word)| {
        enclosed = at > 0 && is_enclosed(word, enclosed);
        (enclosed == in_parentheses).then_some(word)
    })
}

/// A name as the table knows it.
pub(super) struct Title {
    /// The folded words, without the series and without a publisher or an edition in parentheses.
    pub base: String,
    pub series: String,
    pub listed: Option<&'static Name>,
}

impl Title {
    pub fn of(name: &[Written<'_>]) -> Self {
        let whole = Self::of_words(joined(name));
        // A series or an appellate district in parentheses names another book: `46 F. (2d) 43`, `61 Ohio St. (n.s.) 494`.
        let is_needed =
            |word: &Written<'_>| has_series(word) || word.is_one_of(&["1st", "ns", "second", "third"]);
        let has_needless = part(name, true).next().is_some() && !part(name, true).all(is_needed);
        if whole.listed.is_none() && has_needless { Self::of_words(joined(part(name, false))) } else { whole }
    }

    fn of_words(words: String) -> Self {
        let (base, series) = split_series(&words).unwrap_or((&words, ""));
        let base = base.trim_end();
        Self { listed: names::name(base), base: base.to_owned(), series: series.to_owned() }
    }
}
