//! Decides whether a name that the table has is meant as one.

use super::{Candidate, NOT_REPORTERS, UNMISTAKABLE, fits_a_title};
use crate::{
    citations::{
        locator::{Lead, is_year},
        names::{self, Book},
        spellings,
        title::{Title, part},
    },
    written::joined,
};

impl Candidate<'_, '_> {
    /// What the table says that the name is, unless the words are more likely prose. Many reporters are named for
    /// people, such as `Day` and `Story`.
    pub(super) fn listed_book(&self) -> Option<Book> {
        let Title { base, series, listed } = Title::of(self.name());
        let listed = listed.or_else(|| spellings::is_appendix(self.name()).then(|| names::name("usc"))?);
        let listed = listed.or_else(|| names::name(&joined(part(self.name(), false))))?;
        let is_one_word = !base.contains(' ') && series.is_empty();
        let is_unmistakable = UNMISTAKABLE.contains(&base.as_str());
        let is_code = listed.book == Book::Code;
        let has_comma = self.locator.lead == Lead::Comma;
        if (is_one_word && NOT_REPORTERS.contains(&base.as_str()))
            || !part(self.name(), true).all(fits_a_title)
        {
            return None;
        }
        let is_clear_in_lower_case = is_unmistakable
            || !series.is_empty()
            || (listed.spellings.contains(&base)
                && (!is_one_word || if is_code { base.len() > 2 } else { self.has_dots() }));
        let is_written_as_name =
            self.is_capitalised() || (is_clear_in_lower_case && !has_comma && (is_code || self.has_volume()));
        let is_plain_word = !self.has_dots() && self.name()[0].raw.contains(char::is_lowercase);
        let is_date =
            self.ends_in_year() && (has_comma || (is_plain_word && !is_unmistakable && series.is_empty()));
        let fits_its_place = if self.has_volume() {
            let is_volume_apart = self.name()[0].gap.contains(',');
            (!is_volume_apart || (is_code && self.locator.is_signed && listed.spellings[0] == "usc"))
                && !(has_comma && is_year(&self.words[0].text))
        } else if is_code {
            !has_comma && (self.locator.is_signed || !is_unmistakable)
        } else {
            listed.book == Book::Unnumbered
                && !self.ends_in_year()
                && self.locator.lead != Lead::At
                && !self.words[self.locator.number].gap.contains('§')
        };
        (is_written_as_name && fits_its_place && !is_date).then_some(listed.book)
    }
}
