//! The pages that a citation points to, such as `444-45, 467 n.3`.

use std::ops::RangeInclusive;

/// The last three are what dashes become when they are decoded wrongly.
const DASHES: [char; 8] = ['-', '‐', '‑', '–', '—', '\u{96}', '\u{97}', '\u{ad}'];

#[derive(Clone, Debug, PartialEq)]
pub struct Pin {
    /// Never empty.
    pages: Vec<RangeInclusive<u32>>,
    /// The numbers of the notes that it points to.
    notes: Vec<u32>,
}

/// The number that `text` begins with, and the rest.
fn number(text: &str) -> Option<(&str, &str)> {
    let length = text.bytes().take_while(u8::is_ascii_digit).count();
    (1..=6).contains(&length).then(|| text.split_at(length))
}

/// A page or a range of them, and the rest.
fn range(text: &str) -> Option<(RangeInclusive<u32>, &str)> {
    let (first, rest) = number(text)?;
    let rest = rest.strip_prefix(['A', 'B']).unwrap_or(rest);
    let dashed = rest.trim_start().strip_prefix(DASHES).map(|it| it.trim_start_matches(DASHES).trim_start());
    let (last, rest) = dashed.and_then(number).unwrap_or((first, rest));
    // `444-45` leaves out the digits that repeat.
    let last = format!("{}{last}", &first[..first.len().saturating_sub(last.len())]);
    let (first, last): (u32, u32) = (first.parse().ok()?, last.parse().ok()?);
    (!rest.starts_with(char::is_alphanumeric) || after_notes(rest).is_some())
        .then_some((first..=last.max(first), rest))
}

/// What follows `, and n. 3` or ` nn.3-4`, if `text` begins so.
fn after_notes(text: &str) -> Option<&str> {
    let text = text.trim_start_matches([',', ' ', '\n']);
    let text = ["and", "&"].iter().find_map(|it| text.strip_prefix(it)).unwrap_or(text).trim_start();
    let label = ["nn.", "n.", "fn.", "note "].iter().find_map(|it| text.strip_prefix(it))?.trim_start();
    let rest = label.trim_start_matches(|it: char| it.is_ascii_digit() || DASHES.contains(&it));
    Some(rest).filter(|rest| rest.len() < label.len())
}

/// What follows `, at p.` or the like, if `text` begins so.
pub(crate) fn after_at(text: &str) -> Option<&str> {
    let text = text.trim_start_matches([',', ' ', '\n']);
    let at =
        text.strip_prefix("at").filter(|rest| !rest.starts_with(char::is_alphabetic)).map(str::trim_start);
    let paged = ["pp.", "p.", "pages ", "page "].iter().find_map(|it| at.unwrap_or(text).strip_prefix(it));
    paged.map(str::trim_start).or(at)
}

impl Pin {
    /// The pin that `text` begins with, and its length. It is led by a comma, by `at` or by both.
    pub(crate) fn read(text: &str) -> Option<(Self, usize)> {
        Self::read_from(text, after_at(text))
    }

    /// The same, where nothing need lead to it, as in `Id. 903`.
    pub(crate) fn read_unled(text: &str) -> Option<(Self, usize)> {
        Self::read_from(text, after_at(text))
            .or_else(|| Self::read(&format!(",{text}")).map(|(pin, length)| (pin, length - 1)))
    }

    fn read_from(text: &str, after_at: Option<&str>) -> Option<(Self, usize)> {
        let (mut pages, mut notes, mut rest) = (Vec::<RangeInclusive<u32>>::new(), Vec::new(), text);
        loop {
            let led = after_at.filter(|_| pages.is_empty());
            let joints =
                [", and ", ",", " and ", " & "].into_iter().filter(|&it| it == "," || !pages.is_empty());
            let listed = || {
                joints.into_iter().find_map(|it| rest.strip_prefix(it)).map(|it| it.trim_start_matches(' '))
            };
            let Some((found, after)) = led.or_else(listed).and_then(range) else { break };
            // The 5 of `384 U.S. 436, 5 Justices agreeing` is no page.
            let is_counted = after.strip_prefix(' ').is_some_and(|it| {
                it.starts_with(char::is_alphabetic)
                    && !["and ", "et seq"].iter().any(|word| it.starts_with(word))
            });
            if led.is_none() && is_counted && after_notes(after).is_none() {
                break;
            }
            // As the 14 of `163, nn. 13, 14` is.
            match !notes.is_empty() && pages.last().is_some_and(|last| found.start() < last.start()) {
                true => notes.push(*found.start()),
                false => pages.push(found),
            }
            rest = after_notes(after).unwrap_or(after);
            let labels = after[..after.len() - rest.len()].split(|it: char| !it.is_ascii_digit());
            notes.extend(labels.filter_map(|it| it.parse::<u32>().ok()));
            rest = rest.strip_prefix(" et seq.").unwrap_or(rest);
        }
        (!pages.is_empty()).then(|| (Self { pages, notes }, text.len() - rest.len()))
    }

    pub fn first_page(&self) -> u32 {
        *self.pages[0].start()
    }

    /// The first page of each of its ranges.
    pub(crate) fn starts(&self) -> impl Iterator<Item = u32> {
        self.pages.iter().map(|it| *it.start())
    }

    pub(crate) fn touches(&self, pages: &RangeInclusive<u32>) -> bool {
        self.pages.iter().any(|own| own.start() <= pages.end() && pages.start() <= own.end())
    }

    pub(crate) fn last_page(&self) -> u32 {
        self.pages.iter().map(|it| *it.end()).max().unwrap_or_default()
    }

    pub(crate) fn notes(&self) -> &[u32] {
        &self.notes
    }

    /// Whether each of its pages or ranges begins within these.
    pub(crate) fn begins_within(&self, pages: &RangeInclusive<u32>) -> bool {
        self.pages.iter().all(|own| pages.contains(own.start()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pin_ends_with_its_last_page_or_note() {
        for (text, pages, rest) in [
            (", 444 (1966)", vec![444..=444], " (1966)"),
            (", at 444-45, 467 n.3.", vec![444..=445, 467..=467], "."),
            (" at pp. 1098–1102, and n. 4, which", vec![1098..=1102], ", which"),
            (", 444, 5 Justices agreeing", vec![444..=444], ", 5 Justices agreeing"),
        ] {
            let (pin, length) = Pin::read(text).unwrap();
            assert_eq!((pin.pages, &text[length..]), (pages, rest));
        }
        for text in [" (1966)", ", at 12a", " attests", ", at *4", ""] {
            assert_eq!(Pin::read(text), None, "{text}");
        }
    }
}
