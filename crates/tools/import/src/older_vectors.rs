//! Gives a text that the import has changed its own vectors, although a writer that began earlier has put others meanwhile.
//!
//! A put loses to whatever has landed since its import began, as that may be a correction. But a writer with a lower stamp had made
//! its vectors before then, so they are not of a text that only this import has brought. There the stamps alone decide.

use std::collections::{HashMap, HashSet};

use tidemark_client::{
    Error, Loaded, Loader,
    api::{HeldDocument, Op, WriteRequest},
};
use tidemark_core::{Commit, Index, Revision};

/// A batch's texts, by id.
pub struct SentTexts(HashMap<String, (Revision, blake3::Hash)>);

pub struct SavedTexts<'a> {
    sent: &'a SentTexts,
    /// The first keyword commit that has any of them.
    commit: Option<Commit>,
    superseded: HashSet<&'a String>,
}

impl SentTexts {
    pub fn of(ops: &[Op]) -> Self {
        let sent = |op: &Op| Some((op.id.clone(), (op.revision, blake3::hash(op.text.as_ref()?.as_bytes()))));
        Self(ops.iter().filter_map(sent).collect())
    }

    pub fn saved_by<'a>(&'a self, writes: impl Iterator<Item = &'a Loaded> + Clone) -> SavedTexts<'a> {
        let commit = writes.clone().filter_map(|it| it.first_commit).min();
        SavedTexts { sent: self, commit, superseded: writes.flat_map(|it| &it.superseded).collect() }
    }
}

impl SavedTexts<'_> {
    pub fn has_any(&self) -> bool {
        self.commit.is_some()
    }

    /// Sends those of a write's lost vectors again whose texts were changed, and brings its outcome up to date.
    pub async fn replace_older_vectors(
        &self,
        loader: &Loader,
        index: Index,
        mut write: WriteRequest,
        loaded: &mut Loaded,
    ) -> Result<(), Error> {
        let Some(commit) = self.commit else { return Ok(()) };
        // If the earlier texts can't be read, as with a key that may only write, the vectors stay lost and are named.
        let before = loader.read_before(Index::Keyword, &loaded.lost, commit).await.unwrap_or_default();
        let changed: HashSet<_> = before.iter().filter(|it| self.has_replaced(it)).map(|it| &it.id).collect();
        if changed.is_empty() {
            return Ok(());
        }
        write.ops.retain(|op| changed.contains(&op.id));
        let again = loader.load(index, WriteRequest { first_stamp: None, ..write }).await?;
        loaded.session = loaded.session.merge(again.session);
        for (ids, still) in [(&mut loaded.superseded, again.superseded), (&mut loaded.lost, again.lost)] {
            ids.retain(|id| !changed.contains(id));
            ids.extend(still);
        }
        Ok(())
    }

    fn has_replaced(&self, before: &HeldDocument) -> bool {
        let sent = self.sent.0.get(&before.id).filter(|_| !self.superseded.contains(&before.id));
        sent.zip(before.text.as_ref()).is_some_and(|(&(revision, hash), text)| {
            before.revision == Some(revision) && blake3::hash(text.as_bytes()) != hash
        })
    }
}
