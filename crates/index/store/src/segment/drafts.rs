//! The digests of each row's *drafts*: the other contents that its revision had before it.
//!
//! A veil lists them, so that a draft which is sent again is not taken for a correction. Each row carries them on, because
//! the drafts' own rows expire. Those of vectors serve their [marks](crate::table). They pass to higher revisions too, for as long
//! as a draft can be read.

use std::io;

use tidemark_core::{Digest, Index};
use tidemark_segment::{Paged, SectionWriter, Sections, undecodable};

use super::columns;
use crate::formats::IndexFormat;

/// One of the [`columns`]. For each row it has twice the place at which its digests end, and one more if they are unknown.
const ENDS: &str = "s.dends";
const DIGESTS: &str = "s.drafts";

/// Bounds a row's size, and a veil's, for a writer that never raises its revisions.
const MAX_DRAFTS: usize = 16;

/// Unknown for a row of 0.4.0 or earlier, and for a text past [`MAX_DRAFTS`]. So are those of vectors that have none, which saves the column.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Drafts(pub Option<Vec<Digest>>);

impl Drafts {
    pub const NONE: Self = Self(Some(Vec::new()));

    pub fn add<F: IndexFormat>(&mut self, content: &[u8]) {
        if F::INDEX != Index::Keyword {
            self.0.get_or_insert_default();
        }
        let Some(known) = &mut self.0 else { return };
        match F::digest(content) {
            Some(digest) if known.contains(&digest) => {}
            Some(digest) if known.len() < MAX_DRAFTS => known.push(digest),
            _ if F::INDEX != Index::Keyword => {}
            _ => self.0 = None,
        }
    }

    /// Turns those of the vector `last` into those of `first`, which replaces it under a higher revision. That lists itself
    /// too, since it has replaced nothing of its own revision.
    pub fn passed_on<F: IndexFormat>(mut self, last: &[u8], first: &[u8]) -> Self {
        if let Some(known) = self.0.as_mut().filter(|known| known.len() < MAX_DRAFTS) {
            let last = F::digest(last);
            known.retain(|&digest| Some(digest) != last);
            if known.is_empty() {
                return Self::default();
            }
            self.add::<F>(first);
        }
        self
    }

    /// Whether a vector is among them, or may have found no place.
    pub fn may_have(&self, vector: impl FnOnce() -> Option<Digest>) -> bool {
        (self.0.as_ref())
            .is_some_and(|known| known.len() == MAX_DRAFTS || vector().is_none_or(|it| known.contains(&it)))
    }

    /// Whether their row has replaced other content, and is known to be no return to any.
    pub fn all_differ_from(&self, row: Option<Digest>) -> bool {
        (self.0.as_ref().zip(row))
            .is_some_and(|(known, row)| (1..MAX_DRAFTS).contains(&known.len()) && !known.contains(&row))
    }
}

/// A segment lacks them if no row's drafts are known.
pub struct DraftSections(Option<(Paged, Paged)>);

impl DraftSections {
    pub fn write(rows: impl Iterator<Item = Drafts>, out: &mut SectionWriter<'_>) -> io::Result<()> {
        let (mut ends, mut digests) = (Vec::new(), Vec::new());
        for Drafts(known) in rows {
            digests.extend(known.iter().flatten().map(|digest| digest.0));
            ends.push(2 * digests.len() as u64 + u64::from(known.is_none()));
        }
        if ends.iter().all(|end| end % 2 == 1) {
            return Ok(());
        }
        let mut packed = Vec::new();
        columns::pack(&ends, &mut packed);
        out.section(ENDS, &packed)?;
        out.section(DIGESTS, digests.as_flattened())
    }

    pub fn open(sections: &Sections) -> Self {
        Self(sections.paged(ENDS).ok().zip(sections.paged(DIGESTS).ok()))
    }

    pub fn bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |(ends, digests)| ends.len() + digests.len())
    }

    pub fn get(&self, row: u32) -> Drafts {
        let Some((ends, digests)) = &self.0 else { return Drafts(None) };
        let end_of = |row: u32| columns::value_at(ends, row as usize).unwrap_or_else(|| undecodable(ENDS));
        let (start, end) = (row.checked_sub(1).map_or(0, end_of), end_of(row));
        let known = (start / 2..end / 2).map(|place| Digest(*digests.entry(place as usize)));
        Drafts((end % 2 == 0).then(|| known.collect()))
    }
}
