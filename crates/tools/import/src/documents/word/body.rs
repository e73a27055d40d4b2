//! Writes out a Word file's paragraphs, as they would be printed with all changes accepted.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    mem,
};

use roxmltree::{Node, NodeId};

use super::{
    attribute, child, name,
    numbering::Numbering,
    room::{cut_off, is_crushed, is_left_of_its_cell, is_set_off},
    shapes::{is_covering_frame, may_cover},
    styles::{Look, Styles},
};
use crate::{
    documents::{BLOCK_MARK, is_telling},
    source::markup::Font,
};

const ADDED: [&str; 3] = ["ins", "moveTo", "cellIns"];
const REMOVED: [&str; 3] = ["del", "moveFrom", "cellDel"];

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
    /// For each open field, whether its code is still being read.
    fields: Vec<bool>,
    /// Whether each note that was called is an endnote, and its id.
    called: Vec<(bool, &'a str)>,
}

impl<'s, 'a, 'i> Writer<'s, 'a, 'i> {
    pub fn new(styles: &'s Styles<'a, 'i>, numbering: Numbering<'a, 'i>, page_width: f32) -> Self {
        let (paragraphs, unread, cramped, boxes, anchored, fields, called) = Default::default();
        let (has_changes, has_comments, has_foreign_part, open, open_unread, is_in_margin) =
            Default::default();
        Self {
            styles,
            numbering,
            page_width,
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
        for (place, (is_endnote, id)) in mem::take(&mut self.called).into_iter().enumerate() {
            if let Some(&note) = by_id[usize::from(is_endnote)].get(&Some(id)) {
                self.open = format!("[{}] ", place + 1);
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
            _ => self.children(node, paragraph),
        }
    }

    fn paragraph(&mut self, paragraph: Node<'a, 'i>) {
        let mark = child(paragraph, "pPr").and_then(|it| child(it, "rPr"));
        let has_mark =
            |names: [&str; 3]| mark.is_some_and(|it| it.children().any(|it| names.contains(&name(it))));
        let is_removed = has_mark(REMOVED);
        self.has_changes |= is_removed || has_mark(ADDED);
        let label = if is_removed { None } else { self.numbering.label(paragraph, self.styles) };
        self.cramped.extend(cut_off(paragraph, self.styles));
        self.cramped.extend(is_crushed(paragraph, self.styles, self.page_width).then(|| paragraph.id()));
        self.cramped.extend(is_left_of_its_cell(paragraph, self.styles).then(|| paragraph.id()));
        self.boxes.extend(is_covering_frame(paragraph, self.styles).then_some(self.paragraphs.len() + 1));
        let start = self.open.len();
        self.children(paragraph, Some(paragraph));
        if let Some(label) = label.filter(|_| !self.open[start..].trim().is_empty()) {
            self.open.insert_str(start, &(label + " "));
        }
        if self.marks_blocks
            && start == 0
            && !self.open.trim().is_empty()
            && is_set_off(paragraph, self.styles)
        {
            self.open = format!("{BLOCK_MARK}{}", self.open.trim().replace('\n', &format!("\n{BLOCK_MARK}")));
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
                "fldChar" => {
                    match attribute(part, "fldCharType") {
                        Some("begin") => self.fields.push(true),
                        Some("separate") => {
                            self.fields.last_mut().into_iter().for_each(|is_code| *is_code = false)
                        }
                        _ => drop(self.fields.pop()),
                    }
                    continue;
                }
                _ if self.fields.contains(&true) => continue,
                "t" => drawn(font, &part.text().unwrap_or_default().replace(char::is_control, " ")),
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
                "footnoteReference" | "endnoteReference" if look == Look::Shown => {
                    self.called
                        .push((name(part) == "endnoteReference", attribute(part, "id").unwrap_or_default()));
                    format!("[{}]", self.called.len())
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
            match look {
                Look::Shown if self.open.ends_with("] ") => self.open += text.trim_start_matches([' ', '\t']),
                Look::Shown => self.open += &text,
                _ => {
                    let unread = self.open_unread.entry(look).or_default();
                    *unread += &text;
                    self.open += match look {
                        Look::Hidden => "",
                        Look::Covered => " ",
                        // A space or one letter tells nothing, and is often squeezed to adjust a line.
                        _ if unread.matches(char::is_alphanumeric).nth(1).is_none() => &text,
                        _ => " ",
                    };
                }
            }
        }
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
                self.boxes.extend(may_cover(node).then_some(self.paragraphs.len() + 1));
                node.children().for_each(|inner| self.drawing(inner));
            }
        }
    }
}
