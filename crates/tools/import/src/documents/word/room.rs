//! Which paragraphs may be cut off, because their row, text box or frame has a fixed height, or their lines lie on each other.
//!
//! No page is laid out. Lines are broken between words, by the [usual widths](super::widths) of their letters.

use std::{iter, ops::Range};

use roxmltree::{Node, NodeId};

use super::{attribute, child, is_on, name, styles::Styles, value};

/// The usual height of a line, in shares of the font's size.
const LINE: f32 = 1.15;
/// A line can be read if it has so much of that size.
const LEAST_LINE: f32 = 0.55;
/// That of a page's text, for a cell or a frame that names none.
const USUAL_WIDTH_POINTS: f32 = 468.0;
/// The distance between tab stops, past a paragraph's own.
const TAB_POINTS: f32 = 36.0;
/// At each side of a cell.
const USUAL_PADDING_POINTS: f32 = 5.4;
const UNITS_PER_POINT: f32 = 12_700.0;

/// A length in points. A bare number is in so many parts of one.
pub fn points(written: &str, parts: f32) -> Option<f32> {
    let (number, unit) = written.trim().split_at(written.trim().trim_end_matches(char::is_alphabetic).len());
    let unit = match unit {
        "" => 1.0 / parts,
        "pt" => 1.0,
        "px" => 0.75,
        "pc" | "pi" => 12.0,
        "in" => 72.0,
        "cm" => 72.0 / 2.54,
        "mm" => 72.0 / 25.4,
        _ => return None,
    };
    Some(number.parse::<f32>().ok()? * unit)
}

/// An attribute that is in twentieths of a point.
pub fn twips(node: Node, key: &str) -> Option<f32> {
    points(attribute(node, key)?, 20.0)
}

/// What is left for text, in points.
struct Room {
    width: f32,
    height: f32,
}

/// The paragraphs that may not show whole in this cell, text box or framed paragraph.
pub fn cut_off<'a, 'i>(holder: Node<'a, 'i>, styles: &Styles<'a, 'i>) -> Vec<NodeId> {
    let room = match name(holder) {
        "tc" => cell(holder, styles),
        "txbxContent" => text_box(holder),
        _ => frame(holder, styles),
    };
    let Some(mut room) = room else { return Vec::new() };
    let mut cut = Vec::new();
    fill(holder, styles, &mut room, &mut cut);
    cut
}

/// Takes a block's height from the room.
fn fill<'a, 'i>(block: Node<'a, 'i>, styles: &Styles<'a, 'i>, room: &mut Room, cut: &mut Vec<NodeId>) {
    match name(block) {
        "p" => {
            let lines = Lines::of(block, styles, room.width);
            let [before, after] =
                ["before", "after"].map(|key| spacing(block, styles, key).and_then(|it| points(it, 20.0)));
            room.height -= before.unwrap_or(0.0).max(0.0) + lines.height * (lines.count - 1.0);
            if room.height < LEAST_LINE * lines.size {
                cut.push(block.id());
            }
            room.height -= lines.height + after.unwrap_or(0.0).max(0.0);
        }
        "tr" => {
            let (cells, top) = (Vec::from_iter(block.children().filter(|it| name(*it) == "tc")), room.height);
            for &cell in &cells {
                let width = cell_width(cell, styles).unwrap_or(room.width / cells.len() as f32);
                let mut own = Room { width, height: top - padding(cell, styles, &["top"]).unwrap_or(0.0) };
                fill(cell, styles, &mut own, cut);
                room.height = room.height.min(own.height);
            }
        }
        _ => block.children().for_each(|inner| fill(inner, styles, room, cut)),
    }
}

/// That of a paragraph's lines, or of one line for anything else.
pub fn least_height<'a, 'i>(block: Node<'a, 'i>, styles: &Styles<'a, 'i>) -> f32 {
    let Lines { count, height, .. } = Lines::of(block, styles, USUAL_WIDTH_POINTS);
    count * height
}

/// What a paragraph of this width takes, with the space above and below it.
pub fn height<'a, 'i>(paragraph: Node<'a, 'i>, styles: &Styles<'a, 'i>, width: f32) -> f32 {
    let mut room = Room { width, height: 0.0 };
    fill(paragraph, styles, &mut room, &mut Vec::new());
    -room.height
}

/// How far its longest line reaches, on a page of the usual width.
pub fn natural_width<'a, 'i>(paragraph: Node<'a, 'i>, styles: &Styles<'a, 'i>) -> f32 {
    Lines::of(paragraph, styles, USUAL_WIDTH_POINTS).span.map_or(0.0, |it| it.1.min(USUAL_WIDTH_POINTS))
}

/// Whether a paragraph's lines are too low for its letters, or it is pushed off the page.
pub fn is_crushed<'a, 'i>(paragraph: Node<'a, 'i>, styles: &Styles<'a, 'i>, page_width: f32) -> bool {
    const MARGIN_POINTS: f32 = 144.0;
    let tables = paragraph.ancestors().filter(|it| name(*it) == "tbl");
    let indent_of = |table| styles.table_properties(table).find_map(|it| twips(child(it, "tblInd")?, "w"));
    let origin = tables.filter_map(indent_of).sum::<f32>();
    let Indents { first, start, end } = Indents::of(paragraph, styles);
    let Lines { height, size, last_stop, .. } = Lines::of(paragraph, styles, USUAL_WIDTH_POINTS);
    let edges = [origin + first, origin + start, last_stop, end];
    height < LEAST_LINE * size || edges.iter().any(|it| !(-MARGIN_POINTS..page_width).contains(it))
}

/// Whether all its lines are indented, or its style is one for quotations.
pub fn is_set_off<'a, 'i>(paragraph: Node<'a, 'i>, styles: &Styles<'a, 'i>) -> bool {
    const LEAST_POINTS: f32 = 14.0;
    let Indents { first, start, .. } = Indents::of(paragraph, styles);
    let is_for_quotations =
        |style: Node| attribute(style, "styleId").is_some_and(|id| id.to_lowercase().contains("quot"));
    first.min(start) >= LEAST_POINTS || styles.of_paragraph(paragraph).any(is_for_quotations)
}

/// Whether a line starts so far left of its cell that whole letters are cut off.
pub fn is_left_of_its_cell<'a, 'i>(paragraph: Node<'a, 'i>, styles: &Styles<'a, 'i>) -> bool {
    let holder = paragraph.ancestors().find(|it| ["tc", "txbxContent"].contains(&name(*it)));
    let Some(cell) = holder.filter(|it| name(*it) == "tc") else { return false };
    let Indents { first, start, end } = Indents::of(paragraph, styles);
    if first.min(start) >= 0.0 {
        return false;
    }
    let width = cell_width(cell, styles).unwrap_or(USUAL_WIDTH_POINTS);
    let Lines { count, size, span: Some((from, to)), .. } = Lines::of(paragraph, styles, width) else {
        return false;
    };
    let find = |wanted| styles.paragraph_properties(paragraph).find_map(|it| child(it, wanted));
    // A list's label hangs in front of the text.
    let is_listed = find("numPr").is_some_and(|it| value(it, "numId") != Some("0"));
    let from = if is_listed { from.max(start) } else { from };
    let spare = (width - end - to).max(0.0);
    let shift = match find("jc").and_then(|it| attribute(it, "val")) {
        Some("center") => spare / 2.0,
        Some("right" | "end") => spare,
        _ => 0.0,
    };
    let left = shift + if count > 1.0 { from.min(start) } else { from };
    left + padding(cell, styles, &["left", "start"]).unwrap_or(USUAL_PADDING_POINTS) < -size
}

/// Whether an indent lets a line run so far right of its cell that whole letters are cut off.
pub fn is_right_of_its_cell<'a, 'i>(paragraph: Node<'a, 'i>, styles: &Styles<'a, 'i>) -> bool {
    let holder = paragraph.ancestors().find(|it| ["tc", "txbxContent"].contains(&name(*it)));
    let Some(cell) = holder.filter(|it| name(*it) == "tc") else { return false };
    let Indents { start, end, .. } = Indents::of(paragraph, styles);
    if end >= 0.0 {
        return false;
    }
    let cells = cell.parent().into_iter().flat_map(|row| row.children()).filter(|it| name(*it) == "tc");
    let width = cell_width(cell, styles).unwrap_or_else(|| USUAL_WIDTH_POINTS / cells.count() as f32);
    let Lines { size, span: Some((_, to)), .. } = Lines::of(paragraph, styles, width) else { return false };
    let spare = (width - end - to).max(0.0);
    let right = match styles.paragraph_properties(paragraph).find_map(|it| value(it, "jc")) {
        Some("center") => width - end - spare / 2.0,
        Some("right" | "end") => width - end,
        _ => (width - end - spare).max(start),
    };
    right > width + padding(cell, styles, &["right", "end"]).unwrap_or(USUAL_PADDING_POINTS) + size
}

/// That of the widest page, in points.
pub fn page_width(body: Node) -> f32 {
    const LETTER_PAPER_POINTS: f32 = 612.0;
    let sizes = body.descendants().filter(|it| name(*it) == "pgSz");
    sizes
        .filter_map(|it| twips(it, "w"))
        .filter(|it| *it > 0.0)
        .reduce(f32::max)
        .unwrap_or(LETTER_PAPER_POINTS)
}

/// In points. `first` is where the first line starts.
struct Indents {
    first: f32,
    start: f32,
    end: f32,
}

impl Indents {
    fn of<'a, 'i>(paragraph: Node<'a, 'i>, styles: &Styles<'a, 'i>) -> Self {
        let indent = |key| {
            styles.paragraph_properties(paragraph).find_map(|it| twips(child(it, "ind")?, key)).unwrap_or(0.0)
        };
        let start = indent("left") + indent("start");
        Self {
            first: start + indent("firstLine") - indent("hanging"),
            start,
            end: indent("right") + indent("end"),
        }
    }
}

/// The paragraph's own next tab stop: its place, and whether text starts there.
fn next_stop<'a, 'i>(paragraph: Node<'a, 'i>, styles: &Styles<'a, 'i>, after: f32) -> Option<(f32, bool)> {
    let lists = styles.paragraph_properties(paragraph).filter_map(|it| child(it, "tabs"));
    let stops =
        lists.flat_map(|it| it.children()).filter_map(|it| Some((twips(it, "pos")?, attribute(it, "val")?)));
    let later = stops.filter(|&(place, kind)| place > after && !["clear", "bar"].contains(&kind));
    later
        .min_by(|one, other| one.0.total_cmp(&other.0))
        .map(|(place, kind)| (place, ["left", "start"].contains(&kind)))
}

fn spacing<'a, 'i>(paragraph: Node<'a, 'i>, styles: &Styles<'a, 'i>, key: &str) -> Option<&'a str> {
    styles.paragraph_properties(paragraph).find_map(|it| attribute(child(it, "spacing")?, key))
}

struct Lines {
    count: f32,
    /// Of each, in points.
    height: f32,
    /// That of the largest font.
    size: f32,
    /// The furthest of the paragraph's own tab stops at which text starts.
    last_stop: f32,
    /// Where its text starts and where it reaches, as if no line wrapped.
    span: Option<(f32, f32)>,
}

impl Lines {
    fn of<'a, 'i>(paragraph: Node<'a, 'i>, styles: &Styles<'a, 'i>, width: f32) -> Self {
        let is_own = |run: &Node| run.ancestors().find(|it| name(*it) == "p") == Some(paragraph);
        let Indents { first, start, end } = Indents::of(paragraph, styles);
        // Where each word begins and ends between one break and the next, as if no line wrapped.
        let (mut stretches, mut place, mut size) = (vec![Vec::<Range<f32>>::new()], first, None::<f32>);
        let mut is_in_word = false;
        let (mut stop, mut last_stop, mut span) = (0.0, 0.0_f32, None);
        for run in paragraph.descendants().filter(|it| name(*it) == "r").filter(is_own) {
            for part in run.children() {
                match (name(part), part.text()) {
                    ("br" | "cr", _) => {
                        stretches.push(Vec::new());
                        place = start;
                    }
                    ("tab", _) => match next_stop(paragraph, styles, place) {
                        Some((own, true)) => (place, stop) = (own, own),
                        Some((_, false)) => {}
                        None => place = ((place / TAB_POINTS).floor() + 1.0) * TAB_POINTS,
                    },
                    ("t", Some(text)) => {
                        let own = styles.font_size(run, paragraph);
                        let measure = styles.measure(run, paragraph);
                        let words = stretches.last_mut().expect("it has one");
                        for piece in text.split_inclusive([' ', '-', '–', '—']) {
                            let word = place..place + measure(piece.trim_end());
                            if !piece.trim().is_empty() {
                                let (from, to) = span.unwrap_or((word.start, word.end));
                                (span, last_stop) =
                                    (Some((word.start.min(from), word.end.max(to))), last_stop.max(stop));
                                // A word may go on in the next run.
                                let begun = words.pop_if(|last| is_in_word && last.end == word.start);
                                words.push(begun.map_or(word.start, |it| it.start)..word.end);
                            }
                            is_in_word = !piece.ends_with([' ', '-', '–', '—']);
                            place += measure(piece);
                        }
                        size = size
                            .into_iter()
                            .chain(text.contains(char::is_alphanumeric).then_some(own))
                            .reduce(f32::max);
                    }
                    _ => {}
                }
            }
        }
        // Breaks at its end hide nothing.
        while stretches.len() > 1 && stretches.pop_if(|it| it.is_empty()).is_some() {}
        let size =
            size.unwrap_or_else(|| styles.font_size(child(paragraph, "pPr").unwrap_or(paragraph), paragraph));
        let height = match (
            spacing(paragraph, styles, "line").and_then(|it| points(it, 20.0)),
            spacing(paragraph, styles, "lineRule"),
        ) {
            (None | Some(0.0), _) => LINE * size,
            (Some(line), Some("atLeast")) => line.max(LINE * size),
            (Some(line), rule) if rule == Some("exact") || line < 0.0 => line.abs(),
            // 240 is single spacing.
            (Some(line), _) => LINE * size * line / 12.0,
        };
        let line = start..(width - end).max(start + size);
        Self { count: stretches.iter().map(|it| wrapped(it, &line)).sum(), height, size, last_stop, span }
    }
}

/// How many lines these words take. A word that is longer than a line is broken anywhere.
fn wrapped(words: &[Range<f32>], line: &Range<f32>) -> f32 {
    let (mut count, mut shift, width) = (1.0, 0.0, line.end - line.start);
    for (place, word) in words.iter().enumerate() {
        if word.end - shift > line.end && (place > 0 || word.start > line.end) {
            (count, shift) = (count + 1.0, word.start - line.start);
        }
        let further = ((word.end - shift - line.end) / width).ceil();
        if further > 0.0 {
            (count, shift) = (count + further, shift + further * width);
        }
    }
    count
}

/// A cell's margin on one side, which may have two names.
fn padding<'a, 'i>(cell: Node<'a, 'i>, styles: &Styles<'a, 'i>, names: &[&str]) -> Option<f32> {
    let of_table = styles.table_properties(cell.ancestors().find(|it| name(*it) == "tbl")?);
    let own = child(cell, "tcPr").and_then(|it| child(it, "tcMar"));
    let mut all = own.into_iter().chain(of_table.filter_map(|it| child(it, "tblCellMar")));
    all.find_map(|margins| twips(names.iter().find_map(|it| child(margins, it))?, "w"))
}

fn cell_width<'a, 'i>(cell: Node<'a, 'i>, styles: &Styles<'a, 'i>) -> Option<f32> {
    let sides = [["left", "start"], ["right", "end"]]
        .map(|it| padding(cell, styles, &it).unwrap_or(USUAL_PADDING_POINTS));
    let table = cell.ancestors().find(|it| name(*it) == "tbl")?;
    let columns =
        child(table, "tblGrid").into_iter().flat_map(|it| it.children()).filter_map(|it| twips(it, "w"));
    let in_grid = columns.skip(column(cell)).take(span(cell)).sum::<f32>();
    let own = child(cell, "tcPr")
        .and_then(|it| child(it, "tcW"))
        .filter(|it| attribute(*it, "type") == Some("dxa"));
    Some(own.and_then(|it| twips(it, "w")).unwrap_or(0.0).max(in_grid))
        .filter(|it| *it > 0.0)
        .map(|it| it - sides[0] - sides[1])
}

fn span(cell: Node) -> usize {
    child(cell, "tcPr").and_then(|it| value(it, "gridSpan")?.parse::<u16>().ok()).map_or(1, usize::from)
}

fn column(cell: Node) -> usize {
    let skipped = cell.parent().and_then(|row| value(child(row, "trPr")?, "gridBefore")?.parse::<u16>().ok());
    cell.prev_siblings().skip(1).filter(|it| name(*it) == "tc").map(span).sum::<usize>()
        + skipped.map_or(0, usize::from)
}

/// A cell that is merged into another shows nothing of its own.
fn is_merged(cell: Node, way: &str) -> bool {
    child(cell, "tcPr")
        .and_then(|it| child(it, way))
        .is_some_and(|it| attribute(it, "val") != Some("restart"))
}

fn cell<'a, 'i>(cell: Node<'a, 'i>, styles: &Styles<'a, 'i>) -> Option<Room> {
    let row = cell.ancestors().find(|it| name(*it) == "tr")?;
    let continues =
        |row: &Node| row.children().any(|it| is_merged(it, "vMerge") && column(it) == column(cell));
    let has_row_above = row.prev_siblings().skip(1).any(|it| name(it) == "tr");
    let is_hidden = child(row, "trPr").and_then(|it| child(it, "hidden")).is_some_and(is_on);
    if (is_merged(cell, "vMerge") && has_row_above) || is_merged(cell, "hMerge") || is_hidden {
        return Some(Room { width: 0.0, height: 0.0 });
    }
    let exact_height = |row: Node| {
        let height = child(child(row, "trPr")?, "trHeight")?;
        twips(height, "val").filter(|it| *it > 0.0 && attribute(height, "hRule") == Some("exact"))
    };
    let merged = row.next_siblings().skip(1).filter(|it| name(*it) == "tr").take_while(continues);
    let height = iter::once(row).chain(merged).map(exact_height).sum::<Option<f32>>()?;
    let height = height - padding(cell, styles, &["top"]).unwrap_or(0.0);
    let width = cell_width(cell, styles).unwrap_or(USUAL_WIDTH_POINTS);
    let direction = child(cell, "tcPr").and_then(|it| value(it, "textDirection"));
    let is_upright = direction.is_some_and(|it| !["lrTb", "tb"].contains(&it));
    Some(if is_upright { Room { width: height, height: width } } else { Room { width, height } })
}

fn text_box(content: Node) -> Option<Room> {
    let (holder, shape) = (content.parent()?, content.parent()?.parent()?);
    if name(holder) == "textbox" {
        let style = |node: Node| attribute(node, "style").unwrap_or_default().replace(' ', "");
        let is_free = ["fit-shape-to-text:t", "next-textbox", "layout-flow"]
            .iter()
            .any(|it| style(holder).contains(it));
        // The shapes of a group have its units.
        let side = |key| {
            points(style(shape).split(';').find_map(|it| it.strip_prefix(key))?, f32::NAN)
                .filter(|it| it.is_finite())
        };
        return (!is_free).then_some(Room { width: side("width:")?, height: side("height:")? });
    }
    let body = child(shape, "bodyPr")?;
    let is_linked = attribute(holder, "id").is_some()
        && content.document().descendants().any(|it| name(it) == "linkedTxbx");
    if child(body, "spAutoFit").is_some() || is_linked {
        return None;
    }
    let number = |node, key| points(attribute(node, key)?, UNITS_PER_POINT);
    let extent = |properties| ["xfrm", "ext"].into_iter().try_fold(properties, child);
    let extent = child(shape, "spPr")
        .and_then(extent)
        .or_else(|| shape.ancestors().find_map(|it| child(it, "extent")))?;
    let groups = || shape.ancestors().filter_map(|it| child(child(it, "grpSpPr")?, "xfrm"));
    let scale = |group, key| {
        Some(number(child(group, "ext")?, key)? / number(child(group, "chExt")?, key)?)
            .filter(|it| it.is_finite())
    };
    let side = |key| Some(number(extent, key)? * groups().filter_map(|it| scale(it, key)).product::<f32>());
    let insets = number(body, "lIns").unwrap_or(7.2) + number(body, "rIns").unwrap_or(7.2);
    let (width, height) = match attribute(body, "vert") {
        None | Some("horz") => (side("cx")?, side("cy")?),
        _ => (side("cy")?, side("cx")?),
    };
    let width = if attribute(body, "wrap") == Some("none") { f32::INFINITY } else { width - insets };
    Some(Room { width, height: height - number(body, "tIns").unwrap_or(3.6) })
}

fn frame<'a, 'i>(paragraph: Node<'a, 'i>, styles: &Styles<'a, 'i>) -> Option<Room> {
    let frame = styles.paragraph_properties(paragraph).find_map(|it| child(it, "framePr"))?;
    let height = twips(frame, "h").filter(|it| *it > 0.0 && attribute(frame, "hRule") == Some("exact"))?;
    Some(Room { width: twips(frame, "w").filter(|it| *it > 0.0).unwrap_or(USUAL_WIDTH_POINTS), height })
}
