//! The digests of each row's *drafts*: the other contents that its revision had before it.
//!
//! A veil lists them, so that a draft which is sent again is not taken for a correction. Each row carries them on, because
//! the drafts' own rows expire. Those of vectors serve their [marks](crate::table). They pass to higher revisions too, for as long
//! as a draft can be read.

use std::io;

use tidemark_core::{Digest, Index, Revision};
use tidemark_segment::{Paged, SectionWriter, Sections, undecodable};

use super::columns;
use crate::formats::IndexFormat;

/// One of the [`columns`]. For each row it has twice the place at which its digests end, and one more if they are unknown.
const ENDS: &str = "s.dends";
const DIGESTS: &str = "s.drafts";

/// Bounds a row's size, and a veil's, for a writer that never raises its revisions.
const MAX_DRAFTS: usize = 16;
/// In a vector's list, it follows the digests from lower revisions.
const DIVIDER: Digest = Digest([0; 16]);

/// The digests from lower revisions, and those of the row's own.
fn parted(known: &[Digest]) -> (&[Digest], &[Digest]) {
    known
        .iter()
        .position(|&it| it == DIVIDER)
        .map_or((&[], known), |place| (&known[..place], &known[place + 1..]))
}

/// How higher revisions list a vector.
fn of_revision(revision: Revision, vector: Digest) -> Digest {
    Digest::of_vectors([&revision.0.to_le_bytes()[..], &vector.0])
}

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
        let (_, own) = parted(known);
        match F::digest(content) {
            Some(digest) if own.contains(&digest) => {}
            Some(digest) if own.len() < MAX_DRAFTS => known.push(digest),
            _ if F::INDEX != Index::Keyword => {}
            _ => self.0 = None,
        }
    }

    /// Turns those of a revision's `last` vector into those of a higher revision's first.
    pub fn passed_on<F: IndexFormat>(&self, revision: Revision, last: &[u8]) -> Self {
        let Some((lower, own)) = self.0.as_deref().map(parted) else { return Self::default() };
        // A full list must stay full, since it may lack some.
        let last = F::digest(last).filter(|_| own.len() < MAX_DRAFTS);
        let replaced = own.iter().filter(|&&it| Some(it) != last).map(|&it| of_revision(revision, it));
        Self(Some(lower.iter().copied().chain(replaced).take(MAX_DRAFTS).chain([DIVIDER]).collect()))
    }

    /// Whether a lower revision's vector is among them, or may have found no place.
    pub fn may_have(&self, revision: Revision, vector: impl FnOnce() -> Option<Digest>) -> bool {
        let (lower, _) = parted(self.0.as_deref().unwrap_or_default());
        lower.len() == MAX_DRAFTS
            || !lower.is_empty() && vector().is_none_or(|it| lower.contains(&of_revision(revision, it)))
    }

    /// Whether their row has replaced other content of its revision, and is known to be no return to any.
    pub fn all_differ_from(&self, row: Option<Digest>) -> bool {
        let (_, own) = parted(self.0.as_deref().unwrap_or_default());
        row.is_some_and(|row| (1..MAX_DRAFTS).contains(&own.len()) && !own.contains(&row))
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
