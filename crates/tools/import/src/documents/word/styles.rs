//! What a run's own properties and its styles make of its text.

use std::{collections::HashMap, iter};

use roxmltree::Node;

use super::{
    attribute, child, effects, is_on, name,
    room::{letter_width, points, twips},
    shapes::Fill,
    value,
};
use crate::{documents::Colour, source::markup::Font};

/// Ends a circle of styles that are based on each other.
const MOST_ANCESTORS: usize = 32;
/// Nobody reads smaller type.
const LEAST_POINTS: f32 = 1.5;
/// Parts of the names of fonts whose letters are all of one width, and that width in shares of the size.
const TYPEWRITERS: [&str; 4] = ["courier", "consol", "mono", "typewriter"];
const TYPEWRITER_WIDTH: f32 = 0.6;

pub struct Styles<'a, 'i> {
    by_id: HashMap<&'a str, Node<'a, 'i>>,
    /// That of a paragraph which names none.
    usual: Option<&'a str>,
    /// The properties of all runs.
    defaults: Option<Node<'a, 'i>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Look {
    Shown,
    Hidden,
    /// It is highlighted or shaded in its own colour.
    Covered,
    /// It is squeezed, or may be cut off.
    Cramped,
    /// It has a pattern or an effect that is not known to leave it readable.
    Styled,
}

/// What lies behind some text.
#[derive(Clone, Copy)]
struct Ground {
    /// As it looks from afar.
    colour: Colour,
    /// The colours of a pattern that are each enough to lose text in.
    stripes: [Option<Colour>; 2],
}

impl From<Colour> for Ground {
    fn from(colour: Colour) -> Self {
        Self { colour, stripes: [None; 2] }
    }
}

impl<'a, 'i> Styles<'a, 'i> {
    pub fn of(root: Node<'a, 'i>) -> Self {
        let all = || root.children().filter_map(|style| Some((attribute(style, "styleId")?, style)));
        let is_usual = |style: Node| {
            attribute(style, "type") == Some("paragraph")
                && matches!(attribute(style, "default"), Some("1" | "true"))
        };
        let defaults = ["docDefaults", "rPrDefault", "rPr"].into_iter().try_fold(root, child);
        Self { by_id: all().collect(), usual: all().find(|it| is_usual(it.1)).map(|it| it.0), defaults }
    }

    fn lineage(&self, id: Option<&str>) -> impl Iterator<Item = Node<'a, 'i>> {
        let named = |id: Option<&str>| self.by_id.get(id?).copied();
        iter::successors(named(id), move |style| named(value(*style, "basedOn"))).take(MOST_ANCESTORS)
    }

    /// The nearest first.
    pub fn of_paragraph(&self, paragraph: Node<'a, 'i>) -> impl Iterator<Item = Node<'a, 'i>> {
        self.lineage(child(paragraph, "pPr").and_then(|own| value(own, "pStyle")).or(self.usual))
    }

    /// A paragraph's properties, its own first.
    pub fn paragraph_properties(&self, paragraph: Node<'a, 'i>) -> impl Iterator<Item = Node<'a, 'i>> {
        iter::once(paragraph).chain(self.of_paragraph(paragraph)).filter_map(|it| child(it, "pPr"))
    }

    fn of_table(&self, table: Node<'a, 'i>) -> impl Iterator<Item = Node<'a, 'i>> {
        self.lineage(child(table, "tblPr").and_then(|own| value(own, "tblStyle")))
    }

    /// A table's properties, its own first.
    pub fn table_properties(&self, table: Node<'a, 'i>) -> impl Iterator<Item = Node<'a, 'i>> {
        iter::once(table).chain(self.of_table(table)).filter_map(|it| child(it, "tblPr"))
    }

    /// The properties of a run, or of a paragraph's mark. Its own come first.
    fn run_properties(&self, run: Node<'a, 'i>, paragraph: Node<'a, 'i>) -> Vec<Node<'a, 'i>> {
        let own_style = self.lineage(child(run, "rPr").and_then(|own| value(own, "rStyle")));
        let table = paragraph.ancestors().find(|it| name(*it) == "tbl");
        let sources = iter::once(run).chain(own_style).chain(self.of_paragraph(paragraph));
        let sources = sources.chain(table.into_iter().flat_map(|table| self.of_table(table)));
        // A formula's run has two sets.
        sources.flat_map(|it| it.children()).filter(|it| name(*it) == "rPr").chain(self.defaults).collect()
    }

    /// In points.
    pub fn font_size(&self, run: Node<'a, 'i>, paragraph: Node<'a, 'i>) -> f32 {
        size(&self.run_properties(run, paragraph))
    }

    /// The usual width of some of a run's text, in points.
    pub fn width(&self, run: Node<'a, 'i>, paragraph: Node<'a, 'i>, text: &str) -> f32 {
        let properties = self.run_properties(run, paragraph);
        let font = font_name(&properties).unwrap_or_default();
        let is_typed = font
            .split(' ')
            .any(|word| word != "monotype" && TYPEWRITERS.iter().any(|it| word.starts_with(it)));
        let size = size(&properties) * effects::scale(&properties);
        let gap = properties.iter().find_map(|it| twips(child(*it, "spacing")?, "val")).unwrap_or(0.0);
        text.chars().map(|it| gap + size * if is_typed { TYPEWRITER_WIDTH } else { letter_width(it) }).sum()
    }

    /// The look of a run's text, and its font.
    pub fn of_run(&self, run: Node<'a, 'i>, paragraph: Node<'a, 'i>) -> (Look, Font) {
        let properties = self.run_properties(run, paragraph);
        let find = |wanted: &str| properties.iter().find_map(|it| child(*it, wanted));
        let font = font_name(&properties).map_or(Font::Usual, |name| Font::named(&name));

        let fill = find("textFill");
        let ink = match fill.and_then(Fill::among) {
            Some(Fill::Of(colour)) => Some(colour),
            _ => find("color").and_then(|it| colour(attribute(it, "val")?)),
        };
        let edge = find("textOutline").and_then(Fill::among).filter(|it| !matches!(it, Fill::Clear));
        let is_clear = |fill: Node| child(fill, "noFill").is_some() || effects::transparency(fill) > 0.9;
        let highlight = find("highlight").and_then(|it| colour(attribute(it, "val")?));
        let marker = highlight.map(Ground::from).or_else(|| find("shd").and_then(shade));
        let is_marked = marker.is_some_and(|it| {
            ink.unwrap_or(Colour::BLACK).is_like(it.colour) && !it.colour.is_like(Colour::WHITE)
        });
        let size = size(&properties);
        let is_hidden = find("vanish").is_some_and(is_on)
            || size < LEAST_POINTS
            || (fill.is_some_and(is_clear) && edge.is_none());
        let ground = marker.or_else(|| self.background(paragraph));
        let has_edge_on = |ground: Ground| {
            edge.is_some_and(|it| !matches!(it, Fill::Of(own) if own.is_like(ground.colour)))
        };
        let look = match (ink, ground) {
            _ if is_marked => Look::Covered,
            _ if is_hidden => Look::Hidden,
            (Some(ink), Some(ground)) if ink.is_like(ground.colour) && !has_edge_on(ground) => {
                if ground.colour.is_like(Colour::WHITE) { Look::Hidden } else { Look::Covered }
            }
            // Word draws text with no colour of its own in white on a dark paragraph or cell, but not on dark stripes.
            (_, Some(ground))
                if ground.stripes.iter().flatten().any(|it| it.is_like(ink.unwrap_or(Colour::BLACK))) =>
            {
                Look::Styled
            }
            _ => effects::look(run, &properties, size),
        };
        (look, font)
    }

    /// Nothing, where a text box's fill or a table's style may have any.
    fn background(&self, paragraph: Node<'a, 'i>) -> Option<Ground> {
        let shaded = |node, properties| child(child(node, properties)?, "shd").and_then(shade);
        let own = self.paragraph_properties(paragraph).find_map(|it| child(it, "shd")).and_then(shade);
        let around = |node: Node<'a, 'i>| match name(node) {
            "tc" => shaded(node, "tcPr").map(Some),
            "tr" => shaded(node, "tblPrEx").map(Some),
            "tbl" => {
                let has_shades = |part: Node| part.descendants().any(|it| name(it) == "shd");
                let has_parts = self
                    .of_table(node)
                    .flat_map(|it| it.children())
                    .any(|it| name(it) == "tblStylePr" && has_shades(it));
                let by_style =
                    || self.of_table(node).find_map(|it| shaded(it, "tcPr").or_else(|| shaded(it, "tblPr")));
                if has_parts { Some(None) } else { shaded(node, "tblPr").or_else(by_style).map(Some) }
            }
            "document" => child(node, "background")
                .and_then(|it| colour(attribute(it, "color")?))
                .map(|it| Some(it.into())),
            _ => match Fill::of(node)? {
                Fill::Clear => None,
                Fill::Of(colour) => Some(Some(colour.into())),
                Fill::Unknown => Some(Fill::pattern_of(node).map(|[one, other]| mixed(one, other, 0.5))),
            },
        };
        own.or_else(|| paragraph.ancestors().find_map(around).unwrap_or(Some(Colour::WHITE.into())))
    }
}

/// In lower case.
fn font_name(properties: &[Node]) -> Option<String> {
    properties.iter().find_map(|it| attribute(child(*it, "rFonts")?, "ascii")).map(str::to_lowercase)
}

/// In points. A run in a script such as Arabic has a size of its own.
fn size(properties: &[Node]) -> f32 {
    let find = |wanted: &str| properties.iter().find_map(|it| child(*it, wanted));
    let key = if ["cs", "rtl"].into_iter().filter_map(find).any(is_on) { "szCs" } else { "sz" };
    find(key).and_then(|it| points(attribute(it, "val")?, 2.0)).unwrap_or(10.0)
}

/// A pattern mixes its colour with the fill.
fn shade(shading: Node) -> Option<Ground> {
    let [marks, fill] = ["color", "fill"].map(|key| attribute(shading, key).and_then(colour));
    let share = match attribute(shading, "val").unwrap_or("clear") {
        "nil" => return None,
        "clear" => return fill.map(Ground::from),
        "solid" => 1.0,
        thin if thin.starts_with("thin") && thin.ends_with("Stripe") => 0.25,
        other => other.strip_prefix("pct").and_then(|it| it.parse::<f32>().ok()).unwrap_or(50.0) / 100.0,
    };
    Some(mixed(marks.unwrap_or(Colour::BLACK), fill.unwrap_or(Colour::WHITE), share))
}

/// `share` is that of the marks.
fn mixed(marks: Colour, fill: Colour, share: f32) -> Ground {
    let colour = Colour([0, 1, 2].map(|part| fill.0[part] + (marks.0[part] - fill.0[part]) * share));
    let stripes = [(marks, share), (fill, 1.0 - share)]
        .map(|(it, share)| (share >= 0.45 && !it.is_like(colour)).then_some(it));
    Ground { colour, stripes }
}

/// Six hex digits, or a highlighter's name. Nothing for `auto` and `none`.
pub fn colour(written: &str) -> Option<Colour> {
    let number = match written {
        "black" => 0x000000,
        "white" => 0xffffff,
        "yellow" => 0xffff00,
        "green" => 0x00ff00,
        "cyan" => 0x00ffff,
        "magenta" => 0xff00ff,
        "blue" => 0x0000ff,
        "red" => 0xff0000,
        "darkBlue" => 0x000080,
        "darkCyan" => 0x008080,
        "darkGreen" => 0x008000,
        "darkMagenta" => 0x800080,
        "darkRed" => 0x800000,
        "darkYellow" => 0x808000,
        "darkGray" => 0x808080,
        "lightGray" => 0xc0c0c0,
        digits => u32::from_str_radix(digits, 16).ok()?,
    };
    Some(Colour([16, 8, 0].map(|shift| f32::from((number >> shift) as u8) / 255.0)))
}
