//! Making segments: from the puts of some commits, or by merging neighbours.

use std::{io, sync::Arc};

use bytes::Bytes;
use itertools::Itertools;
use tidemark_core::{Commit, DocKey, FilingFact, Index, SlotRange, TextHash, record::Put};
use tidemark_requests::Removal;
use tidemark_segment::{Damaged, Format, Origin, SectionWriter, Sections};

use super::{
    Catalog, CommitList, Keyed, Segment, Span, Written, corrections::Corrections, identities::Identities,
    versions::VersionSections, written::WrittenSections,
};
use crate::{
    retention::Retention,
    table::{Ordinal, Version},
    tombstones::{Carried, StoredTombstone, TombstoneSection},
};

/// A put that won.
pub struct NewRow<'a> {
    pub ordinal: Ordinal,
    pub version: &'a Version,
    pub written: Written,
    pub put: &'a Put,
}

impl NewRow<'_> {
    /// What its index's format stores.
    pub fn content(&self) -> Bytes {
        self.written
            .text_hash
            .map_or_else(|| self.put.content.clone(), |_| TextHash::split(&self.put.content).1)
    }
}

/// What a run of commits leaves in its segment besides rows. Each list is in commit order.
#[derive(Clone, Default)]
pub struct NewSeals {
    pub tombstones: Vec<StoredTombstone>,
    pub facts: Vec<(Commit, FilingFact)>,
    pub removals: Vec<(Commit, Removal)>,
    pub carried: Vec<(Commit, Carried)>,
}

impl NewSeals {
    /// Only a row carries tombstones, so those don't count.
    pub fn is_empty(&self) -> bool {
        self.tombstones.is_empty() && self.facts.is_empty() && self.removals.is_empty()
    }
}

/// Makes a segment in memory.
pub fn build<F: Keyed>(
    span: Span,
    rows: &[NewRow<'_>],
    NewSeals { tombstones, facts, removals, carried }: &NewSeals,
) -> io::Result<Segment<F>> {
    let contents: Vec<Bytes> = rows.iter().map(NewRow::content).collect();
    // All that a vector index needs, and a good start for a keyword segment.
    let expected_bytes = contents.iter().map(|content| content.len() + 64).sum();
    let mut order = Vec::new();
    let sections = Sections::in_memory(expected_bytes, |mut out| {
        order = F::build(&contents, &mut out)?;
        let ordered = order.iter().map(|&place| &rows[place as usize]);
        Identities::write(F::KEYS, ordered.clone().map(|row| (&row.put.key, &*row.put.id)), &mut out)?;
        Catalog::write_span(span, &mut out)?;
        VersionSections::write(ordered.clone().map(|row| row.version), &mut out)?;
        WrittenSections::write(ordered.clone().map(|row| (row.version.born(), row.written)), &mut out)?;
        Corrections::write(ordered.clone().map(|row| row.written.corrected), &mut out)?;
        let sorted = tombstones.iter().copied().sorted_unstable_by_key(StoredTombstone::order);
        TombstoneSection::write(sorted, tombstones.len(), &mut out)?;
        CommitList::write(facts, &mut out)?;
        CommitList::write(removals, &mut out)?;
        CommitList::write(carried, &mut out)?;
        out.finish()
    })?;
    let lives = order
        .iter()
        .map(|&place| &rows[place as usize])
        .map(|row| (row.ordinal, row.version.born(), Commit::NEVER));
    Segment::open(&sections, None, lives).map_err(io::Error::other)
}

/// Rows of a merge's first input that keep their lives and keys, lose their ids, and get this content in place of their own.
#[derive(Clone, Default)]
pub struct Blanks {
    /// Ascending.
    pub rows: Vec<u32>,
    pub content: Bytes,
    /// If some doubts lose their ids, these are written in place of the facts of the only input.
    pub facts: Option<Vec<(Commit, FilingFact)>>,
}

impl Blanks {
    fn build<F: Format>(&self) -> io::Result<F> {
        let mut bytes = Vec::new();
        let mut out = SectionWriter::new(&mut bytes);
        F::build(&vec![self.content.clone(); self.rows.len()], &mut out)?;
        out.finish()?;
        Sections::open(bytes.into()).and_then(|sections| F::open(&sections)).map_err(io::Error::other)
    }
}

/// A merge of neighbouring segments, which runs while commits go on ending their rows.
///
/// The steps are [`Self::write`], [`Self::open`] and, with the applier locked out, [`Self::catch_up`]. A row
/// that ends after `new` is past its segment's count of deaths, so `catch_up` cannot miss it.
pub struct Merge<'a, F> {
    pub inputs: &'a [Arc<Segment<F>>],
    pub blanks: Blanks,
    /// The cold store has the tombstones up to this commit, so they are left out.
    pub cooled: Commit,
    /// The slots of a split's child. All that belongs to others is left out.
    pub only: Option<SlotRange>,
    retention: &'a Retention,
    death_counts: Vec<usize>,
    origins: Vec<Origin>,
}

impl<'a, F: Keyed> Merge<'a, F> {
    pub fn new(inputs: &'a [Arc<Segment<F>>], retention: &'a Retention) -> Self {
        let death_counts = inputs.iter().map(|input| input.death_count()).collect();
        Self {
            inputs,
            blanks: Blanks::default(),
            cooled: Commit::ZERO,
            only: None,
            retention,
            death_counts,
            origins: Vec::new(),
        }
    }

    /// Writes exactly the rows and deletes that a readable commit can see, and all the facts.
    pub fn write(&mut self, mut out: SectionWriter<'_>) -> io::Result<()> {
        let visible = |input: &Arc<Segment<F>>| -> Vec<u32> {
            let is_own = |&row: &u32| self.only.is_none_or(|slots| slots.contains(input.catalog.key(row)));
            (0..input.rows())
                .filter(|&row| self.retention.sees(input.born(row), input.died(row)))
                .filter(is_own)
                .collect()
        };
        let mut kept: Vec<Vec<u32>> = self.inputs.iter().map(visible).collect();
        kept[0].retain(|row| self.blanks.rows.binary_search(row).is_err());
        let mut formats: Vec<_> =
            self.inputs.iter().zip(&kept).map(|(input, rows)| (&input.format, &rows[..])).collect();
        let blank_rows = Vec::from_iter(0..self.blanks.rows.len() as u32);
        let blank = (!blank_rows.is_empty()).then(|| self.blanks.build::<F>()).transpose()?;
        formats.extend(blank.iter().map(|blank| (blank, &blank_rows[..])));

        self.origins = F::merge(&formats, &mut out)?;
        for origin in self.origins.iter_mut().filter(|origin| origin.segment as usize == kept.len()) {
            *origin = Origin { segment: 0, row: self.blanks.rows[origin.row as usize] };
        }
        let identities = Vec::from_iter(self.inputs.iter().map(|input| &input.catalog.identities));
        Identities::merge(F::KEYS, &identities, &self.origins, &self.blanks.rows, &mut out)?;
        let span = Span { first: self.inputs[0].span().first, last: self.inputs[kept.len() - 1].span().last };
        Catalog::write_span(span, &mut out)?;
        let catalogs = || self.inputs.iter().map(|input| &input.catalog);
        let versions = Vec::from_iter(catalogs().map(|it| (&it.versions, it.rows())));
        VersionSections::merge(&versions, &self.origins, &mut out)?;
        if catalogs().any(|it| it.written.bytes() > 0) {
            let written = |&Origin { segment, row }: &Origin| {
                let input = &self.inputs[segment as usize];
                let stamp_rise = input.catalog.written.stamp_rise(row);
                let is_blank = segment == 0 && self.blanks.rows.binary_search(&row).is_ok();
                let text_hash = input.catalog.written.text_hash(row).filter(|_| !is_blank);
                (input.born(row), Written { stamp_rise, text_hash, ..Written::in_commit(input.written(row)) })
            };
            WrittenSections::write(self.origins.iter().map(written), &mut out)?;
        }
        if catalogs().any(|it| it.corrections.bytes() > 0) {
            let time = |it: &Origin| self.inputs[it.segment as usize].catalog.corrections.time_of(it.row);
            Corrections::write(self.origins.iter().map(time), &mut out)?;
        }
        let sections = catalogs().filter(|it| it.span.last > self.cooled).map(|it| it.tombstones.all());
        let is_kept = |it: &&StoredTombstone| {
            it.commit.get() > self.cooled && self.only.is_none_or(|slots| slots.contains(DocKey(it.key)))
        };
        let kept = Vec::from_iter(sections.map(|section| section.iter().filter(is_kept)));
        let at_most = kept.iter().map(|section| section.clone().count()).sum();
        let sorted = kept.into_iter().kmerge_by(|a, b| a.order() < b.order()).copied();
        TombstoneSection::write(self.unsuperseded(sorted), at_most, &mut out)?;
        CommitList::merge(catalogs().map(|it| &it.veils), Commit::ZERO, self.only, &mut out)?;
        match &self.blanks.facts {
            Some(facts) => CommitList::write(facts, &mut out)?,
            None => CommitList::merge(catalogs().map(|it| &it.facts), Commit::ZERO, self.only, &mut out)?,
        }
        CommitList::merge(catalogs().map(|it| &it.removals), Commit::ZERO, self.only, &mut out)?;
        CommitList::merge(catalogs().map(|it| &it.carried), self.cooled, self.only, &mut out)?;
        out.finish()
    }

    fn unsuperseded(
        &self,
        sorted: impl Iterator<Item = StoredTombstone>,
    ) -> impl Iterator<Item = StoredTombstone> {
        let oldest = self.retention.oldest();
        sorted.coalesce(move |earlier, later| {
            // They are all of one index, and it does not matter which.
            let [old, new] = [earlier, later].map(|it| it.of_index(Index::Keyword));
            if later.key == earlier.key && new.supersedes(&old, oldest) {
                Ok(later)
            } else {
                Err((earlier, later))
            }
        })
    }

    pub fn open(&self, written: &Sections, file: Option<u64>) -> Result<Segment<F>, Damaged> {
        let lives = self.origins.iter().map(|&Origin { segment, row }| {
            let input = &self.inputs[segment as usize];
            (input.ordinal(row), input.born(row), input.died(row))
        });
        Segment::open(written, file, lives)
    }

    /// Ends the merged rows that have ended in the inputs since the merge began, or since the last call.
    pub fn catch_up(&mut self, merged: &Segment<F>) {
        let mut deaths = Vec::new();
        for (input, count) in self.inputs.iter().zip(&mut self.death_counts) {
            for row in input.deaths_after(*count) {
                *count += 1;
                deaths.extend(
                    merged.find(input.ordinal(row), input.born(row)).map(|new| (input.died(row), new)),
                );
            }
        }
        merged.end_late(&deaths);
    }
}
