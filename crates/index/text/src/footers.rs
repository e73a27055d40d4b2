//! Finds the lines that are printed at the foot of every page, however many they are.

use std::ops::Range;

/// No footer has more.
const MOST_LINES: usize = 12;
/// Left and right pages may have different footers.
const NEAR_PAGES: usize = 2;

/// Two pages' footers differ only in their numbers and spacing.
fn is_alike(one: &str, other: &str) -> bool {
    let is_kept = |it: &char| !it.is_ascii_digit() && !it.is_whitespace();
    one.chars().filter(is_kept).eq(other.chars().filter(is_kept))
}

/// For each page of a text with form feeds, the bytes of the last lines that a page nearby has too. They may be empty.
pub fn running_footers(text: &str) -> Vec<Range<usize>> {
    let start_of = |part: &str| part.as_ptr().addr() - text.as_ptr().addr();
    let pages = Vec::from_iter(text.split('\x0c').map(|page| {
        let lines = page.lines().rev().filter(|line| !line.trim().is_empty());
        (start_of(page) + page.len(), Vec::from_iter(lines.take(MOST_LINES + 1)))
    }));
    let footer = |(place, (end, lines)): (usize, &(usize, Vec<&str>))| {
        let near = place.saturating_sub(NEAR_PAGES)..pages.len().min(place + NEAR_PAGES + 1);
        let shared = |other: usize| {
            let pairs = lines.iter().zip(&pages[other].1);
            // Two footnotes may both be `Id. at 4.`
            pairs
                .take_while(|(own, other)| is_alike(own, other) && !own.to_lowercase().contains("id."))
                .count()
        };
        // Pages that are alike throughout are a form's.
        let counts = near.filter(|&other| other != place).map(shared);
        let count = counts.filter(|&count| count < lines.len()).max().unwrap_or(0);
        lines[..count].last().map_or(*end, |first| start_of(first))..*end
    };
    pages.iter().enumerate().map(footer).collect()
}
