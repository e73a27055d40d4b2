//! Puts a page's words in the order in which they are read.
//!
//! Lines stay as they are printed, with a blank line between paragraphs and a rule above the footnotes. The keyword index knows
//! that form, and lets a phrase pass over headers, footnotes and hyphens in it.

use std::{collections::BTreeMap, ops::Range};

use super::{
    blocks::{self, Margins, Row},
    canvas::Canvas,
    words::{SPACE, Word, upright, usual},
};
use crate::documents::BLOCK_MARK;
use crate::documents::RAISED_DIGITS;

/// Between two columns, in shares of the font's size.
const GUTTER: f64 = 0.8;
/// Each of two columns has at least this many lines of prose.
const COLUMN_LINES: usize = 4;
const FOOTNOTE_RULE: &str = "——————";

/// Words on one baseline, from left to right.
struct Line {
    words: Vec<Word>,
    base: f64,
    size: f64,
}

/// Only a draft's pages have `margins`, by which its block quotations are marked.
pub fn text(words: Vec<Word>, canvas: &Canvas, margins: Option<&mut Margins>) -> String {
    let mut by_turn = BTreeMap::<_, Vec<Word>>::new();
    words.into_iter().for_each(|word| by_turn.entry(word.turn).or_default().push(word));
    let mut directions = Vec::from_iter(by_turn.into_values());
    directions.sort_by_key(|words| words.iter().map(|word| word.letters.len()).sum::<usize>());
    let Some(body) = directions.pop() else { return String::new() };
    let mut text = written(&in_reading_order(lines(body)), canvas, margins);
    // A watermark, or a stamp along the margin, must not part a sentence.
    let asides = String::from_iter(directions.into_iter().flat_map(lines).map(|line| line.text() + "\n\n"));
    match text.find(".\n\n") {
        Some(end) => text.insert_str(end + ".\n\n".len(), &asides),
        None if asides.is_empty() => {}
        None => text += &format!("\n{}", &asides[..asides.len() - 1]),
    }
    text
}

/// From top to bottom. Words whose baselines differ a little share a line, unless they stand above each other.
fn lines(mut words: Vec<Word>) -> Vec<Line> {
    words.sort_by(|one, other| one.base.total_cmp(&other.base));
    let (mut all, mut words) = (Vec::<Line>::new(), words.into_iter().peekable());
    while let Some(first) = words.next() {
        let (base, size, mut level) = (first.base, first.size, vec![first]);
        level.extend(std::iter::from_fn(|| {
            words.next_if(|word| word.base - base < 0.1 * size.min(word.size))
        }));
        let own = Line::of(level);
        let takes_it = |line: &mut Line| {
            let overlaps = |word: &Word| {
                let before = line.words.partition_point(|it| it.left < word.right - 0.3 * own.size);
                line.words[..before].last().is_some_and(|it| it.right > word.left + 0.3 * own.size)
            };
            own.base - line.base < 0.55 * line.size.max(own.size).min(1.7 * line.size.min(own.size))
                && !own.words.iter().any(overlaps)
        };
        match all.pop_if(takes_it) {
            Some(line) => all.push(Line::of(line.words.into_iter().chain(own.words).collect())),
            None => all.push(own),
        }
    }
    all
}

/// Reads columns one after the other, and a table's rows across the page.
fn in_reading_order(mut all: Vec<Line>) -> Vec<Line> {
    let Some((band, gutter)) = find_columns(&all) else { return all };
    let below = all.split_off(band.end);
    let beside = all.split_off(band.start).into_iter().flat_map(|line| line.words);
    let (left, right) = beside.partition(|word| word.left < gutter);
    let [mut left, right] = [left, right].map(|words| in_reading_order(lines(words)));
    // The first column's footnotes would part the sentence that runs on into the second.
    let size = usual(left.iter().flat_map(|line| &line.words), |word| word.size).size;
    let notes =
        left.split_off(left.iter().rposition(|line| line.size > 0.92 * size).map_or(0, |last| last + 1));
    [in_reading_order(all), left, right, notes, in_reading_order(below)].into_iter().flatten().collect()
}

/// The most lines in a row that an empty strip parts into two columns, and where that strip is.
fn find_columns(all: &[Line]) -> Option<(Range<usize>, f64)> {
    let mut gutters = Vec::new();
    for line in all {
        let starts = line.words.windows(2).filter(|pair| pair[1].left - pair[0].right >= GUTTER * line.size);
        // The lines of two columns need not be level with each other.
        let starts = starts.map(|pair| &pair[1]).chain(line.words.first());
        gutters.extend(starts.map(|word| (word.left - 0.2 * line.size).floor()));
    }
    gutters.sort_by(f64::total_cmp);
    let shared = gutters.chunk_by(|one, next| next - one <= 1.0).filter(|same| same.len() >= 2);
    let mut best = None::<(Range<usize>, f64)>;
    for gutter in shared.map(|same| same[0]) {
        let is_clear = |line: &Line| {
            line.words
                .iter()
                .all(|word| word.left >= gutter || word.right <= gutter - (GUTTER - 0.3) * line.size)
        };
        let mut start = 0;
        for run in all.chunk_by(|one, next| is_clear(one) && is_clear(next)) {
            let band = without_running_lines(all, start..start + run.len());
            start += run.len();
            let found = if is_prose(&all[band.clone()], gutter) {
                Some(band)
            } else {
                drawn_in_turn(all, band, gutter)
            };
            if let Some(band) =
                found.filter(|band| best.as_ref().is_none_or(|best| band.len() > best.0.len()))
            {
                best = Some((band, gutter));
            }
        }
    }
    best
}

/// A header or a footer may have a part above each column. It stands well apart from them.
fn without_running_lines(all: &[Line], Range { mut start, mut end }: Range<usize>) -> Range<usize> {
    let step = |upper: usize| all[upper + 1].base - all[upper].base;
    let mut steps = Vec::from_iter((start..end.saturating_sub(1)).map(step));
    steps.sort_by(f64::total_cmp);
    let usual_step = steps.get(steps.len() * 3 / 4).copied().unwrap_or_default();
    let is_apart =
        |upper: usize| step(upper) > (1.9 * all[upper].size.max(all[upper + 1].size)).max(1.2 * usual_step);
    if let Some(last) = (start..end.saturating_sub(1).min(3)).rev().find(|&place| is_apart(place)) {
        start = last + 1;
    }
    if let Some(last) =
        (start.max(all.len().saturating_sub(3))..end.saturating_sub(1)).find(|&place| is_apart(place))
    {
        end = last + 1;
    }
    start..end
}

/// A table's cells and a caption's parties are short, or of uneven length.
fn is_prose(band: &[Line], gutter: f64) -> bool {
    [true, false].into_iter().all(|is_left| {
        let parts = Vec::from_iter(band.iter().filter_map(|line| {
            let (left, right) = line.words.split_at(line.words.partition_point(|word| word.left < gutter));
            let part = if is_left { left } else { right };
            Some((part.len(), part.last()?.right - part.first()?.left))
        }));
        let widest = parts.iter().fold(0.0, |widest, part| part.1.max(widest));
        let prose = parts.iter().filter(|&&(words, width)| words >= 4 && width >= 0.75 * widest).count();
        prose >= COLUMN_LINES && 2 * prose > parts.len()
    })
}

/// The lines beside which the file draws a second column only after the first, as it does a caption's two cells.
fn drawn_in_turn(all: &[Line], band: Range<usize>, gutter: f64) -> Option<Range<usize>> {
    let ranks = |lines: Range<usize>, is_left: bool| {
        let words = all[lines]
            .iter()
            .flat_map(|line| &line.words)
            .filter(move |word| (word.left < gutter) == is_left);
        words.filter(|word| word.letters[0].text.starts_with(char::is_alphabetic)).map(|word| word.rank)
    };
    let has_right = |place: &usize| ranks(*place..place + 1, false).next().is_some();
    let beside = band.clone().find(has_right)?..band.clone().rev().find(has_right)? + 1;
    let (last_left, first_right) = (ranks(beside.clone(), true).max()?, ranks(beside.clone(), false).min()?);
    // Words that begin otherwise count against it too, such as the dates in a table's first column.
    let is_drawn_later = |word: &Word| {
        word.left < gutter
            && word.rank > first_right
            && word.letters.iter().any(|it| it.text.starts_with(char::is_alphanumeric))
    };
    if all[beside.clone()].iter().flat_map(|line| &line.words).any(is_drawn_later) {
        return None;
    }
    // The first column may be the longer.
    let is_of_first =
        |place: &usize| ranks(*place..place + 1, true).all(|rank| (last_left..first_right).contains(&rank));
    let end = beside.end + (beside.end..band.end).take_while(is_of_first).count();
    (beside.len() > 1 && last_left < first_right).then_some(beside.start..end)
}

fn written(all: &[Line], canvas: &Canvas, margins: Option<&mut Margins>) -> String {
    let notes =
        first_footnote(all, canvas).or_else(|| first_unruled_footnote(all).filter(|_| margins.is_some()));
    let rows = Vec::from_iter(all.iter().enumerate().map(|(place, line)| Row {
        text: line.text(),
        left: line.left(),
        right: line.words[line.words.len() - 1].right,
        size: line.size,
        begins_paragraph: place > 0 && begins_paragraph(all, place),
    }));
    let in_block = margins.map_or_else(|| vec![false; rows.len()], |it| blocks::rows_in_blocks(&rows, it));
    let mut text = String::new();
    for (place, row) in rows.iter().enumerate() {
        if notes == Some(place) {
            text.extend(["\n", FOOTNOTE_RULE, "\n"]);
        } else if row.begins_paragraph {
            text.push('\n');
        }
        text.extend([if in_block[place] { BLOCK_MARK } else { "" }, &row.text, "\n"]);
    }
    text
}

/// The first line that begins with a raised number which a line above it calls.
fn first_unruled_footnote(all: &[Line]) -> Option<usize> {
    (1..all.len()).filter(|&place| all[place].is_raised(&all[place].words[0], 0)).take(8).find(|&place| {
        let label = all[place].text();
        let call =
            String::from_iter(label.chars().map_while(|it| Some(RAISED_DIGITS[it.to_digit(10)? as usize])));
        !call.is_empty() && all[..place].iter().any(|line| line.text().contains(&call))
    })
}

/// The first line below a rule from the margin that underlines nothing, if it has a raised number or smaller type.
fn first_footnote(all: &[Line], canvas: &Canvas) -> Option<usize> {
    let is_below_rule = |above: &Line, line: &Line| {
        let margin = all.iter().map(Line::left).fold(f64::MAX, f64::min).max(line.left() - 4.0 * line.size);
        let mut rules =
            canvas.rules.iter().map(|rule| upright(line.words[0].turn).transform_rect_bbox(*rule));
        rules.any(|rule| {
            (above.base + 0.4 * above.size..line.base - 0.6 * line.size).contains(&rule.y0)
                && rule.width() > 4.0 * line.size
                && (margin - line.size..line.left() + line.size).contains(&rule.x0)
        })
    };
    (2..all.len()).find(|&place| {
        let (above, line) = (&all[place - 1], &all[place]);
        let is_labelled = line.is_raised(&line.words[0], 0);
        (is_labelled || line.size < 0.95 * above.size || place + 2 < all.len() && is_closer(all, place))
            && is_below_rule(above, line)
    })
}

/// Whether the lines from this one are set much closer than those above, as footnotes are below double-spaced text.
fn is_closer(all: &[Line], place: usize) -> bool {
    all[place + 1].base - all[place].base < 0.7 * (all[place - 1].base - all[place - 2].base)
}

fn begins_paragraph(all: &[Line], place: usize) -> bool {
    let (above, line) = (&all[place - 1], &all[place]);
    let step = |place: usize| {
        Some(all.get(place)?.base - all.get(place.checked_sub(1)?)?.base).filter(|&it| it > 0.0)
    };
    let has_ended = above
        .text()
        .trim_end_matches(|it| RAISED_DIGITS.contains(&it) || "\"”’)]".contains(it))
        .ends_with(['.', ':', '?', '!']);
    // The text goes on at the top of the next column.
    let Some(own) = step(place) else { return has_ended && line.is_indented(all.get(place + 1)) };
    let spacing = [step(place - 1), step(place + 1)].into_iter().flatten().fold(2.6 * line.size, f64::min);
    own > 1.3 * spacing
        || (has_ended
            && line.is_indented(Some(above))
            && all.get(place + 1).is_none_or(|next| line.left() > next.left() - line.size))
}

impl Line {
    fn of(mut words: Vec<Word>) -> Self {
        words.sort_by(|one, other| one.left.total_cmp(&other.left));
        let &Word { base, size, .. } = usual(words.iter(), |word| word.size);
        Self { words, base, size }
    }

    fn left(&self) -> f64 {
        self.words[0].left
    }

    fn is_indented(&self, beside: Option<&Self>) -> bool {
        beside.is_some_and(|other| self.left() > other.left() + 0.7 * self.size)
    }

    fn is_raised(&self, word: &Word, place: usize) -> bool {
        let letter = &word.letters[place];
        let base = (upright(word.turn) * letter.origin).y;
        !word.is_ocr && letter.size() < 0.9 * self.size && self.base - base > 0.15 * self.size
    }

    /// A raised number calls a footnote, and is written raised. At the line's start it labels one, and stands apart.
    fn text(&self) -> String {
        let (mut text, mut last) = (String::new(), None::<&Word>);
        for word in &self.words {
            match last.replace(word).map(|last| ((word.left - last.right) / self.size, last.is_spaced)) {
                Some((2.5.., _)) => text += "   ",
                Some((gap, is_spaced)) if is_spaced || !(-0.5..SPACE).contains(&gap) => text.push(' '),
                _ => {}
            }
            for (place, letter) in word.letters.iter().enumerate() {
                let digit =
                    letter.text.parse::<usize>().ok().filter(|&it| it < 10 && self.is_raised(word, place));
                let is_label = place > 0
                    && self.is_raised(word, place - 1)
                    && text.bytes().all(|it| it.is_ascii_digit());
                match digit {
                    Some(digit)
                        if !text.bytes().all(|it| it.is_ascii_digit())
                            || !self.is_raised(&self.words[0], 0) =>
                    {
                        text.push(RAISED_DIGITS[digit]);
                    }
                    None if is_label => text.extend([" ", &letter.text]),
                    _ => text += &letter.text,
                }
            }
        }
        text
    }
}
