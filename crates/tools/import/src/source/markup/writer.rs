//! Plain text, with the gaps and marks that markup asks for.

/// What parts the text so far from the next character.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Gap {
    #[default]
    None,
    /// A space, if a word follows.
    Word,
    Space,
    Line,
    Paragraph,
}

#[derive(Default)]
pub struct Writer {
    pub text: String,
    pub gap: Gap,
    /// The marks of pages that began within the last word. They follow it, so that it stays whole.
    late_marks: String,
}

impl Writer {
    pub fn widen(&mut self, gap: Gap) {
        self.gap = self.gap.max(gap);
    }

    pub fn push(&mut self, character: char) {
        if !self.late_marks.is_empty() && (self.gap != Gap::None || character.is_whitespace()) {
            self.text.extend(self.late_marks.drain(..));
        }
        let is_parted = || self.text.ends_with(|last: char| last.is_whitespace() || "([“‘".contains(last));
        match self.gap {
            Gap::Word if character.is_alphanumeric() && !is_parted() => self.text.push(' '),
            Gap::None | Gap::Word => {}
            Gap::Space if character.is_whitespace() || self.text.ends_with(char::is_whitespace) => {}
            Gap::Space => self.text.push(' '),
            gap => {
                self.text.truncate(self.text.trim_end_matches([' ', '\t', '\n']).len());
                self.text.push_str(if gap == Gap::Line { "\n" } else { "\n\n" });
            }
        }
        self.gap = Gap::None;
        self.text.push(character);
    }

    pub fn follows(&self, is_meant: fn(char) -> bool) -> bool {
        self.gap <= Gap::Word && self.text.ends_with(is_meant)
    }

    /// Whether the text ends in a number or a short abbreviation, and a sign after which a citation may go on.
    pub fn may_be_within_citation(&self) -> bool {
        let Some(before) = self.text.strip_suffix(['.', ',', ':']) else { return false };
        let mut letters = before.chars().rev().take_while(|it| it.is_alphabetic()).take(3);
        before.ends_with(char::is_numeric) || (self.text.ends_with('.') && letters.any(char::is_uppercase))
    }

    /// Whether raised letters belong to the last word, as in 2d or McDonald, and so mark no footnote.
    pub fn is_continued_by(&self, raised: &str) -> bool {
        match &*raised.to_ascii_lowercase() {
            "st" | "nd" | "rd" | "th" => true,
            "d" => self.text.ends_with(['2', '3']),
            "c" => ["M", "Ma"].iter().any(|start| {
                self.text.strip_suffix(start).is_some_and(|before| !before.ends_with(char::is_alphabetic))
            }),
            _ => false,
        }
    }

    pub fn mark_page(&mut self, mark: &str) {
        if self.gap == Gap::None && self.follows(char::is_alphanumeric) {
            return self.late_marks.extend([" ", mark]);
        } else if self.follows(|last| !last.is_whitespace()) {
            self.widen(Gap::Space);
        }
        self.push_word(mark);
    }

    pub fn mark_footnote(&mut self, number: &str) {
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

    pub fn finish(self) -> String {
        (self.text + &self.late_marks).trim().into()
    }
}
