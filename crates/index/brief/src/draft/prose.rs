//! A draft without its layout: no page marks, running heads, line numbers or marks of emphasis, and no wrapped lines.

use std::ops::Range;

use tidemark_text::{Mark, Words};

/// Stands where a hyphen broke a word at a line's end, which may also be the hyphen of `well-known`.
const SOFT_HYPHEN: char = '\u{ad}';

#[derive(Default)]
pub struct Prose {
    /// Its only spaces are one `' '` between words, and one `'\n'` between paragraphs.
    pub text: String,
    /// For each byte of `text`, the code point of the draft that it comes from.
    points: Vec<u32>,
    pub paragraphs: Vec<Paragraph>,
    /// The bytes at which sentences begin, in order.
    sentences: Vec<usize>,
    /// Those at which a line begins in lower case. Some PDF readers drop the hyphen of a word that is broken there.
    wraps: Vec<usize>,
}

pub struct Paragraph {
    pub bytes: Range<usize>,
    /// Of its first line.
    pub indent: usize,
    /// It is set off with `>`, as in Markdown and mail.
    pub is_marked: bool,
}

/// Where the signs that lead to the word at `start` begin.
fn with_opening_signs(text: &str, start: usize) -> usize {
    text[..start].trim_end_matches(|it: char| !it.is_whitespace() && !it.is_alphanumeric()).len()
}

/// The bytes of what interrupts the text, and those at which paragraphs begin.
fn layout(draft: &str) -> (Vec<Range<usize>>, Vec<usize>) {
    let (mut asides, mut paragraphs) = (Vec::<Range<usize>>::new(), Vec::new());
    let (mut words, mut was_aside, mut last_end) = (Words::new(draft), false, 0);
    while let Some((word, marks)) = words.next_with_marks() {
        if marks.has(Mark::Paragraph) {
            paragraphs.push(word.start);
        }
        if marks.has(Mark::Rejoined) || word.start < last_end {
            continue;
        }
        match asides.last_mut() {
            _ if !marks.has(Mark::Aside) => {}
            Some(run) if was_aside => run.end = word.end,
            _ => asides.push(word.start..word.end),
        }
        (was_aside, last_end) = (marks.has(Mark::Aside), word.end);
    }
    // What is in brackets may be the writer's, and a reporter's own name belongs to its citation.
    asides.retain(|run| !draft[..run.start].ends_with(['[', ']', '(']));
    (asides, paragraphs)
}

impl Prose {
    pub fn of(draft: &str) -> Self {
        let (asides, starts) = layout(draft);
        let mut prose = Self::default();
        let (mut asides, mut starts) = (asides.iter().peekable(), starts.into_iter().peekable());
        // What has been passed over since the last character that was kept.
        let (mut has_space, mut has_line_end, mut has_aside) = (false, false, false);
        let (mut indent, mut is_marked) = (0, false);
        // The last place at which a line began: in the prose, and with its indent and mark.
        let mut line = (0, 0, false);
        let mut breaks = Vec::new();
        for ((at, character), point) in draft.char_indices().zip(0..) {
            while asides.next_if(|run| run.end <= at).is_some() {}
            let is_first = has_line_end || prose.text.is_empty();
            let is_ellipsis = || draft[at..].starts_with("* *") || draft[..at].ends_with("* ");
            match character {
                '\n' | '\r' | '\x0c' | '\u{2029}' => {
                    (has_space, has_line_end, indent, is_marked) = (true, true, 0, false);
                }
                _ if character.is_whitespace() => {
                    (has_space, indent) = (true, indent + if character == '\t' { 4 } else { 1 });
                }
                '>' if is_first => is_marked = true,
                '*' if !is_ellipsis() && !prose.text.ends_with("at") => {}
                '_' if !draft[at + 1..].starts_with('_') && !draft[..at].ends_with('_') => {}
                '\u{feff}' => {}
                _ if asides.peek().is_some_and(|run| run.contains(&at)) && !prose.text.ends_with('*') => {
                    has_aside = true
                }
                _ => {
                    has_space |= character.is_uppercase() && prose.text.ends_with(" v.");
                    if !((has_line_end || has_aside) && character.is_lowercase() && prose.join_broken_word())
                        && has_space
                        && !prose.text.is_empty()
                    {
                        prose.push(' ', point);
                        prose
                            .wraps
                            .extend((has_line_end && character.is_lowercase()).then_some(prose.text.len()));
                    }
                    if is_first {
                        line = (prose.text.len(), indent, is_marked);
                    }
                    (has_space, has_line_end, has_aside) = (false, false, false);
                    let mut begins = prose.text.is_empty();
                    while starts.next_if(|&start| start <= at).is_some() {
                        begins = true;
                    }
                    if begins && breaks.last() != Some(&line) {
                        breaks.push(line);
                    }
                    prose.push(character, point);
                }
            }
        }
        prose.part(&breaks);
        prose
    }

    fn push(&mut self, character: char, point: u32) {
        self.text.push(character);
        self.points.resize(self.text.len(), point);
    }

    /// False if the text does not end in a letter and a hyphen.
    fn join_broken_word(&mut self) -> bool {
        let Some(kept) = self.text.strip_suffix(['-', SOFT_HYPHEN]) else { return false };
        let is_broken = kept.ends_with(char::is_alphabetic);
        if is_broken {
            let (length, point) = (kept.len(), self.points[kept.len()]);
            self.text.truncate(length);
            self.push(SOFT_HYPHEN, point);
        }
        is_broken
    }

    /// Makes the paragraphs, and finds the sentences.
    fn part(&mut self, breaks: &[(usize, usize, bool)]) {
        let is_apart = |at: usize| at == 0 || self.text[..at].ends_with(' ');
        let breaks = Vec::from_iter(breaks.iter().filter(|line| is_apart(line.0)));
        for (place, &&(start, indent, is_marked)) in breaks.iter().enumerate() {
            let end = breaks.get(place + 1).map_or(self.text.len(), |next| next.0 - 1);
            self.paragraphs.push(Paragraph { bytes: start..end, indent, is_marked });
        }
        let mut words = Words::new(&self.text);
        while let Some((word, marks)) = words.next_with_marks() {
            if marks.has(Mark::Sentence) {
                self.sentences.push(with_opening_signs(&self.text, word.start));
            }
        }
        for paragraph in self.paragraphs.iter().skip(1) {
            self.text.replace_range(paragraph.bytes.start - 1..paragraph.bytes.start, "\n");
            self.sentences.push(paragraph.bytes.start);
        }
        self.sentences.sort_unstable();
        self.sentences.dedup();
    }

    pub fn sentences(&self) -> &[usize] {
        &self.sentences
    }

    pub fn begins_sentence(&self, at: usize) -> bool {
        self.sentences.binary_search(&at).is_ok()
    }

    pub fn may_continue_word(&self, at: usize) -> bool {
        self.wraps.binary_search(&at).is_ok()
    }

    /// These bytes, with a line end wherever a word may go on.
    pub fn wrapped(&self, bytes: Range<usize>) -> String {
        let character = |(at, own)| if self.may_continue_word(bytes.start + at + 1) { '\n' } else { own };
        self.text[bytes.clone()].char_indices().map(character).collect()
    }

    /// The code points of the draft that these bytes, of which there must be some, come from.
    pub fn place(&self, bytes: &Range<usize>) -> Range<u32> {
        self.points[bytes.start]..self.points[bytes.end - 1] + 1
    }
}
