//! What a run's own properties and its styles make of its text.

use std::{collections::HashMap, iter};

use roxmltree::Node;

use super::{attribute, child, is_on, name, shapes::Fill, value};
use crate::{documents::Colour, source::markup::Font};

/// Ends a circle of styles that are based on each other.
const MOST_ANCESTORS: usize = 32;

pub struct Styles<'a, 'i> {
    by_id: HashMap<&'a str, Node<'a, 'i>>,
    /// That of a paragraph which names none.
    usual: Option<&'a str>,
    /// The properties of all runs.
    defaults: Option<Node<'a, 'i>>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Look {
    Shown,
    Hidden,
    /// It is highlighted or shaded in its own colour.
    Covered,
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

    /// The look of a run's text, and its font.
    pub fn of_run(&self, run: Node<'a, 'i>, paragraph: Node<'a, 'i>) -> (Look, Font) {
        let own_style = self.lineage(child(run, "rPr").and_then(|own| value(own, "rStyle")));
        let table = paragraph.ancestors().find(|it| name(*it) == "tbl");
        let sources = iter::once(run).chain(own_style).chain(self.of_paragraph(paragraph));
        let sources = sources.chain(table.into_iter().flat_map(|table| self.of_table(table)));
        let properties = Vec::from_iter(sources.filter_map(|it| child(it, "rPr")).chain(self.defaults));
        let find = |wanted: &str| properties.iter().find_map(|it| child(*it, wanted));
        let font = properties.iter().find_map(|it| attribute(child(*it, "rFonts")?, "ascii"));
        let font = font.map_or(Font::Usual, |name| Font::named(&name.to_lowercase()));

        let ink = find("color").and_then(|it| colour(attribute(it, "val")?));
        let marker = find("highlight")
            .and_then(|it| colour(attribute(it, "val")?))
            .or_else(|| find("shd").and_then(shade));
        let is_tiny = find("sz")
            .and_then(|it| attribute(it, "val")?.parse::<f32>().ok())
            .is_some_and(|halves| halves < 3.0);
        let look = match (ink, marker) {
            (ink, Some(marker))
                if ink.unwrap_or(Colour::BLACK).is_like(marker) && !marker.is_like(Colour::WHITE) =>
            {
                Look::Covered
            }
            _ if find("vanish").is_some_and(is_on) || is_tiny => Look::Hidden,
            // Word draws text with no colour of its own in white on a dark paragraph or cell.
            (None, _) => Look::Shown,
            (Some(ink), marker) => match marker.or_else(|| self.background(paragraph)) {
                Some(ground) if ink.is_like(ground) && ground.is_like(Colour::WHITE) => Look::Hidden,
                Some(ground) if ink.is_like(ground) => Look::Covered,
                _ => Look::Shown,
            },
        };
        (look, font)
    }

    /// Nothing, where a text box's fill or a table's style may have any.
    fn background(&self, paragraph: Node<'a, 'i>) -> Option<Colour> {
        let own = self.paragraph_properties(paragraph).find_map(|it| child(it, "shd")).and_then(shade);
        let around = |node: Node<'a, 'i>| match name(node) {
            "tc" => child(node, "tcPr").and_then(|it| child(it, "shd")).and_then(shade).map(Some),
            "tbl" if self.of_table(node).flat_map(|it| it.descendants()).any(|it| name(it) == "shd") => {
                Some(None)
            }
            "tbl" => child(node, "tblPr").and_then(|it| child(it, "shd")).and_then(shade).map(Some),
            "document" => child(node, "background").and_then(|it| colour(attribute(it, "color")?)).map(Some),
            _ => match Fill::of(node)? {
                Fill::Clear => None,
                Fill::Of(colour) => Some(Some(colour)),
                Fill::Unknown => Some(None),
            },
        };
        own.or_else(|| paragraph.ancestors().find_map(around).unwrap_or(Some(Colour::WHITE)))
    }
}

/// A pattern of dots mixes its colour with the fill.
fn shade(shading: Node) -> Option<Colour> {
    let [dots, fill] = ["color", "fill"].map(|key| attribute(shading, key).and_then(colour));
    let share = match attribute(shading, "val").unwrap_or("clear") {
        "nil" => return None,
        "solid" => 1.0,
        pattern => pattern.strip_prefix("pct").and_then(|it| it.parse::<f32>().ok()).unwrap_or(0.0) / 100.0,
    };
    let (dots, fill) = (dots.unwrap_or(Colour::BLACK), fill.or((share > 0.0).then_some(Colour::WHITE))?);
    Some(Colour([0, 1, 2].map(|part| fill.0[part] + (dots.0[part] - fill.0[part]) * share)))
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
