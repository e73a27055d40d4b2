//! The documents that await an admin's word.

use std::collections::BTreeMap;

use tidemark_core::{Commit, Commits, Digest, FilingFact, Index, PutVersion, Veil, View};
use tidemark_requests::{InDoubt, ListDoubts, ReadError};

use crate::{
    Store, segment,
    store::with_index,
    table::{Ordinal, Version},
    view::{Halt, Reader, check},
};

impl Store {
    pub fn list_doubts(
        &self,
        request: &ListDoubts,
        stop: &dyn Fn() -> bool,
    ) -> Result<Vec<InDoubt>, ReadError> {
        self.with_view(request.view, |reader| {
            let (table, limit) = (&self.documents.table, request.limit as usize);
            let ordinals: Vec<_> = match &request.keys {
                Some(keys) => keys.iter().filter_map(|&key| table.find(key)).collect(),
                None => table.unusual.doubted.members().collect(),
            };
            let mut page = BTreeMap::new();
            for ordinal in ordinals {
                let key = table.key(ordinal);
                let has_place =
                    page.len() < limit || page.last_key_value().is_some_and(|(last, _)| key < *last);
                if Some(key) <= request.after || !has_place {
                    continue;
                }
                check(stop)?;
                let document = table.lock(ordinal);
                let is_listed = match request.keys {
                    Some(_) => document.doubted(&reader.view) > document.sealed(&reader.view.seals),
                    None => document.awaits_admin(&reader.view),
                };
                if document.key == key && is_listed {
                    page.insert(key, ordinal);
                }
                if page.len() > limit {
                    page.pop_last();
                }
            }
            page.into_values().map(|ordinal| check(stop).map(|()| reader.in_doubt(ordinal))?).collect()
        })
    }

    pub fn has_veils(&self) -> bool {
        self.documents.table.unusual.last_veiling() > Commit::ZERO
    }

    /// The veils that a text of their own revision has passed, with one of these keyword commits between the two. Also those that
    /// were given back to the log after such a row had landed, which have drafts but no mark.
    pub fn veils_passed_across(&self, view: View, commits: &[Commit]) -> Result<Vec<Veil>, ReadError> {
        self.with_view(view, |reader| {
            let (table, mut veils) = (&self.documents.table, Vec::new());
            let segments = &reader.keyword.snapshot.segments;
            for ordinal in table.unusual.veiled.members() {
                let document = table.lock(ordinal);
                let held = document.held(Index::Keyword, view.at.keyword);
                if let Some(held) = held.filter(|it| document.veiled_at(it).is_none())
                    && let Some(found) = segment::locate(segments, ordinal, held.born())
                    && let Some(&between) = commits.iter().filter(|&&it| it <= held.born()).max()
                {
                    let written = segments[found.segment].first_put(found.row);
                    let mut first = held.put_version();
                    first.stamp.0 = first.stamp.0.saturating_sub(written.stamp_rise);
                    // A copy of a text that was shown already has passed nothing.
                    let has_passed = |veil: &Veil| between <= written.commit || first < veil.covers_below();
                    let is_unmarked = document.veiled_mark().is_none();
                    let all = document.veils(Commit::NEVER).iter();
                    let late =
                        all.filter(|it| it.commit <= between || (is_unmarked && it.veil.drafts.is_some()));
                    veils.extend(
                        late.map(|it| &it.veil)
                            .filter(|it| it.version.revision == held.revision() && has_passed(it))
                            .cloned(),
                    );
                }
            }
            Ok(veils)
        })
    }

    /// The doubts and settlements that have been noted since the keyword index's last checkpoint, applied or not.
    pub fn unsaved_doubts(&self) -> Vec<FilingFact> {
        let (table, saved) = (&self.documents.table, self.checkpointed().keyword);
        let all = Commits::from_fn(|_| Commit::NEVER);
        let mut facts = Vec::new();
        for ordinal in table.unusual.veiled.members() {
            let document = table.lock(ordinal);
            let deleted = document.deleted(Index::Keyword, Commit::NEVER);
            let doubts = document.doubts_above(&View { at: all, seals: all }, deleted);
            facts.extend(doubts.filter(|it| it.0 > saved).map(|it| FilingFact::from(it.1.clone())));
            let settled = document.settlements(Commit::NEVER).iter();
            facts.extend(settled.filter(|it| it.0 > saved).map(|it| FilingFact::from(it.1)));
        }
        facts
    }
}

impl Reader<'_> {
    fn in_doubt(&self, ordinal: Ordinal) -> Result<InDoubt, Halt> {
        let document = self.documents.table.lock(ordinal);
        let sealed = document.sealed(&self.view.seals);
        let doubts = Vec::from_iter(document.doubts_above(&self.view, sealed).map(|it| it.1.clone()));
        let held = document.held(Index::Keyword, self.view.at.keyword).map(Version::put_version);
        let mut listed = InDoubt {
            key: document.key,
            id: doubts.iter().find_map(|doubt| doubt.id.clone()),
            doubts,
            text: None,
            to_beat: held.unwrap_or_default().max(PutVersion::whole(sealed)),
        };
        let text = document.kept(&self.view).keyword.map(|it| (it.born(), it.put_version()));
        let vector = [Index::Dense, Index::Token]
            .into_iter()
            .find_map(|index| Some((index, document.kept(&self.view)[index]?.born())));
        drop(document);
        if let Some((born, version)) = text {
            let (segment, row) = self.keyword.row(ordinal, born)?;
            let stored = &segment.format.text;
            listed.text = Some((version, Digest::of(&stored.text(row), stored.fields(row))));
            listed.id = Some(segment.catalog.id(row).into());
        } else if let Some((index, born)) = vector.filter(|_| listed.id.is_none()) {
            listed.id = Some(with_index!(self, index, |pinned| pinned
                .row(ordinal, born)
                .map(|(segment, row)| segment.catalog.id(row).into()))?);
        }
        Ok(listed)
    }
}
