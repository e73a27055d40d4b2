//! Reads a query's words, and numbers its terms.

use std::ops::Range;

use foldhash::{HashMap, HashSet};
use tidemark_core::limits::MAX_QUERY_WORDS;

use super::{
    Manner, Pattern, Problem, QueryError, Term, TermId,
    error::{MAX_ROOTS, MIN_ROOT_CHARACTERS},
    plurals::Form,
};
use crate::{Mark, Words, citations::is_label, written::Written};

/// A query's terms, and the groups that some belong to.
#[derive(Default)]
pub(super) struct Terms {
    pub list: Vec<Term>,
    pub groups: Vec<Pattern>,
    pub forms: Vec<Form>,
    /// See [`Manner::is_operand`].
    pub is_operand: bool,
    ids: HashMap<(String, bool, Option<usize>), TermId>,
    variant_ids: HashMap<(String, Option<usize>), TermId>,
    roots: HashSet<String>,
    written: usize,
}

impl Terms {
    pub fn of(Manner { is_operand, .. }: Manner) -> Self {
        Self { is_operand, ..Self::default() }
    }

    /// For reading the text again, in the same manner.
    pub fn emptied(&self) -> Self {
        Self { is_operand: self.is_operand, ..Self::default() }
    }

    /// The words at `place` in the query, which count toward its limit.
    pub fn read<'a>(&mut self, query: &'a str, place: Range<usize>) -> Result<Vec<Written<'a>>, QueryError> {
        let text = &query[place.clone()];
        let mut words = Words::of_query(text);
        let mut all = Vec::<Written<'a>>::new();
        let mut previous_end = 0;
        let mut broken_end = 0;
        while let Some((word, marks)) = words.next_with_marks() {
            let at = place.start + word.start;
            self.count(1).map_err(|problem| QueryError::new(query, at, problem))?;
            let mut gap = "";
            if marks.has(Mark::Rejoined) {
                broken_end = word.end;
            } else {
                // The halves of a broken word stay together, as those of any hyphenated word do.
                gap = if word.start < broken_end { "-" } else { &text[previous_end..word.start] };
                previous_end = word.end;
            }
            let (raw, place) = (&text[word.start..word.end], at..place.start + word.end);
            // Courts print `§ 924 (c) (1)` for `§ 924(c)(1)`.
            let is_subsection = is_label(raw) && text[word.end..].starts_with(')');
            gap = match (all.last(), gap) {
                (Some(last), " (") if is_subsection && last.starts_with_digit() => "(",
                (Some(last), ") (") if is_subsection && matches!(last.gap, "(" | ")(") && all.len() > 1 => {
                    ")("
                }
                _ => gap,
            };
            all.push(Written { text: word.text.to_owned(), raw, gap, place, marks, root: false });
        }
        Ok(all)
    }

    /// Counts words toward the query's limit.
    pub fn count(&mut self, words: usize) -> Result<(), Problem> {
        self.written += words;
        if self.written > MAX_QUERY_WORDS { Err(Problem::TooManyWords) } else { Ok(()) }
    }

    pub fn note_root(&mut self, text: &str) -> Result<(), Problem> {
        if text.chars().count() < MIN_ROOT_CHARACTERS {
            return Err(Problem::ShortRoot);
        }
        self.roots.insert(text.to_owned());
        if self.roots.len() > MAX_ROOTS { Err(Problem::TooManyRoots) } else { Ok(()) }
    }

    /// A word of another spelling. It is kept apart from the written terms, whose order decides a score's last bit.
    pub fn variant_id(&mut self, text: &str, group: Option<usize>) -> TermId {
        *self.variant_ids.entry((text.to_owned(), group)).or_insert_with(|| {
            self.list.push(Term { text: text.to_owned(), root: false, repeats: 0, group });
            self.list.len() - 1
        })
    }

    pub fn id(&mut self, text: &str, root: bool, group: Option<usize>) -> TermId {
        *self.ids.entry((text.to_owned(), root, group)).or_insert_with(|| {
            self.list.push(Term { text: text.to_owned(), root, repeats: 0, group });
            self.list.len() - 1
        })
    }
}
