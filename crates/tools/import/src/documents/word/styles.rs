//! What a run's own properties and its styles make of its text.

use std::{cmp::Ordering, collections::HashMap, iter};

use roxmltree::Node;

use super::{
    attribute, child, effects, is_on, name,
    room::{points, twips},
    shapes::Fill,
    table_parts::Places,
    value,
    widths::Widths,
};
use crate::{documents::Colour, source::markup::Font};

/// Ends a circle of styles that are based on each other.
const MOST_ANCESTORS: usize = 32;
/// Nobody reads smaller type.
const LEAST_POINTS: f32 = 3.0;

pub struct Styles<'a, 'i> {
    by_id: HashMap<&'a str, Node<'a, 'i>>,
    /// That of a paragraph which names none.
    usual: Option<&'a str>,
    /// The properties of all runs.
    defaults: Option<Node<'a, 'i>>,
    places: Places<'a, 'i>,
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
        Self {
            by_id: all().collect(),
            usual: all().find(|it| is_usual(it.1)).map(|it| it.0),
            defaults,
            places: Places::default(),
        }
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

    /// What the style of its table has for a cell: the parts that apply to it, and then the whole. The strongest is first.
    fn of_cell(&self, cell: Node<'a, 'i>) -> Vec<Node<'a, 'i>> {
        let around = |inner: Node<'a, 'i>, wanted| inner.ancestors().find(|it| name(*it) == wanted);
        let Some((row, table)) = around(cell, "tr").and_then(|row| Some((row, around(row, "tbl")?))) else {
            return Vec::new();
        };
        let all = self.of_table(table).flat_map(|it| it.children()).filter(|it| name(*it) == "tblStylePr");
        let (all, mut own) = (Vec::from_iter(all), Vec::new());
        if !all.is_empty() {
            let properties =
                Vec::from_iter(child(row, "tblPrEx").into_iter().chain(self.table_properties(table)));
            for part in self.places.parts([cell, row, table], &properties) {
                own.extend(all.iter().filter(|it| attribute(**it, "type") == Some(part)));
            }
        }
        own.extend(self.of_table(table));
        own
    }

    /// The properties of a run, or of a paragraph's mark. Its own come first.
    fn run_properties(&self, run: Node<'a, 'i>, paragraph: Node<'a, 'i>) -> Vec<Node<'a, 'i>> {
        let own_style = self.lineage(child(run, "rPr").and_then(|own| value(own, "rStyle")));
        let cell = paragraph.ancestors().find(|it| name(*it) == "tc");
        let sources = iter::once(run).chain(own_style).chain(self.of_paragraph(paragraph));
        let sources = sources.chain(cell.into_iter().flat_map(|cell| self.of_cell(cell)));
        // A formula's run has two sets.
        sources.flat_map(|it| it.children()).filter(|it| name(*it) == "rPr").chain(self.defaults).collect()
    }

    /// In points.
    pub fn font_size(&self, run: Node<'a, 'i>, paragraph: Node<'a, 'i>) -> f32 {
        size(&self.run_properties(run, paragraph))
    }

    /// Gives the usual width of some of a run's text, in points.
    pub fn measure(&self, run: Node<'a, 'i>, paragraph: Node<'a, 'i>) -> impl Fn(&str) -> f32 + use<> {
        let properties = self.run_properties(run, paragraph);
        let has = |wanted| properties.iter().find_map(|it| child(*it, wanted)).is_some_and(is_on);
        // Most themes have Calibri.
        let font = properties.iter().filter_map(|it| child(*it, "rFonts")).find_map(|fonts| {
            attribute(fonts, "asciiTheme").map(|_| "calibri").or(attribute(fonts, "ascii"))
        });
        let (widths, is_in_capitals) =
            (Widths::of(&font.unwrap_or("times").to_lowercase(), has("b")), has("caps"));
        let size = size(&properties) * effects::scale(&properties);
        let gap = properties.iter().find_map(|it| twips(child(*it, "spacing")?, "val")).unwrap_or(0.0);
        move |text| {
            let shown = text.chars().map(|it| if is_in_capitals { it.to_ascii_uppercase() } else { it });
            shown.map(|it| gap + size * widths.of_letter(it)).sum()
        }
    }

    /// Whether it is marked as hidden, which unlike white or tiny text takes no room.
    pub fn is_vanished(&self, run: Node<'a, 'i>, paragraph: Node<'a, 'i>) -> bool {
        self.run_properties(run, paragraph).iter().find_map(|it| child(*it, "vanish")).is_some_and(is_on)
    }

    /// Whether a run stands above its line, on it or below it.
    pub fn height(&self, run: Node<'a, 'i>, paragraph: Node<'a, 'i>) -> Ordering {
        let properties = self.run_properties(run, paragraph);
        let find = |wanted: &str| properties.iter().find_map(|it| value(*it, wanted));
        let shift_of = |properties: &[Node]| {
            properties
                .iter()
                .find_map(|it| value(*it, "position"))
                .and_then(|it| points(it, 2.0))
                .unwrap_or(0.0)
        };
        // A whole paragraph may be shifted. Its line is where the least shifted of its first runs is.
        let line = || {
            let texts = paragraph.descendants().take(256).filter(|it| name(*it) == "t");
            let runs = texts
                .filter(|it| it.text().is_some_and(|it| !it.trim().is_empty()))
                .filter_map(|it| it.parent());
            let shifts = runs.map(|it| shift_of(&self.run_properties(it, paragraph)));
            shifts.min_by(|one, other| one.abs().total_cmp(&other.abs())).unwrap_or(0.0)
        };
        let shift = Some(shift_of(&properties)).filter(|it| *it != 0.0).map_or(0.0, |own| own - line());
        match find("vertAlign") {
            Some("superscript") => Ordering::Greater,
            Some("subscript") => Ordering::Less,
            _ if shift.abs() >= 0.25 * size(&properties) => shift.total_cmp(&0.0),
            _ => Ordering::Equal,
        }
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
        let marker = marker(&properties);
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

    /// The colours that a paragraph paints behind its text: its own, its runs' and those of the cells around it.
    pub fn paints(&self, paragraph: Node<'a, 'i>) -> Vec<Colour> {
        let own = self.paragraph_properties(paragraph).find_map(|it| child(it, "shd")).and_then(shade);
        let runs = paragraph.descendants().filter(|it| name(*it) == "r");
        let markers = runs.filter_map(|run| marker(&self.run_properties(run, paragraph)));
        let cells =
            paragraph.ancestors().filter(|it| name(*it) == "tc").filter_map(|it| self.shade_of_cell(it));
        own.into_iter().chain(markers).chain(cells).map(|it| it.colour).collect()
    }

    fn shade_of_cell(&self, cell: Node<'a, 'i>) -> Option<Ground> {
        let shaded = |node, properties| child(child(node, properties)?, "shd").and_then(shade);
        let around = |wanted| cell.ancestors().find(|it| name(*it) == wanted);
        let styles = self.of_cell(cell);
        let (parts, wholes): (Vec<_>, Vec<_>) = styles.iter().partition(|it| name(**it) == "tblStylePr");
        let by = |styles: Vec<Node<'a, 'i>>| {
            styles.into_iter().find_map(|it| shaded(it, "tcPr").or_else(|| shaded(it, "tblPr")))
        };
        shaded(cell, "tcPr")
            .or_else(|| by(parts))
            .or_else(|| shaded(around("tr")?, "tblPrEx"))
            .or_else(|| shaded(around("tbl")?, "tblPr"))
            .or_else(|| by(wholes))
    }

    /// Nothing, where a text box's fill may have any.
    fn background(&self, paragraph: Node<'a, 'i>) -> Option<Ground> {
        let own = self.paragraph_properties(paragraph).find_map(|it| child(it, "shd")).and_then(shade);
        let around = |node: Node<'a, 'i>| match name(node) {
            "tc" => self.shade_of_cell(node).map(Some),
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

/// A run's highlight, or else its shading.
fn marker(properties: &[Node]) -> Option<Ground> {
    let find = |wanted: &str| properties.iter().find_map(|it| child(*it, wanted));
    let highlight = find("highlight").and_then(|it| colour(attribute(it, "val")?));
    highlight.map(Ground::from).or_else(|| find("shd").and_then(shade))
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
