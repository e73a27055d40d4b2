//! The keyword rows of every eligible document that matches a search.
//!
//! The rows that are visible, pass the filter and match the text are found as bitmaps. Such a row's document is
//! eligible unless the row is sealed, or another index lacks it, or under `same_revision` or a wall it has several
//! revisions. The table and the gaps name those *suspects*, and only they are looked up. If they are many, as when
//! an index lags far behind, it is quicker to look up each match.
//!
//! With `since`, only the [new](super::since) documents and the suspects are matched against the text.

use fixedbitset::FixedBitSet;
use tidemark_core::{DocKey, Filter, Index, PerIndex, Timestamp};
use tidemark_keyword::{Source, matching_rows};
use tidemark_requests::{Further, KeywordStage, Selection};
use tidemark_segment::Stopped;
use tidemark_text::Query;

use super::{Reader, check, needs::Needs};
use crate::{
    gaps::NO_MORE,
    segment::{self, Location},
    table::{Lack, Ordinal},
};

/// Documents that are looked up together, between two checks for a stop.
const BATCH: usize = 256;
/// Finding a suspect's row takes as long as looking up this many matches.
const SUSPECT_COST: usize = 2;
/// Finding a document's row takes as long as testing this many rows' ordinals.
const LOCATING_COST: usize = 32;

pub struct Selected {
    /// By keyword segment.
    pub rows: Vec<FixedBitSet>,
    pub left_out: PerIndex<u32>,
}

impl Selected {
    pub fn count(&self) -> usize {
        self.rows.iter().map(|rows| rows.count_ones(..)).sum()
    }
}

fn are_clear(rows: &[FixedBitSet]) -> bool {
    rows.iter().all(FixedBitSet::is_clear)
}

fn add_rows(rows: &mut [FixedBitSet], more: Vec<FixedBitSet>) {
    rows.iter_mut().zip(more).for_each(|(rows, more)| *rows |= more);
}

impl Reader<'_> {
    pub fn select(&self, selection: &Selection, stop: &dyn Fn() -> bool) -> Result<Selected, Stopped> {
        let Some(since) = &selection.since else {
            return self.select_among(self.held_rows(), selection, stop);
        };
        let mut new = self.new_since(since.commits, stop)?;
        if since.renewed != Further::default() {
            self.add_renewed(selection, &since.renewed, &mut new, stop)?;
        }
        // An old match that an index still lacks will be new when it arrives, so it counts as left out.
        let mut wanted = new.clone();
        for suspect in self.suspects(selection.same_revision, u32::MAX as usize, stop)?.into_iter().flatten()
        {
            wanted.grow_and_insert(suspect.0 as usize);
        }
        let mut selected = self.select_among(self.rows_of(&wanted), selection, stop)?;
        self.keep_rows_of(&new, &mut selected.rows);
        Ok(selected)
    }

    fn add_renewed(
        &self,
        selection: &Selection,
        renewed: &Further,
        ordinals: &mut FixedBitSet,
        stop: &dyn Fn() -> bool,
    ) -> Result<(), Stopped> {
        let Some(stage) = &selection.keyword else { return Ok(()) };
        let held = self.held_rows();
        let mut found = Vec::from_iter(held.iter().map(|rows| FixedBitSet::with_capacity(rows.len())));
        self.add_further(&held, renewed, &mut found, stop)?;
        let by_text = self.with_text(&found, stage, stop)?;
        for (segment, (found, by_text)) in
            self.keyword.snapshot.segments.iter().zip(found.iter().zip(&by_text))
        {
            for row in found.difference(by_text) {
                ordinals.grow_and_insert(segment.ordinal(row as u32).0 as usize);
            }
        }
        Ok(())
    }

    /// By segment, the rows that the keyword index holds.
    fn held_rows(&self) -> Vec<FixedBitSet> {
        self.keyword.snapshot.segments.iter().map(|it| it.visible_set(self.view.at.keyword)).collect()
    }

    /// Unlike a count, it stops at the first row, and never looks at the suspects. The small, new segments come first.
    pub fn any_passes(&self, filter: &Filter, stop: &dyn Fn() -> bool) -> Result<bool, Stopped> {
        for segment in self.keyword.snapshot.segments.iter().rev() {
            check(stop)?;
            let matcher = segment.format.fields.matcher(filter, stop)?;
            if matcher.at_most() == 0 {
                continue;
            }
            for (place, row) in matcher.rows().ones().map(|row| row as u32).enumerate() {
                if place % BATCH == 0 {
                    check(stop)?;
                }
                if segment.is_visible(row, self.view.at.keyword)
                    && self.standing(segment.ordinal(row), false).is_some()
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// By segment, the rows that the keyword index holds of the documents with these ordinals.
    fn rows_of(&self, ordinals: &FixedBitSet) -> Vec<FixedBitSet> {
        let snapshot = &self.keyword.snapshot;
        let segments = snapshot.segments.iter();
        if ordinals.count_ones(..) * LOCATING_COST > snapshot.documents as usize {
            let mut rows = self.held_rows();
            self.keep_rows_of(ordinals, &mut rows);
            return rows;
        }
        let mut rows = Vec::from_iter(segments.map(|it| FixedBitSet::with_capacity(it.rows() as usize)));
        for Location { segment, row } in self.keyword_rows(ordinals.ones().map(|it| Ordinal(it as u32))) {
            rows[segment].insert(row as usize);
        }
        rows
    }

    fn keep_rows_of(&self, ordinals: &FixedBitSet, rows: &mut [FixedBitSet]) {
        for (segment, rows) in self.keyword.snapshot.segments.iter().zip(rows) {
            let mut kept = FixedBitSet::with_capacity(rows.len());
            kept.extend(rows.ones().filter(|&row| ordinals.contains(segment.ordinal(row as u32).0 as usize)));
            *rows = kept;
        }
    }

    /// Selects from some of the rows that the keyword index holds.
    fn select_among(
        &self,
        held: Vec<FixedBitSet>,
        selection: &Selection,
        stop: &dyn Fn() -> bool,
    ) -> Result<Selected, Stopped> {
        let mut selected =
            Selected { rows: self.matching(held, selection, stop)?, left_out: PerIndex::default() };
        let (table, segments) = (&self.documents.table, &self.keyword.snapshot.segments);
        let same_revision = selection.same_revision;
        if let Some(suspects) = self.suspects(same_revision, selected.count() / SUSPECT_COST, stop)? {
            for batch in suspects.chunks(BATCH) {
                check(stop)?;
                batch.iter().for_each(|&ordinal| table.prefetch(ordinal));
                for location in self.keyword_rows(batch.iter().copied()) {
                    self.remove_if_ineligible(location, same_revision, &mut selected);
                }
            }
            return Ok(selected);
        }
        for (place, segment) in segments.iter().enumerate() {
            let rows = Vec::from_iter(selected.rows[place].ones().map(|row| row as u32));
            for batch in rows.chunks(BATCH) {
                check(stop)?;
                batch.iter().for_each(|&row| table.prefetch(segment.ordinal(row)));
                for &row in batch {
                    self.remove_if_ineligible(Location { segment: place, row }, same_revision, &mut selected);
                }
            }
        }
        Ok(selected)
    }

    /// Those of the `held` rows that match.
    fn matching(
        &self,
        held: Vec<FixedBitSet>,
        selection: &Selection,
        stop: &dyn Fn() -> bool,
    ) -> Result<Vec<FixedBitSet>, Stopped> {
        let segments = &self.keyword.snapshot.segments;
        let mut passing = Vec::with_capacity(segments.len());
        for (place, (segment, mut rows)) in segments.iter().zip(held).enumerate() {
            check(stop)?;
            self.remove_walled(place, &mut rows);
            if !selection.filter.0.is_empty() && !rows.is_clear() {
                rows &= segment.format.fields.matcher(&selection.filter, stop)?.rows();
            }
            passing.push(rows);
        }
        let Some(stage) = &selection.keyword else { return Ok(passing) };
        let mut found = self.with_text(&passing, stage, stop)?;
        self.add_further(&passing, &selection.further, &mut found, stop)?;
        Ok(found)
    }

    fn with_text(
        &self,
        among: &[FixedBitSet],
        stage: &KeywordStage,
        stop: &dyn Fn() -> bool,
    ) -> Result<Vec<FixedBitSet>, Stopped> {
        let sources = (self.keyword.snapshot.segments.iter().zip(among))
            .map(|(segment, rows)| Source { segment: &segment.format.text, filter: Some(rows) });
        matching_rows(&Vec::from_iter(sources), &stage.query, &stage.statistics, &mut || check(stop))
    }

    fn add_further(
        &self,
        among: &[FixedBitSet],
        further: &Further,
        found: &mut [FixedBitSet],
        stop: &dyn Fn() -> bool,
    ) -> Result<(), Stopped> {
        for stage in &further.keyword {
            let mut more = self.with_text(among, stage, stop)?;
            if let Some(field) = &further.own_citations {
                let owners = self.take_owners(&mut more, field, &stage.query, stop)?;
                // An owner of one citation may still cite another.
                for query in stage.query.each_citation().filter(|_| !are_clear(&owners)) {
                    let mut others = owners.clone();
                    self.take_owners(&mut others, field, &query, stop)?;
                    let one = KeywordStage { query: query.into(), ..stage.clone() };
                    add_rows(&mut more, self.with_text(&others, &one, stop)?);
                }
            }
            add_rows(found, more);
        }
        let ordinals = self.documents.table.find_all(further.keys.iter().copied());
        for Location { segment, row } in self.keyword_rows(ordinals.into_iter().flatten()) {
            if among[segment].contains(row as usize) {
                found[segment].insert(row as usize);
            }
        }
        Ok(())
    }

    /// Moves out the rows whose `field` matches the query.
    fn take_owners(
        &self,
        rows: &mut [FixedBitSet],
        field: &str,
        query: &Query,
        stop: &dyn Fn() -> bool,
    ) -> Result<Vec<FixedBitSet>, Stopped> {
        let mut all = Vec::with_capacity(rows.len());
        for (segment, rows) in self.keyword.snapshot.segments.iter().zip(rows) {
            let mut owners = FixedBitSet::with_capacity(rows.len());
            if !rows.is_clear()
                && let Some(words) = segment.format.fields.words(field, &|| check(stop))?
            {
                let values = words.matching(query, &|| check(stop))?;
                let having = values.into_iter().flat_map(|value| words.rows(value)).map(|row| row as usize);
                owners.extend(having.filter(|&row| rows.contains(row)));
                rows.difference_with(&owners);
            }
            all.push(owners);
        }
        Ok(all)
    }

    /// The rows of those documents that the keyword index holds.
    pub fn keyword_rows(&self, ordinals: impl Iterator<Item = Ordinal>) -> impl Iterator<Item = Location> {
        let at = self.view.at.keyword;
        let held = |ordinal| Some((ordinal, self.documents.table.born_at(ordinal, Index::Keyword, at)?));
        let versions = Vec::from_iter(ordinals.filter_map(held));
        segment::locate_all(&self.keyword.snapshot.segments, &versions).into_iter().flatten()
    }

    /// The keyword row of each of these documents, if it is eligible.
    pub fn eligible_rows(
        &self,
        keys: impl ExactSizeIterator<Item = DocKey> + Clone,
    ) -> Vec<Option<Location>> {
        let table = &self.documents.table;
        let version = |ordinal| {
            let born =
                self.vouched(ordinal, &table.sight(ordinal, &self.view), &self.view, PerIndex::default());
            let is_shown = born.values().all(Option::is_some) && !self.is_walled(ordinal, born.keyword);
            Some((ordinal, born.keyword?)).filter(|_| is_shown)
        };
        let versions = Vec::from_iter(table.find_all(keys).into_iter().map(|ordinal| version(ordinal?)));
        let known = Vec::from_iter(versions.iter().flatten().copied());
        let mut locations = segment::locate_all(&self.keyword.snapshot.segments, &known).into_iter();
        versions.into_iter().map(|version| version.and_then(|_| locations.next()?)).collect()
    }

    /// For a document that the keyword index holds: its key, and which indexes lack it. Nothing, if it is sealed or walled.
    pub fn standing(&self, ordinal: Ordinal, same_revision: bool) -> Option<(DocKey, PerIndex<bool>)> {
        let document = self.documents.table.sight(ordinal, &self.view);
        document.born.keyword.filter(|&born| !self.is_walled(ordinal, Some(born)))?;
        let needs = Needs { same_revision, ..Needs::default() };
        Some((document.key, self.usable(ordinal, &document, &self.view, needs).map(Option::is_none)))
    }

    /// Includes every ineligible document that the keyword index holds. Nothing, if there are more than `most`.
    fn suspects(
        &self,
        same_revision: bool,
        most: usize,
        stop: &dyn Fn() -> bool,
    ) -> Result<Option<Vec<Ordinal>>, Stopped> {
        let unusual = &self.documents.table.unusual;
        let revised =
            (same_revision || self.screen.is_some()).then(|| unusual.revised.members()).into_iter().flatten();
        let sealed = unusual.sealed_at(self.view.at.keyword, most + 1);
        let mut suspects =
            Vec::from_iter(sealed.into_iter().chain(revised).chain(unusual.doubted.members()).take(most + 1));
        for index in [Index::Dense, Index::Token] {
            self.documents.gaps.visit(
                &self.missing_from(index, Lack::AnyRevision, stop),
                Timestamp(0),
                |_, ordinal| {
                    suspects.push(ordinal);
                    (suspects.len() > most).then_some(NO_MORE)
                },
            )?;
        }
        Ok((suspects.len() <= most).then_some(suspects))
    }

    fn remove_if_ineligible(&self, location: Location, same_revision: bool, selected: &mut Selected) {
        let rows = &mut selected.rows[location.segment];
        if !rows.contains(location.row as usize) {
            return;
        }
        let ordinal = self.keyword.snapshot.segments[location.segment].ordinal(location.row);
        let Some((_, lacks)) = self.standing(ordinal, same_revision) else {
            return rows.remove(location.row as usize);
        };
        if lacks.values().any(|&lacks| lacks) {
            rows.remove(location.row as usize);
        }
        for index in Index::ALL {
            selected.left_out[index] += u32::from(lacks[index]);
        }
    }
}
