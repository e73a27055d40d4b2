//! The styles that import knows. Any other property or value may hide text, and is refused.

use std::rc::Rc;

use super::{
    counters::{self, Change, Changed, Piece},
    css::{Declaration, Part},
    fonts::Font,
    numbers::Numerals,
};

/// These can hide nothing, whatever their value. A name that ends in `-` stands for all that begin so.
const HARMLESS: &str = "align align- background-attachment background-origin background-position background-position- \
    background-repeat background-size behavior border-collapse border-radius border-spacing box-sizing break- \
    caption-side caret-color cell-spacing cellpadding cellspacing clear column-count column-gap columns \
    counter- cursor direction empty-cells flex flex- font-feature-settings font-kerning font-stretch font-style \
    font-variant font-variant- font-weight gap hanging-punctuation hyphens justify- layout-grid layout-grid- \
    line-break list-style- min-height orphans overflow-wrap page page-break- \
    pointer-events punctuation- quotes row-gap size so-language tab-interval tab-size tab-stops \
    text-align text-align- text-autospace text-decoration- text-justify text-overflow text-rendering text-transform \
    text-underline text-underline- text-wrap transform-origin transition transition- unicode-bidi user-select \
    v-text-anchor valign white-space- widows word-break word-wrap writing-mode \
    -- -aw- -moz-osx- -ms- -sec- -webkit-font-smoothing -webkit-tap- -webkit-text-decoration- -webkit-text-size-adjust mso-";
/// Words that give a property no value of its own.
const INHERITED: [&str; 5] = ["auto", "inherit", "initial", "revert", "unset"];
/// The width of a sheet of paper, which percentages are taken of.
pub const PAGE_PIXELS: f32 = 816.0;
/// A longer margin or offset than any sheet of paper has room for.
const FAR_PIXELS: f32 = 1700.0;
/// A line that is this thick, or a shift that is this long, can cover letters.
pub const COVERING_PIXELS: f32 = 9.0;
/// Ink that is less opaque may be too faint.
const LEAST_OPACITY: f32 = 0.3;
/// A narrower gap may stand within a word.
pub const WORD_GAP_PIXELS: f32 = 4.0;
pub const USUAL_FONT_PIXELS: f32 = 16.0;

#[derive(Clone, Copy, PartialEq)]
pub enum Side {
    Top,
    Right,
    Bottom,
    Left,
}

const SIDES: [(&str, Side); 4] =
    [("top", Side::Top), ("right", Side::Right), ("bottom", Side::Bottom), ("left", Side::Left)];

/// How CSS sets an element among its neighbours. Of several rules, the highest counts.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Display {
    #[default]
    Usual,
    Inline,
    /// A margin may part it from its neighbours, inline or not.
    Spaced,
    Box,
    /// As a large initial is, which its word goes on from.
    Floated,
    /// Each of its children is a box too.
    Boxes,
}

/// A lightness from 0 to 1, and how opaque it is. What is clear leaves the parent's.
pub type Paint = (f32, f32);

/// Lengths are in pixels.
#[derive(Clone, PartialEq)]
pub enum Effect {
    /// It hides the element's own text, or may.
    Hides,
    /// It may do anything.
    Unknown,
    Ink(Paint),
    Ground(Paint),
    /// It hides what lies under it.
    Opaque,
    FontSize {
        pixels: f32,
        of_parent: f32,
    },
    /// Nothing for its parent's.
    Font(Option<Font>),
    Numerals(Option<Numerals>),
    /// It is no item of a list, and so has no number.
    Unlisted,
    Counts(Change, Changed),
    /// What a box beside the text shows.
    Content(Rc<[Piece]>),
    Margin(Side, f32),
    LeftPadding(f32),
    Indent(f32),
    /// It leaves the flow of text.
    Placed,
    Relative,
    Offset(Side, f32),
    /// Its `z-index`.
    Level(f32),
    /// It cuts off what overflows it.
    Clips,
    /// Its lines may be of any length.
    Unwrapped,
    /// Its lines are too low for their letters.
    Flat,
    /// Its cells do not widen for their text.
    FixedColumns,
    Width(f32),
    LeastWidth(f32),
    /// It stands in a line, but has a width of its own.
    InlineBox,
    /// A margin or padding that is as wide as a space.
    Gap(Side),
    Height(f32),
    Display(Display),
    Raises,
    Strikes,
}

pub fn effects(Declaration { property, value, written, .. }: &Declaration) -> Vec<Effect> {
    let mut effects = known(property, value).unwrap_or_else(|| vec![Effect::Unknown]);
    effects.extend(
        (property == "display" && !value.contains(&Part::Word("list-item".into())))
            .then_some(Effect::Unlisted),
    );
    effects.extend(counters::effect(property, written));
    effects
}

fn known(property: &str, value: &[Part]) -> Option<Vec<Effect>> {
    use Effect::*;
    let word = match value {
        [Part::Word(word)] => &**word,
        _ => "",
    };
    let has = |wanted: &str| value.contains(&Part::Word(wanted.into()));
    let when = |holds: bool, effect| Some(Vec::from_iter(holds.then_some(effect)));
    let side = |name: &str| SIDES.iter().find(|(it, _)| *it == name).map(|(_, side)| *side);
    let length = || pixels(value.first().filter(|_| value.len() == 1)?);
    let effect = match property {
        "color" | "-webkit-text-fill-color" if INHERITED.contains(&word) || word == "currentcolor" => {
            Ink((0.0, f32::from(word == "initial")))
        }
        "color" | "-webkit-text-fill-color" => match value {
            [colour] => colour.colour().map(|it| if it.1 < LEAST_OPACITY { Hides } else { Ink(it) })?,
            _ => return None,
        },
        "background" | "background-color" | "background-image" | "mso-highlight" | "mso-shading" => {
            return Some(background(property, value));
        }
        "font" | "font-family" if INHERITED.contains(&word) => {
            Font((word == "initial").then(Default::default))
        }
        "list-style" | "list-style-type" if ["inherit", "unset"].contains(&word) => Numerals(None),
        "list-style" | "list-style-type" => Numerals(Some(self::Numerals::named(value))),
        "font" => return font(value),
        "font-size" => font_size(value.first()?)?,
        "font-family" => Font(Some(family(value))),
        "display" => match word {
            "flex" | "grid" | "inline-flex" | "inline-grid" => Display(self::Display::Boxes),
            "block" | "flow-root" | "list-item" | "table" | "table-cell" | "table-row" => {
                Display(self::Display::Box)
            }
            "inline" => Display(self::Display::Inline),
            "inline-block" | "inline-table" => InlineBox,
            "contents" | "table-caption" | "table-footer-group" | "table-header-group"
            | "table-row-group" | "inherit" => return Some(Vec::new()),
            _ => Hides,
        },
        "float" if word == "right" => Display(self::Display::Box),
        "color-scheme" => return when(has("dark") && !has("light"), Hides),
        "table-layout" => return when(word == "fixed", FixedColumns),
        "min-width" => LeastWidth(length().unwrap_or(0.0)),
        "line-height" => return when(is_flat(&value[0]), Flat),
        "float" => return when(word == "left", Display(self::Display::Floated)),
        "visibility" => return when(!["visible", "inherit"].contains(&word), Hides),
        "mso-hide" => return when(word == "all", Hides),
        "opacity" | "zoom" => return when(!value.iter().all(is_legible_factor), Hides),
        "transform" => match value {
            [Part::Function(name, factors)] if name.starts_with("scale") => {
                return when(!factors.iter().all(is_legible_factor), Hides);
            }
            _ => return when(word != "none", Unknown),
        },
        "letter-spacing" | "word-spacing" => return when(word != "normal" && length()? < -3.0, Hides),
        "white-space" => return when(["nowrap", "pre"].contains(&word), Unwrapped),
        "overflow" | "overflow-x" | "overflow-y" => return when(word != "visible", Clips),
        "width" | "max-width" | "height" | "max-height" if word == "none" || INHERITED.contains(&word) => {
            return Some(Vec::new());
        }
        "width" | "max-width" => Width(pixels(&value[0]).unwrap_or(0.0)),
        "height" | "max-height" => Height(pixels(&value[0]).unwrap_or(0.0)),
        "position" => match word {
            "absolute" | "fixed" => return Some(vec![Placed, Display(self::Display::Box)]),
            _ => return when(word != "static", Relative),
        },
        "z-index" => Level(length()?),
        "top" | "right" | "bottom" | "left" => Offset(side(property)?, near(&value[0])?),
        "text-indent" => Indent(near(&value[0])?),
        "vertical-align" => return near(&value[0]).and(when(word == "super", Raises)),
        "text-decoration" | "text-decoration-line" => return when(has("line-through"), Strikes),
        "text-line-through" => return when(word != "none", Strikes),
        "-webkit-text-stroke-width" => return when(length()? > 1.0, Hides),
        "text-decoration-thickness" => return when(length()? >= COVERING_PIXELS / 2.0, Hides),
        "content" => return when(!value.iter().all(is_plain_content), Opaque),
        _ if HARMLESS
            .split_whitespace()
            .any(|it| it == property || (it.ends_with('-') && property.starts_with(it))) =>
        {
            return Some(Vec::new());
        }
        _ => match property.split_once('-').unwrap_or((property, "")) {
            (kind @ ("margin" | "padding"), part) => return spacing(kind == "margin", part, value),
            ("border" | "outline", part) if !part.starts_with("image") => {
                let is_thick = value.iter().filter_map(pixels).any(|width| width >= COVERING_PIXELS);
                return when(is_thick && !part.ends_with("radius"), Opaque);
            }
            // These words turn any property off.
            _ => return (property != "all" && ["initial", "none", "normal"].contains(&word)).then(Vec::new),
        },
    };
    Some(vec![effect])
}

fn pixels(part: &Part) -> Option<f32> {
    match part {
        Part::Pixels(pixels) | Part::Number(pixels) => Some(*pixels),
        Part::Ems(ems) => Some(ems * USUAL_FONT_PIXELS),
        Part::Share(share) => Some(share * PAGE_PIXELS),
        Part::Word(word) if INHERITED.contains(&&**word) => Some(0.0),
        _ => None,
    }
}

/// A length that can't by itself take text off the page.
fn near(part: &Part) -> Option<f32> {
    // A browser passes over a word here, as in the `margin-right: pt` of some of EDGAR's pages.
    let pixels = if matches!(part, Part::Word(_)) { Some(0.0) } else { pixels(part) };
    pixels.filter(|it| it.abs() < FAR_PIXELS && !matches!(part, Part::Share(share) if *share >= 1.0))
}

fn is_flat(line_height: &Part) -> bool {
    matches!(line_height, Part::Number(..0.3) | Part::Share(..0.3) | Part::Ems(..0.3) | Part::Pixels(..5.0))
}

fn is_legible_factor(part: &Part) -> bool {
    matches!(part, Part::Number(factor) | Part::Share(factor) if *factor >= 0.5)
}

/// Whether text has signs that make a bar, such as `████`.
pub fn has_bar(text: &str) -> bool {
    text.contains(['█', '▇', '▉', '■', '▬', '⬛'])
}

fn is_plain_content(part: &Part) -> bool {
    match part {
        Part::Word(text) => text.chars().count() < 3 || !has_bar(text),
        Part::Function(name, _) => name.starts_with("counter"),
        _ => false,
    }
}

fn spacing(is_margin: bool, part: &str, value: &[Part]) -> Option<Vec<Effect>> {
    let lengths = value.iter().map(near).collect::<Option<Vec<_>>>()?;
    let by_side = match (part, &lengths[..]) {
        ("", &[all]) => [all; 4],
        ("", &[upright, across]) => [upright, across, upright, across],
        ("", &[top, across, bottom]) => [top, across, bottom, across],
        ("", &[top, right, bottom, left]) => [top, right, bottom, left],
        ("top" | "block-start", &[top]) => [top, 0.0, 0.0, 0.0],
        ("right" | "inline-end", &[right]) => [0.0, right, 0.0, 0.0],
        ("bottom" | "block-end", &[bottom]) => [0.0, 0.0, bottom, 0.0],
        ("left" | "inline-start", &[left]) => [0.0, 0.0, 0.0, left],
        _ => return lengths.iter().all(|it| *it >= 0.0).then(Vec::new),
    };
    let mut effects =
        Vec::from_iter(lengths.iter().any(|it| *it > 0.0).then_some(Effect::Display(Display::Spaced)));
    for ((_, side), length) in SIDES.into_iter().zip(by_side).filter(|(_, length)| *length != 0.0) {
        effects.extend((length >= WORD_GAP_PIXELS).then_some(Effect::Gap(side)));
        effects.extend(match side {
            _ if is_margin => Some(Effect::Margin(side, length)),
            Side::Left => Some(Effect::LeftPadding(length)),
            _ => None,
        });
    }
    Some(effects)
}

/// A picture or a gradient may have any colour, and so hides the text on it.
fn background(property: &str, value: &[Part]) -> Vec<Effect> {
    let is_plain = |part: &Part| match part {
        Part::Word(word) => "none auto inherit initial unset repeat no-repeat scroll left top center"
            .split(' ')
            .any(|it| it == word),
        // An old page may write black as `000000`.
        part => property != "background-color" && pixels(part).is_some(),
    };
    match Vec::from_iter(value.iter().filter(|it| !is_plain(it)).map(Part::colour))[..] {
        [] if property == "background-image" => Vec::new(),
        [] | [Some((_, 0.0))] => vec![Effect::Ground((0.0, 0.0))],
        [Some(paint)] => vec![Effect::Ground(paint), Effect::Opaque],
        _ => vec![Effect::Hides, Effect::Opaque],
    }
}

fn font_size(part: &Part) -> Option<Effect> {
    let (pixels, of_parent) = match part {
        Part::Pixels(pixels) | Part::Number(pixels) => (*pixels, 0.0),
        Part::Ems(factor) | Part::Share(factor) => (0.0, *factor),
        Part::Word(word) if word == "smaller" => (0.0, 0.8),
        // The least of the named sizes is legible.
        Part::Word(word) if ["small", "medium", "large"].iter().any(|it| word.ends_with(it)) => (9.0, 0.0),
        Part::Word(_) => (0.0, 1.0),
        _ => return None,
    };
    Some(Effect::FontSize { pixels, of_parent })
}

/// As in `bold 700 10pt/12pt Times New Roman, serif`.
fn font(value: &[Part]) -> Option<Vec<Effect>> {
    let is_size = |part: &Part| match part {
        Part::Word(word) => {
            ["small", "smaller", "medium", "large", "larger"].iter().any(|it| word.ends_with(it))
        }
        part => !matches!(part, Part::Number(100.0..)),
    };
    let Some(place) = value.iter().position(is_size) else { return Some(Vec::new()) };
    let families = match &value[place + 1..] {
        [Part::Sign('/'), _, families @ ..] => families,
        families => families,
    };
    Some(vec![font_size(&value[place])?, Effect::Font(Some(family(families)))])
}

fn family(families: &[Part]) -> Font {
    let words = families.iter().map_while(|part| match part {
        Part::Word(word) => Some(&**word),
        _ => None,
    });
    Font::named(&Vec::from_iter(words).join(" "))
}
