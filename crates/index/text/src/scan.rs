//! Finds a query's terms in a text, with no index.

use std::ops::Range;

use foldhash::{HashMap, HashMapExt};

use crate::{Mark, Marks, Places, Query, Term, TermId, Words};

/// Few filings have more words. The offsets of the largest would take 64 MB, on each core that reads it.
const KEPT_OFFSETS: usize = 1 << 16;

pub(crate) struct Scan<'q> {
    /// The byte ranges of the first words.
    offsets: Vec<(usize, usize)>,
    exact: HashMap<&'q str, TermId>,
    roots: Vec<(&'q str, TermId)>,
    /// For each first byte, a bit for each length of word that may be a term. It spares most words a look-up.
    lengths: [u32; 256],
    /// For each term, the first that is spelled alike. Only that one has positions.
    alike: Vec<TermId>,
    positions: Vec<Vec<u32>>,
    marked: [Vec<u32>; Mark::ALL.len()],
}

/// A word's place in [`Scan::lengths`], and its bit there.
fn shape(word: &str) -> (usize, u32) {
    (word.bytes().next().map_or(0, usize::from), 1 << word.len().min(31))
}

impl<'q> Scan<'q> {
    /// A scan that has read nothing yet.
    pub fn for_query(query: &'q Query) -> Self {
        let terms = query.terms();
        let (mut exact, mut roots, mut lengths) = (HashMap::with_capacity(terms.len()), Vec::new(), [0; 256]);
        let add = |(id, term): (TermId, &'q Term)| {
            let (first, bit) = shape(&term.text);
            if term.root {
                lengths[first] |= !(bit - 1);
                roots.push((term.text.as_str(), id));
                return id;
            }
            lengths[first] |= bit;
            *exact.entry(term.text.as_str()).or_insert(id)
        };
        let alike = terms.iter().enumerate().map(add).collect();
        let positions = vec![Vec::new(); terms.len()];
        Self { offsets: Vec::new(), exact, roots, lengths, alike, positions, marked: Default::default() }
    }

    /// Forgets the last text, and finds the terms in this one.
    pub fn read(&mut self, text: &str) {
        self.offsets.clear();
        self.positions.iter_mut().chain(&mut self.marked).for_each(Vec::clear);
        let mut words = Words::new(text);
        for position in 0.. {
            let Some((word, marks)) = words.next_with_marks() else { break };
            if self.offsets.len() < KEPT_OFFSETS {
                self.offsets.push((word.start, word.end));
            }
            let (first, bit) = shape(word.text);
            if self.lengths[first] & bit != 0 {
                let rooted =
                    self.roots.iter().filter(|(root, _)| word.text.starts_with(root)).map(|(_, id)| id);
                for &id in rooted.chain(self.exact.get(word.text)) {
                    self.positions[id].push(position);
                }
            }
            if marks != Marks::NONE {
                marks.iter().for_each(|mark| self.marked[mark as usize].push(position));
            }
        }
    }

    /// The byte ranges of the words at these positions, as far as `text` goes. It is the text that was last read.
    pub fn offsets(&self, text: &str, positions: Range<u32>) -> Vec<(usize, usize)> {
        let (first, end) = (positions.start as usize, positions.end as usize);
        if end <= KEPT_OFFSETS || self.offsets.len() < KEPT_OFFSETS {
            return self.offsets[first..end.min(self.offsets.len())].to_vec();
        }
        let mut words = Words::new(text);
        std::iter::from_fn(|| words.next_word().map(|word| (word.start, word.end)))
            .take(end)
            .skip(first)
            .collect()
    }

    pub fn found_any(&self) -> bool {
        self.positions.iter().any(|positions| !positions.is_empty())
    }
}

impl Places for Scan<'_> {
    fn has(&mut self, term: TermId) -> bool {
        !self.positions[self.alike[term]].is_empty()
    }

    fn positions(&mut self, term: TermId) -> &[u32] {
        &self.positions[self.alike[term]]
    }

    fn marked(&mut self, mark: Mark) -> &[u32] {
        &self.marked[mark as usize]
    }
}
