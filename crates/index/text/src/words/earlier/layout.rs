//! Runs of asides and members of lists, under the third, fourth and fifth rules.

use std::ops::Range;

use super::{boundary, footnotes::Footnotes, pages};
use crate::words::{
    Mark, Marks, Rules,
    layout::{BEFORE_NUMBER, GAP_CLASSES, Interruption, LINE_END, PARENTHESIS, RARE, STOP, TYPED_RULE},
    lists::{self, Lead},
    marks::is_aside,
    nominative::nominative_end,
    ranges::Sections,
};

/// What [`Rules::Third`] and later ones remember from word to word.
pub(super) struct Layout {
    rules: Rules,
    interruption: Option<Interruption>,
    /// The starts and marks of the members of lists that are still to come, the last first.
    members: Vec<(usize, Mark)>,
    lists_end: usize,
    /// No form feed stands between the last line and this place.
    feed: usize,
    /// Each is nothing if it is not to be read. The ranges are those still to come, the last first.
    ranges: Option<Vec<Sections>>,
    footnotes: Option<Footnotes>,
}

impl Layout {
    /// One that reads neither ranges nor footnotes.
    pub fn plain() -> Self {
        Self {
            rules: Rules::Third,
            interruption: None,
            members: Vec::new(),
            lists_end: 0,
            feed: 0,
            ranges: None,
            footnotes: None,
        }
    }

    /// One that also reads ranges and footnotes.
    pub fn of_filing(rules: Rules) -> Self {
        Self { rules, ranges: Some(Vec::new()), footnotes: Some(Footnotes::default()), ..Self::plain() }
    }

    /// The range of sections, if its first number ends by `end`.
    #[inline]
    pub fn take_range(&mut self, end: usize) -> Option<Sections> {
        self.ranges.as_mut()?.pop_if(|range| range.low_end <= end)
    }

    /// Whether the words up to `at` interrupt the text.
    pub fn is_aside_past(&self, at: usize) -> bool {
        self.interruption.as_ref().is_some_and(|it| at < it.end)
    }

    /// Whether the words at `at` interrupt the text, and so does the next line.
    pub fn has_line_aside_after(&self, text: &str, at: usize) -> bool {
        let rest = self.interruption.as_ref().and_then(|it| text.get(at..it.end));
        rest.is_some_and(|rest| rest.bytes().any(pages::is_line_end))
    }

    /// Whether the next word has marks however ordinary it looks.
    #[inline]
    pub fn is_interrupted(&self) -> bool {
        self.interruption.is_some()
    }

    /// The marks of a rejoined word, whose second half starts at `resumes`.
    pub fn rejoined(&mut self, start: usize, resumes: usize) -> Marks {
        self.interruption = Some(Interruption { end: resumes, previous: start..start, gap_end: start });
        Marks::of(Mark::Rejoined)
    }

    /// The marks of `word`. The second half of a broken word is never an aside.
    #[inline(always)]
    pub fn marks(&mut self, text: &str, previous: Range<usize>, word: Range<usize>, is_half: bool) -> Marks {
        let bytes = text.as_bytes();
        // What follows a rejoined word starts inside it, and is interrupted.
        let gap = bytes.get(previous.end..word.start).unwrap_or_default();
        let gap = gap.iter().fold(0, |all, &byte| all | GAP_CLASSES[usize::from(byte)]);
        let telling = match bytes[word.start] {
            b'0'..=b'9' => RARE | PARENTHESIS | BEFORE_NUMBER | LINE_END,
            b'C' => RARE | PARENTHESIS | LINE_END,
            b'a'..=b'z' => RARE,
            _ => RARE | PARENTHESIS,
        };
        // Captions have typed rules too, but above capitals.
        let may_run_on =
            || self.rules >= Rules::Fifth && gap & TYPED_RULE != 0 && bytes[word.start].is_ascii_lowercase();
        if self.is_interrupted()
            || gap & telling != 0
            || (gap & LINE_END != 0 && may_run_on())
            || (gap & LINE_END != 0 && self.is_near_feed(bytes, word.start))
        {
            return self.marks_near_interruption(text, previous, word, is_half);
        }
        let mut marks = Marks::NONE;
        if gap & STOP != 0 {
            marks = boundary::between(text, previous.clone(), word.start).marks();
        }
        if bytes[word.start].is_ascii_digit() {
            self.read_lists(
                text,
                &word,
                Lead::of_word(&text[previous.clone()], &text[previous.end..word.start]),
            );
        }
        marks | self.member_marks(word.start)
    }

    /// Whether a footer could begin at `at`.
    #[inline]
    fn is_near_feed(&mut self, text: &[u8], at: usize) -> bool {
        if self.feed <= at {
            self.feed = memchr::memchr(pages::FORM_FEED, &text[at..]).map_or(usize::MAX, |ahead| at + ahead);
        }
        self.feed - at <= pages::MAX_SPACE_BYTES
    }

    #[inline(never)]
    fn marks_near_interruption(
        &mut self,
        text: &str,
        previous: Range<usize>,
        word: Range<usize>,
        is_half: bool,
    ) -> Marks {
        if self.is_aside_past(word.start) {
            return Marks::of(Mark::Aside);
        }
        let passed = self.interruption.take();
        if is_half {
            if let (Some(footnotes), Some(passed)) = (&mut self.footnotes, passed) {
                footnotes.pass_break(&text[passed.gap_end..word.start], self.rules);
            }
            return Marks::NONE;
        }
        if let Some(end) = interruption_end(text, previous.end, &word, self.rules) {
            let first = Interruption { end, previous, gap_end: word.start };
            self.interruption = Some(Interruption { end, ..passed.unwrap_or(first) });
            return Marks::of(Mark::Aside);
        }
        let mut marks = Marks::of_signs(text, previous.end, word.start);
        let own_gap = &text[previous.end..word.start];
        let (before, gap) = match passed {
            None => {
                marks = marks | boundary::marks_of_stops(text, previous.clone(), word.start);
                (previous, own_gap)
            }
            Some(Interruption { previous, gap_end, .. }) => {
                let gap = text[previous.end..gap_end].trim_end_matches(['*', '[', '-', ' ']).trim_end();
                marks = marks
                    | boundary::across(text, previous.clone(), gap_end, word.start).marks()
                    | Marks::when(gap.ends_with('§'), Mark::Section)
                    | Marks::when(gap.ends_with('&'), Mark::Ampersand);
                (previous, gap)
            }
        };
        if text.as_bytes()[word.start].is_ascii_digit() {
            if is_aside(text, word.clone()) || pages::starred_end(text, word.start) == Some(word.end) {
                return marks | Marks::of(Mark::Aside);
            }
            let lead = Lead::of_sign(own_gap).or_else(|| Lead::of_sign(gap));
            self.read_lists(text, &word, lead.or_else(|| Lead::of_word(&text[before.clone()], gap)));
        }
        if let Some(footnotes) = &mut self.footnotes {
            marks = marks | footnotes.marks(text, before, &word, self.rules);
        }
        marks | self.member_marks(word.start)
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
            self.lists_end = lists::read(
                text,
                number.start,
                lead,
                &mut self.members,
                self.ranges.as_mut(),
                pages::skip_printed,
            );
            self.members.sort_unstable_by_key(|&(start, _)| !start);
        }
    }
}

/// The end of the interruption that begins with `word`, if one does.
#[inline]
fn interruption_end(text: &str, previous_end: usize, word: &Range<usize>, rules: Rules) -> Option<usize> {
    let gap = &text[previous_end..word.start];
    let found = match gap.bytes().rposition(pages::is_line_end).filter(|_| previous_end > 0) {
        Some(line_end) => pages::printed_end(text, previous_end + gap[..line_end].trim_end().len(), rules),
        None => None,
    };
    found.filter(|&end| end > word.start).or_else(|| match gap.as_bytes() {
        [.., b'('] if gap.len() > 1 => nominative_end(text, word.start - 1),
        // A page mark hides the sign before it from the word after it.
        [.., b'*'] if gap.contains(['§', '&']) => pages::starred_end(text, word.start),
        _ => None,
    })
}
