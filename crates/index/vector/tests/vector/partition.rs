//! A plain model of one partition's dense index, for the tests and the recall benchmark.

use std::{io, ops::Range};

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use tidemark_core::{DocKey, SlotRange};
use tidemark_segment::{Format, Scored, SectionWriter, Sections, Stopped};
use tidemark_vector::{
    Assignment, CellTable, Codebooks, Corpus, Crew, DenseCollector, DenseSearch, DenseSegment, Directive,
    Effect, Matching, Moved, Part, Probes, RowId, RowLocator, Sample, Settler, Shortcuts, Subset, TableView,
    TableWriter, TagFilter, Tags, Trainer, Vectors, encode_dense,
};

pub fn written<F: Format, T>(write: impl FnOnce(&mut SectionWriter<'_>) -> io::Result<T>) -> (F, T) {
    let mut file = Vec::new();
    let mut out = SectionWriter::new(&mut file);
    let result = write(&mut out).unwrap();
    out.finish().unwrap();
    (F::open(&Sections::open(line_aligned(&file)).unwrap()).unwrap(), result)
}

/// A copy that starts on a cache line, as a mapped file does.
fn line_aligned(file: &[u8]) -> Bytes {
    let mut copy: Vec<u8> = Vec::with_capacity(file.len() + 64);
    let padding = copy.as_ptr().align_offset(64);
    copy.resize(padding, 0);
    copy.extend_from_slice(file);
    Bytes::from(copy).slice(padding..)
}

/// Documents are numbered in the order in which they were added.
pub struct Partition {
    /// How many the trainer is told that the cluster has. A search may take it to have fewer.
    pub partitions: u16,
    pub is_behind: bool,
    dims: usize,
    assignment: Assignment,
    codebooks: Codebooks,
    /// Each segment, with each row's document.
    segments: Vec<(DenseSegment, Vec<u32>)>,
    /// Each document's live row.
    homes: Vec<(u32, u32)>,
    keys: Vec<DocKey>,
}

#[derive(Clone, Copy)]
pub struct Search<'a> {
    pub query: &'a Vectors,
    pub probes: &'a [Probes],
    pub exact: bool,
    pub candidates: u32,
    pub partitions: u16,
    pub depth: usize,
    /// The eligible documents, if not all are.
    pub eligible: Option<&'a FixedBitSet>,
    /// Eligible documents that were sealed after the pinned commits.
    pub sealed: Option<&'a FixedBitSet>,
    /// What the search is told that listing them costs.
    pub listing_cost: Option<usize>,
}

impl<'a> Search<'a> {
    pub fn new(query: &'a Vectors) -> Self {
        Self {
            query,
            probes: &[],
            exact: false,
            candidates: 100,
            partitions: 1,
            depth: 100,
            eligible: None,
            sealed: None,
            listing_cost: None,
        }
    }
}

impl Partition {
    pub fn new(dims: usize) -> Self {
        Self {
            partitions: 8,
            is_behind: false,
            dims,
            assignment: Assignment::default(),
            codebooks: Codebooks::new(),
            segments: vec![],
            homes: vec![],
            keys: vec![],
        }
    }

    /// Adds a segment of new documents, with or without a gateway's hints.
    pub fn add(&mut self, vectors: &[f32], hinted: bool) {
        let codebooks: Vec<_> = self.codebooks.values().filter(|_| hinted).cloned().collect();
        let contents = encode_dense(vectors, self.dims, &codebooks).unwrap();
        let documents: Vec<u32> = (self.keys.len() as u32..).take(contents.len()).collect();
        self.keys.extend(documents.iter().map(|document| DocKey::of(&document.to_string())));
        self.homes.resize(self.keys.len(), (0, 0));
        self.insert(&documents, contents, None);
    }

    fn insert(&mut self, documents: &[u32], contents: Vec<Bytes>, moved: Option<&Moved>) {
        let mut puts: Vec<_> =
            documents.iter().map(|&document| self.keys[document as usize]).zip(contents).collect();
        self.assignment.file(&self.codebooks, moved, &mut puts);
        let filed = documents.iter().zip(puts).map(|(&document, (_, content))| (document, content));
        let (documents, contents): (Vec<u32>, Vec<Bytes>) =
            filed.filter(|(_, content)| moved.is_none_or(|moved| moved.changes(content))).unzip();
        let (segment, order) = written(|out| DenseSegment::build(&contents, out));
        self.push(segment, order.iter().map(|&given| documents[given as usize]).collect());
    }

    fn push(&mut self, segment: DenseSegment, documents: Vec<u32>) {
        for (row, &document) in (0..).zip(&documents) {
            self.homes[document as usize] = (self.segments.len() as u32, row);
        }
        self.segments.push((segment, documents));
    }

    fn live_document(&self, segment: usize, row: u32) -> Option<u32> {
        Some(self.segments[segment].1[row as usize])
            .filter(|&d| self.homes[d as usize] == (segment as u32, row))
    }

    /// The live ones among some rows of each segment, with their documents.
    fn live_rows(
        &self,
        rows: impl Fn(&DenseSegment) -> Range<u32>,
    ) -> impl Iterator<Item = (&DenseSegment, u32, u32)> {
        self.segments.iter().enumerate().flat_map(move |(place, (segment, _))| {
            rows(segment).filter_map(move |row| Some((segment, row, self.live_document(place, row)?)))
        })
    }

    /// Merges the live rows into segments that hold these shares of the documents.
    pub fn merge(&mut self, shares: &[f64]) {
        let (old, homes) = (std::mem::take(&mut self.segments), self.homes.clone());
        let (mut first, mut share_so_far) = (0, 0.0);
        for share in shares {
            share_so_far += share / shares.iter().sum::<f64>();
            let end = (share_so_far * homes.len() as f64).round() as usize;
            let mut rows = vec![Vec::new(); old.len()];
            homes[first..end].iter().for_each(|&(segment, row)| rows[segment as usize].push(row));
            rows.iter_mut().for_each(|rows| rows.sort_unstable());
            let inputs: Vec<_> =
                old.iter().zip(&rows).map(|((segment, _), rows)| (segment, &rows[..])).collect();
            let (segment, origins) = written(|out| DenseSegment::merge(&inputs, out));
            self.push(
                segment,
                origins.iter().map(|origin| old[origin.segment as usize].1[origin.row as usize]).collect(),
            );
            first = end;
        }
    }

    pub fn apply(&mut self, directive: &Directive) -> Effect {
        let effect = self.assignment.apply(&directive.encode(), &self.codebooks, self.dims);
        match &effect {
            Effect::Installed(codebook) => {
                drop(self.codebooks.insert(codebook.generation(), codebook.clone()))
            }
            Effect::Moved(moved) => {
                let rows = self.live_rows(|segment| moved.rows(segment));
                let moving = rows.filter(|&(.., document)| moved.contains(self.keys[document as usize]));
                let (documents, contents): (Vec<u32>, _) =
                    moving.map(|(segment, row, document)| (document, segment.content(row))).unzip();
                self.insert(&documents, contents, Some(moved));
            }
            Effect::Ignored => {}
            Effect::Unreadable(version) => panic!("version {version}"),
        }
        effect
    }

    /// Steps a settler and the trainer at one moment until they have nothing to do.
    pub fn settle(&mut self, trainer: &mut Trainer, second: u64) -> Vec<Directive> {
        let (mut settler, now) = (Settler::new(self.dims, second), std::time::Duration::from_secs(second));
        self.follow(|own| settler.step(own, &|| false).or_else(|| trainer.step(own, now, &|| false)))
    }

    pub fn settle_strays(&mut self) -> Vec<Directive> {
        let mut settler = Settler::new(self.dims, 0);
        self.follow(|own| settler.step(own, &|| false))
    }

    /// Returns the directives, but for those that only move rows.
    fn follow(&mut self, mut next: impl FnMut(&Self) -> Option<Directive>) -> Vec<Directive> {
        let mut directives = Vec::new();
        while let Some(directive) = next(self) {
            match self.apply(&directive) {
                Effect::Ignored => panic!("{directive} was ignored"),
                Effect::Moved(_) => {}
                _ => directives.push(directive),
            }
        }
        directives
    }

    pub fn hints(&self, query: &Vectors) -> Vec<Probes> {
        self.assignment
            .generations()
            .iter()
            .filter_map(|g| self.codebooks.get(g))
            .map(|codebook| codebook.probes(query))
            .collect()
    }

    /// The best documents with their scores.
    pub fn search(&self, search: Search<'_>) -> Vec<(f32, u32)> {
        self.search_in(search, None)
    }

    /// A table of cells, in which every document has one birth.
    pub fn table(&self, tags: fn(u32) -> Tags) -> TableWriter {
        let segments = Vec::from_iter(self.segments.iter().map(|(segment, _)| segment));
        let codebook = &*self.codebooks[&self.assignment.newest()];
        TableWriter::build(&segments, (&[codebook], self.dims), Crew::ALONE, |segment, row| {
            self.live_document(segment, row).map(|document| (RowId { document, born: 1 }, tags(document)))
        })
    }

    pub fn feed_last_segment(&self, writer: &mut TableWriter, tags: fn(u32) -> Tags) {
        let (segment, documents) = self.segments.last().unwrap();
        for (row, &document) in (0..).zip(documents) {
            writer.add(segment, row, RowId { document, born: 1 }, tags(document));
        }
        writer.step(|_, _| true);
    }

    pub fn search_in(
        &self,
        search: Search<'_>,
        table: Option<(&CellTable, Option<TagFilter>)>,
    ) -> Vec<(f32, u32)> {
        let table = table.map(|(table, filter)| TableView { table, step: u64::MAX, filter, locator: self });
        self.search_by(search, table)
    }

    pub fn search_by(&self, search: Search<'_>, table: Option<TableView<'_>>) -> Vec<(f32, u32)> {
        let Search { query, probes, exact, candidates, .. } = search;
        let slots = SlotRange::of_partition(0, search.partitions);
        let mut top = Top { partition: self, search, best: Vec::new() };
        DenseSearch {
            query,
            probes,
            exact,
            has_conditions: search.eligible.is_some(),
            candidates,
            slots,
            brief: None,
            assignment: &self.assignment,
            codebooks: &self.codebooks,
        }
        .run(&self.segments.iter().map(|(segment, _)| segment).collect::<Vec<_>>(), table, &mut top)
        .unwrap();
        top.best
    }

    fn take(&self, homes: impl Iterator<Item = (u32, u32)>, into: &mut Sample) {
        homes.for_each(|(segment, row)| into.push(&self.segments[segment as usize].0, row));
    }
}

impl RowLocator for Partition {
    fn locate(&self, ids: &[RowId], rows: &mut dyn FnMut(usize, u32, u32)) {
        for (place, id) in ids.iter().enumerate() {
            let (segment, row) = self.homes[id.document as usize];
            rows(place, segment, row);
        }
    }
}

impl Corpus for Partition {
    fn assignment(&self) -> (Assignment, Codebooks) {
        (self.assignment, self.codebooks.clone())
    }

    fn documents(&self) -> u64 {
        self.homes.len() as u64
    }

    fn slots(&self) -> SlotRange {
        SlotRange::of_partition(0, self.partitions)
    }

    fn is_behind(&self) -> bool {
        self.is_behind
    }

    fn sample(&self, rows: usize, into: &mut Sample) {
        let rows = rows.min(self.homes.len());
        self.take((0..rows).map(|place| self.homes[place * self.homes.len() / rows]), into);
    }

    fn newest(&self, rows: usize, into: &mut Sample) {
        self.take(self.homes.iter().rev().take(rows).copied(), into);
    }

    fn newly_written(&self, rows: usize, into: &mut Sample) {
        self.newest(rows, into);
    }

    fn strays(&self, rows: usize, into: &mut Sample) -> usize {
        let strays: Vec<_> = self.live_rows(DenseSegment::strays).collect();
        let sampled = strays.iter().step_by(strays.len().div_ceil(rows.max(1)).max(1)).take(rows);
        sampled.for_each(|&(segment, row, _)| into.push(segment, row));
        strays.len()
    }

    fn visit(&self, visit: &mut dyn FnMut(&DenseSegment, &[u32]) -> bool) {
        self.segments.iter().enumerate().all(|(place, (segment, _))| {
            let live: Vec<u32> =
                (0..segment.rows()).filter(|&row| self.live_document(place, row).is_some()).collect();
            live.chunks(4096).all(|rows| visit(segment, rows))
        });
    }
}

struct Top<'a> {
    partition: &'a Partition,
    search: Search<'a>,
    best: Vec<(f32, u32)>,
}

impl DenseCollector for Top<'_> {
    fn depth(&self) -> usize {
        self.search.depth
    }

    fn threshold(&self) -> f32 {
        self.best.get(self.search.depth - 1).map_or(f32::NEG_INFINITY, |&(score, _)| score)
    }

    fn expect(&mut self, _: impl Iterator<Item = (usize, u32)> + Clone) -> u64 {
        0
    }

    fn offer(&mut self, segment: usize, Scored { row, score }: Scored) -> bool {
        let document = self.partition.segments[segment].1[row as usize];
        let is_sealed = self.search.sealed.is_some_and(|set| set.contains(document as usize));
        let is_eligible = self.counts(segment, row) && !is_sealed;
        if is_eligible {
            let place = self.best.partition_point(|&(s, d)| s > score || s == score && d < document);
            self.best.insert(place, (score, document));
            self.best.truncate(self.search.depth);
        }
        is_eligible
    }

    fn counts(&self, segment: usize, row: u32) -> bool {
        let passes = |document: u32| self.search.eligible.is_none_or(|set| set.contains(document as usize));
        self.partition.live_document(segment, row).is_some_and(passes)
    }

    fn slot(&self, segment: usize, row: u32) -> u16 {
        self.partition.keys[self.partition.segments[segment].1[row as usize] as usize].slot()
    }

    fn start_over(&mut self) {
        self.best.clear();
    }

    fn check(&mut self) -> Result<(), Stopped> {
        Ok(())
    }
}

impl Shortcuts for Top<'_> {
    fn listing_cost(&self) -> Option<usize> {
        self.search.listing_cost
    }

    fn matching_rows<'a>(&mut self) -> Vec<Matching<'a>>
    where
        Self: 'a,
    {
        let mut lists = vec![Vec::new(); self.partition.segments.len()];
        for document in self.search.eligible.expect("only a filtered search lists rows").ones() {
            let (segment, row) = self.partition.homes[document];
            lists[segment as usize].push(row);
        }
        // Every fifth row is named twice, as the store may do. The cost chooses between the two forms of list.
        let is_loose = self.search.listing_cost.is_some_and(|cost| cost % 2 == 1 || cost == 600);
        let matching = |((segment, _), rows): (&(DenseSegment, _), Vec<u32>)| {
            let again: Vec<u32> = rows.iter().copied().step_by(5).collect();
            match is_loose {
                true => Matching::only(segment.loose_rows(&[rows, again].concat())),
                false => {
                    Matching::of(vec![Part { among: Some(Subset::new(segment, rows)), markers: Vec::new() }])
                        .with_loose(segment.loose_rows(&again))
                }
            }
        };
        self.partition.segments.iter().zip(lists).map(matching).collect()
    }
}

/// The share of the cluster's true best that are found, estimated from one of its partitions. That holds
/// a binomial number of them, so its row at each rank counts by the chance that it is one.
pub fn recall(partition: &Partition, searches: &[Search<'_>]) -> f64 {
    let (mut found, mut wanted) = (0.0, 0.0);
    for &search in searches {
        let (hits, truth) = (partition.search(search), partition.search(Search { exact: true, ..search }));
        assert_eq!(hits.len(), truth.len(), "a search returned too few");
        let (n, p) = (f64::from(search.candidates), 1.0 / f64::from(search.partitions));
        let (mut exactly, mut more) = ((1.0 - p).powf(n), 1.0);
        for (rank, hit) in truth.iter().enumerate() {
            if search.partitions > 1 {
                more -= exactly;
                exactly *= (n - rank as f64) / (rank as f64 + 1.0) * p / (1.0 - p);
            }
            wanted += more;
            found += more * f64::from(hits.contains(hit));
        }
    }
    found / wanted
}
