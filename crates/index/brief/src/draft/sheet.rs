//! A draft without its markup, footers and calls of notes, and with the footnotes of its pages moved to its end.

use std::{collections::VecDeque, ops::Range, sync::LazyLock};

use foldhash::{HashMap, HashSet};
use regex::Regex;
use tidemark_text::running_footers;

/// Surely ends a paragraph.
pub const PARAGRAPH_END: char = '\u{2029}';
const NEW_PARAGRAPH: &str = "\n\n\u{2029}";
const RAISED_DIGITS: &str = "⁰¹²³⁴⁵⁶⁷⁸⁹";
/// No page has more footnotes.
const MOST_NOTE_BYTES: usize = 8 << 10;

pub fn pattern(written: &str) -> Regex {
    Regex::new(written).expect("the pattern is valid")
}

static LINK: LazyLock<Regex> = LazyLock::new(|| {
    pattern(concat!(
        r"\[((?:[^\[\]]|\[[^\[\]]*\])*)\]",
        r#"\(<?(?:[a-z]+:|www\.|[#/.]|[\w-]+[./][a-z])(?:[^\s()]|\([^\s()]*\))*(?: "[^"\n]*")?\)"#,
    ))
});
/// Each with what stands for it.
static MARKUP: LazyLock<Vec<(Regex, &str)>> = LazyLock::new(|| {
    let all = [
        (r"(\\)[!-/:-@\[-`{-~]", ""),
        (r"(</?(?:i|b|u|em|strong|cite|span)>)", ""),
        (r"(<blockquote>\s*)", "\n\n> "),
        (r"(</blockquote>)", NEW_PARAGRAPH),
        (r"(‘‘|«[ \u{a0}]?)", "“"),
        (r"(’’|[ \u{a0}]?»)(?:[^’]|$)", "”"),
        (r"(?:^|[^`])(``)[^`]", "“"),
        (r"(''|&quot;|″)", "\""),
        (r"(&ldquo;)", "“"),
        (r"(&rdquo;)", "”"),
        // The cells of a table's row are read as one citation.
        (r"(?m)^[ \t]*(\|)", NEW_PARAGRAPH),
        (r"(?m)([ \t]*\|)[ \t]*\r?$", NEW_PARAGRAPH),
        (r"([ \t]*\|)", ","),
        // A heading is no part of the name below it.
        (
            r"(?m)^(?:#.*|[ \t*\x0c\u{2060}]*(?i:table of \w+|(?:federal |state )?cases|page\(s\))[:* \t]*(?i:page\S*)?)\r?(\n)",
            NEW_PARAGRAPH,
        ),
        // In a table of authorities, the draft's own pages follow a row of dots or a tab.
        (
            r"(?m)((?:(?:[ \t]*[.…·_]){5,}|\t)[ \t*_]*(?:[Pp]assim|[0-9ivx]+(?:[ \t]*[,–-][ \t]*[0-9ivx]+)*,?))[ \t*_]*\r?$",
            NEW_PARAGRAPH,
        ),
    ];
    all.into_iter().map(|(written, new)| (pattern(written), new)).collect()
});
static RULE: LazyLock<Regex> =
    LazyLock::new(|| pattern(r"(?m)^[ \t]*(?:—{6,}[ \t]*\r?\n|([_–-]{6,})\s*\n[ \t]*[0-9]{1,3}[ \t]+[A-Z])"));
/// Begins a page of a slip opinion, whose text may have no form feeds.
static SLIP_HEAD: LazyLock<Regex> = LazyLock::new(|| {
    pattern(r"(?m)^[ \t]*(?:Cite as: [0-9]|[0-9]{1,3} {3,}[A-Z]{2}[^a-z\n]*(?:v\.[^a-z\n]*)?$)")
});
static PAGE_LABEL: LazyLock<Regex> =
    LazyLock::new(|| pattern(r#"(?m)^[ \t>]*([0-9]{1,3})\s*([\p{Lu}"“(\[].?)"#));
static CALL: LazyLock<Regex> = LazyLock::new(|| {
    pattern(r"\[(\^[\w-]{1,40}|[0-9]{1,3}|[ivxlc]{1,7}|[a-zA-Z]|[*†‡]{1,4})\]:?|[⁰¹²³⁴⁵⁶⁷⁸⁹]{1,3}")
});

/// A footnote or an endnote, in code points of the draft.
pub struct Note {
    pub words: Range<u32>,
    /// Failing that, the end of its page's text.
    pub call: u32,
    pub is_called: bool,
}

#[derive(Default)]
pub struct Sheet {
    pub text: String,
    /// For each byte of `text`, the code point of the draft that it comes from.
    pub points: Vec<u32>,
    pub notes: Vec<Note>,
}

struct Editor<'a> {
    draft: &'a str,
    /// The byte at which each code point begins.
    starts: Vec<usize>,
    edits: Vec<(Range<usize>, &'static str)>,
    notes: Vec<Note>,
}

fn raised(label: &str) -> String {
    label.chars().filter_map(|digit| RAISED_DIGITS.chars().nth(digit.to_digit(10)? as usize)).collect()
}

impl Editor<'_> {
    fn point(&self, byte: usize) -> u32 {
        self.starts.partition_point(|&start| start < byte) as u32
    }

    fn markup(&mut self) {
        for link in LINK.captures_iter(self.draft) {
            let (whole, words) = (link.get_match(), link.get(1).expect("a link has words"));
            self.edits.extend([(whole.start()..words.start(), ""), (words.end()..whole.end(), "")]);
        }
        for (regex, new) in &*MARKUP {
            self.edits
                .extend(regex.captures_iter(self.draft).filter_map(|it| Some((it.get(1)?.range(), *new))));
        }
    }

    /// The bytes of each page's text, and then those of each page's footnotes.
    fn pages(&mut self) -> Vec<Range<usize>> {
        let draft = self.draft;
        let (mut bodies, mut feet, mut start, mut last_number) = (Vec::new(), Vec::new(), 0, 0);
        let has_feeds = draft.contains('\x0c');
        let heads = SLIP_HEAD.find_iter(draft).map(|it| it.start()).chain([draft.len()]);
        for footer in if has_feeds { running_footers(draft) } else { heads.map(|at| at..at).collect() } {
            let page = start..footer.start;
            start = footer.end;
            let rule = RULE.captures(&draft[page.clone()]).filter(|it| it.get(1).is_none() || has_feeds);
            let rule = rule
                .map(|it| (page.start + it.get_match().start(), it.get(1).unwrap_or(it.get_match()).end()));
            let Some((end, foot)) = rule.filter(|it| page.end - it.0 <= MOST_NOTE_BYTES) else {
                bodies.push(page);
                continue;
            };
            let (body, foot) = (page.start..end, page.start + foot..page.end);
            let mut labels = Vec::new();
            for found in PAGE_LABEL.captures_iter(&draft[foot.clone()]) {
                let label = found.get(1).expect("it must match");
                let number = label.as_str().parse().unwrap_or(0);
                let call = draft[body.clone()].find(&raised(label.as_str())).map(|at| body.start + at);
                let is_next =
                    [1, last_number + 1].contains(&number) || (last_number == 0 && label.start() < 4);
                if (is_next || call.is_some()) && !found[2].ends_with('.') {
                    last_number = number;
                    labels.push((foot.start + found.get_match().start()..foot.start + label.end(), call));
                }
            }
            // What stands before the first label is the rest of the last page's note.
            let rest_end = self.point(labels.first().map_or(foot.end, |it| it.0.start));
            match self.notes.last_mut() {
                Some(last) => last.words.end = rest_end,
                None if labels.first().is_none_or(|it| !draft[foot.start..it.0.start].trim().is_empty()) => {
                    self.edits.push((foot.start..foot.start, NEW_PARAGRAPH));
                    self.notes.push(Note {
                        words: self.point(foot.start)..rest_end,
                        call: self.point(end),
                        is_called: false,
                    });
                }
                None => {}
            }
            for (place, (label, call)) in labels.iter().enumerate() {
                let words = self.point(label.end)
                    ..self.point(labels.get(place + 1).map_or(foot.end, |it| it.0.start));
                self.notes.push(Note {
                    words,
                    call: self.point(call.unwrap_or(end)),
                    is_called: call.is_some(),
                });
                self.edits.push((label.clone(), NEW_PARAGRAPH));
                let length = |at: usize| {
                    draft[at..].len() - draft[at..].trim_start_matches(|it| RAISED_DIGITS.contains(it)).len()
                };
                self.edits.extend(call.map(|at| (at..at + length(at), "")));
            }
            bodies.push(body);
            feet.push(foot);
        }
        [bodies, feet].concat()
    }

    /// Notes such as `[3] See …` and `[^3]: See …`, and all calls.
    fn labelled_notes(&mut self) {
        let draft = self.draft;
        let begins_line = |at: usize| draft[..at].trim_end_matches([' ', '\t']).ends_with('\n');
        let labels = CALL.captures_iter(draft).filter(|it| begins_line(it.get_match().start()));
        let labels = HashSet::from_iter(labels.filter_map(|it| Some(it.get(1)?.as_str())));
        let (mut calls, mut open) = (HashMap::<&str, VecDeque<usize>>::default(), None::<usize>);
        for found in CALL.captures_iter(draft) {
            let Range { start, end } = found.get_match().range();
            let (before, after) = (&draft[..start], &draft[end..]);
            let follows_digit = before.ends_with(|it: char| it.is_ascii_digit());
            let Some(label) = found.get(1).map(|it| it.as_str()) else {
                self.edits.extend((!follows_digit).then_some((start..end, "")));
                continue;
            };
            if begins_line(start)
                && after.starts_with([' ', '\t'])
                && let Some(call) = calls.get_mut(label).and_then(VecDeque::pop_front)
            {
                if let Some(last) = open.take() {
                    self.notes[last].words.end = self.point(start);
                }
                let is_one_paragraph = label.starts_with('^');
                let ends =
                    |&at: &usize| ["\n\n", "\n\r\n", "\n[^"].iter().any(|it| after[at..].starts_with(it));
                let own_end = is_one_paragraph.then(|| after.match_indices('\n').map(|it| it.0).find(ends));
                let length = own_end.flatten().unwrap_or(after.len());
                open = (!is_one_paragraph).then_some(self.notes.len());
                self.notes.push(Note {
                    words: self.point(end)..self.point(end + length),
                    call: self.point(call),
                    is_called: true,
                });
                self.edits.push((start..end + 1, NEW_PARAGRAPH));
                continue;
            }
            // The brackets of `for “[3] years”`, `5[0]` and `officer[s]` are the writer's changes.
            let opening = before.strip_suffix('"').unwrap_or(before);
            let is_glued = opening.ends_with(|it: char| !it.is_whitespace() && !"([“‘$§".contains(it));
            let is_number = label.starts_with(|it: char| it.is_ascii_digit());
            let is_call = match labels.contains(label) {
                _ if label.starts_with('^') => true,
                _ if !is_glued => false,
                _ if after.starts_with(char::is_alphanumeric) => {
                    is_number && after.starts_with(char::is_uppercase)
                }
                true => is_number || !before.ends_with(char::is_alphanumeric),
                false => is_number && !follows_digit,
            };
            if is_call {
                calls.entry(label).or_default().push_back(start);
                self.edits.push((
                    start..start + label.len() + 2,
                    if after.starts_with(char::is_alphanumeric) { " " } else { "" },
                ));
            }
        }
    }
}

impl Sheet {
    pub fn of(draft: &str) -> Self {
        let starts = draft.char_indices().map(|(at, _)| at).collect();
        let mut editor = Editor { draft, starts, edits: Vec::new(), notes: Vec::new() };
        let parts = editor.pages();
        editor.labelled_notes();
        editor.markup();
        editor.edits.sort_by_key(|(bytes, _)| bytes.start);
        let mut sheet = Self::default();
        for part in parts {
            let mut at = part.start;
            let end = if part.end == draft.len() {
                part.end
            } else {
                part.start + draft[part.clone()].trim_end_matches(['\n', '\r', ' ']).len()
            };
            let edits = &editor.edits[editor.edits.partition_point(|it| it.0.start < at)..];
            for (bytes, new) in edits.iter().take_while(|it| it.0.start < end) {
                if bytes.start >= at {
                    sheet.push(&draft[at..bytes.start], editor.point(at)..);
                    sheet.push(new, std::iter::repeat(editor.point(bytes.start)));
                    at = bytes.end;
                }
            }
            sheet.push(&draft[at.min(end)..end], editor.point(at)..);
            sheet.push("\n", std::iter::repeat(0));
        }
        Self { notes: editor.notes, ..sheet }
    }

    fn push(&mut self, text: &str, points: impl Iterator<Item = u32>) {
        for (character, point) in text.chars().zip(points) {
            self.text.push(character);
            self.points.resize(self.text.len(), point);
        }
    }
}
