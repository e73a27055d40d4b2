//! Decides which of a page's letters can be seen.
//!
//! A letter is seen if the page's colour at its place would differ without it. That one test covers boxes, marker pens, pictures,
//! hatching, letters that are blown up into bars, and text in the colour of its background. Far less ink makes a word unreadable if it
//! is that of other letters of its size, so those are counted apart. The words that OCR adds to a scan are never seen themselves, and
//! count where the scan shows some writing.

use hayro_interpret::kurbo::{Point, Rect};

use super::{
    canvas::{BLOCK, Canvas, Letter},
    coats::{Coat, Ink},
    ocr,
    overprints::{are_neighbours, copies, copy_reach, forgive_lone_letters, shares_place},
    words::{Word, words},
};
use crate::documents::Colour;

/// A letter is tested at so many points, of which no two are in line, so that no hatching can fall between them.
const POINTS: usize = 34;
/// So many do, if nothing else is painted near it.
const FEW_POINTS: usize = 3;
/// They lie between these heights above the baseline, in shares of the font's size.
const HEIGHTS: (f64, f64) = (0.04, 0.52);
/// They are spread at least this wide, so that a table's upright line covers no narrow letter.
const LEAST_SPREAD: f64 = 0.45;
/// A letter is covered if this share of its points is. A double line through it takes a quarter.
const COVERED_SHARE: f64 = 0.45;
/// It is typed over if other letters take this share. An `x` takes a quarter.
const TYPED_SHARE: f64 = 0.11;
/// A letter that is so many times larger than another is to it a shape like any other, as a watermark is, and the other way round.
const LARGE_LETTER: f64 = 2.5;
/// One that is lower than this share of the size is a line, as when dashes strike a word out.
const LOW_LETTER: f64 = 0.2;
/// Nobody reads smaller type.
const LEAST_POINTS: f64 = 1.5;
/// Nor type that is squeezed to less than this share of its size.
const LEAST_BREADTH: f64 = 0.2;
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
    /// Those of the words that lie in the same place as other letters.
    pub typed_over: String,
    /// Those that are white, clear, tiny, squeezed, cut off, off the page, or stamped over in a margin.
    pub unseen: String,
    pub has_ocr: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Sight {
    Shown,
    /// It is shown, but so is another letter in its place.
    TypedOver,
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
    let mut sights = Vec::from_iter((0..canvas.letters.len()).map(|place| strips.sight(place)));
    let (mut seen, mut kept) = (Seen::default(), Vec::new());
    let copies = copies(&canvas.letters, &sights);
    forgive_lone_letters(&canvas.letters, &mut sights);
    for ((letter, sight), is_copy) in canvas.letters.iter().zip(&sights).zip(copies) {
        match sight {
            _ if is_copy => {}
            _ if letter.text == " " => kept.push((letter.clone(), false)),
            Sight::Shown | Sight::Ocr => kept.push((letter.clone(), *sight == Sight::Ocr)),
            Sight::TypedOver => kept.push((Letter { is_typed_over: true, ..letter.clone() }, false)),
            Sight::Covered => seen.covered += &letter.text,
            Sight::Unseen => seen.unseen += &letter.text,
        }
    }
    let mut words = Vec::from_iter(
        words(kept)
            .into_iter()
            .map(|word| (if word.is_ocr { strips.writing(&word) } else { Sight::Shown }, word)),
    );
    ocr::cover_labelled(&mut words);
    // Then the picture is another page, or a photograph, and the rest meet its marks by chance.
    let fitting = words.iter().filter(|it| it.0 == Sight::Ocr).count();
    let is_of_other_words = 2 * words.iter().filter(|it| it.1.is_ocr && it.0 != Sight::Ocr).count() > fitting;
    for (sight, word) in words {
        let is_typed_over = word.letters.iter().any(|letter| letter.is_typed_over);
        let text = || word.text();
        match sight {
            // Courts stamp their numbers over a page's header, and over each other's.
            Sight::Shown if is_typed_over && !canvas.body().contains(word.letters[0].origin) => {
                seen.unseen += &text()
            }
            Sight::Shown if is_typed_over => seen.typed_over += &text(),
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
    ocr::drop_second_layer(&mut seen.words);
    let ticks = canvas.fields.ticks.iter().flat_map(|tick| self::words(vec![(tick.clone(), false)]));
    seen.words.extend(ticks.map(|tick| Word { rank: usize::MAX, ..tick }));
    seen
}

/// Where a letter is tested: a lattice of the golden ratio.
fn points(letter: &Letter, count: usize) -> impl Iterator<Item = Point> {
    let spread = (0.8 * letter.advance.length() / letter.size()).max(LEAST_SPREAD);
    (0..count).map(move |step| {
        let (up, along) = ((step as f64 + 0.5) / count as f64, ((step as f64 + 0.5) * 0.618_034).fract());
        letter.at(0.5, HEIGHTS.0 + up * (HEIGHTS.1 - HEIGHTS.0))
            + letter.up.turn_90() * ((along - 0.5) * spread)
    })
}

fn around(points: impl Iterator<Item = Point>) -> Rect {
    points.map(|it| Rect::from_points(it, it)).reduce(|all, it| all.union(it)).unwrap_or_default()
}

fn painted(below: Colour, inks: &[(usize, Ink)]) -> Colour {
    inks.iter().fold(below, |below, (_, ink)| ink.over(below))
}

impl<'a> Strips<'a> {
    fn of(canvas: &'a Canvas) -> Self {
        let count = ((canvas.bounds.height() / STRIP_POINTS) as usize + 1).min(MOST_STRIPS);
        let is_scan = canvas.pictured_share() >= WHOLE_SCAN_SHARE;
        let is_outlines = canvas.curved_shapes() >= super::unread::MANY_SHAPES;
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

    /// The places of the coats that reach into an area, in the order of painting.
    fn coats_in(&self, area: Rect) -> Vec<usize> {
        let near = (self.strip(area.y0)..=self.strip(area.y1)).flat_map(|strip| &self.coats[strip]).copied();
        let mut places =
            Vec::from_iter(near.filter(|&place| self.canvas.coats[place].area.bounds.overlaps(area)));
        places.sort_unstable();
        places.dedup();
        places
    }

    /// What some coats paint at a point, each with its place.
    fn inks(&self, coats: &[usize], point: Point) -> Vec<(usize, Ink)> {
        coats.iter().filter_map(|&place| Some((place, self.canvas.coats[place].ink_at(point)?))).collect()
    }

    fn sight(&self, place: usize) -> Sight {
        let Canvas { letters, coats, .. } = self.canvas;
        let (letter, size) = (&letters[place], letters[place].size());
        if !size.is_finite() || size < LEAST_POINTS || letter.breadth < LEAST_BREADTH * size {
            return Sight::Unseen;
        }
        let core = around(
            [(0.3, 0.15), (0.7, 0.15), (0.3, 0.4), (0.7, 0.4)].into_iter().map(|it| letter.at(it.0, it.1)),
        );
        let (mut shapes, mut typed) = (Vec::new(), Vec::new());
        for coat in self.coats_in(around(points(letter, POINTS))) {
            let bounds = coats[coat].area.bounds;
            match coats[coat].letter.map(|other| &letters[other]) {
                Some(it)
                    if it.text == letter.text
                        && it.origin.distance(letter.origin) <= copy_reach(letter)
                        && it.size() < 1.2 * size => {}
                Some(it)
                    if it.text != BLOCK
                        && bounds.size().max_side() < LARGE_LETTER * size
                        && size < LARGE_LETTER * it.size() =>
                {
                    let is_next =
                        coats[coat].letter.is_some_and(|other| are_neighbours(letters, place, other));
                    typed.extend((bounds.overlaps(core) && !is_next).then_some(coat))
                }
                _ => shapes.push(coat),
            }
        }
        let count = if shapes.is_empty() && typed.is_empty() { FEW_POINTS } else { POINTS };
        let look = |others: &[usize]| {
            let mut coats = [&shapes, others].concat();
            coats.sort_unstable();
            Vec::from_iter(points(letter, count).map(|point| self.sight_at(letter, point, &coats)))
        };
        let share =
            |sights: &[Sight], sight| sights.iter().filter(|it| **it == sight).count() as f64 / count as f64;
        let plain = look(&[]);
        let least =
            [(Sight::Covered, COVERED_SHARE), (Sight::Shown, 0.5), (Sight::Ocr, 0.5), (Sight::Covered, 0.3)];
        let sight = least.into_iter().find(|it| share(&plain, it.0) >= it.1).map_or(Sight::Unseen, |it| it.0);
        if typed.is_empty() || letter.is_mark() || !matches!(sight, Sight::Shown | Sight::Ocr) {
            return sight;
        }
        let taken = |typed: &[usize]| share(&look(typed), Sight::Covered) - share(&plain, Sight::Covered);
        let is_line = |coat: &usize| {
            let bounds = coats[*coat].area.bounds;
            (if letter.up.y.abs() > letter.up.x.abs() { bounds.height() } else { bounds.width() })
                < LOW_LETTER * size
        };
        let is_solid = taken(&typed) >= COVERED_SHARE;
        let is_mark = |coat: &usize| coats[*coat].letter.is_some_and(|other| letters[other].is_mark());
        typed.retain(|coat| !is_line(coat) && !is_mark(coat));
        // A sparse mark, such as `*`, takes few points wherever it is typed.
        let is_struck =
            typed.iter().filter_map(|&coat| coats[coat].letter).map(|it| &letters[it]).any(|it| {
                let is_inked = it.ink.is_some_and(|ink| !ink.over(Colour::WHITE).is_like(Colour::WHITE));
                is_inked && it.clip.shows(it.at(0.5, 0.3)) && shares_place(letter, it)
            });
        match sight {
            Sight::Shown if is_solid || is_struck || taken(&typed) >= TYPED_SHARE => Sight::TypedOver,
            _ if is_solid => Sight::Covered,
            _ => sight,
        }
    }

    fn sight_at(&self, letter: &Letter, point: Point, coats: &[usize]) -> Sight {
        if !self.canvas.bounds.contains(point) || !letter.clip.shows(point) {
            return Sight::Unseen;
        }
        let (is_above, inks) = (|place| place >= letter.coats_below, self.inks(coats, point));
        let (lower, upper) = inks.split_at(inks.partition_point(|it| !is_above(it.0)));
        let below = painted(Colour::WHITE, lower);
        let inked = letter.ink.map_or(below, |ink| ink.over(below));
        let [with, without] = [inked, below].map(|colour| painted(colour, upper));
        if !with.is_like(without) {
            return Sight::Shown;
        }
        let mut inks = inks.iter().map(|&(place, ink)| (place, &self.canvas.coats[place], ink));
        let is_picture = |coat: &Coat| coat.picture.is_some() && coat.letter.is_none();
        let picture = inks.find(|(_, coat, _)| is_picture(coat)).map(|it| it.0);
        // A scan may itself come in layers.
        let is_patched = inks.any(|(place, coat, ink)| {
            let is_patch =
                is_above(place) && coat.area.bounds.area() < PATCH_SHARE * self.canvas.bounds.area();
            (!is_picture(coat) || is_patch) && ink.over(Colour::BLACK).is_like(ink.over(Colour::WHITE))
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
        let points = ocr::points(word);
        let mut coats = self.coats_in(around(points.iter().copied()));
        coats.retain(|&place| self.canvas.coats[place].letter.is_none());
        ocr::sight(
            word,
            &Vec::from_iter(points.iter().map(|&it| painted(Colour::WHITE, &self.inks(&coats, it)))),
        )
    }
}
