//! Tells the numbers of a page's lines from those of a table's rows.
//!
//! Both count from 1 down a margin. Those of ruled paper fill the page at even steps, whether or not a line has text. A word
//! processor's follow lines of prose, which run on. A table's have a heading, or rules between them. In doubt they are kept.

use super::{
    canvas::Canvas,
    words::{Word, upright},
};
use crate::documents::Colour;

/// Ruled paper and transcripts number at least this many lines.
const RULED_LINES: usize = 20;
/// A line that runs on into the next has at least this many words.
const PROSE_WORDS: usize = 5;

/// Says whether the page had any.
pub fn drop_line_numbers(words: &mut Vec<Word>, canvas: &Canvas) -> bool {
    let number = |word: &Word| (word.letters.len() <= 2).then(|| word.text())?.parse::<usize>().ok();
    let numbers = Vec::from_iter(words.iter().filter_map(|word| Some((word, number(word)?))));
    let column_from = |first| {
        let mut column: Vec<&Word> = vec![first];
        let is_next = |column: &[&Word], &(own, value): &(&Word, usize)| {
            let last = column[column.len() - 1];
            value == column.len() + 1
                && (own.right - last.right).abs() < own.size
                && (0.8..6.0).contains(&((own.base - last.base) / own.size))
        };
        while let Some(&(next, _)) = numbers.iter().find(|it| is_next(&column, it)) {
            column.push(next);
        }
        column
    };
    let columns = numbers.iter().filter(|it| it.1 == 1).take(64).map(|it| column_from(it.0));
    let columns = columns.filter(|it| it.len() >= RULED_LINES / 2 && is_ruling(it, words, canvas));
    let ruling = Vec::from_iter(columns.flatten().map(|word| word.rank));
    words.retain(|word| !ruling.contains(&word.rank));
    !ruling.is_empty()
}

fn is_ruling(column: &[&Word], words: &[Word], canvas: &Canvas) -> bool {
    let (first, last) = (column[0], column[column.len() - 1]);
    let (height, step) = (last.base - first.base, (last.base - first.base) / (column.len() - 1) as f64);
    let beside = || words.iter().filter(|word| (first.base..last.base).contains(&word.base));
    let (left, right) =
        (beside().filter(|it| it.right < last.left), || beside().filter(|it| it.left > last.right));
    let is_in_margin = 2 * left.count().min(right().count()) < column.len();

    let text_start = right().map(|it| it.left).fold(f64::MAX, f64::min);
    let above = || words.iter().filter(|it| (0.5 * it.size..2.0 * step).contains(&(first.base - it.base)));
    // A court's stamp runs on over the text's edge, and a heading's neighbour begins at it.
    let has_heading = above().any(|it| it.left < last.right + it.size && it.right > last.left - it.size)
        && !above().any(|it| it.left < text_start - 0.5 * it.size && it.right > text_start - 0.5 * it.size);
    // A transcript's running head ends with its page's number.
    let last_above = above().max_by(|one, other| one.right.total_cmp(&other.right));
    let has_running_head = last_above.is_some_and(|it| it.text().parse::<u32>().is_ok());
    let shapes = canvas.coats.iter().filter(|it| it.letter.is_none() && it.picture.is_none());
    let shapes = shapes.filter(|it| it.ink.over(Colour::WHITE).0 != Colour::WHITE.0);
    let shapes = shapes.map(|it| upright(first.turn).transform_rect_bbox(it.area.bounds));
    let edges = Vec::from_iter(
        shapes.filter(|it| it.x0 < last.left && it.x1 > last.right).flat_map(|it| [it.y0, it.y1]),
    );
    let ruled =
        column.windows(2).filter(|pair| edges.iter().any(|it| (pair[0].base..pair[1].base).contains(it)));

    let lines = Vec::from_iter(column.iter().map(|number| {
        Vec::from_iter(
            words.iter().filter(|it| (it.base - number.base).abs() < 0.3 * it.size && it.left > number.right),
        )
    }));
    let ends_sentence = |line: &[&Word]| {
        let last = line.iter().max_by(|one, other| one.right.total_cmp(&other.right));
        last.is_some_and(|it| it.text().trim_end_matches(['"', '”', ')']).ends_with(['.', '?', ';']))
    };
    let runs_on = |pair: &&[Vec<&Word>]| {
        let start = pair[1].iter().min_by(|one, other| one.left.total_cmp(&other.left));
        pair[0].len() >= PROSE_WORDS
            && !ends_sentence(&pair[0])
            && start.is_some_and(|it| it.letters[0].text.starts_with(char::is_lowercase))
    };
    let running = lines.windows(2).filter(runs_on).count();
    // A few rows of a list may begin in lower case too, but those finish no sentence of the row above.
    let finished = lines.windows(2).filter(runs_on).filter(|pair| ends_sentence(&pair[1])).count();
    let is_prose = 4 * running >= column.len();
    let is_table = (has_heading && !(has_running_head && is_prose)) || 2 * ruled.count() > column.len();
    let is_even = column.windows(2).all(|pair| (pair[1].base - pair[0].base - step).abs() < 0.2 * step);
    let is_paper = column.len() >= RULED_LINES && is_even && height > 0.6 * canvas.bounds.height();
    is_in_margin && !is_table && (is_prose || (is_paper && (finished > 1 || lines.iter().any(Vec::is_empty))))
}
