//! A quotation as runs of letters that its source must have, and the liberties that it takes between them.

use std::sync::LazyLock;

use regex::Regex;
use tidemark_text::citations_in;

use super::{
    letters::Letters,
    sense::{is_negation, is_weighty},
};

/// Brackets stand for up to this many more words than they have.
const FURTHER_REPLACED_WORDS: usize = 8;

/// What stands between two runs, or before the first or after the last.
#[derive(Clone, Default)]
pub struct Joint {
    pub has_ellipsis: bool,
    /// The most whole words that its brackets stand for.
    pub replaced_words: usize,
    /// A bracket ends the word before, as in `appl[ies]`.
    pub alters_ending: bool,
    /// The letters in a bracket that begins the word after, as in `[T]he`.
    pub beginning: Option<Vec<u8>>,
    /// How many words its brackets have, and how many of those are such as `not`.
    pub words: usize,
    pub negations: usize,
    /// The letters in a bracket that ends the word before, and the whole words in its brackets.
    pub ending: Vec<u8>,
    pub given: Vec<Vec<u8>>,
    /// Those begin with a capital in mid-sentence, as `[ERISA]` does.
    pub gives_a_name: bool,
    /// Its brackets have nothing but a citation, or part of one.
    pub is_reference: bool,
    /// A citation may have been left out here.
    pub may_omit_citation: bool,
}

impl Joint {
    pub fn is_plain(&self) -> bool {
        !self.has_ellipsis && !self.alters_ending && self.replaced_words == 0 && self.beginning.is_none()
    }
}

#[derive(Clone)]
pub struct Runs {
    /// None is empty.
    pub runs: Vec<Letters>,
    /// One more than the runs.
    pub joints: Vec<Joint>,
}

pub struct Pattern {
    pub written: Runs,
    /// The draft says that it leaves out citations.
    pub omits_citations: bool,
}

/// The length of the ellipsis that `text` begins with, if it does.
fn ellipsis(text: &str) -> Option<usize> {
    if text.starts_with('…') {
        return Some('…'.len_utf8());
    }
    let sign = text.chars().next().filter(|sign| matches!(sign, '.' | '*'))?;
    let run = &text[..text.len() - text.trim_start_matches([sign, ' ', '\n']).len()];
    (run.matches(sign).count() >= 3).then_some(run.len())
}

/// As `v. Ohio, 392 U.S. 1`, `Terry v.`, `28 U.S.C.`, `(1976)`, `Section` and `(2)` are.
fn is_part_of_citation(text: &str) -> bool {
    static SIGN: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"^v\.(?: |$)| v\.$|^(?:, )?[0-9]+ [A-Z]\w{0,2}\.|^\([0-9]{1,4}\)[.,]?$|^Section$")
            .expect("the pattern is valid")
    });
    let is_own = |word: &str| {
        let folded = word.to_lowercase();
        (!word.starts_with(char::is_lowercase) || ["v", "at", "of", "n"].contains(&word))
            && !is_negation(folded.as_bytes())
            && (word.starts_with(char::is_numeric) || !is_weighty(folded.as_bytes()))
    };
    SIGN.is_match(text) && text.split(|it: char| !it.is_alphanumeric()).all(is_own)
}

impl Runs {
    fn joint(&mut self) -> &mut Joint {
        self.joints.last_mut().expect("there is one before the first run")
    }

    fn push(&mut self, text: &str) {
        let run = Letters::of(text, &[]);
        if run.len() > 0 {
            self.runs.push(run);
            self.joints.push(Joint::default());
        }
    }

    /// Returns how many whole words the brackets have.
    fn bracket(&mut self, before: &str, inside: &str, after: &str) -> usize {
        let letters = Letters::of(inside, &[]);
        let words = letters.words(0..letters.len()).count();
        let is_word_part = |it: char| it.is_alphanumeric();
        let ends_word = before.trim_end_matches(['\'', '’', '\u{ad}', '-']).ends_with(is_word_part);
        let begins_word = after.trim_start_matches(['\'', '’', '\u{ad}', '-']).starts_with(is_word_part);
        let joint = self.joint();
        joint.alters_ending |= ends_word;
        joint.negations += letters.words(0..letters.len()).filter(|word| is_negation(word)).count();
        joint.has_ellipsis |= ellipsis(inside.trim()).is_some() || inside.to_lowercase().contains("omitted");
        let is_whole = words > 1
            || !(ends_word || begins_word)
            || after.starts_with(['\'', '’', '-'])
            || before.ends_with('-');
        let mut given = Vec::from_iter(letters.words(0..letters.len()).map(Vec::from));
        if ends_word && !given.is_empty() && !inside.starts_with(' ') && !before.ends_with('-') {
            joint.ending.extend(given.remove(0));
        }
        if is_whole {
            // A citation that is added or written out says nothing new.
            let is_reference = inside.contains('§')
                || !citations_in(inside).is_empty()
                || inside
                    .trim_matches(['(', ')'])
                    .parse()
                    .is_ok_and(|year: u16| (1700..2100).contains(&year));
            joint.is_reference = joint.words == 0 && is_part_of_citation(inside);
            let is_remark = inside.trim() == "sic" || inside.contains("omitted");
            joint.given.extend(
                given
                    .into_iter()
                    .filter(|it| !(is_remark || is_reference && it.iter().any(u8::is_ascii_digit))),
            );
            let is_in_sentence = before.trim_end().ends_with(|it: char| it.is_lowercase() || it == ',');
            joint.gives_a_name |= is_in_sentence && inside.starts_with(char::is_uppercase);
            joint.words += words.max(1);
            joint.replaced_words += words + FURTHER_REPLACED_WORDS;
        }
        joint.beginning = begins_word.then_some(letters.bytes);
        if is_whole && !joint.has_ellipsis { words } else { 0 }
    }

    /// With the number of words in brackets. Unless it `reads_brackets`, the source must have those too.
    fn read(text: &str, reads_brackets: bool) -> (Self, usize) {
        let mut all = Self { runs: Vec::new(), joints: vec![Joint::default()] };
        let (mut start, mut at, mut bracketed) = (0, 0, 0);
        while let Some(next) = text[at..].chars().next() {
            let rest = &text[at..];
            let inside = rest.strip_prefix('[').filter(|_| reads_brackets).and_then(|inside| {
                Some(&inside[..inside.find(['[', ']']).filter(|&end| inside[end..].starts_with(']'))?])
            });
            let Some(length) = inside.map(|it| it.len() + 2).or_else(|| ellipsis(rest)) else {
                at += next.len_utf8();
                continue;
            };
            all.push(&text[start..at]);
            match inside {
                Some(inside) => bracketed += all.bracket(&text[start..at], inside, &rest[length..]),
                None => all.joint().has_ellipsis = true,
            }
            (start, at) = (at + length, at + length);
        }
        all.push(&text[start..]);
        (all, bracketed)
    }

    /// The same, with a joint between every two words at which a citation may stand.
    pub fn omitting_citations(&self) -> Self {
        let mut all = Self { runs: Vec::new(), joints: vec![self.joints[0].clone()] };
        for (run, joint) in self.runs.iter().zip(&self.joints[1..]) {
            let mut start = 0;
            for end in run.edges_from(1) {
                all.runs.push(run.slice(std::mem::replace(&mut start, end)..end));
                let joint = if end == run.len() { joint.clone() } else { Joint::default() };
                all.joints.push(Joint { may_omit_citation: true, ..joint });
            }
        }
        all
    }
}

impl Pattern {
    pub fn new(text: &str, omits_citations: bool) -> Self {
        let (written, bracketed) = Runs::read(text, true);
        let own: usize = written.runs.iter().map(|run| run.words(0..run.len()).count()).sum();
        // `[The police may never search] a [car]` would be found anywhere.
        let says_enough = own > 0 && (own >= 4 || own >= bracketed);
        Self { written: if says_enough { written } else { Runs::read(text, false).0 }, omits_citations }
    }
}
