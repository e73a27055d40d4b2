//! Finds the members of lists such as `§§ 1983, 1985` and `12(b)(1) and (6)`, whose later members leave out what
//! they share with the first.
//!
//! The danger is a number that only seems to go on with the list, as the volume does in `§ 9, 78 Stat. 997`.

use std::ops::Range;

use super::{
    Mark, is_abbreviation,
    pages::skip_printed,
    ranges::{self, Member, Sections},
    titles,
};

/// U+0096 and U+0097 are what Windows dashes become when they are decoded as Latin-1.
pub(super) const DASHES: [char; 9] = ['-', '‐', '‑', '‒', '−', '–', '—', '\u{96}', '\u{97}'];
pub(super) const JOINING_WORDS: &[&str] = &["and/or", "and", "or", "&", "through", "to"];
pub(super) const CODES: &[&str] = &["usc", "usca", "uscs", "cfr"];
/// Subsections nest no deeper.
const MAX_DEPTH: usize = 8;

/// What says that a number is a section's.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Lead {
    /// `§`, `Section`, or a code's name alone. A list may follow all the same.
    One,
    /// `§§` or `Sections`.
    Several,
}

impl Lead {
    /// That of the signs at the end of a gap.
    pub fn of_sign(gap: &str) -> Option<Self> {
        let before = gap.trim_end().strip_suffix('§')?;
        Some(if before.trim_end().ends_with('§') { Self::Several } else { Self::One })
    }

    /// That of a word and the gap after it.
    #[inline]
    pub fn of_word(word: &str, gap: &str) -> Option<Self> {
        // Most words before a number are told apart by their first and last letters.
        let [first, .., last] = word.as_bytes() else { return None };
        let may_lead = matches!(
            [first | 0x20, last | 0x20],
            [b's', b's' | b'n' | b'c' | b't'] | [b'u', b'c' | b'a' | b's'] | [b'c', b'r']
        ) && (word.len() > 4 || word.as_bytes()[1] != b'.');
        if !may_lead || !gap.chars().all(|sign| sign == '.' || sign.is_whitespace()) {
            None
        } else if is_any_of(word, &["sections", "secs", "sects", "subsections"]) || word == "ss" {
            Some(Self::Several)
        } else {
            (is_any_of(word, &["section", "sec", "sect"]) || is_any_of(word, CODES)).then_some(Self::One)
        }
    }
}

/// Whatever its case, dots and spaces.
pub(super) fn is_any_of(word: &str, names: &[&str]) -> bool {
    let letters = || word.bytes().filter(u8::is_ascii_alphanumeric).map(|byte| byte.to_ascii_lowercase());
    let first = letters().next();
    names.iter().any(|name| name.bytes().next() == first && letters().eq(name.bytes()))
}

pub(super) fn leading(text: &str, belongs: fn(&u8) -> bool) -> &str {
    &text[..text.bytes().take_while(belongs).count()]
}

/// The end of one of `words` at `at`, in any case. They are given in lower case.
pub(super) fn word_end(text: &str, at: usize, words: &[&str]) -> Option<usize> {
    let first = text.as_bytes().get(at).map(u8::to_ascii_lowercase);
    let is_there = |word: &&&str| {
        first == Some(word.as_bytes()[0])
            && text.get(at..at + word.len()).is_some_and(|found| found.eq_ignore_ascii_case(word))
            && !text[at + word.len()..].starts_with(char::is_alphabetic)
    };
    words.iter().find(is_there).map(|word| at + word.len())
}

/// Whether a reporter's or a code's name begins at `at`.
pub(super) fn is_reporter(text: &str, mut at: usize) -> bool {
    let is_capitalised = |word: &str| word.starts_with(|first: char| first.is_ascii_uppercase());
    for place in 0..4 {
        let word = leading(&text[at..], u8::is_ascii_alphanumeric);
        let rest = &text[at + word.len()..];
        let is_short = is_abbreviation(word) && (word.len() > 1 || rest.starts_with('.'));
        if place == 0 && (is_any_of(word, CODES) || (is_short && (is_capitalised(word) || word == "u"))) {
            return true;
        }
        if !is_capitalised(word) {
            return place > 0
                && (rest.starts_with('§') || !leading(&text[at..], u8::is_ascii_digit).is_empty());
        }
        at = skip_printed(text, text.len() - rest.strip_prefix('.').unwrap_or(rest).len());
    }
    false
}

/// The text before the `§` or `Sections` that leads to the number at `start`.
pub(super) fn before_lead(text: &str, start: usize) -> &str {
    const NEARBY_BYTES: usize = 48;
    let is_sign = |sign: char| matches!(sign, '§' | ',') || sign.is_whitespace();
    let before =
        text[text.floor_char_boundary(start.saturating_sub(NEARBY_BYTES))..start].trim_end_matches(is_sign);
    match before.rsplit_once(char::is_whitespace) {
        Some((rest, word)) if is_any_of(word, &["sec", "secs", "section", "sections"]) => {
            rest.trim_end_matches(is_sign)
        }
        _ => before,
    }
}

/// Whether the name of the United States Code stands before the section at `start`.
pub(super) fn follows_federal_code(text: &str, start: usize) -> bool {
    let before = before_lead(text, start).trim_end_matches('.');
    ["U.S.C", "U. S. C", "USC", "U.S.C.A", "U. S. C. A", "USCA", "USCS"]
        .iter()
        .any(|name| before.ends_with(name))
}

/// What stands between two members.
#[derive(Default)]
struct Joint {
    has_comma: bool,
    has_semicolon: bool,
    has_word: bool,
    word_start: usize,
    /// It repeats the `§`.
    has_sign: bool,
    end: usize,
}

/// A subsection of the last member.
struct Part {
    name: Range<usize>,
    /// Where the first subsection of its list starts.
    first: usize,
}

struct List<'a, 'm> {
    text: &'a str,
    /// The end of what has been read.
    at: usize,
    parts: Vec<Part>,
    marks: &'m mut Vec<(usize, Mark)>,
}

/// Adds the starts and marks of the members of the lists that begin with the number at `start`, in no order.
/// Adds their ranges too, if those are wanted, the last first. Returns where they end.
pub(super) fn read(
    text: &str,
    start: usize,
    lead: Option<Lead>,
    marks: &mut Vec<(usize, Mark)>,
    ranges: Option<&mut Vec<Sections>>,
) -> usize {
    let mut list = List { text, at: start, parts: Vec::new(), marks };
    let (mut last, mut is_complete) = (start, false);
    let mut members = Vec::new();
    let mut read_section = |list: &mut List<'_, '_>, lead_here, ends_range| {
        let number = list.section();
        let member = |lead| Member { number, lead, has_subsection: !list.parts.is_empty(), ends_range };
        members.extend(Option::map(lead_here, member));
    };
    let mut lead_here = lead;
    read_section(&mut list, lead_here, false);
    while let Some(joint) = list.joint() {
        if list.later_subsection(&joint) {
            continue;
        }
        if !lead.is_some_and(|lead| list.is_section(&joint, lead, last, is_complete)) {
            break;
        }
        list.marks.push((joint.end, Mark::LaterSection));
        (last, list.at) = (joint.end, joint.end);
        is_complete |= joint.has_word && text[..joint.end].trim_end().ends_with(['d', 'r']);
        lead_here = Lead::of_sign(&text[..joint.end]).filter(|&own| own == Lead::Several).or(lead_here);
        // `from § 12 to § 15` moves a rule.
        let is_through = |word| word_end(text, joint.word_start, &[word]).is_some();
        let ends_range = is_through("through") || (is_through("to") && lead_here == Some(Lead::Several));
        read_section(&mut list, lead_here, ends_range);
    }
    let ends = Vec::from_iter(ranges::plain_ends(text, &members));
    list.marks.extend(ends.iter().map(|&end| (end, Mark::LaterSection)));
    if let Some(title) = lead.and_then(|_| titles::after_sections(text, list.at)) {
        let sections = members.iter().map(|member| member.number.start).chain(ends);
        for start in sections {
            // No section of the United States Code has a point.
            let has_point = || text[start..list.number_end(start)].contains('.');
            let is_regulation = title.is_of_regulations.unwrap_or_else(has_point);
            list.marks.push((start, Mark::Titled));
            list.marks.extend(is_regulation.then_some((start, Mark::Regulation)));
        }
        list.marks.push((title.start, Mark::Title));
    }
    let mut has_range = false;
    if let Some(ranges) = ranges {
        ranges.clear();
        ranges.extend(Sections::among(text, &members));
        ranges.reverse();
        has_range = !ranges.is_empty();
    }
    if has_range || list.marks.iter().any(|&(_, mark)| mark == Mark::LaterSection) {
        list.marks.push((start, Mark::FirstSection));
    }
    list.at
}

impl<'a> List<'a, '_> {
    fn digits(&self, at: usize) -> &'a str {
        leading(&self.text[at..], u8::is_ascii_digit)
    }

    /// The end of the number at `at`, such as `2000e-2` or `1604.11`.
    fn number_end(&self, mut at: usize) -> usize {
        loop {
            at += leading(&self.text[at..], u8::is_ascii_alphanumeric).len();
            let rest =
                self.text[at..].strip_prefix(|next| matches!(next, '.' | ':') || DASHES.contains(&next));
            let goes_on = |rest: &&str| {
                let part = leading(rest, u8::is_ascii_alphanumeric).as_bytes();
                matches!(part, [b'0'..=b'9', ..] | [b'A'..=b'Z'])
            };
            match rest.filter(goes_on) {
                Some(rest) => at = self.text.len() - rest.len(),
                None => return at,
            }
        }
    }

    /// Reads a section's number, or a range of two, and its subsections. Returns the number's place.
    fn section(&mut self) -> Range<usize> {
        let end = self.number_end(self.at);
        let start = std::mem::replace(&mut self.at, end);
        self.parts.clear();
        self.subsections();
        start..end
    }

    /// The name of the subsection in the parentheses at `at`.
    fn subsection(&self, at: usize) -> Option<Range<usize>> {
        let name = leading(self.text[at..].strip_prefix('(')?, u8::is_ascii_alphanumeric);
        let end = at + 1 + name.len();
        let longest = if name.bytes().all(|byte| b"ivx".contains(&byte)) { 5 } else { 2 };
        ((1..=longest).contains(&name.len()) && self.text[end..].starts_with(')')).then_some(at + 1..end)
    }

    fn subsections(&mut self) {
        while self.parts.len() < MAX_DEPTH
            && let Some(name) = self.subsection(self.at + usize::from(self.text[self.at..].starts_with(' ')))
        {
            self.at = name.end + 1;
            self.parts.push(Part { first: name.start, name });
        }
    }

    fn joint(&self) -> Option<Joint> {
        if let Some(rest) = self.text[self.at..].strip_prefix(DASHES) {
            let range = Joint { end: self.text.len() - rest.len(), ..Joint::default() };
            return rest.starts_with('(').then_some(range);
        }
        let mut at = skip_printed(self.text, self.at);
        // Most numbers are in no list.
        if !self.text[at..].starts_with([',', ';', '&', 'a', 'A', 'o', 'O', 't', 'T', 'e']) {
            return None;
        }
        let mut take = |words: &[&str]| {
            word_end(self.text, at, words).map(|end| std::mem::replace(&mut at, skip_printed(self.text, end)))
        };
        take(&["et seq.", "et seq"]);
        let (has_comma, has_semicolon) = (take(&[","]).is_some(), take(&[";"]).is_some());
        let (word, has_sign) = (take(JOINING_WORDS), take(&["§§", "§"]).is_some());
        let joint = Joint {
            has_comma,
            has_semicolon,
            has_word: word.is_some(),
            word_start: word.unwrap_or(at),
            has_sign,
            end: at,
        };
        (joint.has_comma || joint.has_semicolon || joint.has_word).then_some(joint)
    }

    /// The word after `end`, unless punctuation, a new paragraph or a word of the list itself comes first.
    fn word_after(&self, end: usize) -> Option<(usize, &'a str)> {
        let at = skip_printed(self.text, end);
        let word = leading(&self.text[at..], u8::is_ascii_alphanumeric);
        let goes_on = word_end(self.text, at, JOINING_WORDS).or(word_end(self.text, at, &["et"])).is_some();
        (!word.is_empty() && !goes_on).then_some((at, word))
    }

    /// Whether the number after the joint is another section, after the one at `last`. A list `is_complete` once it
    /// has had its `and`.
    fn is_section(&self, joint: &Joint, lead: Lead, last: usize, is_complete: bool) -> bool {
        let (digits, end) = (self.digits(joint.end), self.number_end(joint.end));
        if digits.is_empty() {
            return false;
        }
        let mut parts_end = end;
        while let Some(name) =
            self.subsection(parts_end + usize::from(self.text[parts_end..].starts_with(' ')))
        {
            parts_end = name.end + 1;
        }
        let next = self.word_after(parts_end);
        if joint.has_sign {
            // `§ 301 of the Labor Act` is another law's.
            let names_law = |(at, word): (usize, &str)| {
                word == "of"
                    && word_end(self.text, skip_printed(self.text, at + 2), &["this", "that", "title"])
                        .is_none()
            };
            return !joint.has_semicolon && !next.is_some_and(names_law);
        }
        let is_bare = parts_end == joint.end + digits.len();
        let is_amount =
            digits.len() <= 2 && self.text[end..].starts_with(',') && self.digits(end + 1).len() == 3;
        let is_ordinal = is_any_of(&self.text[joint.end + digits.len()..end], &["st", "nd", "rd", "th", "d"])
            && next.is_some_and(|(_, word)| word.starts_with(char::is_uppercase));
        if is_amount || is_ordinal || self.text[end..].starts_with(['%', '/']) {
            return false;
        }
        if is_bare && next.is_some_and(|(at, _)| is_reporter(self.text, at)) {
            return false;
        }
        let is_alike = digits.len() == self.digits(last).len();
        if lead == Lead::Several && !is_complete && !joint.has_semicolon {
            return !is_bare || next.is_none() || is_alike || joint.has_word;
        }
        let is_likely =
            if next.is_none() { is_alike || joint.has_word } else { is_alike && digits.len() >= 3 };
        parts_end > end || is_likely
    }

    /// Reads a subsection that takes the place of one of the last member's, if one follows the joint.
    fn later_subsection(&mut self, joint: &Joint) -> bool {
        let Some(name) = self.subsection(joint.end).filter(|_| !joint.has_semicolon) else { return false };
        let text = self.text;
        let kind = |name: &Range<usize>| {
            let first = text.as_bytes()[name.start];
            (first.is_ascii_digit(), first.is_ascii_uppercase())
        };
        let mut alike = (0..self.parts.len()).filter(|&depth| kind(&self.parts[depth].name) == kind(&name));
        let is_roman = text[name.clone()].bytes().all(|byte| b"ivxIVX".contains(&byte));
        let Some(depth) = (if is_roman { alike.next_back() } else { alike.next() }) else { return false };
        let Part { first, name: replaced } = &self.parts[depth];
        let (first, is_new_list) = (*first, *first == replaced.start);
        // In `(1) under § 922(g)(1), and (2) under…`, the sentence numbers its own clauses.
        if joint.has_comma
            && is_new_list
            && self.word_after(name.end + 1).is_some_and(|(_, word)| word != "of")
        {
            return false;
        }
        // A later member belongs to the nearest first one, so a deeper list between the two has to go.
        while self.marks.last().is_some_and(|&(at, mark)| at > replaced.end && mark != Mark::LaterSection) {
            self.marks.pop();
        }
        self.marks.extend(is_new_list.then_some((first, Mark::FirstSubsection)));
        self.marks.push((name.start, Mark::LaterSubsection));
        self.at = name.end + 1;
        self.parts.truncate(depth);
        self.parts.push(Part { name, first });
        self.subsections();
        true
    }
}
