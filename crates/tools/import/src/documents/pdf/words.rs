//! Joins letters into words. A PDF file need not have spaces, so gaps count as well.

use hayro_interpret::kurbo::Affine;

use super::canvas::Letter;

/// A wider gap parts two words, in shares of the font's size. Kerning stays under it, and a squeezed space over it.
pub const SPACE: f64 = 0.14;
const ACCENTS: [(&str, char); 8] = [
    ("´", '\u{301}'),
    ("`", '\u{300}'),
    ("ˆ", '\u{302}'),
    ("˜", '\u{303}'),
    ("¨", '\u{308}'),
    ("¸", '\u{327}'),
    ("ˇ", '\u{30c}'),
    ("¯", '\u{304}'),
];

/// Its measures are taken with the page turned so that it runs from left to right.
pub struct Word {
    pub letters: Vec<Letter>,
    pub is_ocr: bool,
    /// The direction of its writing, in whole steps of 15°. OCR follows a scan's slant.
    pub turn: i32,
    pub left: f64,
    pub right: f64,
    /// The baseline of the words that are drawn in a row with it.
    pub base: f64,
    /// That of its largest letter.
    pub size: f64,
    /// The file has a space after it, however narrow.
    pub is_spaced: bool,
    /// How many words are drawn before it.
    pub rank: usize,
}

fn turn_of(letter: &Letter) -> i32 {
    let along = if letter.advance.length() > 0.0 { letter.advance } else { letter.up.turn_90() };
    ((along.atan2().to_degrees() / 15.0).round() as i32).rem_euclid(24)
}

/// Turns the page so that writing in this direction runs from left to right.
pub fn upright(turn: i32) -> Affine {
    if turn == 0 { Affine::IDENTITY } else { Affine::rotate(-f64::from(15 * turn).to_radians()) }
}

impl Word {
    fn new(letter: Letter, is_ocr: bool) -> Self {
        let turn = turn_of(&letter);
        let [start, end] = [0.0, 1.0].map(|along| upright(turn) * letter.at(along, 0.0));
        let size = letter.size();
        Self {
            letters: vec![letter],
            is_ocr,
            turn,
            left: start.x,
            right: end.x,
            base: start.y,
            size,
            is_spaced: false,
            rank: 0,
        }
    }

    pub fn text(&self) -> String {
        self.letters.iter().map(|letter| &*letter.text).collect()
    }

    /// The gap is in shares of the font's size.
    pub fn is_followed_by(&self, next: &Self, widest_gap: f64) -> bool {
        let size = self.size.max(next.size);
        (self.turn, self.is_ocr) == (next.turn, next.is_ocr)
            && (next.base - self.base).abs() < 0.55 * size
            && (-0.8 * size..widest_gap * size).contains(&(next.left - self.right))
    }

    fn add(&mut self, mut next: Self) {
        let (last, new) = (self.letters.len() - 1, &mut next.letters[0]);
        let mark = |letter: &Letter| ACCENTS.iter().find(|it| it.0 == letter.text).map(|it| it.1);
        let overlaps = self.right - next.left > 0.15 * self.size;
        if let Some(accent) = mark(new).filter(|_| overlaps) {
            return self.letters[last].text.push(accent);
        } else if let Some(accent) = mark(&self.letters[last]).filter(|_| overlaps) {
            new.text.push(accent);
            self.letters.pop();
        }
        if next.size > 1.05 * self.size {
            (self.base, self.size) = (next.base, next.size);
        }
        self.right = next.right;
        self.letters.append(&mut next.letters);
    }
}

/// Each letter comes with whether OCR has added it.
pub fn words(letters: Vec<(Letter, bool)>) -> Vec<Word> {
    let (mut all, mut space) = (Vec::<Word>::new(), None::<Word>);
    for (letter, is_ocr) in letters {
        let next = Word::new(letter, is_ocr);
        if next.letters[0].text == " " {
            space.get_or_insert(next);
            continue;
        }
        if let Some(last) = all.last_mut() {
            // Some programs draw a space, and then take its width back.
            last.is_spaced =
                space.take().is_some_and(|space| is_ocr || (next.left - space.left).abs() > 0.04 * last.size);
            if !last.is_spaced && last.is_followed_by(&next, SPACE) {
                last.add(next);
                continue;
            }
        }
        space = None;
        all.push(Word { rank: all.len(), ..next });
    }
    let mut all = with_spaced_letters_joined(all);
    // So a raised number stays in its line, and a slanting line of a scan stays whole.
    for row in all.chunk_by_mut(|word, next| word.is_followed_by(next, 2.5)) {
        let size = usual(row.iter(), |word| word.size).size;
        let base = row.iter().find(|word| word.size >= 0.95 * size).map_or(row[0].base, |word| word.base);
        row.iter_mut().for_each(|word| word.base = base);
    }
    all
}

/// A heading may have the same wide gap after each letter. Then only a space or a wider gap parts its words.
fn with_spaced_letters_joined(all: Vec<Word>) -> Vec<Word> {
    const LEAST_LETTERS: usize = 5;
    const WIDEST_SPACING: f64 = 0.55;
    // Kerning may have closed a few of the gaps.
    let is_scrap = |word: &Word| word.letters.len() <= 3 && !word.is_ocr;
    let mut joins = Vec::with_capacity(all.len());
    for row in all.chunk_by(|word, next| is_scrap(word) && is_scrap(next) && word.is_followed_by(next, 2.0)) {
        let gap = |pair: &[Word]| (pair[1].left - pair[0].right) / pair[0].size;
        let mut gaps = Vec::from_iter(row.windows(2).filter(|pair| !pair[0].is_spaced).map(gap));
        gaps.sort_by(f64::total_cmp);
        let letters = || row.iter().flat_map(|word| &word.letters);
        let (count, alphabetic) =
            (letters().count(), letters().filter(|it| it.text.starts_with(char::is_alphabetic)).count());
        // Without spaces in the file, digits or signs that stand apart are a table's or a formula's.
        let is_writing = if row[..row.len() - 1].iter().any(|it| it.is_spaced) {
            2 * alphabetic > count
        } else {
            alphabetic + 1 >= count
        };
        let is_spaced_out =
            count >= LEAST_LETTERS && is_writing && gaps.len() >= 3 * (count - row.len()).max(1);
        let spacing = gaps.get(gaps.len() / 2).filter(|it| is_spaced_out && **it < WIDEST_SPACING);
        // If a whole word follows or goes before at that gap, it is the line's space, as in `Exhibits A B C D E`.
        let (start, end) = (joins.len(), joins.len() + row.len());
        let ends = [start.checked_sub(1).map(|it| &all[it..=start]), all.get(end - 1..=end)];
        let is_space = |spacing: f64| {
            let is_at_gap =
                |pair: &&[Word]| !pair[0].is_spaced && pair[0].is_followed_by(&pair[1], spacing + SPACE);
            ends.iter().flatten().any(is_at_gap)
        };
        let spacing = spacing.filter(|it| !is_space(**it));
        joins.push(false);
        joins.extend(
            row.windows(2).map(|pair| !pair[0].is_spaced && spacing.is_some_and(|it| gap(pair) < it + SPACE)),
        );
    }
    let mut joined = Vec::<Word>::new();
    for (word, joins) in all.into_iter().zip(joins) {
        match joined.last_mut().filter(|_| joins) {
            Some(last) => {
                last.is_spaced = word.is_spaced;
                last.add(word);
            }
            None => joined.push(word),
        }
    }
    joined
}

/// The word of the middle letter, if all were sorted by that measure. There must be a word.
pub fn usual<'a>(words: impl Iterator<Item = &'a Word>, measure: impl Fn(&Word) -> f64) -> &'a Word {
    let mut all = Vec::from_iter(words.flat_map(|word| std::iter::repeat_n(word, word.letters.len())));
    let middle = all.len() / 2;
    all.select_nth_unstable_by(middle, |one, other| measure(one).total_cmp(&measure(other))).1
}
