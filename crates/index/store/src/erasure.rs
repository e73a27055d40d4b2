//! The store's part in an erasure: finding what keeps sealed rows, and dropping those that nothing keeps.
//!
//! The store never drops a row that a readable commit sees, so no answer depends on how far a replica has got. A row
//! that only another index has sealed is first ended like any other, by a delete that comes through the log.
//! A withheld row is never erased.
//!
//! A hold can see a dense or token row that was already sealed at its commits. Such a row takes no part in any score, so
//! it stays, with zeros for its vectors and no id. A centroid that may be a copy of a sealed row does take part, so it goes
//! only with its codebook.

use std::{collections::BTreeSet, ops::Range};

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use tidemark_core::{Commit, Commits, Index, Revision, record::Delete};
use tidemark_requests::{FindSealed, ReadError, SealedFound};
use tidemark_vector::{encode_dense, encode_tokens};

use crate::{
    Shape, Store, StoreError,
    formats::IndexFormat,
    index::{Erasing, IndexStore, StepKind, room_to_write},
    segment::{Blanks, Segment},
    store::with_index,
    table::{Document, Version},
};

struct SealedRow {
    delete: Delete,
    /// For each index, the first commit that sealed the row, if any has.
    since: [Commit; 3],
}

fn version_of<'a, F: IndexFormat>(
    document: &'a Document,
    segment: &Segment<F>,
    row: u32,
) -> Option<&'a Version> {
    document.versions_above(F::INDEX, Revision(0)).find(|version| version.born() == segment.born(row))
}

impl Store {
    /// One pass over the rows. The store must have applied the request's seals.
    pub fn find_sealed(&self, request: &FindSealed) -> Result<SealedFound, ReadError> {
        self.answer(|| {
            let unusual = &self.documents.table.unusual;
            let suspects = FixedBitSet::from_iter(unusual.sealed.members().map(|ordinal| ordinal.0 as usize));
            let mut found =
                SealedFound { keeping: vec![false; request.holds.len()], ..SealedFound::default() };
            for index in Index::ALL {
                with_index!(self, index, |store| self.find_sealed_in(store, request, &suspects, &mut found));
            }
            found.old_codebooks = self.old_codebooks().unwrap_or_default();
            Ok(found)
        })
    }

    /// If the store or its files have a codebook whose centroids may copy a sealed row: the dense commits that use one.
    pub fn old_codebooks(&self) -> Option<Vec<Range<Commit>>> {
        let has_seals = self.documents.table.unusual.has_had_seals() || !self.documents.tombstones.is_empty();
        // Only the first partition's rows train codebooks, and the others don't know its seals.
        let may_be_sealed = has_seals || !self.config.is_first_trainer;
        let used = self.dense.snapshot().assignments.under_old_codebooks();
        (may_be_sealed && (!used.is_empty() || self.dense.has_saved_old_codebook())).then_some(used)
    }

    /// `suspects` has the ordinals of the documents that may have sealed rows.
    fn find_sealed_in<F: IndexFormat>(
        &self,
        store: &IndexStore<F>,
        request: &FindSealed,
        suspects: &FixedBitSet,
        found: &mut SealedFound,
    ) {
        let mut holds = Vec::from_iter(request.holds.iter().map(|hold| hold[F::INDEX]).zip(0..));
        holds.sort_unstable();
        let place = |commit| holds.partition_point(|hold| hold.0 < commit);
        // Runs of holds that see a sealed row, each with the commits from which on the row cannot matter to them.
        let mut runs = BTreeSet::new();
        let segments = store.snapshot().segments.clone();
        for segment in segments.iter() {
            for row in (0..segment.rows()).filter(|&row| suspects.contains(segment.ordinal(row).0 as usize)) {
                let (born, died) = (segment.born(row), segment.died(row));
                let (start, end) = (place(born), place(died));
                let is_wanted =
                    died == Commit::NEVER && found.deletes[F::INDEX].len() < request.limit as usize;
                if start == end && !is_wanted {
                    continue;
                }
                if let Some(sealed) = self.sealed_row(segment, row, request.seals) {
                    found.deletes[F::INDEX].extend(is_wanted.then_some(sealed.delete));
                    // A keyword row counts in the statistics, sealed or not.
                    let since = if F::INDEX == Index::Keyword { [Commit::NEVER; 3] } else { sealed.since };
                    runs.extend((start < end).then_some((start, end, since)));
                }
            }
        }
        for (start, end, since) in runs {
            for &(_, hold) in &holds[start..end] {
                found.keeping[hold] |= request.holds[hold].values().zip(since).all(|(&at, since)| at < since);
            }
        }
    }

    /// Nothing, if the deletes in `seals` leave the row unsealed. A readable commit must see it.
    fn sealed_row<F: IndexFormat>(
        &self,
        segment: &Segment<F>,
        row: u32,
        seals: Commits,
    ) -> Option<SealedRow> {
        let document = self.documents.table.lock(segment.ordinal(row));
        let sealed = document.sealed(&seals.merge(self.oldest_seals()));
        let revision = version_of(&document, segment, row)
            .map(Version::revision)
            .filter(|&revision| revision <= sealed)?;
        let since = |index| {
            let first =
                document.tombstones().iter().find(|it| it.index == index && it.revision.get() >= revision);
            first.map_or(Commit::NEVER, |tombstone| tombstone.commit.get())
        };
        Some(SealedRow {
            delete: Delete { key: document.key, revision: sealed },
            since: Index::ALL.map(since),
        })
    }

    /// Before these commits, the table may have forgotten a tombstone in favour of a higher one.
    fn oldest_seals(&self) -> Commits {
        Commits::from_fn(|index| with_index!(self, index, |store| store.snapshot().retention.oldest()))
    }

    /// The cut of the last erasure that each index's files have been through.
    pub fn erased(&self) -> Commits {
        Commits::from_fn(|index| with_index!(self, index, |store| store.erased()))
    }

    /// Takes one step through the index's files, the first from commit 0. Every index must have noted the deletes
    /// that are to be erased.
    /// No hold may be left at which a row that `forced` seals can be scored.
    pub fn erase_step(
        &self,
        index: Index,
        cut: Commit,
        forced: Commits,
        from: Commit,
    ) -> Result<Erasing, StoreError> {
        self.take_step(StepKind::InOrder, index, cut, forced, from)
    }

    /// As [`Self::erase_step`], when an earlier file has been passed over. The last step then notes nothing.
    pub fn erase_step_after_a_skip(
        &self,
        index: Index,
        cut: Commit,
        forced: Commits,
        from: Commit,
    ) -> Result<Erasing, StoreError> {
        self.take_step(StepKind::AfterASkip, index, cut, forced, from)
    }

    /// As [`Self::erase_step`], but it changes no file, and returns the means to build the clean one in memory.
    pub fn erase_step_in_memory(
        &self,
        index: Index,
        cut: Commit,
        forced: Commits,
        from: Commit,
    ) -> Result<Erasing, StoreError> {
        self.take_step(StepKind::InMemory, index, cut, forced, from)
    }

    /// The free bytes that an erasure needs for the largest file.
    pub fn room_to_rewrite_any_file(&self) -> u64 {
        let largest = |index| {
            with_index!(self, index, |store| store.snapshot().segments.iter().map(|it| it.bytes).max())
        };
        room_to_write(Index::ALL.into_iter().filter_map(largest).max().unwrap_or(0))
    }

    fn take_step(
        &self,
        kind: StepKind,
        index: Index,
        cut: Commit,
        forced: Commits,
        from: Commit,
    ) -> Result<Erasing, StoreError> {
        let Shape { dense_dims, token_dims, .. } = self.config.shape;
        let valid = "zeros are a valid vector";
        self.checked(|| match index {
            Index::Keyword => self.keyword.erase_step(kind, cut, from, |_, _| Blanks::default(), |_| ()),
            Index::Dense => {
                let zeros = encode_dense(&vec![0.0; dense_dims], dense_dims, &[]).expect(valid).remove(0);
                let warm = |merged: &_| self.refresh_projections(Some(merged));
                self.dense.erase_step(
                    kind,
                    cut,
                    from,
                    |segment, held| self.blanks(segment, held, forced, zeros),
                    warm,
                )
            }
            Index::Token => {
                let zeros = encode_tokens(&vec![0.0; token_dims], token_dims).expect(valid);
                self.token.erase_step(
                    kind,
                    cut,
                    from,
                    |segment, held| self.blanks(segment, held, forced, zeros),
                    |_| (),
                )
            }
        })?
    }

    /// The sealed ones among rows that holds keep, unless they are blank already.
    fn blanks<F: IndexFormat>(
        &self,
        segment: &Segment<F>,
        held: impl Iterator<Item = u32>,
        forced: Commits,
        content: Bytes,
    ) -> Blanks {
        let sealed = held.filter(|&row| self.sealed_row(segment, row, forced).is_some());
        let is_blank = |row| segment.catalog.id(row).is_empty() && segment.format.encode(row) == content;
        Blanks { rows: sealed.filter(|&row| !is_blank(row)).collect(), content, facts: None }
    }
}
