//! What an element passes on to all within it, and whether text there is known to be seen.
//!
//! Nothing here works out which of a sheet's rules wins. All that reach an element count, so text is taken only if it
//! is legible by each.

use std::rc::Rc;

use super::{
    effects::{COVERING_PIXELS, Effect, PAGE_PIXELS, Paint, Side, USUAL_FONT_PIXELS},
    fonts::Font,
    numbers::Numerals,
    overlaps::Loose,
};

/// Ink is legible if its lightness differs by this much from its background's. `#333` on black is not.
const LEAST_CONTRAST: f32 = 0.21;
const LEAST_FONT_PIXELS: f32 = 3.0;
/// How far text may reach into the left margin of the page, as a word processor's does.
const OVERHANG_PIXELS: f32 = 50.0;
/// How far text may reach into the other margins.
pub const MARGIN_PIXELS: f32 = 100.0;
/// A narrower box that cuts off its overflow may cut off words.
const LEAST_CLIPPED_PIXELS: f32 = 100.0;
/// The usual width of a letter.
const LETTER_EMS: f32 = 0.5;
/// Text that is placed further from the right or the bottom may pass the other edge.
const FURTHEST_PIXELS: f32 = 600.0;

/// Where a style comes from. A later kind overrules an earlier one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    Hint,
    Sheet,
    Attribute,
    Important,
}

#[derive(Clone)]
pub struct Style {
    pub effect: Effect,
    pub rank: Rank,
    /// It has no condition, such as the width of the window.
    pub is_sure: bool,
    pub written: Rc<str>,
}

/// The least and the greatest lightness that a colour may have.
#[derive(Clone, Copy)]
struct Shades(f32, f32);

impl Shades {
    const BLACK: Self = Self(0.0, 0.0);
    const WHITE: Self = Self(1.0, 1.0);

    fn or(self, other: Self) -> Self {
        Self(self.0.min(other.0), self.1.max(other.1))
    }

    fn under(self, (lightness, alpha): Paint) -> Self {
        let mixed = |below: f32| lightness * alpha + below * (1.0 - alpha);
        Self(mixed(self.0), mixed(self.1))
    }

    fn stands_out_from(self, other: Self) -> bool {
        (self.0 - other.1).max(other.0 - self.1) >= LEAST_CONTRAST
    }
}

/// A box that cuts off its overflow.
#[derive(Clone)]
struct Clip {
    width: f32,
    /// Where it begins, from the left of the page's text.
    left: f32,
    cause: Rc<str>,
}

#[derive(Clone)]
pub struct Setting {
    ink: Shades,
    ground: Shades,
    font_pixels: f32,
    pub font: Font,
    pub numerals: Numerals,
    /// The style that lets it, or an ancestor, overlap its neighbours.
    pub loose: Option<Loose>,
    /// How far the element may begin from the left of the page's text, and its first line from there.
    left: f32,
    indent: f32,
    /// It has left the place that the flow of text gives it.
    pub is_moved: bool,
    /// It or an ancestor is out of the flow, and no frame keeps room for it.
    is_placed: bool,
    is_behind: bool,
    /// It or an ancestor has a background, which what is behind the text would lie under.
    is_on_ground: bool,
    /// It keeps room for a placed child, as the footers of EDGAR's pages do.
    is_frame: bool,
    /// It or an ancestor is one that placed elements are measured from.
    is_anchored: bool,
    has_fixed_columns: bool,
    /// The least width of it and the boxes around it.
    width: f32,
    /// The innermost.
    clip: Option<Clip>,
    is_unwrapped: bool,
    /// The style or element that may hide all text here.
    hiding: Option<Rc<str>>,
}

impl Default for Setting {
    fn default() -> Self {
        Self {
            ink: Shades::BLACK,
            ground: Shades::WHITE,
            font_pixels: USUAL_FONT_PIXELS,
            font: Font::Usual,
            numerals: Numerals::None,
            loose: None,
            left: 0.0,
            indent: 0.0,
            is_moved: false,
            is_placed: false,
            is_behind: false,
            is_on_ground: false,
            is_frame: false,
            is_anchored: false,
            has_fixed_columns: false,
            width: f32::INFINITY,
            clip: None,
            is_unwrapped: false,
            hiding: None,
        }
    }
}

/// How an element is laid out, unless its styles say otherwise.
#[derive(Clone, Copy, PartialEq)]
pub enum Shape {
    Inline,
    Block,
    /// A table or a part of one, which grows with its text.
    Table,
}

impl Setting {
    /// The setting of a child with these styles.
    pub fn styled(&self, styles: &[Style], shape: Shape, is_alone: bool) -> Self {
        let ground = possible(styles, self.ground, Shades::or, |effect| match effect {
            Effect::Ground(paint) => Some(self.ground.under(*paint)),
            _ => None,
        });
        let ink = possible(styles, self.ink, Shades::or, |effect| match effect {
            Effect::Ink((_, 0.0)) => Some(self.ink),
            Effect::Ink(paint) => Some(ground.under(*paint)),
            _ => None,
        });
        let font_pixels = possible(styles, self.font_pixels, f32::min, |effect| match effect {
            Effect::FontSize { pixels, of_parent } => Some(pixels + of_parent * self.font_pixels),
            _ => None,
        });
        let font_of = |effect: &Effect| {
            if let Effect::Font(it) = effect { Some(it.unwrap_or(self.font)) } else { None }
        };
        // A rule that may not apply turns no letter into a sign.
        let is_plain = self.font == Font::Usual
            && styles.iter().all(|it| !it.is_sure || font_of(&it.effect).is_none_or(|it| it == Font::Usual));
        let agreed = |one, other| if one == other { one } else { Font::Disputed };
        let font = if is_plain { Font::Usual } else { possible(styles, self.font, agreed, font_of) };
        let agreed = |one, other| if one == other { one } else { Numerals::Unknown };
        let numerals = possible(styles, self.numerals, agreed, |effect| match effect {
            Effect::Numerals(it) => Some(it.unwrap_or(self.numerals)),
            _ => None,
        });
        let indent =
            possible(styles, if shape == Shape::Table { 0.0 } else { self.indent }, f32::min, |effect| {
                match effect {
                    Effect::Indent(pixels) if shape != Shape::Inline => Some(*pixels),
                    _ => None,
                }
            });
        let mut own = Self { ink, ground, font_pixels, font, numerals, indent, ..self.clone() };
        own.confine(styles, shape);
        own.place(styles, shape, self.is_frame && is_alone);
        own
    }

    /// Notes the room that its text has. The box that cuts text off need not be the one that is too small.
    fn confine(&mut self, styles: &[Style], shape: Shape) {
        let has = |effect| styles.iter().any(|it| it.effect == effect);
        self.has_fixed_columns |= has(Effect::FixedColumns);
        self.is_unwrapped |= has(Effect::Unwrapped);
        if shape == Shape::Table && !self.has_fixed_columns {
            return;
        }
        for style in styles {
            if let Effect::Width(pixels) = style.effect
                && (shape != Shape::Inline || has(Effect::InlineBox))
            {
                self.width = self.width.min(pixels);
            }
        }
        if let Some(style) = styles.iter().find(|it| it.effect == Effect::Clips) {
            self.clip = Some(Clip { width: self.width, left: self.left, cause: style.written.clone() });
        }
    }

    fn place(&mut self, styles: &[Style], shape: Shape, is_framed: bool) {
        let has = |effect| styles.iter().any(|it| it.effect == effect);
        let (is_placed, is_relative) = (has(Effect::Placed), has(Effect::Relative));
        let is_cut = has(Effect::Clips) && shape != Shape::Table;
        let is_cut_block = is_cut || (self.clip.is_some() && shape == Shape::Block);
        let (mut margin, mut padding, mut offset) = (None::<f32>, None::<f32>, None::<f32>);
        let lower =
            |least: &mut Option<f32>, pixels: f32| *least = Some(least.map_or(pixels, |it| it.min(pixels)));
        self.is_placed |= is_placed && !is_framed;
        self.is_moved |= self.is_placed;
        let has_room = |it: &Style| matches!(it.effect, Effect::Height(pixels) if pixels > USUAL_FONT_PIXELS);
        self.is_frame = is_relative && styles.iter().any(has_room);
        for Style { effect, written, .. } in styles {
            let (mut moves, mut hides, mut pulls) = (false, false, None);
            match *effect {
                Effect::Hides => hides = true,
                Effect::Unknown => (moves, hides) = (true, true),
                Effect::Width(pixels) => {
                    hides = is_cut && (pixels < LEAST_CLIPPED_PIXELS || has(Effect::Unwrapped))
                }
                Effect::Height(pixels) => hides = is_cut || (is_cut_block && pixels < COVERING_PIXELS),
                Effect::Flat => hides = is_cut_block,
                Effect::Placed => hides = self.clip.is_some() && self.is_anchored && !is_framed,
                Effect::Indent(pixels) => hides = has(Effect::Clips) && pixels > MARGIN_PIXELS,
                Effect::Level(level) if is_placed || is_relative => {
                    self.is_behind = level < 0.0;
                    hides = self.is_behind && (is_placed || self.is_moved || self.is_on_ground);
                }
                Effect::LeftPadding(pixels) => lower(&mut padding, pixels),
                Effect::Margin(side, pixels) => {
                    // A block that reaches sideways has no neighbour there to cover.
                    let is_upright = matches!(side, Side::Top | Side::Bottom);
                    moves = pixels < -COVERING_PIXELS && is_upright != (shape == Shape::Inline);
                    pulls = moves.then_some(-pixels);
                    hides = is_upright && (pixels < -MARGIN_PIXELS || (moves && self.clip.is_some()));
                    if side == Side::Left {
                        lower(&mut margin, pixels);
                    }
                }
                Effect::Offset(side, pixels) if is_placed || is_relative => {
                    moves = pixels.abs() > COVERING_PIXELS;
                    pulls = (moves && !is_placed).then_some(pixels.abs());
                    match side {
                        Side::Left | Side::Top if is_placed && !self.is_anchored && moves && pixels < 0.0 => {
                            hides = true
                        }
                        Side::Left => lower(&mut offset, pixels),
                        Side::Right if is_relative => lower(&mut offset, -pixels),
                        Side::Top | Side::Bottom if moves && is_relative && self.clip.is_some() => {
                            hides = true
                        }
                        Side::Top => hides = pixels < -MARGIN_PIXELS,
                        Side::Right | Side::Bottom => {
                            hides = !(-MARGIN_PIXELS..FURTHEST_PIXELS).contains(&pixels)
                        }
                    }
                }
                _ => {}
            }
            self.is_moved |= moves;
            if let Some(pixels) =
                pulls.filter(|pixels| self.loose.as_ref().is_none_or(|it| it.pixels < *pixels))
            {
                self.loose = Some(Loose { cause: written.clone(), pixels });
            }
            if hides {
                self.hide(written.clone());
            }
        }
        self.is_anchored |= is_placed || is_relative;
        self.is_on_ground |= has(Effect::Opaque);
        self.left += [margin, padding, offset].into_iter().flatten().sum::<f32>();
    }

    pub fn hide(&mut self, cause: Rc<str>) {
        self.hiding.get_or_insert(cause);
    }

    /// Whether something opaque here may lie over text.
    pub fn may_cover(&self) -> bool {
        self.is_moved && !self.is_behind
    }

    /// Whether usual text would be lost on its background.
    pub fn is_dark(&self) -> bool {
        !Shades::BLACK.stands_out_from(self.ground)
    }

    pub fn has_placed_dark_ink(&self) -> bool {
        self.is_placed && !self.ink.stands_out_from(Shades::BLACK)
    }

    /// About how high a line is, and how many letters it holds.
    pub fn line(&self) -> (f32, f32) {
        (self.font_pixels, self.width.min(PAGE_PIXELS) / (self.font_pixels * LETTER_EMS))
    }

    /// The style that may cut off some of this text.
    fn cutting(&self, text: &str) -> Option<&Rc<str>> {
        let Clip { width, left, cause } = self.clip.as_ref()?;
        let inset = self.left - left;
        let room = if inset > MARGIN_PIXELS { width.min(PAGE_PIXELS) } else { *width }
            - inset
            - self.indent.max(0.0);
        let runs = text.split(|it: char| it.is_whitespace() && (it == '\n' || !self.is_unwrapped));
        let letters = runs.map(|it| it.trim().chars().count()).max().unwrap_or(0);
        (letters as f32 * self.font_pixels * LETTER_EMS > room
            || inset + self.indent.min(0.0) < -COVERING_PIXELS)
            .then_some(cause)
    }

    /// Why this text is not known to be seen here.
    pub fn doubt(&self, text: &str) -> Option<String> {
        Some(match self.hiding.as_ref().or(self.cutting(text)) {
            Some(cause) => format!("`{cause}`"),
            None if !self.ink.stands_out_from(self.ground) => "a colour like its background's".into(),
            None if self.font_pixels < LEAST_FONT_PIXELS => "a tiny size".into(),
            None if self.left + self.indent.min(0.0) < -OVERHANG_PIXELS => "a place off the page".into(),
            None => return None,
        })
    }
}

/// All the values that the styles may give a property, joined. Without a sure one, it may keep the `inherited` value.
pub fn possible<T: Clone>(
    styles: &[Style],
    inherited: T,
    join: fn(T, T) -> T,
    value: impl Fn(&Effect) -> Option<T>,
) -> T {
    let given = || styles.iter().filter_map(|style| Some((style, value(&style.effect)?)));
    let surest = given().filter(|(style, _)| style.is_sure).map(|(style, _)| style.rank).max();
    let values = given().filter(|(style, _)| Some(style.rank) >= surest).map(|(_, value)| value);
    surest.is_none().then(|| inherited.clone()).into_iter().chain(values).reduce(join).unwrap_or(inherited)
}
