//! What a page shows and its text lacks: pictures, and letters that their font does not name.

use std::collections::HashSet;

use hayro_interpret::kurbo::{Point, Rect};

use super::{canvas::Canvas, sight::Seen, words::Word};

/// A page with fewer letters between its margins may owe them all to a court's stamps.
const FEW_LETTERS: usize = 100;
/// Pictures that fill this much of such a page may be its text.
const SCAN_SHARE: f64 = 0.3;
/// So may this many curved shapes, if its letters were turned into outlines.
pub const MANY_SHAPES: usize = 300;
/// Smaller pictures are seals, signatures and the like.
pub const LARGE_SHARE: f64 = 0.08;
/// A page is cut into so many cells each way, to compare where it has pictures and where letters.
const CELLS: u32 = 24;

/// How much is missing from a page's text.
#[derive(PartialEq)]
pub enum Lack {
    Nothing,
    /// It is named in a warning.
    Slight,
    /// It fails the file.
    Grave,
}

pub fn pictures(canvas: &Canvas, seen: &Seen) -> Lack {
    let (page, letters) = (canvas.bounds, || seen.words.iter().flat_map(|word| &word.letters));
    let body = canvas.body().inflate(-0.07 * page.width(), 0.0);
    let count =
        letters().filter(|it| body.contains(it.origin) && it.text.starts_with(char::is_alphabetic)).count();
    let is_outlines = !seen.has_ocr && canvas.curved_shapes() >= MANY_SHAPES;
    let is_scan = || !seen.has_ocr && canvas.pictured_share() >= SCAN_SHARE && canvas.has_ink(canvas.body());
    if count < FEW_LETTERS && (is_outlines || is_scan()) {
        return Lack::Grave;
    } else if canvas.pictured_share() < LARGE_SHARE {
        return if is_outlines { Lack::Slight } else { Lack::Nothing };
    }
    let size = page.size() / f64::from(CELLS);
    let cell_of = |it: Point| ((it.x / size.width) as u32, (it.y / size.height) as u32);
    let lettered =
        HashSet::<_>::from_iter(letters().flat_map(|it| [0.0, 0.7].map(|up| cell_of(it.at(0.5, up)))));
    let cells = (1..CELLS - 1).flat_map(|x| (1..CELLS - 1).map(move |y| (x, y)));
    let area = |(x, y): (u32, u32)| {
        Rect::from_origin_size((f64::from(x) * size.width, f64::from(y) * size.height), size)
    };
    let pictured = cells.filter(|it| !lettered.contains(it) && canvas.has_detail(area(*it))).count();
    let share = pictured as f64 / f64::from(CELLS * CELLS);
    match () {
        _ if seen.has_ocr => {
            if share >= 2.0 * LARGE_SHARE {
                Lack::Slight
            } else {
                Lack::Nothing
            }
        }
        // A faint one is a watermark.
        _ if share >= 0.2 && pictured > 3 * lettered.len() && canvas.has_ink(canvas.body()) => Lack::Grave,
        _ if share >= 0.02 || is_outlines || is_scan() => Lack::Slight,
        _ => Lack::Nothing,
    }
}

/// Takes out the words that have unnamed letters, or all if those are many. A lone one is mostly a bullet or a box.
pub fn drop_unspelled(canvas: &Canvas, words: &mut Vec<Word>) -> Lack {
    let unknown = |word: &Word| word.letters.iter().filter(|letter| !letter.is_spelled()).count();
    let all = words.iter().map(unknown).sum::<usize>();
    let is_garbled = |word: &Word| {
        let is_rule = word.letters.len() > 8
            && word.letters.iter().all(|it| it.text == word.letters[0].text && it.text != "\u{fffd}");
        word.letters.len() > 1 && !is_rule && word.letters[1..].iter().any(|letter| !letter.is_spelled())
    };
    if canvas.lacks_font || (all > 40 && 10 * all > words.iter().map(|word| word.letters.len()).sum()) {
        words.clear();
        Lack::Grave
    } else if words.iter().any(is_garbled) {
        words.retain(|word| !is_garbled(word));
        Lack::Grave
    } else if all > 0 {
        Lack::Slight
    } else {
        Lack::Nothing
    }
}
