//! The put since which the index has held each row's revision and content, which is what a search with `since` goes by.
//!
//! For most rows that is their own. A row that the store moves to a new codebook, or resplits, is born again, and keeps
//! its writer's commit here. So does one that a writer puts again unchanged. Only a segment that has such a row has the section.

use std::io;

use tidemark_core::Commit;
use tidemark_segment::{Paged, SectionWriter, Sections, undecodable};

use super::columns;

/// One of the [`columns`], with a value for every row.
const SECTION: &str = "s.wrote";

pub struct WrittenSection(Option<Paged>);

impl WrittenSection {
    /// Takes each row's birth, and its writer's commit.
    pub fn write(
        rows: impl Iterator<Item = (Commit, Commit)> + Clone,
        out: &mut SectionWriter<'_>,
    ) -> io::Result<()> {
        if rows.clone().all(|(born, written)| born == written) {
            return Ok(());
        }
        let mut packed = Vec::new();
        columns::pack(&Vec::from_iter(rows.map(|(_, written)| written.0)), &mut packed);
        out.section(SECTION, &packed)
    }

    pub fn open(sections: &Sections) -> Self {
        Self(sections.paged(SECTION).ok())
    }

    pub fn bytes(&self) -> usize {
        self.0.as_ref().map_or(0, Paged::len)
    }

    /// Nothing, if the segment has no moved rows, or is from a release that did not mark them.
    #[inline]
    pub fn commit(&self, row: u32) -> Option<Commit> {
        Some(Commit(
            columns::value_at(self.0.as_ref()?, row as usize).unwrap_or_else(|| undecodable(SECTION)),
        ))
    }
}
