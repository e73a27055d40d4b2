//! Writes out a Word file's paragraphs, as they would be printed with all changes accepted.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    mem,
};

use roxmltree::{Node, NodeId};

use super::{
    attribute, child,
    fields::{Counts, Field},
    name,
    notes::NoteNumbers,
    numbering::Numbering,
    numbers,
    room::{cut_off, is_crushed, is_left_of_its_cell, is_right_of_its_cell, is_set_off, page_width},
    shapes::{is_covering_frame, may_cover, unread_area},
    styles::{Look, Styles},
};
use crate::{
    documents::{BLOCK_MARK, is_telling},
    source::markup::Font,
};

const ADDED: [&str; 3] = ["ins", "moveTo", "cellIns"];
const REMOVED: [&str; 3] = ["del", "moveFrom", "cellDel"];

/// A picture of this many square points, or two fifths of a sheet, may be a scanned page.
const PAGE_AREA: f32 = 190_000.0;
/// A smaller one than this is a seal, a signature or the like.
const LARGE_AREA: f32 = 36_000.0;

/// What a reader sees, and the text lacks.
#[derive(Clone, Copy, PartialEq)]
pub enum Missing {
    Page,
    Picture,
    Field,
}

pub struct Writer<'s, 'a, 'i> {
    styles: &'s Styles<'a, 'i>,
    numbering: Numbering<'a, 'i>,
    /// In points.
    page_width: f32,
    /// Whether indented paragraphs are marked.
    pub marks_blocks: bool,
    pub paragraphs: Vec<String>,
    /// The paragraphs, counted from 1, that have left text out, each with the cause.
    pub unread: Vec<(usize, Look)>,
    pub missing: Vec<(usize, Missing)>,
    pub note_numbers: NoteNumbers<'a, 'i>,
    /// Those that have a shape which may cover some.
    pub boxes: Vec<usize>,
    pub has_changes: bool,
    pub has_comments: bool,
    pub has_foreign_part: bool,
    /// The paragraph so far, and what it has left out.
    open: String,
    open_unread: BTreeMap<Look, String>,
    /// The paragraphs that have too little room.
    cramped: HashSet<NodeId>,
    is_in_margin: bool,
    /// The text boxes that it anchors, which follow it.
    anchored: Vec<Node<'a, 'i>>,
    /// Those that are open.
    fields: Vec<Field<'a, 'i>>,
    counts: Counts,
    /// Whether each note that was called is an endnote, its id, and its label.
    called: Vec<(bool, &'a str, String)>,
    /// Digits that come next are another number than those that the paragraph ends with.
    is_number_ended: bool,
}

impl<'s, 'a, 'i> Writer<'s, 'a, 'i> {
    pub fn new(styles: &'s Styles<'a, 'i>, numbering: Numbering<'a, 'i>, body: Node<'a, 'i>) -> Self {
        let (paragraphs, unread, cramped, boxes, anchored, fields, called) = Default::default();
        let (has_changes, has_comments, has_foreign_part, open, open_unread, is_in_margin) =
            Default::default();
        Self {
            styles,
            numbering,
            page_width: page_width(body),
            note_numbers: NoteNumbers::of(body),
            missing: Vec::new(),
            counts: Counts::default(),
            is_number_ended: false,
            marks_blocks: false,
            paragraphs,
            unread,
            boxes,
            has_changes,
            has_comments,
            has_foreign_part,
            open,
            open_unread,
            cramped,
            is_in_margin,
            anchored,
            fields,
            called,
        }
    }

    pub fn blocks(&mut self, parent: Node<'a, 'i>) {
        self.children(parent, None);
        self.end_paragraph();
    }

    /// Sections repeat their headers, and a page's number alone says nothing.
    pub fn margin(&mut self, root: Node<'a, 'i>) {
        let first = self.paragraphs.len();
        self.is_in_margin = true;
        self.blocks(root);
        self.is_in_margin = false;
        for own in self.paragraphs.split_off(first) {
            if own.contains(char::is_alphabetic) && !self.paragraphs.contains(&own) {
                self.paragraphs.push(own);
            }
        }
    }

    /// Only those that are called, with the numbers of their calls. The parts are of footnotes and endnotes.
    pub fn notes(&mut self, parts: [Node<'a, 'i>; 2]) {
        let by_id =
            parts.map(|part| HashMap::<_, _>::from_iter(part.children().map(|it| (attribute(it, "id"), it))));
        for (is_endnote, id, label) in mem::take(&mut self.called) {
            if let Some(&note) = by_id[usize::from(is_endnote)].get(&Some(id)) {
                self.open = label + " ";
                self.blocks(note);
            }
        }
    }

    fn children(&mut self, parent: Node<'a, 'i>, paragraph: Option<Node<'a, 'i>>) {
        parent.children().filter(Node::is_element).for_each(|node| self.element(node, paragraph));
    }

    fn element(&mut self, node: Node<'a, 'i>, paragraph: Option<Node<'a, 'i>>) {
        self.has_changes |= ADDED.contains(&name(node)) || REMOVED.contains(&name(node));
        match (name(node), paragraph) {
            (removed, _) if REMOVED.contains(&removed) => {}
            // A shape is described twice, for new programs and for old ones.
            ("Fallback" | "pPr" | "sdtPr" | "sectPr", _) => {}
            ("altChunk" | "subDoc", _) => self.has_foreign_part = true,
            ("p", _) => self.paragraph(node),
            ("r", Some(paragraph)) => self.run(node, paragraph),
            ("tr", _) if child(node, "trPr").is_some_and(|it| child(it, "del").is_some()) => {
                self.has_changes = true
            }
            ("tr", _) => {
                self.children(node, None);
                self.end_paragraph();
            }
            ("tc", _) => {
                self.cramped.extend(cut_off(node, self.styles));
                self.children(node, None);
                self.open.push('\t');
            }
            ("fldSimple", Some(paragraph)) => {
                let code = attribute(node, "instr").unwrap_or_default().into();
                self.fields.push(Field { code, is_separated: true, ..Field::default() });
                self.children(node, Some(paragraph));
                let (look, _) = self.styles.of_run(child(node, "r").unwrap_or(node), paragraph);
                self.end_field(paragraph, look);
            }
            (_, Some(_)) if numbers::is_formulas_part(node) => {
                let [before, after] = numbers::signs_around(node);
                self.is_number_ended = true;
                self.write(before, Look::Shown);
                self.children(node, paragraph);
                self.write(after, Look::Shown);
                self.is_number_ended = true;
            }
            _ => self.children(node, paragraph),
        }
    }

    fn paragraph(&mut self, paragraph: Node<'a, 'i>) {
        let mark = child(paragraph, "pPr").and_then(|it| child(it, "rPr"));
        let has_mark =
            |names: [&str; 3]| mark.is_some_and(|it| it.children().any(|it| names.contains(&name(it))));
        let is_removed = has_mark(REMOVED);
        self.has_changes |= is_removed || has_mark(ADDED);
        let is_bare_break = child(paragraph, "pPr").is_some_and(|it| child(it, "sectPr").is_some())
            && paragraph.descendants().all(|it| name(it) != "r");
        let label =
            if is_removed || is_bare_break { None } else { self.numbering.label(paragraph, self.styles) };
        self.cramped.extend(cut_off(paragraph, self.styles));
        self.cramped.extend(is_crushed(paragraph, self.styles, self.page_width).then(|| paragraph.id()));
        self.cramped.extend(is_left_of_its_cell(paragraph, self.styles).then(|| paragraph.id()));
        self.cramped.extend(is_right_of_its_cell(paragraph, self.styles).then(|| paragraph.id()));
        self.boxes.extend(is_covering_frame(paragraph, self.styles).then_some(self.paragraphs.len() + 1));
        let start = self.open.len();
        self.children(paragraph, Some(paragraph));
        // A heading such as `ARTICLE I` may be all label. It is drawn as the paragraph's mark is.
        let own = child(paragraph, "pPr").unwrap_or(paragraph);
        let is_shown =
            || self.styles.of_run(own, paragraph).0 == Look::Shown && !self.cramped.contains(&paragraph.id());
        if let Some(label) = label.filter(|_| !self.open[start..].trim().is_empty() || is_shown()) {
            self.open.insert_str(start, &(label + " "));
        }
        if self.marks_blocks
            && start == 0
            && !self.open.trim().is_empty()
            && is_set_off(paragraph, self.styles)
        {
            self.open = format!("{BLOCK_MARK}{}", self.open.trim().replace('\n', &format!("\n{BLOCK_MARK}")));
        }
        if child(own, "sectPr").is_some() {
            self.note_numbers.end_section();
        }
        // A table's row is one paragraph, unless a cell has several.
        let ends_cell = paragraph
            .parent()
            .is_some_and(|it| name(it) == "tc" && it.last_element_child() == Some(paragraph));
        if !is_removed && !ends_cell {
            self.end_paragraph();
        }
    }

    fn end_paragraph(&mut self) {
        let number = self.paragraphs.len() + 1;
        for (look, text) in mem::take(&mut self.open_unread) {
            // The numbers of ruled paper often overflow their box.
            let is_ruling = self.is_in_margin && look == Look::Cramped && !text.contains(char::is_alphabetic);
            self.unread.extend((is_telling(&text) && !is_ruling).then_some((number, look)));
        }
        let text = mem::take(&mut self.open);
        self.paragraphs.extend(Some(text.trim()).filter(|it| !it.is_empty()).map(String::from));
        mem::take(&mut self.anchored).into_iter().for_each(|text_box| self.blocks(text_box));
    }

    fn run(&mut self, run: Node<'a, 'i>, paragraph: Node<'a, 'i>) {
        let (look, font) = self.styles.of_run(run, paragraph);
        let look =
            if look == Look::Shown && self.cramped.contains(&paragraph.id()) { Look::Cramped } else { look };
        let drawn = |font: Font, text: &str| font.drawn(text).unwrap_or_else(|| "\u{fffd}".into());
        for part in run.children() {
            let text = match name(part) {
                "fldChar" if attribute(part, "fldCharType") == Some("end") => {
                    self.end_field(paragraph, look);
                    continue;
                }
                "fldChar" => {
                    match (attribute(part, "fldCharType"), self.fields.last_mut()) {
                        (Some("begin"), _) => {
                            self.fields.push(Field { data: child(part, "ffData"), ..Field::default() })
                        }
                        (_, Some(field)) => field.is_separated = true,
                        _ => {}
                    }
                    continue;
                }
                "instrText" => {
                    if let Some(field) = self.fields.last_mut() {
                        field.code += part.text().unwrap_or_default();
                        field.unshown = field.unshown.or((look != Look::Shown).then_some(look));
                    }
                    continue;
                }
                _ if self.is_in_code() => continue,
                "t" => {
                    let text = drawn(font, &part.text().unwrap_or_default().replace(char::is_control, " "));
                    numbers::at_height(self.styles.height(run, paragraph), text, &self.open)
                }
                "sym" => {
                    let font = Font::named(&attribute(part, "font").unwrap_or_default().to_lowercase());
                    let code = attribute(part, "char").and_then(|it| u32::from_str_radix(it, 16).ok());
                    drawn(
                        font,
                        &String::from_iter(code.and_then(char::from_u32).filter(|it| !it.is_control())),
                    )
                }
                "tab" | "ptab" => "\t".into(),
                "br" | "cr" => "\n".into(),
                "noBreakHyphen" => "-".into(),
                "footnoteReference" | "endnoteReference" => {
                    self.call(part, look, self.styles.is_vanished(run, paragraph))
                }
                "footnoteRef" | "endnoteRef" | "rPr" => continue,
                "commentReference" => {
                    self.has_comments = true;
                    continue;
                }
                "ruby" => {
                    child(part, "rubyBase").into_iter().for_each(|base| self.children(base, Some(paragraph)));
                    continue;
                }
                _ => {
                    if look != Look::Hidden {
                        self.drawing(part);
                    }
                    continue;
                }
            };
            self.write(&text, look);
        }
    }

    fn write(&mut self, text: &str, look: Look) {
        if text.is_empty() {
            return;
        }
        self.fields.iter_mut().for_each(|field| field.has_result = true);
        let is_number_ended = mem::take(&mut self.is_number_ended);
        match look {
            Look::Shown if self.open.ends_with("] ") => self.open += text.trim_start_matches([' ', '\t']),
            Look::Shown => numbers::append(&mut self.open, text, is_number_ended),
            _ => {
                let unread = self.open_unread.entry(look).or_default();
                *unread += text;
                self.open += match look {
                    Look::Hidden => "",
                    Look::Covered => " ",
                    // A space or one letter tells nothing, and is often squeezed to adjust a line.
                    _ if unread.matches(char::is_alphanumeric).nth(1).is_none() => text,
                    _ => " ",
                };
            }
        }
    }

    fn is_in_code(&self) -> bool {
        self.fields.iter().any(|field| !field.is_separated)
    }

    /// Writes what the field draws, if it has no result.
    fn end_field(&mut self, paragraph: Node, look: Look) {
        let Some(field) = self.fields.pop().filter(|_| !self.is_in_code()) else { return };
        let drawn = field.drawn(&mut self.counts, paragraph);
        self.missing.extend(drawn.is_none().then_some((self.paragraphs.len() + 1, Missing::Field)));
        self.write(&drawn.unwrap_or_default(), field.unshown.unwrap_or(look));
    }

    /// Gives the call's text. A note whose call is white is printed all the same, but not one whose call has vanished.
    fn call(&mut self, call: Node<'a, 'i>, look: Look, is_vanished: bool) -> String {
        let is_endnote = name(call) == "endnoteReference";
        let has_own_mark = matches!(attribute(call, "customMarkFollows"), Some("1" | "true" | "on"));
        let number = if has_own_mark { String::new() } else { self.note_numbers.next(is_endnote) };
        let label = if look == Look::Shown { number } else { String::new() };
        if is_vanished {
            self.unread.push((self.paragraphs.len() + 1, Look::Hidden));
        } else {
            self.called.push((is_endnote, attribute(call, "id").unwrap_or_default(), label.clone()));
        }
        label
    }

    fn drawing(&mut self, node: Node<'a, 'i>) {
        match name(node) {
            "Fallback" => {}
            "anchor" | "inline"
                if child(node, "docPr").is_some_and(|it| attribute(it, "hidden") == Some("1")) => {}
            "txbxContent" => {
                self.cramped.extend(cut_off(node, self.styles));
                self.anchored.push(node);
            }
            _ => {
                let area = unread_area(node).filter(|it| *it >= LARGE_AREA && !self.is_in_margin);
                let is_backdrop = matches!(attribute(node, "behindDoc"), Some("1" | "true"));
                let kind =
                    |area| if area >= PAGE_AREA && !is_backdrop { Missing::Page } else { Missing::Picture };
                self.missing.extend(area.map(|area| (self.paragraphs.len() + 1, kind(area))));
                self.boxes.extend(may_cover(node).then_some(self.paragraphs.len() + 1));
                node.children().for_each(|inner| self.drawing(inner));
            }
        }
    }
}
