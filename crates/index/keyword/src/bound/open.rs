//! Looks a query's terms up in all the segments at once, so that the cache misses overlap.

use std::vec;

use tidemark_segment::Stopped;
use tidemark_text::{Mark, Query};

use super::{lists::Lists, part::Part};
use crate::{
    KeywordSegment, Stop,
    segment::{Dictionary, RootSearch, WordHash, mark_word},
};

pub(super) struct Opener<'a> {
    /// For each term: its word, unless it is a root.
    words: Vec<Option<(&'a [u8], WordHash)>>,
    segments: vec::IntoIter<&'a KeywordSegment>,
    /// For each segment, each root.
    roots: vec::IntoIter<RootSearch<'a, 'a>>,
}

impl<'a> Opener<'a> {
    pub fn new(query: &'a Query, segments: impl Iterator<Item = &'a KeywordSegment>) -> Self {
        let words = query.terms().iter().map(|term| (!term.root).then_some(term.text.as_bytes()));
        let words = Vec::from_iter(words.map(|word| word.map(|word| (word, WordHash::of(word)))));
        let (hashes, segments) =
            (Vec::from_iter(words.iter().flatten().map(|it| it.1)), Vec::from_iter(segments));

        let dictionaries = || segments.iter().map(|segment| &segment.dictionary);
        Dictionary::prefetch_slots(dictionaries(), &hashes);
        let roots = query.terms().iter().filter(|term| term.root);
        let mut roots = Vec::from_iter(dictionaries().flat_map(|dictionary| {
            roots.clone().map(|root| RootSearch::new(dictionary, root.text.as_bytes()))
        }));
        while roots.iter_mut().fold(false, |goes_on, root| root.step() | goes_on) {}
        Dictionary::prefetch_entries(dictionaries(), &hashes);
        roots.iter().take(roots.len() / segments.len().max(1)).for_each(RootSearch::prefetch_entries);
        Self { words, segments: segments.into_iter(), roots: roots.into_iter() }
    }

    /// The next segment's lists.
    pub fn next(&mut self, stop: Stop<'_>) -> Result<Option<Lists<'a>>, Stopped> {
        let Some(segment) = self.segments.next() else { return Ok(None) };
        stop()?;
        let roots = self.words.iter().filter(|word| word.is_none()).count();
        let mut lists = Lists::with_room_for(self.words.len(), roots);
        for word in &self.words {
            match word {
                Some((word, hash)) => {
                    lists
                        .push_word(segment.dictionary.find(word, *hash).map(|entry| segment.postings(entry)));
                }
                None => {
                    lists.push_root(segment, self.roots.next().expect("each has a search").entries(), stop)?
                }
            }
        }
        self.roots.as_slice().iter().take(roots).for_each(RootSearch::prefetch_entries);
        Ok(Some(lists))
    }
}

/// Adds the marks to the parts' lists. Most small segments have no candidate, and are spared that.
pub(super) fn add_marks(parts: &mut [Part<'_>], is_read: impl Fn(Mark) -> bool) {
    let marks = Vec::from_iter(Mark::ALL.into_iter().filter(|&mark| is_read(mark)));
    let hashes = Vec::from_iter(marks.iter().map(|&mark| WordHash::of(mark_word(mark))));
    Dictionary::prefetch_all(parts.iter().map(|part| &part.segment.dictionary), &hashes);
    for Part { segment, lists, .. } in parts {
        let find =
            |(&mark, &hash)| Some((mark, segment.postings(segment.dictionary.find(mark_word(mark), hash)?)));
        lists.push_marks(marks.iter().zip(&hashes).filter_map(find));
    }
}
