//! Drawings that may hide text. Only a program that lays the page out can tell which words they meet.

use roxmltree::Node;

use super::{
    attribute, child, name,
    room::{height, least_height, natural_width, points, twips},
    styles::{Styles, colour},
};
use crate::documents::Colour;

/// A thinner shape or stroke is a line.
const THIN_POINTS: f64 = 4.0;
const UNITS_PER_POINT: f64 = 12_700.0;
/// The most height of a page, and the usual width of its text.
const PAGE_POINTS: f32 = 1008.0;
const TEXT_POINTS: f32 = 468.0;
/// So many fill a page.
const MOST_LINES: usize = 128;
/// Those of Word's older way to draw.
const OLD_SHAPES: [&str; 7] = ["shape", "rect", "roundrect", "oval", "polyline", "line", "image"];

#[derive(Clone, Copy)]
pub enum Fill {
    Clear,
    Of(Colour),
    /// A picture, a gradient, or one of the theme's own colours.
    Unknown,
}

impl Fill {
    /// Nothing, unless the element is a shape.
    pub fn of(shape: Node) -> Option<Self> {
        match name(shape) {
            "pic" => Some(Self::Unknown),
            "wsp" => {
                let by_style = || match child(shape, "style").and_then(|it| child(it, "fillRef")) {
                    Some(fill) if attribute(fill, "idx") != Some("0") => Self::named_in(fill),
                    _ => Self::Clear,
                };
                Some(child(shape, "spPr").and_then(Self::among).unwrap_or_else(by_style))
            }
            "line" => Some(Self::Clear),
            old if !OLD_SHAPES.contains(&old) => None,
            _ if child(shape, "imagedata").is_some() => Some(Self::Unknown),
            _ if matches!(attribute(shape, "filled"), Some("f" | "false")) => Some(Self::Clear),
            _ => {
                let written =
                    attribute(shape, "fillcolor").and_then(|it| it.split(' ').next()).unwrap_or("white");
                let digits = written
                    .strip_prefix('#')
                    .filter(|it| it.len() == 3)
                    .map(|it| String::from_iter(it.chars().flat_map(|it| [it; 2])));
                Some(
                    colour(digits.as_deref().unwrap_or(written.trim_start_matches('#')))
                        .map_or(Self::Unknown, Self::Of),
                )
            }
        }
    }

    /// The two colours of a shape's pattern. One that is unknown counts as black.
    pub fn pattern_of(shape: Node) -> Option<[Colour; 2]> {
        let pattern = child(child(shape, "spPr")?, "pattFill")?;
        Some(["fgClr", "bgClr"].map(|part| match child(pattern, part).map(Self::named_in) {
            Some(Self::Of(colour)) => colour,
            _ => Colour::BLACK,
        }))
    }

    pub fn among(properties: Node) -> Option<Self> {
        properties.children().find_map(|fill| match name(fill) {
            "noFill" => Some(Self::Clear),
            "solidFill" => Some(Self::named_in(fill)),
            "gradFill" | "pattFill" | "blipFill" | "grpFill" => Some(Self::Unknown),
            _ => None,
        })
    }

    fn named_in(fill: Node) -> Self {
        // A colour with children is tinted or shaded.
        let plain = fill.first_element_child().filter(|it| it.first_element_child().is_none());
        let known = plain.and_then(|it| match attribute(it, "val")? {
            "tx1" | "dk1" | "windowText" => Some(Colour::BLACK),
            "bg1" | "lt1" | "window" => Some(Colour::WHITE),
            other => colour(other),
        });
        known.map_or(Self::Unknown, Self::Of)
    }
}

/// Whether the paragraph is in a frame that no text flows around, and paints anything. In a header it must be dark.
pub fn is_covering_frame<'a, 'i>(paragraph: Node<'a, 'i>, styles: &Styles<'a, 'i>) -> bool {
    let wrap = styles.paragraph_properties(paragraph).find_map(|it| attribute(child(it, "framePr")?, "wrap"));
    if !matches!(wrap, Some("none" | "through")) {
        // Text flows around this frame, but other frames do not.
        return Place::of(paragraph, styles).is_some_and(|own| {
            !styles.paints(paragraph).is_empty() && {
                let frame = paragraph.prev_siblings().skip(1).take_while(|it| own.has(*it, styles));
                let frame = frame.chain(paragraph.next_siblings().take_while(|it| own.has(*it, styles)));
                let own = frame
                    .filter(|it| name(*it) == "p")
                    .take(MOST_LINES)
                    .fold(own.clone(), |own, it| own.with(it, styles));
                own.meets_words(paragraph.prev_siblings(), true, styles)
                    || own.meets_words(paragraph.next_siblings(), false, styles)
            }
        });
    }
    let is_behind = is_in_margin(paragraph);
    let has_picture =
        || paragraph.descendants().any(|it| Fill::of(it).is_some_and(|it| !matches!(it, Fill::Clear)));
    styles.paints(paragraph).iter().any(|it| !is_behind || it.is_dark()) || (!is_behind && has_picture())
}

fn is_block(node: Node) -> bool {
    ["p", "tbl", "sdt"].contains(&name(node))
}

/// Neighbours with the same place share a frame.
#[derive(Clone)]
struct Place<'a> {
    /// These are each across the page, and down it.
    anchors: [Option<&'a str>; 2],
    /// It is at a side or in the middle, whatever its start.
    alignments: [Option<&'a str>; 2],
    /// Its start and length in points.
    spans: [[f32; 2]; 2],
    /// Whether that length grows with its text, and what the text that has been measured takes.
    grows: [bool; 2],
    text: [f32; 2],
}

impl<'a> Place<'a> {
    /// Nothing, unless the paragraph is framed. The frame of a large first letter is part of its text.
    fn of<'i>(paragraph: Node<'a, 'i>, styles: &Styles<'a, 'i>) -> Option<Self> {
        let frame = styles.paragraph_properties(paragraph).find_map(|it| child(it, "framePr"))?;
        let length = |key, least: f32| twips(frame, key).unwrap_or(0.0).max(least);
        let start = |key| twips(frame, key).unwrap_or(0.0);
        attribute(frame, "dropCap").is_none_or(|it| it == "none").then(|| Self {
            anchors: ["hAnchor", "vAnchor"].map(|it| attribute(frame, it)),
            alignments: ["xAlign", "yAlign"].map(|it| attribute(frame, it)),
            spans: [[start("x"), length("w", 36.0)], [start("y"), length("h", 12.0)]],
            grows: [length("w", 0.0) == 0.0, attribute(frame, "hRule") != Some("exact")],
            text: [0.0; 2],
        })
    }

    fn is_same(&self, other: &Self) -> bool {
        (self.anchors, self.alignments, self.spans) == (other.anchors, other.alignments, other.spans)
    }

    /// Whether a neighbour does not end this frame.
    fn has<'i>(&self, block: Node<'a, 'i>, styles: &Styles<'a, 'i>) -> bool {
        !is_block(block) || Self::of(block, styles).is_some_and(|it| it.is_same(self))
    }

    /// The same, with one more paragraph's text.
    fn with<'i>(self, paragraph: Node<'a, 'i>, styles: &Styles<'a, 'i>) -> Self {
        let width = if self.grows[0] { TEXT_POINTS } else { self.spans[0][1] };
        let text = [
            self.text[0].max(natural_width(paragraph, styles)),
            self.text[1] + height(paragraph, styles, width),
        ];
        Self { text, ..self }
    }

    fn span(&self, side: usize) -> [f32; 2] {
        let [start, length] = self.spans[side];
        [start, if self.grows[side] { length.max(self.text[side]) } else { length }]
    }

    /// Whether it may lie on a frame with words, among its paragraph and those that stand before or after that on its page.
    fn meets_words<'i>(
        &self,
        blocks: impl Iterator<Item = Node<'a, 'i>>,
        is_before: bool,
        styles: &Styles<'a, 'i>,
    ) -> bool
    where
        'i: 'a,
    {
        let (mut is_own, mut between) = (true, 0.0);
        // The frame that is being passed, and whether it has words so far.
        let mut last = None::<(Self, bool)>;
        for block in blocks.filter(|it| is_block(*it)) {
            let (place, earlier) = (Self::of(block, styles), last.take());
            let Some(other) = place else {
                (is_own, between) = (false, between + least_height(block, styles));
                let ends_page = |it: Node| name(it) == "br" && attribute(it, "type") == Some("page");
                if between > PAGE_POINTS || block.descendants().any(ends_page) {
                    return false;
                }
                continue;
            };
            is_own &= other.is_same(self);
            if is_own {
                continue;
            }
            let (other, has_words) = earlier.filter(|it| it.0.is_same(&other)).unwrap_or((other, false));
            let (other, has_words) =
                (other.with(block, styles), has_words || block.descendants().any(|it| name(it) == "t"));
            let (upper, lower) = if is_before { (&other, self) } else { (self, &other) };
            if has_words && upper.may_meet(lower, between) {
                return true;
            }
            last = Some((other, has_words));
        }
        false
    }

    /// Only frames that are measured from the same edge can be told to be apart. The text `between` them has at least that height.
    fn may_meet(&self, later: &Self, between: f32) -> bool {
        let is_apart = |side: usize| {
            let ([start, length], [other_start, other_length]) = (self.span(side), later.span(side));
            match (self.alignments[side], later.alignments[side]) {
                _ if self.anchors[side] != later.anchors[side] => false,
                // Each hangs from the next paragraph that has no frame.
                (None, None) if side == 1 && self.anchors[1] == Some("text") && between > 0.0 => {
                    start + length - (other_start + between) <= THIN_POINTS as f32
                }
                (None, None) => {
                    (start + length).min(other_start + other_length) - start.max(other_start)
                        <= THIN_POINTS as f32
                }
                (Some(own), Some(other)) => own != other && length + other_length <= TEXT_POINTS * 2.0 / 3.0,
                _ => false,
            }
        };
        !is_apart(0) && !is_apart(1)
    }
}

/// The area in square points of what shows something that is not read: a picture, a chart, a diagram or an embedded file.
pub fn unread_area(part: Node) -> Option<f32> {
    let is_unread = |it: Node| ["blip", "chart", "imagedata", "relIds"].contains(&name(it));
    let sides = match name(part) {
        "anchor" | "inline" => {
            ["cx", "cy"].map(|key| points(attribute(child(part, "extent")?, key)?, UNITS_PER_POINT as f32))
        }
        old if OLD_SHAPES.contains(&old) || old == "group" => ["width:", "height:"].map(|key| {
            points(attribute(part, "style")?.split(';').find_map(|it| it.trim().strip_prefix(key))?, f32::NAN)
        }),
        _ => return None,
    };
    part.descendants().any(is_unread).then_some(sides[0]? * sides[1]?)
}

fn is_in_margin(node: Node) -> bool {
    node.ancestors().any(|it| ["hdr", "ftr"].contains(&name(it)))
}

/// Whether the element floats, with no text flowing around it, and may make text unreadable. One that is behind the text, as all
/// of a header's are, must be dark for that.
pub fn may_cover(float: Node) -> bool {
    let style = attribute(float, "style").unwrap_or_default().replace(' ', "");
    let points = |written: &str| written.strip_suffix("pt")?.parse::<f64>().ok();
    let units = |node: Option<Node>, key| Some(attribute(node?, key)?.parse::<f64>().ok()? / UNITS_PER_POINT);
    let (is_behind, sides) = match name(float) {
        "anchor" if child(float, "wrapNone").is_some() => (
            matches!(attribute(float, "behindDoc"), Some("1" | "true")),
            ["cx", "cy"].map(|key| units(child(float, "extent"), key)),
        ),
        _ if style.contains("position:absolute")
            && float.parent().is_some_and(|it| name(it) != "group")
            && child(float, "wrap").and_then(|it| attribute(it, "type")).is_none_or(|it| it == "none") =>
        {
            let side = |key| style.split(';').find_map(|it| points(it.strip_prefix(key)?));
            (style.contains("z-index:-"), ["width:", "height:"].map(side))
        }
        _ => return false,
    };
    let is_behind = is_behind || is_in_margin(float);
    let hides = |fill: Fill| match fill {
        Fill::Clear => false,
        Fill::Of(colour) => !is_behind || colour.is_dark(),
        Fill::Unknown => !is_behind,
    };
    let has_area = sides.iter().all(|side| side.is_none_or(|it| it >= THIN_POINTS));
    float.descendants().any(|part| {
        let pen = units(Some(part).filter(|it| name(*it) == "ln"), "w")
            .or_else(|| points(attribute(part, "strokeweight")?));
        let form = child(part, "spPr").and_then(|it| attribute(child(it, "prstGeom")?, "prst"));
        let is_line = form.is_some_and(|it| it == "line" || it.contains("Connector"));
        // Ink from a pen is kept in another part.
        (name(part) == "contentPart" && !is_behind)
            || (pen >= Some(THIN_POINTS) && hides(Fill::among(part).unwrap_or(Fill::Of(Colour::BLACK))))
            || (has_area
                && !is_line
                && child(part, "textpath").is_none()
                && Fill::of(part).is_some_and(hides))
    })
}
