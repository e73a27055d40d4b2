//! Compares the words that OCR has added to a scan with its picture.
//!
//! No letter is recognized. A word counts if the picture has some writing all along it. So `987-65-4321` does not, if a
//! box in the picture leaves only `4321`.

use std::iter::repeat_n;

use hayro_interpret::kurbo::Point;

use super::{
    sight::Sight,
    words::{Word, upright},
};
use crate::documents::Colour;

/// All measures are in shares of the font's size. The picture is sampled at these heights above the baseline.
const HEIGHTS: [f64; 10] = [-0.1, 0.04, 0.13, 0.22, 0.31, 0.4, 0.5, 0.6, 0.7, 0.8];
/// And at steps of this width, which is under that of a letter's stem.
const STEP: f64 = 0.05;
const MOST_STEPS: usize = 1000;
/// A narrower word, such as `I`, is looked at together with the paper beside it.
const LEAST_WIDTH: f64 = 0.55;
/// Writing leaves no wider stretch of one colour within a word.
const WIDEST_BLANK: f64 = 1.25;
/// What is darker than the heaviest type: the range of [`HEIGHTS`], a width, and the share of it that is dark.
/// They are a box over two letters, a marker's stroke, and a box with a white label.
const BOXES: [(usize, usize, f64, f64); 3] = [(1, 8, 0.9, 0.95), (1, 6, 1.5, 0.96), (0, 10, 2.0, 0.75)];

/// The points at which a word is looked at, column by column.
pub fn points(word: &Word) -> Vec<Point> {
    let (first, last) = (&word.letters[0], &word.letters[word.letters.len() - 1]);
    let width = (first.at(0.0, 0.0).distance(last.at(1.0, 0.0)) / word.size).max(STEP);
    let spread = (LEAST_WIDTH / width).max(0.92);
    let steps = ((spread * width / STEP) as usize).clamp(1, MOST_STEPS);
    let column = |step: usize| {
        let along = 0.5 + spread * ((step as f64 + 0.5) / steps as f64 - 0.5);
        HEIGHTS.map(|height| first.at(0.0, height).lerp(last.at(1.0, height), along))
    };
    (0..steps).flat_map(column).collect()
}

/// What the colours at its [`points`] say of a word.
pub fn sight(word: &Word, colours: &[Colour]) -> Sight {
    let columns = Vec::from_iter(colours.chunks(HEIGHTS.len()));
    let is_boxed = BOXES.iter().enumerate().any(|(kind, &(low, high, width, share))| {
        let dark =
            Vec::from_iter(columns.iter().map(|it| it[low..high].iter().filter(|it| it.is_dark()).count()));
        let steps = ((width / STEP) as usize).min(if kind == 0 { dark.len() } else { usize::MAX });
        dark.windows(steps).any(|it| it.iter().sum::<usize>() as f64 >= share * (steps * (high - low)) as f64)
    });
    let is_plain = |stretch: &[&[Colour]]| {
        stretch.iter().flat_map(|it| &it[1..8]).all(|colour| colour.is_like(stretch[0][1]))
    };
    // Dots and dashes within a word leave its place blank, and so do a few letters that OCR has made of specks.
    let has_blank = || {
        let (steps, count) = ((WIDEST_BLANK / STEP) as usize, word.letters.len());
        columns.windows(steps).enumerate().any(|(start, stretch)| {
            let letters = &word.letters
                [start * count / columns.len()..((start + steps) * count).div_ceil(columns.len())];
            letters.iter().filter(|it| it.text.starts_with(char::is_alphanumeric)).count() >= 3
                && is_plain(stretch)
        })
    };
    match () {
        _ if is_boxed => Sight::Covered,
        _ if is_plain(&columns) => Sight::Unseen,
        _ if has_blank() => Sight::Covered,
        _ => Sight::Ocr,
    }
}

/// A label such as `[REDACTED]` lies in the middle of the words that it replaces, and passes for their writing.
/// So a word or two between blanked ones are covered too.
pub fn cover_labelled(words: &mut [(Sight, Word)]) {
    let is_blanked = |(sight, word): &(Sight, Word)| {
        word.is_ocr && *sight != Sight::Ocr && word.text().matches(char::is_alphanumeric).count() >= 2
    };
    let blanked = Vec::from_iter((0..words.len()).filter(|&place| is_blanked(&words[place])));
    for pair in blanked.windows(2).filter(|pair| pair[1] - pair[0] <= 3) {
        if words[pair[0]..=pair[1]].windows(2).all(|it| it[0].1.is_followed_by(&it[1].1, 1.0)) {
            let between = words[pair[0] + 1..pair[1]].iter_mut().filter(|it| it.0 == Sight::Ocr);
            between.for_each(|it| it.0 = Sight::Covered);
        }
    }
}

/// Of a scan that has been through OCR twice, only the first word in each place stays.
pub fn drop_second_layer(words: &mut Vec<Word>) {
    let base = |word: &Word| (upright(word.turn) * word.letters[0].origin).y;
    let mut order =
        Vec::from_iter((0..words.len()).filter(|&it| words[it].is_ocr).map(|it| (base(&words[it]), it)));
    order.sort_by(|one, other| one.0.total_cmp(&other.0));
    // Words that are drawn one after another along a line are of one layer, however far one reaches over the others.
    let is_in_row =
        |word: &Word, next: &Word| next.left > word.left && (base(next) - base(word)).abs() < word.size;
    let rows =
        Vec::from_iter(words.chunk_by(is_in_row).enumerate().flat_map(|(row, it)| repeat_n(row, it.len())));
    let mut is_second = vec![false; words.len()];
    for (place, word) in words.iter().enumerate().filter(|it| it.1.is_ocr) {
        let [from, to] =
            [-0.35, 0.35].map(|side| order.partition_point(|it| it.0 < base(word) + side * word.size));
        let earlier = order[from..to].iter().map(|it| it.1).filter(|&it| it < place && !is_second[it]);
        let is_of_other_layer = |&other: &usize| {
            let it = &words[other];
            let is_again = it.text() == word.text() && (it.left - word.left).abs() < word.size;
            it.turn == word.turn && (is_again || (rows[other] != rows[place] && word.rank - it.rank > 3))
        };
        let shared = earlier
            .filter(is_of_other_layer)
            .map(|it| &words[it])
            .map(|it| (it.right.min(word.right) - it.left.max(word.left)).max(0.0));
        is_second[place] = shared.sum::<f64>() > 0.35 * (word.right - word.left);
    }
    let mut is_second = is_second.into_iter();
    words.retain(|_| is_second.next() == Some(false));
}
