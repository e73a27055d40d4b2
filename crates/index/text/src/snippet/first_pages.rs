//! The page that version 0.4.0 gave a passage. Its holds repeat it, faults included, so none of this may change.

use crate::words::starred_end;

/// The page of the last mark that begins before the byte `at`. Marks with two stars are another reporter's.
pub(super) fn page_at(text: &str, at: usize) -> Option<&str> {
    let number = |page: &str| page.trim_end_matches(['A', 'B']).parse::<u32>().ok();
    let mut page = None;
    let mut citation_end = None;
    for star in memchr::memchr_iter(b'*', &text.as_bytes()[..at]) {
        let before = &text[..star];
        let Some(end) = starred_end(text, star + 1).filter(|_| !before.ends_with('*')) else { continue };
        let own = &text[star + 1..end];
        // In `2010 WL 123, at *3-*4` the pages are another opinion's, and `5*3` is a product. But a page may end anywhere.
        let lead = before.trim_end_matches(|sign: char| sign.is_whitespace() || ",-–&".contains(sign));
        let may_be_other = lead.strip_suffix("at").is_some_and(|rest| !rest.ends_with(char::is_alphabetic))
            || citation_end == Some(lead.len())
            || before.ends_with(|last: char| last.is_ascii_digit());
        if may_be_other && page.and_then(number).map(|last| last + 1) != number(own) {
            citation_end = Some(end);
        } else {
            page = Some(own);
        }
    }
    page
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_pages_have_not_changed() {
        for (text, page) in [
            ("no mark * * * here", None),
            ("one *691 two [*692] three", Some("692")),
            ("immu*692nity", Some("692")),
            ("*364 one *364A two", Some("364A")),
            ("*691 one **1204 two", Some("691")),
            ("*691 See 2010 WL 123, at *3-*4, *7.", Some("691")),
            ("*691 He came at *692 night", Some("692")),
            ("*691 held that *700 it", Some("700")),
            ("5*3 is 15", None),
            ("*691 Blackstone, Commentaries *137.", Some("137")),
        ] {
            assert_eq!(page_at(text, text.len()), page, "{text}");
        }
    }
}
