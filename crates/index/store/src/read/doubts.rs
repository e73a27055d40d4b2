//! The documents that await an admin's word.

use std::collections::BTreeMap;

use tidemark_core::{Commit, Commits, Digest, FilingFact, Index, PerIndex, View};
use tidemark_requests::{CountWithheld, InDoubt, ListDoubts, ReadError, WithheldCount};

use crate::{
    Store,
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
        self.whole().with_view(request.view, |reader| {
            let (table, limit) = (&self.documents.table, request.limit as usize);
            let ordinals: Vec<_> = match &request.keys {
                Some(keys) => keys.iter().filter_map(|&key| table.find(key)).collect(),
                // The drafts of a corrected filing may have expired.
                None if request.rule.is_some() => table.unusual.with_doubts.members().collect(),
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
                let (view, sealed) = (&reader.view, document.sealed(&reader.view.seals));
                let is_listed = match (&request.keys, request.rule) {
                    (Some(_), _) => document.doubted(view) > sealed,
                    (None, Some(rule)) => document
                        .doubts_above(view, sealed)
                        .any(|(_, it)| it.rule_and_extent().is_some_and(|(its, _)| its == rule)),
                    (None, None) => document.awaits_admin(view),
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

    pub fn count_withheld(
        &self,
        &CountWithheld { view, cut, most_ids }: &CountWithheld,
        stop: &dyn Fn() -> bool,
    ) -> Result<WithheldCount, ReadError> {
        self.whole().with_view(view, |reader| {
            let (table, mut count) = (&self.documents.table, WithheldCount::default());
            let retentions =
                PerIndex::from_fn(|index| with_index!(reader, index, |pinned| &pinned.snapshot.retention));
            for ordinal in table.unusual.with_doubts.members() {
                check(stop)?;
                let document = table.lock(ordinal);
                let (sealed, doubted) = (document.sealed(&cut), document.doubted(&view));
                let stored = Index::ALL.into_iter().find_map(|index| {
                    let is_erased = |born| {
                        document.deaths(index).any(|(its, died)| {
                            its == born && died <= cut[index] && !retentions[index].holds_see(born, died)
                        })
                    };
                    let withheld =
                        document.versions_above(index, sealed).take_while(|it| it.revision() <= doubted);
                    // The table soon forgets a replaced draft, but any replica's files may keep one that outlived the cut.
                    let successor = || {
                        let first = document.versions_above(index, doubted).next()?.born();
                        (doubted > sealed && document.went_beyond(index, doubted)? > cut[index])
                            .then_some(first)
                    };
                    Some((
                        index,
                        withheld.map(Version::born).find(|&born| !is_erased(born)).or_else(successor)?,
                    ))
                });
                drop(document);
                let Some((index, born)) = stored else { continue };
                count.filings += 1;
                if count.ids.len() < most_ids as usize {
                    // The row may not be published yet, or may have expired since the cut.
                    count.ids.extend(with_index!(reader, index, |pinned| pinned
                        .row(ordinal, born)
                        .ok()
                        .map(|(segment, row)| segment.catalog.id(row).to_owned())));
                }
            }
            Ok(count)
        })
    }

    /// The doubts and settlements that have been noted since the keyword index's last checkpoint, applied or not.
    pub fn unsaved_doubts(&self) -> Vec<FilingFact> {
        let (table, saved) = (&self.documents.table, self.checkpointed().keyword);
        let all = Commits::from_fn(|_| Commit::NEVER);
        let mut facts = Vec::new();
        for ordinal in table.unusual.with_doubts.members() {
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
        let mut listed = InDoubt {
            key: document.key,
            id: doubts.iter().find_map(|doubt| doubt.id.clone()),
            doubts,
            text: None,
        };
        let text = document.kept(&self.view).keyword.map(|it| (it.born(), it.put_version()));
        let vector = [Index::Dense, Index::Token]
            .into_iter()
            .find_map(|index| Some((index, document.kept(&self.view)[index]?.born())));
        drop(document);
        if let Some((born, version)) = text {
            let (segment, row) = self.keyword.row(ordinal, born)?;
            let stored = &segment.format.text;
            listed.text = Some((version, Digest::of(&stored.text(row), &stored.fields(row))));
            listed.id = Some(segment.catalog.id(row).into());
        } else if let Some((index, born)) = vector.filter(|_| listed.id.is_none()) {
            listed.id = Some(with_index!(self, index, |pinned| pinned
                .row(ordinal, born)
                .map(|(segment, row)| segment.catalog.id(row).into()))?);
        }
        Ok(listed)
    }
}
