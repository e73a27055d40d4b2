//! Finds footnotes that were gathered after an opinion. They were printed on earlier pages than the marks around them say.

use std::ops::Range;

use foldhash::HashSet;

const HEADINGS: [&str; 5] = ["notes", "footnote", "footnotes", "endnotes", "foot notes"];
const MAX_LABEL_BYTES: usize = 6;

pub(super) struct Endnotes {
    /// The offsets of the lines with which notes may begin, in order.
    starts: Vec<usize>,
    /// Those of notes that are labelled or called, with no numbered lists among them.
    labelled: Vec<usize>,
    /// The text labels or calls footnotes. Otherwise the starts are likely those of lists.
    pub are_sure: bool,
    /// The text calls footnotes, and nothing shows where they are.
    pub may_be_unlabelled: bool,
}

impl Endnotes {
    pub fn of(text: &str) -> Self {
        let (mut sure, mut possible) = (Vec::new(), Vec::new());
        // Lines that begin as a called note does. They count unless a heading shows where the notes are.
        let (mut answers, mut has_heading) = (Vec::new(), false);
        let mut called = HashSet::default();
        // Lines that begin with a bare `1`, and whether a line that is only a number came before the last.
        let (mut bare_firsts, mut has_number) = (Vec::new(), false);
        let (mut at, mut is_after_blank) = (0, false);
        for whole in text.split_inclusive('\n') {
            let line = whole.trim();
            let bare = line.trim_matches(|sign: char| !sign.is_alphanumeric());
            let label = bracketed_label(line);
            let is_heading = HEADINGS.iter().any(|heading| heading.eq_ignore_ascii_case(bare));
            has_heading |= is_heading;
            if is_heading
                || label.is_some_and(|label| has_heading || called.contains(label))
                || is_named_note(bare)
                || lexis_labels(line)
                    .next()
                    .is_some_and(|it| bare.starts_with(it) && (is_after_blank || called.contains(it)))
            {
                sure.push(at);
            } else if bare_label(line).is_some_and(|it| called.contains(it) && (is_after_blank || it == line))
                || (is_after_blank && ["*", "†"].contains(&line) && !called.is_empty())
            {
                answers.push(at);
            } else if label.is_some() || may_be_first_note(line) {
                possible.push(at);
            }
            if line == "1" || (is_after_blank && (bare_label(line) == Some("1") || line == "*")) {
                bare_firsts.push((at, has_number));
            }
            has_number |= line.parse::<u16>().is_ok();
            let calls = line.match_indices('[').filter(|&(bracket, _)| bracket > 0);
            called.extend(calls.filter_map(|(bracket, _)| bracketed_label(&line[bracket..])));
            called.extend(lexis_labels(line));
            at += whole.len();
            is_after_blank = line.is_empty();
        }
        // A numbered list looks like such notes, so they count only in a text that has no surer ones.
        answers.retain(|_| !has_heading);
        let is_labelled = !sure.is_empty();
        let first_call = bare_first_call(text);
        // Where paragraphs are numbered, the notes begin from 1 again.
        bare_firsts
            .retain(|&(at, is_again)| !has_heading && (is_again || first_call.is_some_and(|it| it < at)));
        let mut labelled = [&sure[..], &answers].concat();
        labelled.extend(bare_firsts.iter().map(|&(at, _)| at));
        let mut starts = [if is_labelled { sure } else { possible }, answers].concat();
        starts.sort_unstable();
        let may_be_unlabelled = !is_labelled && (!called.is_empty() || first_call.is_some());
        Self { starts, labelled, are_sure: is_labelled || may_be_unlabelled, may_be_unlabelled }
    }

    pub fn labelled_starts(&self) -> impl Iterator<Item = usize> {
        self.labelled.iter().copied()
    }

    pub fn first_within(&self, bytes: Range<usize>) -> Option<usize> {
        let first = self.starts.get(self.starts.partition_point(|&start| start <= bytes.start));
        first.copied().filter(|&start| start < bytes.end)
    }
}

/// The `3` of a text that begins with `[3]`, or the sign of `[*]`.
pub(super) fn bracketed_label(text: &str) -> Option<&str> {
    let rest = text.strip_prefix('[')?;
    let label = rest[..rest.floor_char_boundary(MAX_LABEL_BYTES + 1)].split_once(']')?.0;
    let is_number = label.len() <= 3 && label.bytes().all(|byte| byte.is_ascii_digit());
    (!label.is_empty() && (is_number || label.chars().all(|sign| "*†‡".contains(sign)))).then_some(label)
}

/// The `3` of a line that has only that, or that goes on with a sentence. A list has `3.`, and a citation `3 Wall. 1`.
fn bare_label(line: &str) -> Option<&str> {
    let mut words = line.split_whitespace();
    let label = words.next()?;
    let begins_sentence = |word: &str| word.starts_with(char::is_uppercase) && !word.contains('.');
    words.next().is_none_or(begins_sentence).then_some(label)
}

/// Each word such as `n1`, with which Lexis both calls and labels a note.
fn lexis_labels(line: &str) -> impl Iterator<Item = &str> {
    memchr::memchr_iter(b'n', line.as_bytes()).filter_map(move |at| {
        let digits = line[at + 1..].bytes().take_while(u8::is_ascii_digit).count();
        (digits > 0 && !line[..at].ends_with(char::is_alphanumeric)).then(|| &line[at..=at + digits])
    })
}

/// As in `the claim.1 But`, where a raised number has lost its height.
fn bare_first_call(text: &str) -> Option<usize> {
    let found = text.match_indices(['1', '¹']).find(|&(at, call)| {
        let word = text[..at].trim_end_matches(['.', ',', ';', ':', '"', '”', '’', ')']);
        word.chars().rev().take(3).filter(|letter| letter.is_lowercase()).count() == 3
            && text[at + call.len()..].starts_with(char::is_whitespace)
    });
    found.map(|(at, _)| at)
}

/// As `FN3` and `Footnote 3` are.
fn is_named_note(line: &str) -> bool {
    ["fn", "footnote"].iter().any(|name| {
        line.split_at_checked(name.len()).is_some_and(|(start, rest)| {
            start.eq_ignore_ascii_case(name)
                && rest
                    .trim_start_matches(['.', ' '])
                    .starts_with(|next: char| next.is_ascii_digit() || next == '*')
        })
    })
}

fn may_be_first_note(line: &str) -> bool {
    let is_first = line.strip_prefix(['1', '¹']).is_some_and(|rest| !rest.starts_with(char::is_numeric));
    // Several stars are an omission.
    let is_signed = line
        .strip_prefix(['*', '†'])
        .is_some_and(|rest| rest.is_empty() || rest.trim_start().starts_with(char::is_uppercase));
    is_first || is_signed
}
