//! The sections that list what a few of a segment's commits have besides rows and deletes.

use std::{
    io::{self, Write},
    marker::PhantomData,
};

use serde::{Serialize, de::DeserializeOwned};
use tidemark_core::{Commit, DocKey, FilingFact, SlotRange, Veil};
use tidemark_requests::Removal;
use tidemark_segment::{Damaged, Paged, SectionWriter, Sections};

use super::catalog::write_each;
use crate::tombstones::Carried;

pub trait Listed: Serialize + DeserializeOwned {
    const SECTION: &'static str;

    fn key(&self) -> DocKey;
}

impl Listed for Veil {
    const SECTION: &'static str = "s.veils";

    fn key(&self) -> DocKey {
        self.key
    }
}

impl Listed for FilingFact {
    const SECTION: &'static str = "s.facts";

    fn key(&self) -> DocKey {
        self.key()
    }
}

impl Listed for Removal {
    const SECTION: &'static str = "s.gone";

    fn key(&self) -> DocKey {
        self.key
    }
}

impl Listed for Carried {
    const SECTION: &'static str = "s.tombc";

    fn key(&self) -> DocKey {
        self.key
    }
}

/// In postcard, one item after another with its commit, in commit order. A segment that has none lacks the section.
///
/// A restored removal may have an earlier commit than the one that brought it, so no merge drops removals by their commits.
#[derive(Clone)]
pub struct CommitList<T>(Option<Paged>, PhantomData<T>);

impl<T: Listed> CommitList<T> {
    pub(super) fn write(items: &[(Commit, T)], out: &mut SectionWriter<'_>) -> io::Result<()> {
        if items.is_empty() {
            return Ok(());
        }
        out.begin(T::SECTION)?;
        write_each(items.iter(), out, |item, buffer| {
            postcard::to_io(item, buffer).expect("writing to memory cannot fail");
        })
    }

    /// Joins the lists of neighbouring segments, which come in commit order, and leaves out the commits up to `dropped`.
    /// With `only`, it also leaves out the other slots' items.
    pub(super) fn merge<'a>(
        inputs: impl Iterator<Item = &'a Self>,
        dropped: Commit,
        only: Option<SlotRange>,
        out: &mut SectionWriter<'_>,
    ) -> io::Result<()>
    where
        T: 'a,
    {
        if let Some(slots) = only {
            let mut kept = Vec::new();
            for input in inputs {
                kept.extend(input.read().map_err(io::Error::other)?);
            }
            kept.retain(|(commit, item)| *commit > dropped && slots.contains(item.key()));
            return Self::write(&kept, out);
        }
        let mut has_begun = false;
        for input in inputs {
            let mut rest = input.encoded();
            while let Ok(((commit, _), after)) = postcard::take_from_bytes::<(Commit, T)>(rest)
                && commit <= dropped
            {
                rest = after;
            }
            if !rest.is_empty() {
                if !std::mem::replace(&mut has_begun, true) {
                    out.begin(T::SECTION)?;
                }
                out.write_all(rest)?;
            }
        }
        Ok(())
    }

    pub(super) fn open(sections: &Sections) -> Self {
        Self(sections.paged(T::SECTION).ok(), PhantomData)
    }

    pub fn bytes(&self) -> usize {
        self.0.as_ref().map_or(0, Paged::len)
    }

    fn encoded(&self) -> &[u8] {
        self.0.as_ref().map_or(&[], Paged::read_all)
    }

    pub fn read(&self) -> Result<Vec<(Commit, T)>, Damaged> {
        let mut rest = self.encoded();
        let mut items = Vec::new();
        while !rest.is_empty() {
            let item;
            (item, rest) = postcard::take_from_bytes(rest).map_err(|_| Damaged::Malformed(T::SECTION))?;
            items.push(item);
        }
        Ok(items)
    }
}
