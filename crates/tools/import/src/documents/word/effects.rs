//! A run's properties besides its colours. Those that are known to leave text readable are accepted, and no others.

use roxmltree::Node;

use super::{
    attribute, child, is_on, name,
    room::{points, twips},
    styles::Look,
    widths::Widths,
};

/// These hide nothing whatever their values, or [styles](super::styles) judges them.
const HARMLESS: &str = "b bCs i iCs caps smallCaps strike dstrike u em effect bdr outline shadow emboss imprint vertAlign kern \
    rStyle rFonts lang cs rtl noProof snapToGrid webHidden specVanish oMath eastAsianLayout ins del moveFrom moveTo rPrChange \
    reflection scene3d props3d ligatures numForm numSpacing stylisticSets cntxtAlts \
    sty scr nor lit brk aln \
    color highlight shd sz szCs vanish textFill";
/// The least share of their usual width that letters need.
const LEAST_WIDTH: f32 = 0.3;
/// Spaced closer by more than this share of the font's size, they run into each other.
const MOST_CONDENSING: f32 = 0.2;
/// A wider edge or glow fills them in, in shares of that size.
const WIDEST_EDGE: f32 = 0.15;

/// `properties` are all that apply to the run, the nearest first. The font's size is in points.
pub fn look(run: Node, properties: &[Node], size: f32) -> Look {
    let find = |wanted: &str| properties.iter().find_map(|it| child(*it, wanted));
    let all = properties.iter().flat_map(|it| it.children()).filter(Node::is_element);
    let fault = |property: Node| {
        let length = || twips(property, "val").unwrap_or(0.0);
        let edge = |key| attribute(property, key).and_then(|it| points(it, 12_700.0)).unwrap_or(0.0);
        let (is_readable, fault) = match name(property) {
            harmless if HARMLESS.split(' ').any(|it| it == harmless) => return None,
            "w" => (scale(properties) >= LEAST_WIDTH, Look::Cramped),
            "spacing" => (length() >= -MOST_CONDENSING * size * scale(properties), Look::Cramped),
            "fitText" => (
                length() == 0.0 || length() >= LEAST_WIDTH * size * fitted_width(run, property),
                Look::Cramped,
            ),
            // It is in half points.
            "position" => (10.0 * length().abs() <= 3.0 * size, Look::Cramped),
            "textOutline" => {
                (edge("w") <= WIDEST_EDGE * size || child(property, "noFill").is_some(), Look::Styled)
            }
            "glow" => (edge("rad") <= WIDEST_EDGE * size || is_translucent(property), Look::Styled),
            _ => (!is_on(property), Look::Styled),
        };
        (!is_readable).then_some(fault)
    };
    all.filter(|it| find(name(*it)) == Some(*it)).find_map(fault).unwrap_or(Look::Shown)
}

/// How wide letters are drawn, in shares of their usual width.
pub fn scale(properties: &[Node]) -> f32 {
    let written = properties.iter().find_map(|it| attribute(child(*it, "w")?, "val"));
    let percent = written.and_then(|it| it.trim_end_matches('%').parse::<f32>().ok());
    percent.filter(|it| *it != 0.0).map_or(1.0, |it| it / 100.0)
}

/// That of all the runs which share the width, in shares of the font's size.
fn fitted_width(run: Node, fit: Node) -> f32 {
    let id =
        |run: Node| child(child(run, "rPr")?, "fitText").and_then(|it| attribute(it, "id").map(String::from));
    let shares = |other: &Node| {
        *other == run || attribute(fit, "id").is_some_and(|own| id(*other).as_deref() == Some(own))
    };
    let runs = run.parent().into_iter().flat_map(|it| it.children()).filter(shares);
    let texts = runs.flat_map(|it| it.children()).filter(|it| name(*it) == "t").filter_map(|it| it.text());
    texts.flat_map(str::chars).map(|it| Widths::USUAL.of_letter(it)).sum()
}

/// In a run's effects, `alpha` is how much shows through, in thousandths of a percent.
pub fn transparency(paint: Node) -> f32 {
    let alphas = paint.descendants().filter(|it| name(*it) == "alpha");
    alphas.filter_map(|it| attribute(it, "val")?.parse::<f32>().ok()).fold(0.0, f32::max) / 100_000.0
}

fn is_translucent(paint: Node) -> bool {
    transparency(paint) >= 0.4
}
