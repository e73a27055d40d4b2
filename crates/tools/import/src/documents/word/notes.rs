//! The numbers of footnotes and endnotes. The two kinds count apart, and a note with a mark of its own, such as `*`, is not counted.

use roxmltree::Node;

use super::{child, name, numbering::written, value};

pub struct NoteNumbers<'a, 'i> {
    /// The properties of each section, in order, and the place of the current one.
    sections: Vec<Node<'a, 'i>>,
    section: usize,
    /// Of footnotes and of endnotes: the last number, and its section.
    last: [Option<(i32, usize)>; 2],
    has_both_kinds: bool,
    /// Some start anew on each page, and no page is laid out.
    pub is_unsure: bool,
}

impl<'a, 'i> NoteNumbers<'a, 'i> {
    pub fn of(body: Node<'a, 'i>) -> Self {
        let has = |wanted| body.descendants().any(|it| name(it) == wanted);
        let is_section =
            |it: &Node| name(*it) == "sectPr" && it.parent().is_some_and(|it| name(it) != "sectPrChange");
        Self {
            sections: body.descendants().filter(is_section).collect(),
            section: 0,
            last: [None; 2],
            has_both_kinds: has("footnoteReference") && has("endnoteReference"),
            is_unsure: false,
        }
    }

    pub fn end_section(&mut self) {
        self.section += 1;
    }

    /// Phrases pass over `[3]` only. So other numerals are used just where they tell an endnote from a footnote.
    pub fn next(&mut self, is_endnote: bool) -> String {
        let kind = if is_endnote { "endnotePr" } else { "footnotePr" };
        let setting = |key| value(child(*self.sections.get(self.section)?, kind)?, key);
        let (restart, format) = (setting("numRestart"), setting("numFmt"));
        let last = self.last[usize::from(is_endnote)];
        let number = match last.filter(|it| restart != Some("eachSect") || it.1 == self.section) {
            Some((last, _)) => last.saturating_add(1),
            None => setting("numStart").and_then(|it| it.parse().ok()).unwrap_or(1),
        };
        self.is_unsure |= restart == Some("eachPage") && last.is_some();
        self.last[usize::from(is_endnote)] = Some((number, self.section));
        let format = format.or(is_endnote.then_some("lowerRoman")).filter(|_| self.has_both_kinds);
        format!("[{}]", written(format, number))
    }
}
