//! The put since which the index has held each row's revision and content, which is what a search with `since` goes by.
//!
//! For most rows that is their own. A row that the store moves to a new codebook, or that an earlier version split into words again, is born again, and keeps
//! its writer's commit here. So does one that a writer puts again unchanged. Only a segment that has such a row has the sections.

use std::io;

use tidemark_core::{Commit, Timestamp};
use tidemark_segment::{Paged, SectionWriter, Sections, undecodable};

use super::columns;

/// Each is one of the [`columns`], with a value for every row.
const COMMITS: &str = "s.wrote";
const STAMP_RISES: &str = "s.rise";

#[derive(Clone, Copy)]
pub struct Written {
    pub commit: Commit,
    /// How far a keyword row's stamp is above that put's.
    pub stamp_rise: u64,
    /// If the row is [corrected](super::corrections): the time of the commit that last did so.
    pub corrected: Option<Timestamp>,
}

impl Written {
    pub fn in_commit(commit: Commit) -> Self {
        Self { commit, stamp_rise: 0, corrected: None }
    }
}

pub struct WrittenSections {
    commits: Option<Paged>,
    stamp_rises: Option<Paged>,
}

impl WrittenSections {
    /// `rows` also gives each row's birth.
    pub fn write(
        rows: impl Iterator<Item = (Commit, Written)> + Clone,
        out: &mut SectionWriter<'_>,
    ) -> io::Result<()> {
        if rows.clone().all(|(born, written)| born == written.commit) {
            return Ok(());
        }
        let mut column = |section, values: Vec<u64>| {
            let mut packed = Vec::new();
            columns::pack(&values, &mut packed);
            out.section(section, &packed)
        };
        let mut has_rises = false;
        let commits = rows.clone().inspect(|(_, written)| has_rises |= written.stamp_rise > 0);
        column(COMMITS, commits.map(|(_, written)| written.commit.0).collect())?;
        if has_rises {
            column(STAMP_RISES, rows.map(|(_, written)| written.stamp_rise).collect())?;
        }
        Ok(())
    }

    pub fn open(sections: &Sections) -> Self {
        Self { commits: sections.paged(COMMITS).ok(), stamp_rises: sections.paged(STAMP_RISES).ok() }
    }

    pub fn bytes(&self) -> usize {
        self.commits.iter().chain(&self.stamp_rises).map(Paged::len).sum()
    }

    /// Nothing, if the segment has no moved rows, or is from a release that did not mark them.
    #[inline]
    pub fn commit(&self, row: u32) -> Option<Commit> {
        Some(Commit(value_at(self.commits.as_ref()?, COMMITS, row)))
    }

    pub fn stamp_rise(&self, row: u32) -> u64 {
        self.stamp_rises.as_ref().map_or(0, |column| value_at(column, STAMP_RISES, row))
    }
}

#[inline]
fn value_at(column: &Paged, section: &'static str, row: u32) -> u64 {
    columns::value_at(column, row as usize).unwrap_or_else(|| undecodable(section))
}
