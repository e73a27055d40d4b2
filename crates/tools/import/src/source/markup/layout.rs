//! Writes markup as the plain text that the keyword index understands.
//!
//! Paragraphs are parted by blank lines, a page's beginning is `*209`, and a footnote's number is `[3]`. Phrases pass
//! over both marks.

use std::mem;

use html5gum::StartTag;
use tidemark_core::spelling::is_digits;

use super::{
    events::{Event, events},
    nesting::Nesting,
    outline::Outline,
    styles::{Effects, attribute},
    tags::Role,
    writer::{Gap, Writer},
};

/// A longer text is no page's or footnote's label.
const MAX_LABEL_BYTES: usize = 12;

/// Why markup has no sure plain text.
pub enum Fault {
    EndlessTag,
    /// A reader may never have seen this text.
    Hidden(String),
    /// This element or bar may lie over some text.
    Cover(String),
    /// A style sheet in another file may hide any text.
    UnreadSheet,
    /// These letters are struck in part. They may be one word, as "unpaid" is, or an old word and its new one.
    StruckInPart(String),
}

pub fn plain_text(html: &str, keeps_hidden: bool) -> Result<String, Fault> {
    let (outline, mut layout) = (Outline::of(html).ok_or(Fault::EndlessTag)?, Layout::default());
    if !keeps_hidden && (outline.styles.is_incomplete || html.contains("<?xml-stylesheet")) {
        return Err(Fault::UnreadSheet);
    }
    let mut nesting = Nesting::default();
    let (mut hidden, mut struck, mut was_struck) = (Extent::default(), Extent::default(), false);
    for event in events(html) {
        match event.ok_or(Fault::EndlessTag)? {
            Event::Open(name, tag) => {
                nesting.make_way_for(&name);
                let (keys, effects) =
                    outline.styles.of(&name, &tag, nesting.keys().filter(|_| !outline.has_unsure_ancestors));
                let styled = if name == "br" { None } else { nesting.open(&name, keys, effects) };
                if !keeps_hidden && nesting.may_cover() {
                    return Err(Fault::Cover(format!("<{name}>")));
                }
                hidden.open(&name, effects.hides && !keeps_hidden);
                // Word hides a run by one of its properties.
                if name == "w:vanish" && !keeps_hidden && !hidden.is_open() {
                    hidden.open("w:r", true);
                }
                let strikes = effects.strikes || ["del", "s", "strike"].contains(&&*name);
                let content = if struck.open(&name, strikes) { Content::Struck } else { Content::of(&name) };
                layout.seam.opened = layout.seam.opened.max(Some(content));
                if outline.may_be_paragraph(&name) {
                    layout.part_blocks();
                }
                let own = role(&name, &tag, effects, &layout.writer);
                let role = styled.filter(|_| Role::of(&name) == Some(own)).unwrap_or(own);
                layout.open(&name, role, is_of_parallel_reporter(&tag));
            }
            Event::Close(name) => {
                hidden.close(&name);
                let content = if struck.close(&name) { Content::Struck } else { Content::of(&name) };
                layout.seam.closed = layout.seam.closed.max(Some(content));
                layout.close(&name, nesting.close(&name));
            }
            Event::Text(text)
                if (hidden.is_open() || (!keeps_hidden && nesting.may_hide_text()))
                    && !text.trim().is_empty() =>
            {
                return Err(Fault::Hidden(text));
            }
            Event::Text(text) => {
                if nesting.add_text(&text) && !keeps_hidden {
                    return Err(Fault::Cover(text));
                }
                if mem::replace(&mut was_struck, struck.is_open()) != was_struck
                    && let Some(word) = layout.word_continued_by(&text)
                {
                    return Err(Fault::StruckInPart(word));
                }
                layout.add(&text);
            }
            Event::CaseName(name) => {
                layout.part(Role::Words);
                layout.add(&plain_text(&name, keeps_hidden)?);
                layout.part(Role::Words);
            }
            Event::Sheet(_) => {}
        }
    }
    layout.end_mark();
    Ok(layout.writer.finish())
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
fn role(name: &str, tag: &StartTag<()>, effects: Effects, before: &Writer) -> Role {
    let classes =
        tag.attributes.get(b"class".as_slice()).map(|it| String::from_utf8_lossy(it)).unwrap_or_default();
    let has = |class| classes.split_whitespace().any(|it| it == class);
    match name {
        "a" | "span" if has("star-pagination") || has("page-label") => Role::PageMark,
        "a" if has("footnote") || has("footnotemark") => Role::Raised,
        "a" if may_call_note(tag, before) => Role::MayBeMark,
        _ if effects.raises && Role::of(name) == Some(Role::Inline) => Role::MayBeMark,
        // CourtListener ends such an element before each citation, and begins another after it.
        "pre" if has("inline") => Role::Inline,
        name => Role::of(name).unwrap_or(Role::Words),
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
            || (element == "sup" && self.writer.is_continued_by(label.trim()))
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
