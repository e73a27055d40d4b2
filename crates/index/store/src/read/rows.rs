//! Keyword rows with their digests, for the rules that are known only by hashes.
//!
//! A hashed filter does not even name its fields, so no dictionary can answer it. Every row's fields are read instead.

use std::{
    collections::{BTreeMap, BinaryHeap},
    sync::Arc,
};

use tidemark_core::{Commit, Digest, DocKey, Filter, HashedFilter, Index, RowHashes, ValueHash};
use tidemark_requests::{FilingRows, ListRows, ListedRows, ReadError, ReadableRow};

use crate::{
    Store,
    table::Ordinal,
    view::{Halt, Reader, check},
};

/// About a millisecond of work.
const KEYS_BETWEEN_CHECKS: u32 = 1 << 14;
/// A page ends once it has read this much of texts and fields, which also bounds its reply.
const PAGE_BYTES: usize = 16 << 20;

/// Many filters, of which a row is tried against few.
#[derive(Default)]
struct Filters<'a> {
    /// Each is listed under all the values of one of its conditions.
    by_value: BTreeMap<ValueHash, Vec<&'a HashedFilter>>,
    only_ranges: Vec<&'a HashedFilter>,
}

impl<'a> Filters<'a> {
    fn new(filters: &'a [Arc<HashedFilter>]) -> Self {
        let mut all = Self::default();
        for filter in filters {
            let shared = |list: &&Vec<_>| {
                list.iter().filter_map(|it| all.by_value.get(it)).map(Vec::len).sum::<usize>()
            };
            match filter.lists().iter().min_by_key(shared) {
                Some(rarest) => {
                    rarest.iter().for_each(|&it| all.by_value.entry(it).or_default().push(filter))
                }
                None => all.only_ranges.push(filter),
            }
        }
        all
    }

    fn any_matches(&self, json: &str) -> bool {
        let Some(fields) = Filter::try_read_fields(json) else { return true };
        let hashes = RowHashes::of(&fields);
        let listed = hashes.iter().filter_map(|hash| self.by_value.get(hash)).flatten();
        listed.chain(&self.only_ranges).any(|filter| filter.may_match(&fields, &hashes))
    }
}

impl Store {
    pub fn list_rows(&self, request: &ListRows, stop: &dyn Fn() -> bool) -> Result<ListedRows, ReadError> {
        self.whole().with_view(request.view, |reader| {
            let limit = request.limit as usize;
            let (keys, filters) =
                (reader.next_keys(request.after, limit, stop)?, Filters::new(&request.filters));
            let last = keys.last().copied().filter(|_| keys.len() == limit);
            let mut page = ListedRows { filings: Vec::new(), last };
            let mut bytes = 0;
            for key in keys {
                check(stop)?;
                page.filings.extend(reader.readable_rows(key, request.from, &filters, &mut bytes));
                if bytes >= PAGE_BYTES {
                    page.last = Some(key);
                    break;
                }
            }
            Ok(page)
        })
    }
}

impl Reader<'_> {
    fn next_keys(
        &self,
        after: Option<DocKey>,
        limit: usize,
        stop: &dyn Fn() -> bool,
    ) -> Result<Vec<DocKey>, Halt> {
        let (table, mut lowest) = (&self.documents.table, BinaryHeap::new());
        for ordinal in (0..table.length()).map(Ordinal) {
            if ordinal.0 % KEYS_BETWEEN_CHECKS == 0 {
                check(stop)?;
            }
            let key = table.key(ordinal);
            if Some(key) <= after {
                continue;
            } else if lowest.len() < limit {
                lowest.push(key);
            } else if let Some(mut highest) = lowest.peek_mut().filter(|highest| key < **highest) {
                *highest = key;
            }
        }
        Ok(lowest.into_sorted_vec())
    }

    /// Adds what it has read to `bytes`.
    fn readable_rows(
        &self,
        key: DocKey,
        from: Commit,
        filters: &Filters,
        bytes: &mut usize,
    ) -> Option<FilingRows> {
        let (at, seals) = (self.view.at.keyword, &self.view.seals);
        let (ordinal, mut versions) = self.documents.look_up(key, |document, ordinal| {
            let undeleted = document.versions_above(Index::Keyword, document.sealed(seals));
            let unsealed = undeleted.filter(|it| it.born() <= at);
            Some((ordinal?, Vec::from_iter(unsealed.map(|it| (it.born(), it.put_version())))))
        })?;
        versions.sort_unstable();
        let rows = Vec::from_iter(versions.into_iter().filter_map(|(born, version)| {
            // A merge may have dropped the row of a version that has expired.
            let (segment, row) = self.keyword.row(ordinal, born).ok()?;
            let died = segment.died(row);
            let is_readable =
                at < died || (from < died && self.keyword.snapshot.retention.sees(born.max(from), died));
            is_readable.then_some((version, segment, row, segment.format.text.fields(row)))
        }));
        *bytes += rows.iter().map(|(.., fields)| fields.len()).sum::<usize>();
        let &(_, segment, row, _) = rows.iter().find(|(.., fields)| filters.any_matches(fields))?;
        let id = segment.catalog.id(row).to_owned();
        let described = rows.into_iter().map(|(version, segment, row, fields)| {
            let text = segment.format.text.text(row);
            *bytes += id.len() + text.len();
            ReadableRow { version, digest: Digest::of(&text, &fields), fields }
        });
        Some(FilingRows { key, rows: described.collect(), id })
    }
}
