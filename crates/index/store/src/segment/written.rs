//! The put since which the index has held each row's revision and content, which is what a search with `since` goes by.
//!
//! For most rows that is their own. A row that the store moves to a new codebook, or that an earlier version split into words again, is born again, and keeps
//! its writer's commit here. So does one that a writer puts again unchanged. Only a segment that has such a row, or a restored one whose
//! stamp had risen, has the sections.

use std::{io, num::NonZeroU64};

use tidemark_core::{Commit, TextHash, Timestamp};
use tidemark_segment::{Paged, SectionWriter, Sections, undecodable};

use super::columns;

/// Each is one of the [`columns`], with a value for every row.
const COMMITS: &str = "s.wrote";
const STAMP_RISES: &str = "s.rise";
/// From level 8 on. It is 0 for vectors that name no text.
const TEXT_HASHES: &str = "s.of";

#[derive(Clone, Copy)]
pub struct Written {
    pub commit: Commit,
    /// How far a keyword row's stamp is above that put's.
    pub stamp_rise: u64,
    /// If the row is [corrected](super::corrections): the time of the commit that last did so.
    pub corrected: Option<Timestamp>,
    /// The text that a row of vectors was made of, if a writer has said.
    pub text_hash: Option<TextHash>,
}

impl Written {
    pub fn in_commit(commit: Commit) -> Self {
        Self { commit, stamp_rise: 0, corrected: None, text_hash: None }
    }
}

pub struct WrittenSections {
    commits: Option<Paged>,
    stamp_rises: Option<Paged>,
    text_hashes: Option<Paged>,
}

impl WrittenSections {
    /// `rows` also gives each row's birth.
    pub fn write(
        rows: impl Iterator<Item = (Commit, Written)> + Clone,
        out: &mut SectionWriter<'_>,
    ) -> io::Result<()> {
        let mut column = |section, values: Vec<u64>| {
            let mut packed = Vec::new();
            columns::pack(&values, &mut packed);
            out.section(section, &packed)
        };
        if rows.clone().any(|(_, written)| written.text_hash.is_some()) {
            column(
                TEXT_HASHES,
                rows.clone().map(|(_, it)| it.text_hash.map_or(0, |hash| hash.0.get())).collect(),
            )?;
        }
        if rows.clone().all(|(born, written)| born == written.commit && written.stamp_rise == 0) {
            return Ok(());
        }
        let mut has_rises = false;
        let commits = rows.clone().inspect(|(_, written)| has_rises |= written.stamp_rise > 0);
        column(COMMITS, commits.map(|(_, written)| written.commit.0).collect())?;
        if has_rises {
            column(STAMP_RISES, rows.map(|(_, written)| written.stamp_rise).collect())?;
        }
        Ok(())
    }

    pub fn open(sections: &Sections) -> Self {
        Self {
            commits: sections.paged(COMMITS).ok(),
            stamp_rises: sections.paged(STAMP_RISES).ok(),
            text_hashes: sections.paged(TEXT_HASHES).ok(),
        }
    }

    pub fn bytes(&self) -> usize {
        self.commits.iter().chain(&self.stamp_rises).chain(&self.text_hashes).map(Paged::len).sum()
    }

    /// Nothing, if the segment has no moved rows, or is from a release that did not mark them.
    #[inline]
    pub fn commit(&self, row: u32) -> Option<Commit> {
        Some(Commit(value_at(self.commits.as_ref()?, COMMITS, row)))
    }

    pub fn has_commits(&self) -> bool {
        self.commits.is_some()
    }

    pub fn has_text_hashes(&self) -> bool {
        self.text_hashes.is_some()
    }

    pub fn text_hash(&self, row: u32) -> Option<TextHash> {
        NonZeroU64::new(value_at(self.text_hashes.as_ref()?, TEXT_HASHES, row)).map(TextHash)
    }

    pub fn stamp_rise(&self, row: u32) -> u64 {
        self.stamp_rises.as_ref().map_or(0, |column| value_at(column, STAMP_RISES, row))
    }
}

#[inline]
fn value_at(column: &Paged, section: &'static str, row: u32) -> u64 {
    columns::value_at(column, row as usize).unwrap_or_else(|| undecodable(section))
}
