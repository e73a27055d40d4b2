//! Records what a page draws, and in what order. Places are in points from its top left corner, as it is shown.

use std::{
    collections::HashMap,
    rc::Rc,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use hayro_interpret::{
    BlendMode, CacheKey, ClipPath, Context, Device, DrawMode, DrawProps, FillRule, Image, ImageDrawProps,
    InterpreterCache, InterpreterSettings, InterpreterWarning, Paint, RenderContent, SoftMask, TransformExt,
    font::{Glyph, GlyphRun, PositionedGlyph},
    hayro_cmap::BfString,
    hayro_syntax::{
        object::{self, Dict},
        page::Page,
    },
    interpret_page,
    kurbo::{self, Affine, BezPath, PathEl, Point, Rect, Shape, Vec2},
};

use super::{
    annotations,
    coats::{Area, Clip, Coat, Ink, LEAST_PEN_POINTS, Picture},
    forms::{Fields, decoded},
    samples::{Mask, is_block, mean_of},
};
use crate::{documents::Colour, source::markup::Font};

/// Stands for a picture that was not decoded, and for letters that are filled with a pattern.
const UNKNOWN_COLOUR: Colour = Colour([0.6, 0.4, 0.6]);
/// A thicker line is no rule.
const RULE_POINTS: f64 = 2.5;
/// A letter that is traced with a wider pen is a blot, in shares of the font's size. Bold type needs a thirtieth.
const WIDEST_LETTER_PEN: f64 = 0.15;

#[derive(Clone)]
pub struct Letter {
    /// Of a ligature, several. U+FFFD if the font does not say.
    pub text: String,
    /// On the baseline.
    pub origin: Point,
    /// To where the next letter would begin.
    pub advance: Vec2,
    /// As long as the font's size.
    pub up: Vec2,
    /// The least width of the font's square, in any direction. It is below the size if the letter is squeezed or leans.
    pub breadth: f64,
    /// None for one that is not drawn, as OCR writes them.
    pub ink: Option<Ink>,
    pub clip: Clip,
    /// How many coats were painted before it.
    pub coats_below: usize,
    /// Found later, by [`super::sight`].
    pub is_typed_over: bool,
}

impl Letter {
    pub fn size(&self) -> f64 {
        self.up.length()
    }

    pub fn at(&self, along: f64, up: f64) -> Point {
        self.origin + self.advance * along + self.up * up
    }

    pub fn is_drawn(&self) -> bool {
        self.ink.is_some_and(|ink| ink.opacity >= 0.01)
    }

    /// Whether it takes no room and belongs on another letter, as an Arabic vowel does.
    pub fn is_mark(&self) -> bool {
        !self.text.is_ascii() && self.advance.length() < 0.05 * self.size()
    }

    pub fn is_spelled(&self) -> bool {
        !self.text.starts_with(['\u{fffd}'])
            && !self.text.starts_with(|it| ('\u{e000}'..='\u{f8ff}').contains(&it))
    }
}

#[derive(Default)]
pub struct Canvas {
    pub bounds: Rect,
    pub letters: Vec<Letter>,
    pub coats: Vec<Coat>,
    /// Thin level lines.
    pub rules: Vec<Rect>,
    pub lacks_font: bool,
    pub fields: Fields,
    /// For each open span, its first letter, and the text that the file says it stands for.
    spans: Vec<(usize, Option<String>)>,
    decodes_pictures: bool,
    clip: Clip,
    /// The opacity, blending and mask of each open group.
    groups: Vec<(f32, BlendMode, Option<Rc<Mask>>)>,
    /// By the library's keys.
    masks: HashMap<u128, Rc<Mask>>,
    blocks: HashMap<u128, bool>,
    outlines: HashMap<u128, BezPath>,
    curved_shapes: usize,
}

impl Canvas {
    /// Pictures are slow to decode, so that is done only where they decide something.
    pub fn of<'a>(page: &Page<'a>, cache: &InterpreterCache<'a>) -> Self {
        let sketch = Self::draw(page, cache, false);
        let meets_letters =
            |picture: Rect| sketch.letters.iter().any(|letter| picture.contains(letter.at(0.5, 0.3)));
        let needs_pictures =
            sketch.pictured_share() >= super::unread::LARGE_SHARE || sketch.pictures().any(meets_letters);
        if needs_pictures { Self::draw(page, cache, true) } else { sketch }
    }

    fn draw<'a>(page: &Page<'a>, cache: &InterpreterCache<'a>, decodes_pictures: bool) -> Self {
        let (width, height) = page.render_dimensions();
        let (bounds, lacks_font) =
            (Rect::new(0.0, 0.0, width.into(), height.into()), Arc::new(AtomicBool::new(false)));
        let noted = lacks_font.clone();
        let warning_sink = Arc::new(move |warning| {
            noted.fetch_or(matches!(warning, InterpreterWarning::UnsupportedFont), Relaxed);
        });
        let settings = InterpreterSettings { warning_sink, ..InterpreterSettings::default() };
        let to_page = page.initial_transform(true).to_kurbo();
        let mut canvas = Self { bounds, decodes_pictures, ..Self::default() };
        let mut draw = |render_content| {
            let settings = InterpreterSettings { render_content, ..settings.clone() };
            interpret_page(
                page,
                &mut Context::new(to_page, bounds, cache, page.xref(), settings),
                &mut canvas,
            );
            canvas.letters.len()
        };
        let [own, _] = [RenderContent::PAGE, RenderContent::ANNOTATIONS].map(&mut draw);
        canvas.fields = Fields::of(page, to_page, &mut canvas.letters[own..]);
        canvas.fields.ticks.retain(|tick| bounds.contains(tick.at(0.5, 0.3)));
        canvas.coats.extend(annotations::coats(page, to_page));
        Self { lacks_font: lacks_font.load(Relaxed), ..canvas }
    }

    /// For something that is only sampled.
    pub fn aside() -> Self {
        Self { decodes_pictures: true, ..Self::default() }
    }

    pub fn colour_at(&self, point: Point, paper: Colour) -> Colour {
        self.coats.iter().filter_map(|coat| coat.ink_at(point)).fold(paper, |below, ink| ink.over(below))
    }

    fn mask(&mut self, mask: Option<SoftMask>) -> Option<Rc<Mask>> {
        mask.map(|mask| {
            self.masks.entry(mask.cache_key()).or_insert_with(|| Rc::new(Mask::of(&mask))).clone()
        })
    }

    fn pictures(&self) -> impl Iterator<Item = Rect> {
        self.coats
            .iter()
            .filter(|coat| coat.picture.is_some() && coat.letter.is_none())
            .map(|coat| coat.area.bounds.intersect(self.bounds))
    }

    /// The page without its top and bottom margins.
    pub fn body(&self) -> Rect {
        self.bounds.inflate(0.0, -0.09 * self.bounds.height())
    }

    pub fn pictured_share(&self) -> f64 {
        self.pictures().map(|picture| picture.area()).sum::<f64>() / self.bounds.area()
    }

    pub fn curved_shapes(&self) -> usize {
        self.curved_shapes
    }

    /// Whether, letters aside, more than specks differ from the paper.
    pub fn has_ink(&self, within: Rect) -> bool {
        const STEPS: u32 = 200;
        let coats = Vec::from_iter(self.coats.iter().filter(|coat| coat.letter.is_none()));
        let colour = |step: u32| {
            let [x, y] = [step % STEPS, step / STEPS].map(|it| f64::from(it) / f64::from(STEPS));
            let point = within.origin() + Vec2::new(x * within.width(), y * within.height());
            coats
                .iter()
                .filter_map(|coat| coat.ink_at(point))
                .fold(Colour::WHITE, |below, ink| ink.over(below))
        };
        (0..STEPS * STEPS).filter(|&step| colour(step).0.iter().any(|&part| part < 0.7)).nth(15).is_some()
    }

    /// Whether the pictures there are not all of one colour.
    pub fn has_detail(&self, within: Rect) -> bool {
        let is_near = |coat: &&Coat| {
            coat.picture.is_some() && coat.letter.is_none() && coat.area.bounds.overlaps(within)
        };
        let coats = Vec::from_iter(self.coats.iter().filter(is_near));
        let colour = |step: u32| {
            let [x, y] = [f64::from(step) / 144.0, (f64::from(step) * 0.618_034).fract()];
            let point = within.origin() + Vec2::new(x * within.width(), y * within.height());
            coats
                .iter()
                .filter_map(|coat| coat.ink_at(point))
                .fold(Colour::WHITE, |below, ink| ink.over(below))
        };
        let first = colour(0);
        !coats.is_empty() && (1..144).filter(|&step| !colour(step).is_like(first)).nth(1).is_some()
    }

    fn ink(&self, paint: Option<&Paint>, blend: BlendMode) -> Ink {
        let mut ink = Ink { blend, ..Ink::solid(UNKNOWN_COLOUR) };
        if let Some(Paint::Color(colour)) = paint {
            let [red, green, blue, opacity] = colour.to_rgba().components();
            (ink.colour, ink.opacity) = (Colour([red, green, blue]), opacity);
        }
        for &(opacity, blend, _) in self.groups.iter().rev() {
            ink.opacity *= opacity;
            ink.blend = if ink.blend == BlendMode::Normal { blend } else { ink.blend };
        }
        ink
    }

    fn paint(&mut self, area: Area, ink: Ink, picture: Option<Picture>) {
        self.coats.push(Coat { area, clip: self.clip.clone(), ink, picture, letter: None });
    }

    /// Paints the shape of the letter that was added last, since it may cover others.
    fn paint_letter<'a>(
        &mut self,
        glyph: &PositionedGlyph<'a>,
        key: u128,
        props: &DrawProps<'a>,
        mode: &DrawMode,
    ) {
        let (place, first) = (self.letters.len() - 1, self.coats.len());
        let Letter { ink: Some(ink), up, .. } = self.letters[place] else { return };
        let mut blot = None;
        match &**glyph {
            Glyph::Outline(shape) => {
                let outline = self.outlines.entry(key).or_insert_with(|| shape.outline());
                if outline.is_empty() {
                    return;
                }
                let placed = props.transform * glyph.transform() * &*outline;
                let pen = match mode {
                    DrawMode::Stroke(pen) | DrawMode::FillAndStroke(_, pen) => f64::from(pen.line_width),
                    _ => 0.0,
                };
                let width = pen * props.transform.spectral_norm();
                let traced = (width > 0.0)
                    .then(|| Area::stroked(&placed, kurbo::Stroke::new(width), Affine::IDENTITY));
                if !matches!(mode, DrawMode::Stroke(_)) {
                    self.paint(Area::new(&placed, FillRule::NonZero), ink, None);
                }
                match traced {
                    Some(traced) if width <= WIDEST_LETTER_PEN * up.length() => self.paint(traced, ink, None),
                    traced => blot = traced,
                }
            }
            Glyph::Type3(drawing) => {
                let mut aside =
                    Self { clip: self.clip.clone(), groups: self.groups.clone(), ..Self::aside() };
                drawing.interpret(&mut aside, props.transform, glyph.transform(), &props.paint);
                self.coats.append(&mut aside.coats);
            }
        }
        self.coats[first..].iter_mut().for_each(|coat| coat.letter = Some(place));
        if let Some(blot) = blot {
            self.paint(blot, ink, None);
        }
    }
}

impl<'a> Device<'a> for Canvas {
    fn draw_path(&mut self, path: &BezPath, props: DrawProps<'a>, mode: &DrawMode) {
        let (mut ink, placed) = (self.ink(Some(&props.paint), props.blend_mode), props.transform * path);
        let bounds = placed.bounding_box();
        if let Paint::Pattern(pattern) = &props.paint {
            let (colour, opacity) = mean_of(pattern, bounds.inflate(0.5, 0.5));
            (ink.colour, ink.opacity) = (colour, ink.opacity * opacity);
        }
        if bounds.height() < RULE_POINTS && !ink.colour.is_like(Colour::WHITE) {
            self.rules.push(bounds);
        }
        if let DrawMode::Fill(rule) | DrawMode::FillAndStroke(rule, _) = mode {
            let is_curved = |part: &&[PathEl]| {
                part.iter().any(|step| matches!(step, PathEl::CurveTo(..) | PathEl::QuadTo(..)))
            };
            self.curved_shapes += placed.subpaths().filter(is_curved).count();
            self.paint(Area::new(&placed, *rule), ink, None);
            let boxes = placed.subpaths().map(|part| part.bounding_box());
            for line in
                boxes.filter(|it| it.size().min_side() < LEAST_PEN_POINTS && it.size().max_side() > 1.0)
            {
                let least = Rect::from_center_size(line.center(), (LEAST_PEN_POINTS, LEAST_PEN_POINTS));
                self.paint(Area::of(line.union(least)), ink, None);
            }
        }
        if let DrawMode::Stroke(pen) | DrawMode::FillAndStroke(_, pen) = mode {
            let style = kurbo::Stroke::new(pen.line_width.into()).with_caps(pen.line_cap);
            self.paint(Area::stroked(path, style, props.transform), ink, None);
        }
    }

    fn draw_glyph_run(&mut self, run: &GlyphRun<'_, 'a>, props: DrawProps<'a>, mode: &DrawMode) {
        let ink =
            (!matches!(mode, DrawMode::Invisible)).then(|| self.ink(Some(&props.paint), props.blend_mode));
        let font = match run.glyphs().first().map(|it| &**it) {
            Some(Glyph::Outline(glyph)) => glyph.font_data().and_then(|font| font.postscript_name),
            _ => None,
        };
        let font = font.unwrap_or_default().replace(['-', ' '], "");
        let is_wordperfects = font.contains("WPTypographicSymbols");
        let signs = match font.rsplit('+').next() {
            Some("Symbol" | "SymbolMT") => Font::Symbol,
            Some("Wingdings" | "WingdingsRegular") => Font::Wingdings,
            _ => Font::Usual,
        };
        let masks = Vec::from_iter(
            self.mask(props.soft_mask.clone())
                .into_iter()
                .chain(self.groups.iter().filter_map(|it| it.2.clone())),
        );
        let (first, mut widths) = (self.letters.len(), Vec::new());
        for glyph in run.glyphs() {
            let placed = props.transform * glyph.transform();
            let width = match &**glyph {
                Glyph::Outline(glyph) => glyph.advance_width(),
                Glyph::Type3(glyph) => glyph.advance_width(),
            };
            widths.push(f64::from(width.unwrap_or(EM as f32 / 2.0)));
            let origin = placed * Point::ZERO;
            let [advance, up] =
                [(widths[widths.len() - 1], 0.0), (0.0, EM)].map(|it| placed * Point::from(it) - origin);
            let mut text = spelling(glyph.as_unicode());
            if is_wordperfects {
                text = Font::WordPerfect.drawn(&text).unwrap_or(text);
            } else if text.starts_with(|it| ('\u{f020}'..='\u{f0ff}').contains(&it)) {
                text = if text == "\u{f020}" { " ".into() } else { signs.drawn(&text).unwrap_or(text) };
            }
            let key = match &**glyph {
                Glyph::Outline(glyph) => glyph.identifier().glyph_key(),
                Glyph::Type3(glyph) => glyph.cache_key(),
            };
            let width = widths[widths.len() - 1];
            if ink.is_some()
                && *self.blocks.entry(key).or_insert_with(|| is_block(glyph, width, &props.paint))
            {
                text = BLOCK.into();
            }
            let shown: f32 =
                masks.iter().map(|mask| mask.opacity_at(origin + advance / 2.0 + up * 0.3)).product();
            let ink = ink.map(|ink| Ink { opacity: ink.opacity * shown, ..ink });
            let (clip, coats_below) = (self.clip.clone(), self.coats.len());
            let breadth = match &**glyph {
                Glyph::Outline(_) if ink.is_some() => {
                    EM * placed.determinant().abs() / placed.spectral_norm()
                }
                _ => up.length().max(2.0 * advance.length()),
            };
            self.letters.push(Letter {
                text,
                origin,
                advance,
                up,
                breadth,
                ink,
                clip,
                coats_below,
                is_typed_over: false,
            });
            self.paint_letter(glyph, key, &props, mode);
        }
        let is_drawing = matches!(run.glyphs().first().map(|it| &**it), Some(Glyph::Type3(_)));
        fit(&mut self.letters[first..], &widths, is_drawing);
    }

    fn draw_image(&mut self, image: Image<'a, '_>, props: ImageDrawProps<'a>) {
        let to_page =
            props.transform * Affine::scale_non_uniform(image.width().into(), image.height().into());
        let mut picture = Picture { from_page: to_page.inverse(), colours: None, opacities: None };
        let mut ink = self.ink(None, props.blend_mode);
        match image {
            _ if !self.decodes_pictures => {}
            Image::Raster(it) => it.with_rgba(
                |colours, alpha| (picture.colours, picture.opacities) = (Some(colours), alpha),
                None,
            ),
            Image::Stencil(it) => it.with_stencil(
                |alpha, paint| {
                    (picture.opacities, ink) = (Some(alpha), self.ink(Some(paint), props.blend_mode))
                },
                None,
            ),
        }
        let outline = to_page * Rect::new(0.0, 0.0, 1.0, 1.0).to_path(0.1);
        self.paint(Area::new(&outline, FillRule::NonZero), ink, Some(picture));
    }

    fn begin_marked_content(&mut self, _: &[u8], properties: Option<&Dict>) {
        let told = properties.and_then(|it| it.get::<object::String>(b"ActualText"));
        self.spans.push((self.letters.len(), told.map(|it| decoded(it.as_bytes()))));
    }

    /// A span's text only names the letters that their font does not, since it may say more than is drawn.
    fn end_marked_content(&mut self) {
        const LONGEST_LIGATURE: usize = 3;
        let Some((first, Some(told))) = self.spans.pop() else { return };
        let (letters, count) = (&mut self.letters[first..], told.chars().count());
        let names = match letters.len() {
            1 if count <= LONGEST_LIGATURE => vec![told],
            own if own == count => told.chars().map(String::from).collect(),
            _ => return,
        };
        for (letter, name) in letters.iter_mut().zip(names).filter(|it| !it.0.is_spelled()) {
            letter.text = spelling(Some(BfString::String(name)));
        }
    }

    fn push_clip_path(&mut self, clip: &ClipPath) {
        self.clip = Clip(Some(Rc::new((Area::new(&clip.path, clip.fill), self.clip.clone()))));
    }

    fn pop_clip(&mut self) {
        self.clip = self.clip.0.take().map(|link| link.1.clone()).unwrap_or_default();
    }

    /// A mask counts only for letters, so that no shape that may cover some is missed.
    fn push_transparency_group(
        &mut self,
        opacity: f32,
        mask: Option<SoftMask<'a>>,
        blend: BlendMode,
        _: bool,
        _: bool,
    ) {
        let mask = self.mask(mask);
        self.groups.push((opacity, blend, mask));
    }

    fn pop_transparency_group(&mut self) {
        self.groups.pop();
    }
}

pub const BLOCK: &str = "■";
/// A glyph's units to the font's size.
const EM: f64 = 1000.0;

fn spelling(told: Option<BfString>) -> String {
    let told = match told {
        Some(BfString::Char(letter)) => letter.into(),
        Some(BfString::String(letters)) => letters,
        None => '\u{fffd}'.to_string(),
    };
    match &*told {
        "ﬀ" => "ff".into(),
        "ﬁ" => "fi".into(),
        "ﬂ" => "fl".into(),
        "ﬃ" => "ffi".into(),
        "ﬄ" => "ffl".into(),
        // It has been drawn, so it is no longer soft.
        "\u{ad}" => "-".into(),
        _ if told.trim().is_empty() => " ".into(),
        _ if told.contains(char::is_control) => told.replace(char::is_control, "\u{fffd}"),
        _ => told,
    }
}

/// Corrects a run's measures by its letters' real distances. Headings are spaced out, a stand-in for a missing font is
/// stretched, and a font of drawings may have any units.
fn fit(run: &mut [Letter], widths: &[f64], is_drawing: bool) {
    let steps = run.windows(2).zip(widths).filter(|(pair, width)| pair[0].text != " " && **width > 0.0);
    let mut units =
        Vec::from_iter(steps.map(|(pair, width)| pair[0].origin.distance(pair[1].origin) / width));
    units.sort_by(f64::total_cmp);
    let usual_advance = run.iter().map(|letter| letter.advance.length()).sum::<f64>() / run.len() as f64;
    let is_sized = |letter: &Letter| (0.15..1.5).contains(&(usual_advance / letter.size()));
    for (letter, width) in run.iter_mut().zip(widths) {
        if let Some(unit) = units.get(units.len() / 3).filter(|_| units.len() >= 3)
            && (0.5..2.0).contains(&(unit * width / letter.advance.length()))
        {
            letter.advance = letter.advance.normalize() * (unit * width);
        }
        if is_drawing && letter.advance.length() > 0.0 {
            let size = if is_sized(letter) { letter.size() } else { 2.0 * usual_advance };
            letter.up = -letter.advance.normalize().turn_90() * size;
        }
    }
}
