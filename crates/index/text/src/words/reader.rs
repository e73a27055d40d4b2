//! Finds each word of a text under the newest rules, and joins or parts those that need it.

use std::ops::Range;

use super::{
    Mark, Marks, Word,
    ascii::AsciiWord,
    boundary,
    breaks::{self, PDFIUM_HYPHEN, WORD_HYPHEN},
    fold, inserts, is_implied, is_unspaced_word,
    joints::Joints,
    layout::Layout,
    ordinary::Run,
    pages,
    pieces::{self, Pieces},
    ranges,
    sections::SectionNumbers,
    unicode,
};

/// Reads a text's words in order, without allocating for each.
pub(super) struct Reader<'a> {
    text: &'a str,
    /// What the fast path may read: the text, or nothing while a rejoined or an implied word is due.
    quick: &'a [u8],
    /// Where the second half of the last broken word starts.
    resumes: usize,
    /// Just past that place, once the whole word has been read. Words that start before it are inside the break.
    break_end: usize,
    /// Where the last word in pieces ends.
    pieces_end: usize,
    /// The start of the word before the last footnotes, if it is the first half of one.
    parted: Option<usize>,
    /// What the last broken word is without the bracket in its second half: the `demand` of `de-` `mand[s]`.
    stem: Option<String>,
    /// The words that are due and that the text does not write out, the last first: a range's, or a parted word's whole.
    implied: Vec<String>,
    /// How many more there may be, so that a text of nothing but ranges has hardly more words than another.
    room_for_implied: usize,
    /// Where the search for the next word begins.
    at: usize,
    /// The byte range of the word last read; empty before the first.
    last: (usize, usize),
    head: u128,
    folded: String,
    layout: Layout,
    sections: SectionNumbers,
    joints: Joints,
}

impl<'a> Reader<'a> {
    pub fn of_query(text: &'a str) -> Self {
        Self { layout: Layout::of_query(), ..Self::of_filing(text) }
    }

    pub fn of_filing(text: &'a str) -> Self {
        Self {
            text,
            quick: text.as_bytes(),
            resumes: 0,
            break_end: 0,
            pieces_end: 0,
            parted: None,
            stem: None,
            implied: Vec::new(),
            room_for_implied: 1024 + text.len() / 8,
            at: 0,
            last: (0, 0),
            head: 0,
            folded: String::new(),
            layout: Layout::of_filing(text),
            sections: SectionNumbers::default(),
            joints: Joints::default(),
        }
    }

    /// Nothing, if the next word has marks however ordinary it looks.
    #[inline(always)]
    pub fn ordinary_run(&mut self) -> Option<Run<'_>> {
        (!self.layout.is_interrupted() && !self.joints.awaits_letter).then_some(Run {
            text: self.quick,
            at: &mut self.at,
            last: &mut self.last,
            wraps_end: self.layout.wraps_end(),
            stops_at_glued_numbers: self.layout.calls.may_be_glued(),
        })
    }

    #[inline]
    pub fn next_with_marks(&mut self) -> Option<(Word<'_>, Marks)> {
        let previous = self.last;
        let plain = self.advance()?;
        let (start, end) = self.last;
        let bytes = self.text.as_bytes();
        let is_simple = !(self.head as u8).is_ascii_digit()
            && !self.layout.is_interrupted()
            && !inserts::may_be_bare(self.head)
            && &bytes[start..end] != b"Supp";
        // The commonest gaps need no more than a look at their own words.
        let marks = match bytes.get(previous.1..start) {
            Some(b" " | b", " | b"., ") if is_simple => Marks::NONE,
            Some(b". ") if is_simple && previous.1 > 0 => Marks::when(
                boundary::dot_ends_sentence(&self.text[previous.0..previous.1], &self.text[start..]),
                Mark::Sentence,
            ),
            _ if self.is_plain_page(previous.0) => Marks::NONE,
            _ => self.marks_after(previous),
        };
        let follows_initials = matches!(bytes[previous.0..previous.1], [.., b'.', _, b'.', b'A'..=b'Z'])
            && bytes[start].is_ascii_uppercase()
            && bytes.get(previous.1..start).is_some_and(|gap| gap.trim_ascii_end() == b".");
        Some((self.current(plain), marks | Marks::when(follows_initials, Mark::AfterInitials)))
    }

    /// Whether the word last read is the page of `at 113` or `U.S. 113`. The word before it starts at `previous`.
    #[inline]
    fn is_plain_page(&self, previous: usize) -> bool {
        let bytes = self.text.as_bytes();
        matches!(bytes.get(previous..self.last.0), Some(b"at " | b"U.S. " | b"U. S. " | b"2d " | b"3d "))
            && (self.head as u8).is_ascii_digit()
            && matches!(
                bytes[self.last.1..],
                [b',' | b'.' | b';', b' ' | b'\n', ..] | [b'-', b'0'..=b'9', ..] | [b' ', b'(', ..]
            )
            && self.layout.is_idle()
    }

    /// The marks of the word last read.
    fn marks_after(&mut self, (previous_start, previous_end): (usize, usize)) -> Marks {
        let (text, (start, end)) = (self.text, self.last);
        let is_in_break = start < self.break_end;
        let is_rejoined = is_in_break && start == previous_start;
        if is_rejoined {
            self.sections.note_rejoined(&self.folded, end);
        }
        if (start, end) == (previous_start, previous_end) {
            let is_range = is_implied(&self.folded);
            Marks::of(Mark::Aside)
                | Marks::when(is_range && ranges::is_block(&self.folded), Mark::LaterSection)
                | Marks::when(!is_range, Mark::Parted)
        } else if is_in_break && text.as_bytes()[self.resumes].is_ascii_digit() {
            // Of `immunity1`, the whole and the number are both asides.
            Marks::of(Mark::Aside) | Marks::when(is_rejoined, Mark::Rejoined)
        } else if is_rejoined {
            self.layout.rejoined(start, self.resumes)
        } else {
            self.marks_in_layout(previous_start..previous_end, is_in_break)
        }
    }

    /// The marks of a word that the text writes out. Any words that it implies become due.
    #[inline(always)]
    fn marks_in_layout(&mut self, previous: Range<usize>, is_in_break: bool) -> Marks {
        let (text, (start, end)) = (self.text, self.last);
        let mut marks = self.layout.marks(text, previous.clone(), start..end, is_in_break);
        let is_ascii_number = text.as_bytes()[start].is_ascii_digit();
        let is_wide_number = !is_ascii_number && (self.head as u8).is_ascii_digit();
        if is_wide_number {
            let gap = text.get(previous.end..start).unwrap_or_default();
            marks = marks | Marks::when(gap.trim_end().ends_with('§'), Mark::Section);
        }
        let is_number = is_ascii_number || is_wide_number;
        marks = marks | self.sections.marks(text, previous.clone(), start..end, is_number, marks);
        marks = self.joints.marks(text, &previous, &(start..end), marks);
        if marks.has(Mark::Footnotes) {
            self.parted = breaks::is_first_half(text, &previous).then_some(previous.start);
        }
        let first_half = self.parted.take_if(|_| marks.has(Mark::Resumed));
        // Nothing may stand between a first half and its whole.
        let is_unbroken = end > self.resumes;
        let range = self.layout.take_range(end);
        range.as_ref().inspect(|range| self.joints.range_dash = range.low_end);
        if let Some(range) = range.filter(|_| is_unbroken && self.room_for_implied > 0) {
            (self.implied, self.quick) = (range.words(), &[]);
            self.room_for_implied = self.room_for_implied.saturating_sub(self.implied.len());
        } else if let Some(whole) =
            first_half.filter(|_| is_unbroken).and_then(|first| breaks::whole(text, first, start))
        {
            (self.implied, self.quick) = (vec![whole], &[]);
        } else if let Some(stem) = self.stem.take_if(|_| start == self.resumes) {
            (self.implied, self.quick) = (vec![stem], &[]);
        }
        marks
    }

    #[inline]
    fn current(&self, plain: bool) -> Word<'_> {
        let (start, end) = self.last;
        Word { text: if plain { &self.text[start..end] } else { &self.folded }, head: self.head, start, end }
    }

    /// Moves to the next word. Returns whether it is written as it folds; if not, it is in `self.folded`.
    #[inline]
    fn advance(&mut self) -> Option<bool> {
        self.advance_ascii().or_else(|| self.advance_folding().map(|()| false))
    }

    /// Reads a short ASCII word that no special rule can touch, as nearly all are. Otherwise returns `None`.
    #[inline]
    fn advance_ascii(&mut self) -> Option<bool> {
        let word = AsciiWord::next(self.quick, self.at)?;
        let last = self.quick[word.end - 1];
        let is_mixed =
            last.is_ascii_digit() != (word.head as u8).is_ascii_digit() && word.end - word.start > 2;
        let may_have_mark =
            || self.layout.calls.may_be_glued() || self.quick[word.start + 1..word.end].contains(&b'N');
        if is_mixed && may_have_mark() || matches!(self.quick[word.end], PDFIUM_HYPHEN | WORD_HYPHEN) {
            return None;
        }
        self.head = word.head;
        self.last = (word.start, word.end);
        self.at = word.end;
        Some(word.is_plain_or_fold(&mut self.folded))
    }

    fn advance_folding(&mut self) -> Option<()> {
        if let Some(word) = self.implied.pop() {
            self.folded = word;
            self.note_folded(self.last.0, self.last.1);
            if self.implied.is_empty() {
                self.quick = self.text.as_bytes();
            }
            return Some(());
        }
        if self.quick.is_empty() && !self.text.is_empty() {
            self.rejoin();
            return Some(());
        }
        self.folded.clear();
        let mut start = self.at;
        while self.folded.is_empty() {
            start = self.at + self.text[self.at..].find(fold::starts_word)?;
            let end = self.number_end(start).unwrap_or(self.text.len());
            self.at = start + fold::fold_word(&self.text[start..end], &mut self.folded);
        }
        let bytes = self.text.as_bytes();
        if bytes[self.at - 1].is_ascii_digit()
            && let Some(mark) = inserts::glued_start(&self.text[start..self.at])
        {
            self.folded.truncate(self.folded.len() - (self.at - start - mark));
            self.at = start + mark;
        }
        if start >= self.pieces_end && matches!(bytes.get(self.at), Some(b'[' | b']')) {
            self.join_bracketed_half(start);
        }
        if bytes[self.at - 1].is_ascii_digit()
            && start > self.resumes
            && !self.layout.is_aside_past(start)
            && let Some(number) = self.layout.calls.glued(self.text, start..self.at)
        {
            self.folded.truncate(self.folded.len() - (self.at - number));
            (self.at, self.resumes, self.quick) = (number, number, &[]);
            self.note_folded(start, number);
            return Some(());
        }
        let may_be_broken = !bytes[self.at - 1].is_ascii()
            || matches!(
                bytes.get(self.at).copied(),
                Some(PDFIUM_HYPHEN | WORD_HYPHEN | b'-' | b'*' | b'[' | b']' | 0x80..)
            );
        // The words of a header between two halves are neither broken nor joined to the second half.
        let is_between_halves = start < self.resumes;
        if may_be_broken && !is_between_halves && !self.is_amid_headers() && !is_unspaced_word(&self.folded) {
            self.at = self.over_soft_breaks(self.at);
            if let Some(found) = breaks::break_after(self.text, self.at) {
                (self.resumes, self.quick) = (found.resumes, &[]);
            }
        }
        let mut end = if is_between_halves { self.resumes } else { self.text.len() };
        if start >= self.resumes
            && let Some(pieces) = self.pieces(start)
        {
            (end, self.resumes, self.pieces_end) = (pieces.second_start, pieces.last_start, pieces.end);
            self.quick = &[];
        }
        if let [letter] = *self.folded.as_bytes()
            && letter.is_ascii_alphabetic()
        {
            self.join_initials(end);
        }
        self.note_folded(start, self.at);
        self.skip_possessive();
        Some(())
    }

    /// Extends the word just read over its pieces, if it is a half of a broken word, as `[q]uali` is before `-fied`.
    /// A word can have only one pair of readings, and those of the hyphen are the ones that matter.
    fn join_bracketed_half(&mut self, start: usize) {
        if !breaks::begins_with_letter(&self.text[start..]) || self.layout.is_aside_past(start) {
            return;
        }
        let length = self.folded.len();
        let end = pieces::fold_rest(self.text, self.at, &mut self.folded);
        let rest = &self.text[end..];
        let is_first = breaks::has_hyphen(rest.strip_prefix(']').unwrap_or(rest))
            || (self.text[..end].ends_with('\u{ad}') && rest.starts_with(char::is_whitespace))
            || pages::page_mark_end(self.text, end)
                .is_some_and(|at| breaks::begins_with_letter(&self.text[at..]));
        if is_first || (start == self.resumes && start < self.break_end) {
            self.at = end;
        } else {
            self.folded.truncate(length);
        }
    }

    /// Whether the word just read is in a header or footer, and another line of those follows its own.
    ///
    /// The text after them has no second half of it, and to look for one would read them all again for each hyphen.
    fn is_amid_headers(&self) -> bool {
        !self.layout.is_query && self.layout.has_line_aside_after(self.text, self.at)
    }

    /// The pieces of the word that has been read from `start` so far, if it has several.
    fn pieces(&self, start: usize) -> Option<Pieces> {
        let first = self.text.as_bytes()[start];
        // The bracket of `[FN1]to` parts no word.
        let ends_mark =
            self.text[..start].ends_with('[') && inserts::bracketed_end(self.text, start - 1).is_some();
        if first.is_ascii_digit() || is_unspaced_word(&self.folded) || ends_mark {
            return None;
        }
        let is_initial = first.is_ascii_alphabetic() && self.at == start + 1 && start >= self.break_end;
        pieces::of_word(self.text, self.at, &breaks::OPTIONAL_BREAKS)
            .or_else(|| is_initial.then(|| pieces::of_initials(self.text, start, self.layout.is_query))?)
    }

    /// The end of the page's or footnote's number that starts at `start`, if it is a word by itself whatever follows.
    fn number_end(&self, start: usize) -> Option<usize> {
        self.text.as_bytes()[start].is_ascii_digit().then(|| {
            pages::starred_end(self.text, start)
                .or_else(|| self.layout.calls.glued_answer_end(self.text, start))
        })?
    }

    fn note_folded(&mut self, start: usize, end: usize) {
        self.last = (start, end);
        self.head = self.folded.bytes().take(16).rev().fold(0, |head, byte| head << 8 | u128::from(byte));
    }

    /// Extends the word that ends at `end` over each soft hyphen at a line end, and returns its new end.
    fn over_soft_breaks(&mut self, mut end: usize) -> usize {
        while self.text[..end].ends_with('\u{ad}')
            && let Some(found) = breaks::break_after(self.text, end).filter(|found| found.is_certain)
        {
            end = found.resumes + fold::fold_word(&self.text[found.resumes..], &mut self.folded);
        }
        end
    }

    /// Extends the first half of a broken word to the whole. The search goes on from the end of the first half.
    fn rejoin(&mut self) {
        (self.quick, self.break_end) = (self.text.as_bytes(), self.resumes + 1);
        let mut end = if self.resumes < self.pieces_end { self.at } else { self.resumes };
        loop {
            end += self.text[end..].find(fold::starts_word).expect("a letter is at `resumes`");
            end += fold::fold_word(&self.text[end..], &mut self.folded);
            if end >= self.pieces_end {
                break;
            }
        }
        self.stem = None;
        if self.resumes >= self.pieces_end && self.text[end..].starts_with(['[', ']']) {
            let length = self.folded.len();
            end = pieces::fold_rest(self.text, end, &mut self.folded);
            self.stem = (self.folded.len() > length && !self.layout.is_query)
                .then(|| self.folded[..length].to_owned());
        }
        let end = self.over_soft_breaks(end);
        self.note_folded(self.last.0, end);
    }

    /// Extends a single letter over the initials after it: `U.S.C`, `U.S.C.` and `U. S. C.` alike. None is past `end`.
    fn join_initials(&mut self, end: usize) {
        while let Some(after_dot) = self.text[self.at..end].strip_prefix('.') {
            let rest = after_dot.trim_start();
            let gap = &after_dot[..after_dot.len() - rest.len()];
            if matches!(rest.as_bytes(), [b'0'..=b'9', ..] | [_, b'a'..=b'z', ..]) {
                return;
            }
            let joined = self.folded.len();
            // Two characters tell whether a letter stands alone, however long the word is.
            let peek = rest.char_indices().nth(2).map_or(rest, |(end, _)| &rest[..end]);
            let width = fold::fold_word(peek, &mut self.folded);
            let joins = match self.folded.as_bytes()[joined - 1..] {
                [before, letter] if letter.is_ascii_alphabetic() && !Self::goes_on(&rest[width..]) => {
                    // The "v." of a case name stays apart from its parties, as in "U. S. v. J. Smith".
                    let versus = before == b'v' || letter == b'v';
                    gap.is_empty()
                        || (rest[width..].starts_with('.') && !versus && !boundary::has_blank_line(gap))
                }
                _ => false,
            };
            if !joins {
                self.folded.truncate(joined);
                return;
            }
            self.at += 1 + gap.len() + width;
        }
    }

    /// Whether a word in a script with spaces would continue into `rest`.
    fn goes_on(rest: &str) -> bool {
        rest.starts_with(|next| fold::starts_word(next) && !unicode::is_unspaced(next))
    }

    /// Steps over an `'s` after the word, or after its dot as in `Inc.'s`.
    fn skip_possessive(&mut self) {
        let rest = &self.text[self.at..];
        let after = rest.strip_prefix('.').unwrap_or(rest).strip_prefix(fold::is_apostrophe);
        if let Some(after) = after.and_then(|after| after.strip_prefix(['s', 'S']))
            && !Self::goes_on(after)
        {
            self.at = self.text.len() - after.len();
        }
    }
}
