//! Writes markup as the plain text that the keyword index understands.
//!
//! Paragraphs are parted by blank lines, a page's beginning is `*209`, and a footnote's number is `[3]`. Phrases pass
//! over both marks.

use std::{collections::HashMap, mem};

use html5gum::StartTag;
use tidemark_core::spelling::is_digits;

use super::{
    Fault,
    events::{Event, attribute, events},
    notes::with_notes_after_paragraphs,
    outline::Outline,
    style::{Font, Look, Looks},
    tags::Role,
    writer::{Gap, Writer},
};

/// A longer text is no page's or footnote's label.
const MAX_LABEL_BYTES: usize = 12;
/// So many tags and texts may stand between the two numbers of a fraction.
const MAX_FRACTION_EVENTS: usize = 16;

pub fn plain_text(html: &str, keeps_hidden: bool) -> Result<String, Fault> {
    let events = with_notes_after_paragraphs(events(html).collect::<Option<_>>().ok_or(Fault::EndlessTag)?);
    let (looks, outline, mut layout) = (Looks::of(&events), Outline::of(&events), Layout::default());
    let doubt = html.contains("<?xml-stylesheet").then_some(Fault::UnreadSheet).or(looks.doubt);
    if let Some(fault) = doubt.filter(|_| !keeps_hidden) {
        return Err(fault);
    }
    let (mut struck, mut was_struck) = (Extent::default(), false);
    // For each name, the looks of the open elements.
    let mut styled = HashMap::<&str, Vec<Look>>::new();
    let is_open = |styled: &HashMap<_, Vec<_>>, name| styled.get(name).is_some_and(|it| !it.is_empty());
    for (number, (event, look)) in events.iter().zip(looks.of_events).enumerate() {
        match event {
            Event::Open(name, tag) => {
                let strikes = look.strikes || ["del", "s", "strike"].contains(&&**name);
                let content = if struck.open(name, strikes) { Content::Struck } else { Content::of(name) };
                layout.seam.opened = layout.seam.opened.max(Some(content));
                if outline.may_be_paragraph(name) {
                    layout.part_blocks();
                }
                styled.entry(name).or_default().push(look);
                let own = role(name, tag, look, &layout.writer);
                let role = look.role_of(name).filter(|_| Role::of(name) == Some(own)).unwrap_or(own);
                if look.has_gap_before && role == Role::Inline {
                    layout.writer.widen(Gap::Space);
                }
                layout.open(name, role, is_of_parallel_reporter(tag));
                layout.labels.extend(looks.labels.get(&number).cloned());
                if name == "w:sym" {
                    layout.add(&word_symbol(tag)?);
                } else if name == "w:nobreakhyphen" {
                    layout.add("-");
                }
            }
            Event::Close(name) => {
                let content = if struck.close(name) { Content::Struck } else { Content::of(name) };
                layout.seam.closed = layout.seam.closed.max(Some(content));
                if layout.mark.as_ref().is_some_and(|it| it.element == *name)
                    && goes_on_as_fraction(&events[number..])
                {
                    layout.end_numerator();
                }
                let look = styled.get_mut(&**name).and_then(Vec::pop).unwrap_or_default();
                if look.has_label || ["li", "ol", "ul"].contains(&&**name) {
                    layout.write_labels();
                }
                layout.close(name, look.role_of(name));
                if look.has_gap_after && Role::of(name) == Some(Role::Inline) {
                    layout.writer.widen(Gap::Space);
                }
            }
            // Word's XML has text only in `w:t`. Other space there just indents the tags.
            Event::Text(text)
                if text.trim().is_empty() && is_open(&styled, "w:p") && !is_open(&styled, "w:t") => {}
            Event::Text(text) => {
                let text = look.font.drawn(text).ok_or_else(|| match look.font {
                    Font::Disputed => Fault::DisputedFont(text.clone()),
                    _ => Fault::Signs(text.clone()),
                })?;
                if mem::replace(&mut was_struck, struck.is_open()) != was_struck
                    && let Some(word) = layout.word_continued_by(&text)
                {
                    return Err(Fault::StruckInPart(word));
                }
                layout.add(&text);
            }
            Event::CaseName(name) => {
                layout.part(Role::Words);
                layout.add(&plain_text(name, keeps_hidden)?);
                layout.part(Role::Words);
            }
            Event::Sheet(..) => {}
        }
    }
    layout.end_mark();
    Ok(layout.writer.finish())
}

/// Whether a slash and a digit come next.
fn goes_on_as_fraction(events: &[Event]) -> bool {
    let is_inline = |event: &&Event| match event {
        Event::Open(name, _) | Event::Close(name) => {
            matches!(Role::of(name), Some(Role::Inline | Role::Raised))
        }
        _ => true,
    };
    let texts = events.iter().take(MAX_FRACTION_EVENTS).take_while(is_inline);
    let mut next = texts.flat_map(|it| if let Event::Text(text) = it { text.chars() } else { "".chars() });
    matches!((next.next(), next.next()), (Some('/' | '⁄'), Some('0'..='9')))
}

/// Word gives such a sign as a font and a number.
fn word_symbol(tag: &StartTag<()>) -> Result<String, Fault> {
    let value = |name| attribute(tag, name).unwrap_or_default();
    let sign = String::from_iter(u32::from_str_radix(&value("w:char"), 16).ok().and_then(char::from_u32));
    Font::named(&value("w:font")).drawn(&sign).ok_or(Fault::Signs(sign))
}

/// The outermost open element that has some effect on its text.
#[derive(Default)]
struct Extent {
    element: String,
    depth: usize,
}

impl Extent {
    /// Says whether the effect begins here.
    fn open(&mut self, element: &str, has_effect: bool) -> bool {
        let begins = has_effect && !self.is_open() && element != "br";
        if begins {
            self.element = element.into();
        }
        self.depth += usize::from(begins || (self.is_open() && self.element == element));
        begins
    }

    /// Says whether it ends here.
    fn close(&mut self, element: &str) -> bool {
        let is_own = self.is_open() && self.element == element;
        self.depth -= usize::from(is_own);
        is_own && !self.is_open()
    }

    fn is_open(&self) -> bool {
        self.depth > 0
    }
}

/// CourtListener says in a class what an element is for.
fn role(name: &str, tag: &StartTag<()>, look: Look, before: &Writer) -> Role {
    let classes =
        tag.attributes.get(b"class".as_slice()).map(|it| String::from_utf8_lossy(it)).unwrap_or_default();
    let has = |class| classes.split_whitespace().any(|it| it == class);
    match name {
        "a" | "span" if has("star-pagination") || has("page-label") => Role::PageMark,
        "a" if has("footnote") || has("footnotemark") => Role::Raised,
        _ if is_said_to_call_note(name, tag) => Role::Raised,
        "a" if may_call_note(tag, before) => Role::MayBeMark,
        _ if look.raises && Role::of(name) == Some(Role::Inline) => Role::MayBeMark,
        // CourtListener ends such an element before each citation, and begins another after it.
        "pre" if has("inline") => Role::Inline,
        name => Role::of(name).unwrap_or(Role::Words),
    }
}

/// As XML has it in `<xref ref-type="fn">`, `<ref class="footnoteRef">` and the Federal Register's `<E T="51">`.
fn is_said_to_call_note(name: &str, tag: &StartTag<()>) -> bool {
    const CALLS: [&str; 8] =
        ["fn", "table-fn", "footnote", "endnote", "footnoteref", "noteref", "sup", "superscript"];
    let says = |key: &str, values: &[&str]| {
        attribute(tag, key).is_some_and(|it| it.split_whitespace().any(|word| values.contains(&word)))
    };
    match name {
        "e" => says("t", &["51"]),
        "fnref" | "footnoteref" | "noteref" | "superscript" => true,
        "ref" | "xref" | "hi" | "inline" => {
            ["class", "ref-type", "rend", "type"].iter().any(|key| says(key, &CALLS))
        }
        _ => false,
    }
}

/// A link that goes on with a citation, as after `§ 1630.` or `No.`, calls a note only if its address says so.
fn may_call_note(link: &StartTag<()>, before: &Writer) -> bool {
    let Some(address) = attribute(link, "href").filter(|it| it.contains('#')) else { return false };
    !before.may_be_within_citation()
        || ["#f", "#n", "edn", "fn", "ftn", "note"].iter().any(|it| address.contains(it))
}

fn is_of_parallel_reporter(tag: &StartTag<()>) -> bool {
    let index =
        |name: &str| str::from_utf8(tag.attributes.get(name.as_bytes())?).ok()?.trim().parse::<u32>().ok();
    index("citation-index").or(index("data-citation-index")) > Some(1)
}

/// A page's or a footnote's mark, until its end tag.
struct Mark {
    element: String,
    role: Role,
    label: String,
    is_parallel: bool,
}

#[derive(Default)]
struct Layout {
    writer: Writer,
    open_paragraphs: usize,
    /// The role of the `pre` element that is open.
    preformatted: Option<Role>,
    mark: Option<Mark>,
    seam: Seam,
    /// Where in the text the last unknown element began that may be a paragraph.
    block_start: usize,
    /// The numbers of the elements that have begun. They wait for a word, to share its paragraph.
    labels: Vec<String>,
}

impl Layout {
    fn open(&mut self, element: &str, role: Role, is_parallel: bool) {
        self.part(role);
        let is_mark = matches!(role, Role::PageMark | Role::Raised)
            || (role == Role::MayBeMark
                && self.writer.follows(|it| it.is_alphanumeric() || ".,;:?!)\"”’".contains(it)));
        if role != Role::MayBeMark
            && is_mark
            && self.mark.as_ref().is_some_and(|it| it.role == Role::MayBeMark)
        {
            self.end_mark();
        }
        match role {
            _ if element == "pre" => self.preformatted = Some(role),
            _ if holds_one_paragraph(element, role) => self.open_paragraphs += 1,
            _ if is_mark && self.mark.is_none() => {
                self.mark = Some(Mark { element: element.into(), role, label: String::new(), is_parallel });
            }
            _ => {}
        }
    }

    /// `styled` is the role that CSS gave the element.
    fn close(&mut self, element: &str, styled: Option<Role>) {
        if self.mark.as_ref().is_some_and(|mark| mark.element == element) {
            return self.end_mark();
        }
        // An empty element of XML has an end too, but breaks only one line.
        if element != "br" && Role::of(element) == Some(Role::LineBreak) {
            return;
        }
        let role = self
            .preformatted
            .take_if(|_| element == "pre")
            .or(styled)
            .or(Role::of(element))
            .unwrap_or(Role::Words);
        self.part(role);
        self.open_paragraphs =
            self.open_paragraphs.saturating_sub(usize::from(holds_one_paragraph(element, role)));
    }

    fn part(&mut self, role: Role) {
        let gap = match role {
            Role::Words => Gap::Word,
            Role::Cell => Gap::Space,
            Role::LineBreak if self.writer.gap < Gap::Line => Gap::Line,
            Role::LineBreak | Role::Paragraph | Role::Preformatted => Gap::Paragraph,
            Role::Inline | Role::PageMark | Role::Raised | Role::MayBeMark | Role::Hidden => return,
        };
        self.end_mark();
        self.writer.widen(gap);
    }

    /// Ends the last unknown element that may be a paragraph. One word is none, unless it ends a sentence.
    fn part_blocks(&mut self) {
        self.end_mark();
        let start = mem::replace(&mut self.block_start, self.writer.text.len());
        let last = self.writer.text[self.writer.text.floor_char_boundary(start)..].trim();
        let is_paragraph =
            last.contains(char::is_whitespace) || (last.ends_with(['.', '?', '!']) && last != "v.");
        self.part(if is_paragraph { Role::Paragraph } else { Role::Cell });
    }

    /// The word that the text so far and this one would share.
    fn word_continued_by(&self, text: &str) -> Option<String> {
        let is_joined = self.writer.gap == Gap::None && self.mark.is_none() && !self.seam.parts_words();
        let parts_words = |it: char| !it.is_alphanumeric();
        let end = text.split(parts_words).next().filter(|it| is_joined && !it.is_empty())?;
        let start = self.writer.text.rsplit(parts_words).next().filter(|it| !it.is_empty())?;
        Some([start, end].concat())
    }

    /// Outside any paragraph, line ends are kept, since they may be all that parts the text's paragraphs.
    fn add(&mut self, text: &str) {
        if !self.labels.is_empty() && !text.trim().is_empty() {
            self.write_labels();
        }
        if mem::take(&mut self.seam).parts_words() {
            self.writer.widen(Gap::Word);
        }
        if let Some(mark) = &mut self.mark {
            return mark.label.push_str(text);
        }
        // The line ends on the two sides of an inline tag make no blank line.
        let is_on_new_line = || self.writer.text.trim_end_matches([' ', '\t']).ends_with('\n');
        let line_ends = text.chars().take_while(|it| it.is_whitespace()).filter(|&it| it == '\n').count();
        let is_indented =
            line_ends == 1 && self.writer.gap == Gap::None && self.preformatted.is_none() && is_on_new_line();
        let text = if is_indented { text.trim_start() } else { text };
        for character in text.chars().map(|it| if it == '\u{a0}' { ' ' } else { it }) {
            let is_laid_out = self.open_paragraphs > 0 || self.writer.gap >= Gap::Line;
            if character.is_whitespace() && is_laid_out && self.preformatted.is_none() {
                self.writer.widen(Gap::Space);
            } else {
                self.writer.push(character);
            }
        }
    }

    fn write_labels(&mut self) {
        for label in self.labels.drain(..) {
            self.writer.widen(Gap::Space);
            label.chars().for_each(|it| self.writer.push(it));
            self.writer.widen(Gap::Space);
        }
    }

    /// The raised number of `5 1/2` calls no footnote.
    fn end_numerator(&mut self) {
        if let Some(mark) = self.mark.take_if(|it| it.role != Role::PageMark && is_digits(it.label.trim())) {
            self.writer.widen(Gap::Word);
            self.add(&mark.label);
        }
    }

    fn end_mark(&mut self) {
        let Some(Mark { element, role, label, is_parallel }) = self.mark.take() else { return };
        // A link such as `(3)` names a subsection.
        let signs = if role == Role::MayBeMark { "[]" } else { "*[]()" };
        let bare = label.trim_matches(|it: char| it.is_whitespace() || signs.contains(it));
        let bare = bare.trim_start_matches("Page ").trim_start_matches("fn");
        let is_label = (1..=MAX_LABEL_BYTES).contains(&bare.len());
        let are_footnotes = bare.split(',').all(|number| is_digits(number.trim()))
            && !bare.contains(",0")
            && !(role == Role::MayBeMark && label.starts_with(char::is_whitespace));
        if role == Role::PageMark && is_label {
            // A browser shows the space inside the element, so the page does not begin within a word.
            if label.trim() != label {
                self.writer.widen(Gap::Word);
            }
            // Only one star marks a page of the opinion's own reporter.
            let stars = label.matches('*').count().max(1 + usize::from(is_parallel));
            self.writer.mark_page(&("*".repeat(stars) + bare));
            if label.ends_with(char::is_whitespace) {
                self.add(" ");
            }
        } else if is_label && are_footnotes {
            bare.split(',').for_each(|number| self.writer.mark_footnote(number.trim()));
            self.add(&label[label.trim_end().len()..]);
        } else if label.is_empty()
            || role == Role::MayBeMark
            || (["e", "hi", "inline", "su", "sup", "superscript"].contains(&&*element)
                && self.writer.is_continued_by(label.trim()))
        {
            self.add(&label);
        } else {
            self.writer.widen(Gap::Word);
            self.add(&label);
            self.writer.widen(Gap::Word);
        }
    }
}

fn holds_one_paragraph(element: &str, role: Role) -> bool {
    role == Role::Paragraph && element != "opinion"
}

/// What an element holds, as far as that can end a word. Of nested elements, the highest counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Content {
    Text,
    Struck,
    Value,
}

impl Content {
    fn of(element: &str) -> Self {
        match element {
            "data" | "label" | "output" | "time" => Self::Value,
            _ => Self::Text,
        }
    }
}

/// The elements that have ended and begun since the last text.
#[derive(Clone, Copy, Default)]
struct Seam {
    closed: Option<Content>,
    opened: Option<Content>,
}

impl Seam {
    /// A redline's old word and its new one are two, though nothing parts them. So are a label and its value.
    fn parts_words(self) -> bool {
        self.closed
            .zip(self.opened)
            .is_some_and(|(closed, opened)| closed != opened || closed == Content::Value)
    }
}
