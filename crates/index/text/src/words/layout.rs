//! Gives the marks that depend on more than a word's own neighbours: runs of asides, and members of lists.

use std::ops::Range;

use super::{
    Mark, Marks, boundary,
    breaks::HYPHENS_WITH_LINE_END,
    calls::Calls,
    codes::edition_end,
    footnotes::{Footnotes, LineBreak},
    inserts,
    lines::{FORM_FEED, MAX_SPACE_BYTES, is_in_column, is_line_end, plain_wrap},
    lists::{self, Lead},
    marks::is_aside,
    nominative::nominative_end,
    pages::{self, MAX_PAGE_BYTES},
    paragraphs::{FULL_WIDTH, Paragraphs},
    ranges::Sections,
};

// What a gap has: a byte that may end a sentence or a paragraph, a line end, a sign that may make an aside of a number
// after it, `(`, a rare sign, a sign that a rule is typed with, or one that may open a publisher's mark.
pub(super) const STOP: u8 = 1;
pub(super) const LINE_END: u8 = 2;
pub(super) const BEFORE_NUMBER: u8 = 4;
pub(super) const PARENTHESIS: u8 = 8;
pub(super) const RARE: u8 = 16;
pub(super) const TYPED_RULE: u8 = 32;
const OPENING: u8 = 64;
pub(super) const GAP_CLASSES: [u8; 256] = {
    let (mut classes, mut byte) = ([0; 256], 0);
    while byte < 256 {
        classes[byte] = match byte as u8 {
            b'.' | b'?' | b'!' | b']' => STOP,
            b'\n' | b'\r' => STOP | LINE_END,
            b'[' => BEFORE_NUMBER | OPENING,
            b'{' | b'<' | b'\\' => OPENING,
            b'*' => BEFORE_NUMBER,
            b'-' => BEFORE_NUMBER | TYPED_RULE,
            b'_' => TYPED_RULE,
            b'(' => PARENTHESIS,
            b'&' | 0x0c | 0x80.. => RARE,
            _ => 0,
        };
        byte += 1;
    }
    classes
};

/// Words that interrupt the text. The word after them is marked as if they were not there.
pub(super) struct Interruption {
    pub end: usize,
    /// The word before them, and the end of the gap after that word.
    pub previous: Range<usize>,
    pub gap_end: usize,
}

/// What the rules remember from word to word.
#[derive(Default)]
pub(super) struct Layout {
    /// A query is taken as it is written: it has no footnotes, no sentence ends among its initials, and its ranges imply nothing.
    pub is_query: bool,
    pub calls: Calls,
    interruption: Option<Interruption>,
    /// The last word called a footnote, so a sentence may have ended before it.
    follows_call: bool,
    /// The place of the last mark of a publisher's, such as `[FN1]`.
    insert: Range<usize>,
    /// The starts and marks of the members of lists that are still to come, the last first.
    members: Vec<(usize, Mark)>,
    lists_end: usize,
    /// No form feed stands between the last line and this place.
    feed: usize,
    /// The start of the last line that began in lower case after a blank one.
    spaced_line: Option<usize>,
    /// The ranges that are still to come, the last first.
    ranges: Vec<Sections>,
    footnotes: Footnotes,
    paragraphs: Paragraphs,
}

impl Layout {
    pub fn of_query() -> Self {
        Self { is_query: true, ..Self::default() }
    }

    pub fn of_filing(text: &str) -> Self {
        Self { calls: Calls::of_filing(text), ..Self::default() }
    }

    /// The range of sections, if its first number ends by `end`.
    #[inline]
    pub fn take_range(&mut self, end: usize) -> Option<Sections> {
        self.ranges.pop_if(|range| range.low_end <= end)
    }

    /// Whether the words up to `at` interrupt the text.
    pub fn is_aside_past(&self, at: usize) -> bool {
        self.interruption.as_ref().is_some_and(|it| at < it.end) || at < self.insert.end
    }

    /// Whether the words at `at` interrupt the text, and so does the next line.
    pub fn has_line_aside_after(&self, text: &str, at: usize) -> bool {
        let rest = self.interruption.as_ref().and_then(|it| text.get(at..it.end));
        rest.is_some_and(|rest| rest.bytes().any(is_line_end))
    }

    /// Whether the next word has marks however ordinary it looks.
    #[inline]
    pub fn is_interrupted(&self) -> bool {
        self.interruption.is_some() || self.follows_call
    }

    /// Whether no interruption, list or range is being read.
    #[inline]
    pub fn is_idle(&self) -> bool {
        !self.is_interrupted() && self.members.is_empty() && self.ranges.is_empty()
    }

    /// The marks of a rejoined word, whose second half starts at `resumes`.
    pub fn rejoined(&mut self, start: usize, resumes: usize) -> Marks {
        if self.is_aside_past(resumes) {
            return Marks::of(Mark::Aside) | Marks::of(Mark::Rejoined);
        }
        self.interruption = Some(Interruption { end: resumes, previous: start..start, gap_end: start });
        Marks::of(Mark::Rejoined)
    }

    /// The marks of `word`. The second half of a broken word is never an aside.
    #[inline(always)]
    pub fn marks(&mut self, text: &str, previous: Range<usize>, word: Range<usize>, is_half: bool) -> Marks {
        let bytes = text.as_bytes();
        // What follows a rejoined word starts inside it, and is interrupted.
        let signs = bytes.get(previous.end..word.start).unwrap_or_default();
        let gap = signs.iter().fold(0, |all, &byte| all | GAP_CLASSES[usize::from(byte)]);
        let is_number = bytes[word.start].is_ascii_digit();
        let is_telling = match bytes[word.start] {
            b'0'..=b'9' => {
                gap & (RARE | PARENTHESIS | BEFORE_NUMBER | LINE_END) != 0
                    || signs.last() != Some(&b' ')
                    || (signs.len() > 1 && self.calls.is_next(&bytes[word.clone()]))
                    || bytes[word.end..].starts_with(b" ed.")
            }
            b'a'..=b'z' => gap & (RARE | LINE_END) != 0 && !self.runs_on(bytes, previous.end..word.start),
            _ => {
                gap & (RARE | PARENTHESIS | LINE_END) != 0
                    || (gap & STOP != 0 && &bytes[word.clone()] == b"Supp")
            }
        };
        let may_be_insert = gap & OPENING != 0
            || inserts::may_begin(&bytes[word.clone()])
            || (gap & PARENTHESIS != 0 && bytes[word.start] == b'f');
        if is_telling || may_be_insert || self.is_interrupted() {
            return self.marks_near_interruption(text, previous, word, is_half, gap);
        }
        let ends_sentence = gap & STOP != 0
            && signs.len() > 1
            && !previous.is_empty()
            && boundary::ends_sentence(text, &previous, word.start, word.start, false);
        if is_number {
            self.read_lists(
                text,
                &word,
                Lead::of_word(&text[previous.clone()], &text[previous.end..word.start]),
            );
        }
        Marks::when(ends_sentence, Mark::Sentence) | self.member_marks(word.start)
    }

    /// Whether the gap before a word in lower case only ends a line, in single-spaced or in double-spaced text.
    #[inline]
    fn runs_on(&mut self, text: &[u8], gap: Range<usize>) -> bool {
        self.bytes_to_feed(text, gap.end);
        let is_wrap = if matches!(&text[gap.clone()], b"\n\n" | b",\n\n" | b" \n\n" | b", \n\n") {
            let line_start = self.spaced_line.replace(gap.end);
            line_start.is_some_and(|start| FULL_WIDTH.contains(&(gap.start - start)))
        } else {
            plain_wrap(&text[gap.start..]).is_some()
        };
        is_wrap && gap.end < self.wraps_end()
    }

    /// Before this place, no footer or footnote begins after a [`plain_wrap`].
    #[inline]
    pub fn wraps_end(&self) -> usize {
        if self.footnotes.awaits_rest() { 0 } else { self.feed.saturating_sub(MAX_SPACE_BYTES) }
    }

    #[inline]
    fn bytes_to_feed(&mut self, text: &[u8], at: usize) -> usize {
        if self.feed <= at {
            self.feed = memchr::memchr(FORM_FEED, &text[at..]).map_or(usize::MAX, |ahead| at + ahead);
        }
        self.feed - at
    }

    /// `classes` are those of the gap before the word.
    #[inline(never)]
    fn marks_near_interruption(
        &mut self,
        text: &str,
        previous: Range<usize>,
        word: Range<usize>,
        is_half: bool,
        classes: u8,
    ) -> Marks {
        if self.is_aside_past(word.start) {
            return Marks::of(Mark::Aside);
        }
        let passed = self.interruption.take();
        self.follows_call = false;
        if is_half {
            if let Some(passed) = passed {
                let is_before_feed = self.bytes_to_feed(text.as_bytes(), word.start) <= MAX_PAGE_BYTES;
                self.footnotes.pass_break(text, passed.gap_end..word.start, is_before_feed, &mut self.calls);
            }
            return Marks::NONE;
        }
        if let Some(end) = self.interruption_end(text, &previous, &word, classes) {
            let first = Interruption { end, previous, gap_end: word.start };
            self.interruption = Some(Interruption { end, ..passed.unwrap_or(first) });
            return Marks::of(Mark::Aside);
        }
        let is_number = text.as_bytes()[word.start].is_ascii_digit();
        let insert = inserts::beginning_with(text, previous.end, &word).filter(|_| !self.is_query);
        if is_number
            && insert.is_none()
            && !self.is_query
            && passed.is_none()
            && word.start >= self.lists_end
            && self.calls.read(text, &previous, &word)
        {
            self.follows_call = true;
            return Marks::of(Mark::Aside);
        }
        let own_gap = &text[previous.end..word.start];
        let mut marks = Marks::NONE;
        if classes & RARE != 0 {
            // These stops have no space after them.
            let is_stopped = previous.end > 0 && own_gap.contains(['。', '！', '？']);
            marks = Marks::of_signs(text, previous.end, word.start) | Marks::when(is_stopped, Mark::Sentence);
        }
        let mut breaks_line =
            classes & LINE_END != 0 || (classes & RARE != 0 && own_gap.contains(['\u{c}', '\u{2029}']));
        let (before, gap_end, gap) = match passed {
            None => (previous, word.start, own_gap),
            Some(Interruption { previous, gap_end, .. }) => {
                let gap = &text[previous.end..gap_end];
                breaks_line |= gap.bytes().any(is_line_end);
                let gap = gap.trim_end_matches(['*', '[', '-', ' ']).trim_end();
                marks = marks
                    | Marks::when(gap.ends_with('§'), Mark::Section)
                    | Marks::when(gap.ends_with('&'), Mark::Ampersand);
                (previous, gap_end, gap)
            }
        };
        // As with a footnote's number, the stop may stand before the mark: `notice.[FN1] The`.
        let follows_insert = self.insert.contains(&before.start)
            && self.insert.end <= gap_end
            && !text[..self.insert.start].ends_with(char::is_whitespace);
        let last = if follows_insert { &self.insert } else { &before };
        let ends_sentence = !before.is_empty()
            && boundary::ends_sentence(
                text,
                last,
                gap_end,
                word.start,
                follows_insert || self.calls.is_last(last),
            );
        let ends_paragraph = breaks_line
            && !before.is_empty()
            && !is_in_column(text.as_bytes(), &word)
            && self.paragraphs.ends(text, before.end..gap_end, word.start, ends_sentence);
        marks = marks
            | Marks::when(ends_sentence || ends_paragraph, Mark::Sentence)
            | Marks::when(ends_paragraph, Mark::Paragraph);
        if let Some(insert) = insert {
            (self.insert, self.follows_call) = (insert, true);
            marks = marks | Marks::of(Mark::Aside);
        } else if is_number {
            if classes & BEFORE_NUMBER != 0
                && (is_aside(text, word.clone()) || pages::starred_end(text, word.start) == Some(word.end))
            {
                return marks | Marks::of(Mark::Aside);
            }
            let lead = Lead::of_sign(own_gap).or_else(|| Lead::of_sign(gap));
            self.read_lists(text, &word, lead.or_else(|| Lead::of_word(&text[before.clone()], gap)));
        }
        if (breaks_line || own_gap.starts_with(HYPHENS_WITH_LINE_END)) && !self.is_query && !before.is_empty()
        {
            let is_before_feed = self.bytes_to_feed(text.as_bytes(), word.start) <= MAX_PAGE_BYTES;
            let at = LineBreak { previous: before, word: word.clone(), ends_sentence, is_before_feed };
            marks = marks | self.footnotes.marks(text, at, &mut self.calls);
        }
        marks | self.member_marks(word.start)
    }

    /// The end of the interruption that begins with `word`, if one does.
    #[inline]
    fn interruption_end(
        &mut self,
        text: &str,
        previous: &Range<usize>,
        word: &Range<usize>,
        classes: u8,
    ) -> Option<usize> {
        let gap = &text[previous.end..word.start];
        if classes & (LINE_END | RARE) != 0
            && previous.end > 0
            && let Some(line_end) = gap.bytes().rposition(is_line_end)
            && let Some(end) = self.printed_end(text, previous.end + gap[..line_end].trim_end().len(), word)
        {
            return Some(end);
        }
        let found = match gap.as_bytes() {
            [_, .., b'('] => nominative_end(text, word.start - 1),
            // A page mark hides the sign before it from the word after it.
            [.., b'*'] if gap.contains(['§', '&']) => pages::starred_end(text, word.start),
            _ => None,
        };
        found.or_else(|| edition_end(text, previous, word).filter(|_| !self.is_query))
    }

    /// The end of what the printer put after the line that ends at `from`, if `word` is part of that.
    fn printed_end(&mut self, text: &str, from: usize, word: &Range<usize>) -> Option<usize> {
        let first = text.as_bytes()[word.start];
        let has_feed = text.as_bytes()[from..word.start].contains(&FORM_FEED);
        let to_feed = if has_feed { 0 } else { self.bytes_to_feed(text.as_bytes(), word.start) };
        let may_be_footer = to_feed <= MAX_SPACE_BYTES
            && (!first.is_ascii_lowercase() || matches!(first, b'i' | b'v' | b'x'));
        let is_prose = || match first {
            b'0'..=b'9' => matches!(text.as_bytes().get(word.end), Some(b',' | b';' | b'.' | b')' | b'(')),
            _ => pages::is_prose(&text.as_bytes()[word.start..]),
        };
        if !has_feed && !may_be_footer && is_prose() {
            return None;
        }
        pages::printed_end(text, from).filter(|&end| end > word.start).or_else(|| {
            let is_page_number = first.is_ascii_digit()
                && to_feed > MAX_PAGE_BYTES
                && !self.calls.may_answer(&text[word.clone()])
                && !is_in_column(text.as_bytes(), word)
                && pages::is_lone_number(text, word)
                && Paragraphs::is_wrapped(text, from, word.end);
            is_page_number.then_some(word.end)
        })
    }

    #[inline]
    fn member_marks(&mut self, word_start: usize) -> Marks {
        let mut marks = Marks::NONE;
        while let Some((start, mark)) = self.members.pop_if(|(start, _)| *start <= word_start) {
            marks = marks | Marks::when(start == word_start, mark);
        }
        marks
    }

    #[inline]
    fn read_lists(&mut self, text: &str, number: &Range<usize>, lead: Option<Lead>) {
        if number.start >= self.lists_end
            && (lead.is_some() || text.as_bytes().get(number.end) == Some(&b'('))
        {
            self.members.clear();
            let ranges = (!self.is_query).then_some(&mut self.ranges);
            self.lists_end = lists::read(text, number.start, lead, &mut self.members, ranges);
            self.members.sort_unstable_by_key(|&(start, _)| !start);
        }
    }
}
