//! A draft without its layout: no page marks, running heads, line numbers or marks of emphasis, and no wrapped lines.

use std::ops::Range;

use foldhash::HashMap;
use tidemark_text::{Mark, Words};

use super::sheet::{PARAGRAPH_END, Sheet};

/// Stands where a hyphen broke a word at a line's end, which may also be the hyphen of `well-known`.
const SOFT_HYPHEN: char = '\u{ad}';

/// The words that a running head has in lower case, even if it is printed only once.
const HEADING_WORDS: &[&str] =
    &["al", "as", "concurring", "dissenting", "et", "in", "judgment", "of", "part", "the", "v"];

#[derive(Default)]
pub struct Prose {
    /// Its only spaces are one `' '` between words, and one `'\n'` between paragraphs.
    pub text: String,
    /// For each byte of `text`, the code point of the draft that it comes from.
    points: Vec<u32>,
    pub paragraphs: Vec<Paragraph>,
    /// In the order of their words.
    pub notes: Vec<Note>,
    /// The places of those that are called, in the order of their calls.
    called: Vec<usize>,
    /// The bytes at which sentences begin, in order.
    sentences: Vec<usize>,
    /// Those at which a line begins in lower case. Some PDF readers drop the hyphen of a word that is broken there.
    wraps: Vec<usize>,
}

pub struct Note {
    pub words: Range<usize>,
    /// The byte before which it is called. Failing that, the end of its page's text.
    pub call: usize,
}

pub struct Paragraph {
    pub bytes: Range<usize>,
    /// The least of its lines'.
    pub indent: usize,
    /// It is set off with `>`, as in Markdown and mail.
    pub is_marked: bool,
}

/// Where the signs that lead to the word at `start` begin.
fn with_opening_signs(text: &str, start: usize) -> usize {
    text[..start].trim_end_matches(|it: char| !it.is_whitespace() && !it.is_alphanumeric()).len()
}

/// Whether the star before these bytes is closed after them, as in Markdown's `**30** days`. That of a page mark is not.
fn is_emphasised(draft: &str, bytes: &Range<usize>) -> bool {
    const NEAR_BYTES: usize = 200;
    let near = &draft[bytes.end..draft.floor_char_boundary(bytes.end + NEAR_BYTES)];
    draft[..bytes.start].ends_with('*')
        && near.split_once('*').is_some_and(|(words, rest)| {
            !words.ends_with(|it: char| it.is_whitespace() || it == '[')
                && !words.contains("\n\n")
                && !rest.trim_start_matches('*').starts_with(char::is_alphanumeric)
        })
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
    // The numbers of `Tier2` and `ROA.123` may be no call, and words that no other page has may be no running head.
    let letters = |line: &str| line.replace(|it: char| !it.is_alphabetic(), "");
    let mut lines = HashMap::<String, usize>::default();
    draft.lines().for_each(|line| *lines.entry(letters(line)).or_default() += 1);
    let is_prose = |line: &str| {
        let is_own = |word: &str| {
            word.starts_with(char::is_lowercase)
                && !HEADING_WORDS.contains(&word.trim_end_matches([':', '.', ',']))
        };
        line.split(' ').any(is_own) && lines.get(&letters(line)) == Some(&1)
    };
    asides.retain(|run| {
        let before = &draft[..run.start];
        let is_glued = (before.ends_with(char::is_alphabetic)
            || before.strip_suffix('.').is_some_and(|it| it.ends_with(char::is_uppercase)))
            && draft[run.clone()].starts_with(char::is_numeric);
        !is_glued && !is_emphasised(draft, run) && !draft[run.clone()].lines().any(is_prose)
    });
    (asides, paragraphs)
}

impl Prose {
    pub fn of(whole_draft: &str) -> Self {
        let sheet = Sheet::of(whole_draft);
        let draft = &*sheet.text;
        let (asides, starts) = layout(draft);
        let mut prose = Self::default();
        let (mut asides, mut starts) = (asides.iter().peekable(), starts.into_iter().peekable());
        // What has been passed over since the last character that was kept.
        let (mut has_space, mut has_line_end, mut has_aside) = (false, false, false);
        let (mut indent, mut is_marked) = (0, false);
        // The last place at which a line began: in the prose, and with its indent and mark.
        let mut line = (0, 0, false);
        let (mut breaks, mut must_break) = (Vec::<(usize, usize, bool)>::new(), false);
        let (mut line_ends, mut is_in_block) = (0, false);
        for (at, character) in draft.char_indices() {
            let point = sheet.points[at];
            while asides.next_if(|run| run.end <= at).is_some() {}
            let is_first = has_line_end || prose.text.is_empty();
            let is_ellipsis = || draft[at..].starts_with("* *") || draft[..at].ends_with("* ");
            match character {
                '\n' | '\r' | '\x0c' | PARAGRAPH_END => {
                    must_break |= character == PARAGRAPH_END;
                    line_ends += usize::from(character == '\n');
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
                    has_space |= character.is_uppercase()
                        && (prose.text.ends_with(" v.") || prose.text.ends_with(';'));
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
                        // Markdown lets a block's sentence run on with no mark.
                        must_break |= if is_marked { !line.2 } else { line.2 && !character.is_lowercase() };
                        // An indent begins a block after a colon or in mid-sentence, and the margin ends it.
                        let is_further_in =
                            indent >= line.1 + 2 && (prose.text.ends_with(": ") || line_ends > 1);
                        let is_back = is_in_block
                            && indent < line.1
                            && prose.text.trim_end_matches([' ', '"', '”', ')']).ends_with('.');
                        must_break |= is_further_in || is_back;
                        is_in_block = (is_in_block && indent >= line.1)
                            || (is_further_in && (line_ends == 1 || !character.is_uppercase()));
                        line_ends = 0;
                        line = (prose.text.len(), indent, is_marked);
                    }
                    let has_aside_first = has_aside;
                    (has_space, has_line_end, has_aside) = (false, false, false);
                    let mut begins = std::mem::take(&mut must_break) || prose.text.is_empty();
                    while starts.next_if(|&start| start <= at).is_some() {
                        begins = true;
                    }
                    if begins && breaks.last() != Some(&line) {
                        breaks.push(line);
                    } else if let Some(own) = breaks.last_mut().filter(|_| is_first && !has_aside_first) {
                        own.1 = own.1.min(indent);
                    }
                    prose.push(character, point);
                }
            }
        }
        prose.part(&breaks);
        prose.place_notes(&sheet);
        prose
    }

    fn place_notes(&mut self, sheet: &Sheet) {
        let kept = self.text.char_indices().filter(|it| !it.1.is_whitespace());
        let mut kept = Vec::from_iter(kept.map(|(at, own)| (self.points[at], at..at + own.len_utf8())));
        kept.sort_by_key(|it| it.0);
        let split = |point: u32| kept.split_at(kept.partition_point(|it| it.0 < point));
        let mut all = Vec::from_iter(sheet.notes.iter().filter_map(|note| {
            let (first, last) = (split(note.words.start).1.first()?, split(note.words.end).0.last()?);
            let call = split(note.call).0.last().map_or(0, |it| it.1.end);
            (first.0 <= last.0 && first.1.start < last.1.end)
                .then_some((Note { words: first.1.start..last.1.end, call }, note.is_called))
        }));
        all.sort_by_key(|it| it.0.words.start);
        self.called = (0..all.len()).filter(|&it| all[it].1).collect();
        self.called.sort_by_key(|&it| all[it].0.call);
        self.notes = all.into_iter().map(|it| it.0).collect();
    }

    /// The place of the note that has this byte.
    pub fn note_at(&self, at: usize) -> Option<usize> {
        let place = self.notes.partition_point(|it| it.words.start <= at).checked_sub(1)?;
        (at < self.notes[place].words.end).then_some(place)
    }

    /// The first that is called at this byte or later.
    pub fn note_called_from(&self, at: usize) -> Option<&Note> {
        Some(&self.notes[*self.called.get(self.called.partition_point(|&it| self.notes[it].call < at))?])
    }

    pub fn paragraph_around(&self, at: usize) -> Range<usize> {
        let before = &self.paragraphs[..self.paragraphs.partition_point(|it| it.bytes.start <= at)];
        before.last().map_or(0..0, |it| it.bytes.clone())
    }

    pub fn paragraph_start(&self, at: usize) -> usize {
        self.paragraph_around(at).start
    }

    /// The code points of the draft that these bytes come from, one by one. A space has none of its own.
    pub fn points(&self, bytes: &Range<usize>) -> impl Iterator<Item = usize> {
        bytes
            .clone()
            .filter(|&at| !self.text.as_bytes()[at].is_ascii_whitespace())
            .map(|at| self.points[at] as usize)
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
        let [first, last] = [bytes.start, bytes.end - 1].map(|at| self.points[at]);
        first.min(last)..first.max(last) + 1
    }
}
