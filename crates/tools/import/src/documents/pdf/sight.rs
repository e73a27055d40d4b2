//! Decides which of a page's letters can be seen.
//!
//! A letter is seen if the page's colour at its place would differ without it. That one test covers boxes, marker pens, pictures,
//! and text in the colour of its background. The words that OCR adds to a scan are never seen themselves, and count where the scan
//! shows some writing.

use hayro_interpret::kurbo::Point;

use super::{
    canvas::{Canvas, Letter},
    coats::Coat,
    words::{Word, words},
};
use crate::documents::Colour;

/// Where a letter is tested, in shares of its font's size above the baseline. A line that strikes it through meets one at most.
const HEIGHTS: [f64; 3] = [0.1, 0.28, 0.46];
/// The places lie on a slant, so that the same holds for a table's upright line.
const SLANT: f64 = 0.6;
/// Nobody reads smaller type.
const LEAST_POINTS: f64 = 1.5;
/// A page that pictures fill so far may have its OCR words drawn below them.
const WHOLE_SCAN_SHARE: f64 = 0.7;
/// A smaller picture that lies over a scan is no part of it.
const PATCH_SHARE: f64 = 0.25;
/// The page is cut into strips of this height, so that a letter is tested only against the coats near it.
const STRIP_POINTS: f64 = 8.0;
const MOST_STRIPS: usize = 2000;

#[derive(Default)]
pub struct Seen {
    /// In the order in which they are drawn.
    pub words: Vec<Word>,
    /// The letters that something has been painted over, or behind in their own colour.
    pub covered: String,
    /// Those that are white, clear, tiny, cut off or off the page.
    pub unseen: String,
    pub has_ocr: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Sight {
    Shown,
    Covered,
    Unseen,
    /// It stands for what a picture shows there.
    Ocr,
}

struct Strips<'a> {
    canvas: &'a Canvas,
    /// The places of the coats that reach into each.
    coats: Vec<Vec<usize>>,
    is_scan: bool,
    /// Its writing may be shapes.
    is_outlines: bool,
}

pub fn see(canvas: &Canvas) -> Seen {
    let strips = Strips::of(canvas);
    let sights = Vec::from_iter(canvas.letters.iter().map(|letter| strips.sight(letter)));
    let (mut seen, mut kept) = (Seen::default(), Vec::new());
    for ((letter, sight), is_copy) in canvas.letters.iter().zip(&sights).zip(copies(&canvas.letters, &sights))
    {
        match sight {
            _ if is_copy => {}
            _ if letter.text == " " => kept.push((letter.clone(), false)),
            Sight::Shown | Sight::Ocr => kept.push((letter.clone(), *sight == Sight::Ocr)),
            Sight::Covered => seen.covered += &letter.text,
            Sight::Unseen => seen.unseen += &letter.text,
        }
    }
    let words = Vec::from_iter(
        words(kept)
            .into_iter()
            .map(|word| (if word.is_ocr { strips.writing(&word) } else { Sight::Shown }, word)),
    );
    // Then the picture is another page, or a photograph, and the rest meet its marks by chance.
    let fitting = words.iter().filter(|it| it.0 == Sight::Ocr).count();
    let is_of_other_words = 2 * words.iter().filter(|it| it.1.is_ocr && it.0 != Sight::Ocr).count() > fitting;
    for (sight, word) in words {
        let text = || String::from_iter(word.letters.iter().map(|letter| &*letter.text));
        match sight {
            Sight::Shown => seen.words.push(word),
            Sight::Ocr if !is_of_other_words => {
                seen.has_ocr = true;
                seen.words.push(word);
            }
            // OCR makes short words of a scan's black edges.
            Sight::Covered if text().matches(char::is_alphanumeric).count() >= 3 => seen.covered += &text(),
            _ if is_of_other_words && word.letters[0].is_drawn() => seen.covered += &text(),
            _ => seen.unseen += &text(),
        }
    }
    seen
}

/// Which letters repeat another in the same place, as for bold type or a shadow. One that is shown stays, and else the last.
fn copies(letters: &[Letter], sights: &[Sight]) -> Vec<bool> {
    let mut order = Vec::from_iter(0..letters.len());
    let key = |place: usize| (&letters[place].text, letters[place].origin.x);
    order.sort_unstable_by(|&one, &other| {
        key(one).0.cmp(key(other).0).then(key(one).1.total_cmp(&key(other).1))
    });
    let mut is_copy = vec![false; letters.len()];
    for (rank, &one) in order.iter().enumerate() {
        let reach = (0.12 * letters[one].size()).min(0.5 * letters[one].advance.length());
        let near = order[rank + 1..]
            .iter()
            .take_while(|&&it| key(it).0 == key(one).0 && key(it).1 - key(one).1 <= reach);
        if let Some(&other) =
            near.take(256).find(|&&it| letters[it].origin.distance(letters[one].origin) <= reach)
        {
            let merit = |place: &usize| (sights[*place] == Sight::Shown, *place);
            let stays = if is_copy[one] || is_copy[other] {
                usize::MAX
            } else {
                std::cmp::max_by_key(one, other, merit)
            };
            is_copy[if stays == one { other } else { one }] = true;
        }
    }
    is_copy
}

impl<'a> Strips<'a> {
    fn of(canvas: &'a Canvas) -> Self {
        let count = ((canvas.bounds.height() / STRIP_POINTS) as usize + 1).min(MOST_STRIPS);
        let is_scan = canvas.pictured_share() >= WHOLE_SCAN_SHARE;
        let is_outlines = canvas.curved_shapes() >= super::MANY_SHAPES;
        let mut strips = Self { canvas, coats: vec![Vec::new(); count], is_scan, is_outlines };
        for (place, Coat { area, .. }) in canvas.coats.iter().enumerate() {
            (strips.strip(area.bounds.y0)..=strips.strip(area.bounds.y1))
                .for_each(|strip| strips.coats[strip].push(place));
        }
        strips
    }

    fn strip(&self, y: f64) -> usize {
        ((y / STRIP_POINTS) as usize).min(self.coats.len() - 1)
    }

    fn coats_near(&self, point: Point) -> impl Iterator<Item = (usize, &Coat)> {
        self.coats[self.strip(point.y)].iter().map(|&place| (place, &self.canvas.coats[place]))
    }

    /// The colour that some of the coats leave at a point.
    fn paint(&self, point: Point, below: Colour, is_wanted: impl Fn(usize) -> bool) -> Colour {
        let inks =
            self.coats_near(point).filter(|it| is_wanted(it.0)).filter_map(|(_, coat)| coat.ink_at(point));
        inks.fold(below, |below, ink| ink.over(below))
    }

    fn sight(&self, letter: &Letter) -> Sight {
        if letter.size() < LEAST_POINTS || !letter.size().is_finite() {
            return Sight::Unseen;
        }
        let sights = HEIGHTS.map(|height| {
            self.sight_at(
                letter,
                letter.at(0.5, height) + letter.up.turn_90() * (height - HEIGHTS[1]) * SLANT,
            )
        });
        let has = |(sight, least): &(Sight, usize)| sights.iter().filter(|it| *it == sight).count() >= *least;
        [(Sight::Shown, 2), (Sight::Ocr, 2), (Sight::Covered, 1)]
            .into_iter()
            .find(has)
            .map_or(Sight::Unseen, |it| it.0)
    }

    fn sight_at(&self, letter: &Letter, point: Point) -> Sight {
        if !self.canvas.bounds.contains(point) || !letter.clip.shows(point) {
            return Sight::Unseen;
        }
        let is_above = |place| place >= letter.coats_below;
        let below = self.paint(point, Colour::WHITE, |place| !is_above(place));
        let inked = letter.ink.map_or(below, |ink| ink.over(below));
        let [with, without] = [inked, below].map(|colour| self.paint(point, colour, is_above));
        if !with.is_like(without) {
            return Sight::Shown;
        }
        let mut inks =
            self.coats_near(point).filter_map(|(place, coat)| Some((place, coat, coat.ink_at(point)?)));
        let picture = inks.find(|(_, coat, _)| coat.picture.is_some()).map(|it| it.0);
        // A scan may itself come in layers.
        let is_patched = inks.any(|(place, coat, ink)| {
            let is_patch =
                is_above(place) && coat.area.bounds.area() < PATCH_SHARE * self.canvas.bounds.area();
            (coat.picture.is_none() || is_patch) && ink.over(Colour::BLACK).is_like(ink.over(Colour::WHITE))
        });
        match picture {
            Some(_) if is_patched => Sight::Covered,
            Some(place) if !letter.is_drawn() || (self.is_scan && is_above(place)) => Sight::Ocr,
            // A court's stamp may fall on the black edge of a scan.
            Some(_) if self.is_scan => Sight::Unseen,
            None if self.is_outlines && !letter.is_drawn() => Sight::Ocr,
            _ if inked.is_like(below) && without.is_like(Colour::WHITE) => Sight::Unseen,
            _ => Sight::Covered,
        }
    }

    /// Whether the page shows writing where OCR has put a word.
    fn writing(&self, word: &Word) -> Sight {
        const ACROSS: usize = 48;
        const DOWN: usize = 6;
        let (first, last) = (&word.letters[0], &word.letters[word.letters.len() - 1]);
        let colours = Vec::from_iter((0..ACROSS * DOWN).map(|step| {
            let height = 0.05 + 0.45 * (step / ACROSS) as f64 / DOWN as f64;
            let along = 0.08 + 0.84 * (step % ACROSS) as f64 / ACROSS as f64;
            self.paint(first.at(0.0, height).lerp(last.at(1.0, height), along), Colour::WHITE, |_| true)
        }));
        let paper = colours.iter().filter(|colour| colour.0.iter().sum::<f32>() > 1.6);
        if 10 * colours.iter().filter(|colour| colour.is_dark()).count() >= 9 * colours.len() {
            Sight::Covered
        } else if colours.iter().all(|colour| colour.is_like(colours[0])) || 4 * paper.count() < colours.len()
        {
            Sight::Unseen
        } else {
            Sight::Ocr
        }
    }
}
