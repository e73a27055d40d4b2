//! A small stand-in for the store: segments whose rows know their documents, and a collector.

use std::{cell::Cell, collections::HashSet};

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use rand::{Rng, rngs::StdRng, seq::SliceRandom};
use tidemark_core::Commit;
use tidemark_keyword::{Instructions, KeywordSegment, Matches, Ranking, Source, Tally, encode, search_with};
use tidemark_segment::{Collector, Format, RowFilter, Scored, SectionWriter, Sections, Stopped};
use tidemark_text::{Query, Statistics};

/// A segment, and the number of the document in each of its rows.
pub struct Part {
    pub segment: KeywordSegment,
    pub documents: Vec<usize>,
}

pub fn written<T>(write: impl FnOnce(&mut SectionWriter<'_>) -> std::io::Result<T>) -> (KeywordSegment, T) {
    let mut file = Vec::new();
    let mut out = SectionWriter::new(&mut file);
    let rows = write(&mut out).unwrap();
    out.finish().unwrap();
    (KeywordSegment::open(&Sections::open(file.into()).unwrap()).unwrap(), rows)
}

pub fn fields(document: usize) -> String {
    format!("{{\"number\":{document}}}")
}

impl Part {
    pub fn build(texts: &[String], documents: &[usize]) -> Self {
        let contents: Vec<Bytes> = documents.iter().map(|&n| encode(&texts[n], &fields(n))).collect();
        let (segment, places) = written(|out| KeywordSegment::build(&contents, out));
        Self { segment, documents: places.iter().map(|&place| documents[place as usize]).collect() }
    }

    pub fn merge(parts: &[Self], keep: impl Fn(usize) -> bool) -> Self {
        let kept: Vec<Vec<u32>> = parts.iter().map(|part| part.rows(&keep)).collect();
        let inputs: Vec<_> = parts.iter().zip(&kept).map(|(part, rows)| (&part.segment, &rows[..])).collect();
        let (segment, origins) = written(|out| KeywordSegment::merge(&inputs, out));
        let documents = origins.iter().map(|from| parts[from.segment as usize].documents[from.row as usize]);
        Self { segment, documents: documents.collect() }
    }

    pub fn row_set(&self, wanted: impl Fn(usize) -> bool) -> FixedBitSet {
        let mut set = FixedBitSet::with_capacity(self.documents.len());
        set.extend(self.rows(wanted).into_iter().map(|row| row as usize));
        set
    }

    pub fn rows(&self, wanted: impl Fn(usize) -> bool) -> Vec<u32> {
        (0..self.segment.rows()).filter(|&row| wanted(self.documents[row as usize])).collect()
    }
}

pub fn one_segment(texts: &[String]) -> Vec<Part> {
    vec![Part::build(texts, &Vec::from_iter(0..texts.len()))]
}

/// Segments of random sizes, some of them merged, with hidden rows dropped or kept.
pub fn random_layout(random: &mut StdRng, texts: &[String], visible: &[bool]) -> Vec<Part> {
    let mut documents = Vec::from_iter(0..texts.len());
    documents.shuffle(random);
    let mut parts = Vec::new();
    while !documents.is_empty() {
        let start = random.random_range(0..documents.len());
        parts.push(Part::build(texts, &documents.split_off(start)));
        if random.random_bool(0.3) {
            let inputs = parts.split_off(random.random_range(0..parts.len()));
            let keep_all = random.random();
            parts.push(Part::merge(&inputs, |document| keep_all || visible[document]));
        }
    }
    parts.shuffle(random);
    parts
}

pub fn segments(parts: &[Part]) -> Vec<&KeywordSegment> {
    parts.iter().map(|part| &part.segment).collect()
}

/// Searches the visible documents of some segments.
pub struct Searcher<'a> {
    parts: &'a [Part],
    visible: &'a [bool],
    tally: Tally,
    /// The threshold that searches start from.
    pub floor: Cell<f32>,
    /// How many rows the last search offered.
    pub last_offers: Cell<usize>,
}

impl<'a> Searcher<'a> {
    pub fn new(parts: &'a [Part], visible: &'a [bool]) -> Self {
        let held = |place: usize| parts[place].row_set(|document| visible[document]);
        Self {
            parts,
            visible,
            tally: Tally::rebuild(Commit(1), &segments(parts), held),
            floor: Cell::new(f32::NEG_INFINITY),
            last_offers: Cell::new(0),
        }
    }

    pub fn statistics(&self, query: &Query) -> Statistics {
        let held = |place: usize| self.parts[place].row_set(|document| self.visible[document]);
        self.tally.statistics(query, Commit(1), &segments(self.parts), held, &mut || Ok(())).unwrap()
    }

    /// Ascending.
    pub fn every_match(&self, query: &Query) -> Vec<usize> {
        let visible =
            Vec::from_iter(self.parts.iter().map(|part| part.row_set(|document| self.visible[document])));
        let sources = self
            .parts
            .iter()
            .zip(&visible)
            .map(|(part, rows)| Source { segment: &part.segment, filter: Some(rows) });
        let found = tidemark_keyword::matching_rows(
            &Vec::from_iter(sources),
            query,
            &self.statistics(query),
            &mut || Ok(()),
        )
        .unwrap();
        let documents =
            self.parts.iter().zip(&found).flat_map(|(part, rows)| rows.ones().map(|row| part.documents[row]));
        let mut documents = Vec::from_iter(documents);
        documents.sort_unstable();
        documents
    }

    pub fn best(&self, query: &Query, limit: usize) -> Vec<(usize, f32)> {
        self.best_with(Instructions::best(), query, &self.statistics(query), None, limit)
    }

    pub fn best_with(
        &self,
        instructions: Instructions,
        query: &Query,
        statistics: &Statistics,
        passes: Option<&[bool]>,
        limit: usize,
    ) -> Vec<(usize, f32)> {
        let filter = |part: &Part| passes.map(|passes| part.row_set(|document| passes[document]));
        let filters: Vec<_> = self.parts.iter().map(filter).collect();
        let filters = Vec::from_iter(filters.iter().map(|rows| rows.as_ref().map(|rows| rows as _)));
        self.best_under(instructions, query, statistics, &filters, limit)
    }

    /// Takes a filter for each part.
    pub fn best_under(
        &self,
        instructions: Instructions,
        query: &Query,
        statistics: &Statistics,
        filters: &[Option<&dyn RowFilter>],
        limit: usize,
    ) -> Vec<(usize, f32)> {
        let sources = self.parts.iter().zip(filters);
        let sources =
            Vec::from_iter(sources.map(|(part, &filter)| Source { segment: &part.segment, filter }));
        let [mut best, mut swept] =
            [(); 2].map(|()| Best { searcher: self, limit, hits: Vec::new(), offered: HashSet::new() });
        search_with(instructions, &sources, query, statistics, &mut best).unwrap();
        self.last_offers.set(best.offered.len());
        keep_best(&mut best.hits, limit);
        // Replicas may choose either way for a short root, by their segments, so both must give the same bits.
        if query.condition().is_none() && Matches::suits(&sources, query, statistics) {
            Matches::new(&sources, query, statistics, limit, &mut || Ok(()))
                .unwrap()
                .rank(None, &mut swept)
                .unwrap();
            keep_best(&mut swept.hits, limit);
            assert_eq!(swept.hits, best.hits);
        }
        best.hits
    }
}

/// Best first, and the lower number among equals.
pub fn keep_best(hits: &mut Vec<(usize, f32)>, limit: usize) {
    hits.sort_by(|a, b| b.1.total_cmp(&a.1).then(a.0.cmp(&b.0)));
    hits.truncate(limit);
}

struct Best<'a> {
    searcher: &'a Searcher<'a>,
    limit: usize,
    hits: Vec<(usize, f32)>,
    offered: HashSet<usize>,
}

impl Collector for Best<'_> {
    fn threshold(&self) -> f32 {
        self.hits.get(self.limit - 1).map_or(self.searcher.floor.get(), |hit| hit.1)
    }

    fn offer(&mut self, segment: usize, rows: &[Scored]) {
        for &Scored { row, score } in rows {
            let document = self.searcher.parts[segment].documents[row as usize];
            assert!(self.offered.insert(document), "document {document} was offered twice");
            if self.searcher.visible[document] {
                self.hits.push((document, score));
            }
        }
        if self.hits.len() >= self.limit {
            keep_best(&mut self.hits, self.limit);
        }
    }

    fn check(&mut self) -> Result<(), Stopped> {
        Ok(())
    }
}

impl Ranking for Best<'_> {
    fn places(&self) -> usize {
        self.limit
    }

    fn score_after(&self, ahead: usize) -> Option<f32> {
        let mut hits = self.hits.clone();
        keep_best(&mut hits, self.limit);
        hits.get(ahead).map(|hit| hit.1)
    }
}

/// A word whose rank is log-uniform, so that a few are everywhere and most are rare.
pub fn random_word(random: &mut StdRng, vocabulary: u32) -> String {
    format!("w{}", f64::from(vocabulary).powf(random.random()) as u32)
}

pub fn random_text(random: &mut StdRng, vocabulary: u32, words: usize) -> String {
    (0..words).map(|_| random_word(random, vocabulary) + " ").collect()
}

pub fn random_flags(random: &mut StdRng, count: usize, share: f64) -> Vec<bool> {
    (0..count).map(|_| random.random_bool(share)).collect()
}
