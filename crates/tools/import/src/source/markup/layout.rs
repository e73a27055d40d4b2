//! Writes what html5gum reads from HTML as the plain text that the keyword index understands.
//!
//! Paragraphs are parted by blank lines, a page's beginning is `*209`, and a footnote's number is `[3]`. Phrases pass
//! over both marks.

use std::mem;

use html5gum::{Error, StartTag, State, Token, Tokenizer};

use super::tags::Role;

/// A longer text is no page's or footnote's label.
const MAX_LABEL_BYTES: usize = 12;

/// Nothing if a tag never ends, since it would hide the rest of the text.
pub fn plain_text(html: &str) -> Option<String> {
    let mut layout = Layout::default();
    let mut tokens = Tokenizer::new(html);
    while let Some(Ok(token)) = tokens.next() {
        match token {
            Token::StartTag(tag) => {
                let name = String::from_utf8_lossy(&tag.name);
                let role = role(&name, &tag);
                layout.open(&name, role, is_of_parallel_reporter(&tag));
                if (tag.self_closing && name != "br") || name == "hr" {
                    layout.close(&name);
                } else if role == Role::Hidden {
                    tokens.set_state(State::RawText);
                    let content = raw_text(tokens.by_ref().flatten())?;
                    // In a court's XML, the style is the name of the case.
                    if name == "style" && !["{", "@", "/*"].iter().any(|css| content.contains(css)) {
                        layout.part(Role::Words);
                        layout.add(&plain_text(&content)?);
                        layout.part(Role::Words);
                    }
                }
            }
            Token::EndTag(tag) => layout.close(&String::from_utf8_lossy(&tag.name)),
            Token::String(text) => layout.add(&String::from_utf8_lossy(&text)),
            Token::Error(error) if *error == Error::EofInTag => return None,
            _ => {}
        }
    }
    layout.end_mark();
    Some(layout.writer.finish())
}

/// All up to the next end tag, if there is one.
fn raw_text(tokens: impl Iterator<Item = Token>) -> Option<String> {
    let mut text = String::new();
    for token in tokens {
        match token {
            Token::String(part) => text.push_str(&String::from_utf8_lossy(&part)),
            Token::EndTag(_) => return Some(text),
            _ => {}
        }
    }
    None
}

/// CourtListener says in a class what an element is for.
fn role(name: &str, tag: &StartTag<()>) -> Role {
    let classes =
        tag.attributes.get(b"class".as_slice()).map(|it| String::from_utf8_lossy(it)).unwrap_or_default();
    let has = |class| classes.split_whitespace().any(|it| it == class);
    match name {
        "a" | "span" if has("star-pagination") || has("page-label") => Role::PageMark,
        "a" if has("footnote") || has("footnotemark") => Role::Raised,
        // CourtListener ends such an element before each citation, and begins another after it.
        "pre" if has("inline") => Role::Inline,
        name => Role::of(name).unwrap_or(Role::Words),
    }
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
}

impl Layout {
    fn open(&mut self, element: &str, role: Role, is_parallel: bool) {
        self.seam.opened = self.seam.opened.max(Some(Content::of(element)));
        self.part(role);
        match role {
            _ if element == "pre" => self.preformatted = Some(role),
            _ if holds_one_paragraph(element, role) => self.open_paragraphs += 1,
            Role::PageMark | Role::Raised if self.mark.is_none() => {
                self.mark = Some(Mark { element: element.into(), role, label: String::new(), is_parallel });
            }
            _ => {}
        }
    }

    fn close(&mut self, element: &str) {
        self.seam.closed = self.seam.closed.max(Some(Content::of(element)));
        if self.mark.as_ref().is_some_and(|mark| mark.element == element) {
            return self.end_mark();
        }
        let role =
            self.preformatted.take_if(|_| element == "pre").or(Role::of(element)).unwrap_or(Role::Words);
        self.part(role);
        self.open_paragraphs =
            self.open_paragraphs.saturating_sub(usize::from(holds_one_paragraph(element, role)));
    }

    fn part(&mut self, role: Role) {
        let gap = match role {
            Role::Words => Gap::Word,
            Role::LineBreak if self.writer.gap < Gap::Line => Gap::Line,
            Role::LineBreak | Role::Paragraph | Role::Preformatted => Gap::Paragraph,
            Role::Inline | Role::PageMark | Role::Raised | Role::Hidden => return,
        };
        self.end_mark();
        self.writer.widen(gap);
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
        let bare = label.trim_matches(|it: char| it.is_whitespace() || "*[]()".contains(it));
        let bare = bare.trim_start_matches("Page ").trim_start_matches("fn");
        let is_label = (1..=MAX_LABEL_BYTES).contains(&bare.len());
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
        } else if is_label && bare.bytes().all(|byte| byte.is_ascii_digit()) {
            self.writer.mark_footnote(bare);
            self.add(&label[label.trim_end().len()..]);
        } else if label.is_empty() || (element == "sup" && self.writer.is_continued_by(label.trim())) {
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
            "del" | "s" | "strike" => Self::Struck,
            "data" | "label" | "output" | "time" => Self::Value,
            _ => Self::Text,
        }
    }
}

/// The elements that have ended and begun since the last text.
#[derive(Default)]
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

/// What parts the text so far from the next character.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Gap {
    #[default]
    None,
    /// A space, if a word follows.
    Word,
    Space,
    Line,
    Paragraph,
}

#[derive(Default)]
struct Writer {
    text: String,
    gap: Gap,
    /// The marks of pages that began within the last word. They follow it, so that it stays whole.
    late_marks: String,
}

impl Writer {
    fn widen(&mut self, gap: Gap) {
        self.gap = self.gap.max(gap);
    }

    fn push(&mut self, character: char) {
        if !self.late_marks.is_empty() && (self.gap != Gap::None || character.is_whitespace()) {
            self.text.extend(self.late_marks.drain(..));
        }
        let is_parted = || self.text.ends_with(|last: char| last.is_whitespace() || "([“‘".contains(last));
        match self.gap {
            Gap::Word if character.is_alphanumeric() && !is_parted() => self.text.push(' '),
            Gap::None | Gap::Word => {}
            Gap::Space => self.text.push(' '),
            gap => {
                self.text.truncate(self.text.trim_end_matches([' ', '\t', '\n']).len());
                self.text.push_str(if gap == Gap::Line { "\n" } else { "\n\n" });
            }
        }
        self.gap = Gap::None;
        self.text.push(character);
    }

    fn follows(&self, is_meant: fn(char) -> bool) -> bool {
        self.gap <= Gap::Word && self.text.ends_with(is_meant)
    }

    /// Whether raised letters belong to the last word, as in 2d or McDonald, and so mark no footnote.
    fn is_continued_by(&self, raised: &str) -> bool {
        match &*raised.to_ascii_lowercase() {
            "st" | "nd" | "rd" | "th" => true,
            "d" => self.text.ends_with(['2', '3']),
            "c" => ["M", "Ma"].iter().any(|start| {
                self.text.strip_suffix(start).is_some_and(|before| !before.ends_with(char::is_alphabetic))
            }),
            _ => false,
        }
    }

    fn mark_page(&mut self, mark: &str) {
        if self.gap == Gap::None && self.follows(char::is_alphanumeric) {
            return self.late_marks.extend([" ", mark]);
        } else if self.follows(|last| !last.is_whitespace()) {
            self.widen(Gap::Space);
        }
        self.push_word(mark);
    }

    fn mark_footnote(&mut self, number: &str) {
        // The brackets of `§ 240[1]` would hold a subsection.
        if self.follows(char::is_numeric) {
            self.widen(Gap::Space);
        }
        self.push_word(&format!("[{number}]"));
    }

    fn push_word(&mut self, word: &str) {
        word.chars().for_each(|character| self.push(character));
        self.widen(Gap::Word);
    }

    fn finish(self) -> String {
        (self.text + &self.late_marks).trim().into()
    }
}
