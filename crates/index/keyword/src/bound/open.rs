//! Looks a query's terms up in all the segments at once, so that the cache misses overlap.

use std::vec;

use tidemark_segment::Stopped;
use tidemark_text::{Mark, Query};

use super::lists::Lists;
use crate::{
    KeywordSegment, Stop,
    segment::{RootSearch, WordHash, mark_word},
};

enum Sought<'a> {
    Word(&'a [u8], WordHash),
    Root,
    /// A mark that the query does not read.
    Nothing,
}

pub(super) struct Opener<'a> {
    /// For each term, and then for each mark.
    sought: Vec<Sought<'a>>,
    segments: vec::IntoIter<&'a KeywordSegment>,
    /// For each segment, each root.
    roots: vec::IntoIter<RootSearch<'a, 'a>>,
}

impl<'a> Opener<'a> {
    /// `marks` says which are read.
    pub fn new(
        query: &'a Query,
        marks: [bool; Mark::ALL.len()],
        segments: impl Iterator<Item = &'a KeywordSegment>,
    ) -> Self {
        let word = |word| Sought::Word(word, WordHash::of(word));
        let terms = query
            .terms()
            .iter()
            .map(|term| if term.root { Sought::Root } else { word(term.text.as_bytes()) });
        let marks =
            Mark::ALL.map(|mark| if marks[mark as usize] { word(mark_word(mark)) } else { Sought::Nothing });
        let (sought, segments) = (Vec::from_iter(terms.chain(marks)), Vec::from_iter(segments));

        let dictionaries = || segments.iter().map(|segment| &segment.dictionary);
        let hashes =
            || sought.iter().filter_map(|it| if let Sought::Word(_, hash) = it { Some(*hash) } else { None });
        dictionaries().for_each(|dictionary| hashes().for_each(|hash| dictionary.prefetch_slot(hash)));
        let roots = query.terms().iter().filter(|term| term.root);
        let mut roots = Vec::from_iter(dictionaries().flat_map(|dictionary| {
            roots.clone().map(|root| RootSearch::new(dictionary, root.text.as_bytes()))
        }));
        while roots.iter_mut().fold(false, |goes_on, root| root.step() | goes_on) {}
        dictionaries().for_each(|dictionary| hashes().for_each(|hash| dictionary.prefetch_entry(hash)));
        roots.iter().take(roots.len() / segments.len().max(1)).for_each(RootSearch::prefetch_entries);
        Self { sought, segments: segments.into_iter(), roots: roots.into_iter() }
    }

    /// The next segment's lists.
    pub fn next(&mut self, stop: Stop<'_>) -> Result<Option<Lists<'a>>, Stopped> {
        let Some(segment) = self.segments.next() else { return Ok(None) };
        stop()?;
        let mut lists = Lists::with_room_for(self.sought.len());
        for sought in &self.sought {
            match sought {
                Sought::Word(word, hash) => {
                    lists
                        .push_word(segment.dictionary.find(word, *hash).map(|entry| segment.postings(entry)));
                }
                Sought::Root => {
                    lists.push_root(
                        segment,
                        self.roots.next().expect("each has a search").entries(),
                        stop,
                    )?;
                }
                Sought::Nothing => lists.push_word(None),
            }
        }
        let roots = self.sought.iter().filter(|sought| matches!(sought, Sought::Root)).count();
        self.roots.as_slice().iter().take(roots).for_each(RootSearch::prefetch_entries);
        Ok(Some(lists))
    }
}
