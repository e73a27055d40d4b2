//! Lets a batch of patches that is sent again go on from its last search for [earlier fields](earlier_fields).
//!
//! An attempt fails if one of its rows is written while it runs. If each searched all the way back to the first stamp, each
//! would take longer than the last, and a batch that met a busy writer would never be saved.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use parking_lot::Mutex;
use tidemark_api::ApiError;
use tidemark_core::{Commit, DocKey, Index};
use tidemark_wire::shard::Standing;

use super::earlier_fields::{self, Earlier};
use crate::services::Services;

/// Each of a command's batches in flight has one. A search that is forgotten is only made again.
const MOST_SEARCHES: usize = 64;
const MOST_BYTES: usize = 32 << 20;

pub struct Search {
    /// As clients count.
    first: Commit,
    through: Commit,
    /// After a later step, `through` may be of a lost history.
    last_step: Commit,
    keys: BTreeSet<DocKey>,
    pub earlier: BTreeMap<DocKey, Earlier>,
}

impl Search {
    fn bytes(&self) -> usize {
        let fields = self.earlier.values().map(|earlier| match earlier {
            Earlier::Fields(all) => all.iter().map(String::len).sum(),
            Earlier::Unknown => 0,
        });
        fields.sum::<usize>() + self.keys.len() * size_of::<DocKey>()
    }
}

/// Newest first, each with its bytes.
#[derive(Default)]
pub struct RecentSearches(Mutex<VecDeque<(Arc<Search>, usize)>>);

impl RecentSearches {
    /// Finds what [`earlier_fields::since`] does.
    pub async fn since(
        &self,
        services: &Services,
        first: Commit,
        now: Commit,
        rows: &[(DocKey, Standing)],
        is_restamped: &[bool],
    ) -> Result<Arc<Search>, ApiError> {
        let numbering = services.views.numbering();
        let (keys, last_step) =
            (BTreeSet::from_iter(rows.iter().map(|row| row.0)), numbering.steps[Index::Keyword].last());
        let covers = |it: &Arc<Search>| {
            (it.first, it.last_step) == (first, last_step) && it.through <= now && it.keys.is_superset(&keys)
        };
        let last = self.0.lock().iter().map(|it| it.0.clone()).find(covers);
        let from = last.as_ref().map_or(first, |last| numbering.outer(Index::Keyword, last.through));
        let mut earlier = earlier_fields::since(services, from, now, rows, is_restamped).await?;
        for (key, older) in last.iter().flat_map(|last| &last.earlier).filter(|it| keys.contains(it.0)) {
            match (earlier.entry(*key).or_insert(Earlier::Fields(BTreeSet::new())), older) {
                (Earlier::Fields(all), Earlier::Fields(older)) => all.extend(older.iter().cloned()),
                (all, _) => *all = Earlier::Unknown,
            }
        }
        let search = Arc::new(Search { first, through: now, last_step, keys, earlier });
        if !search.earlier.is_empty() {
            self.keep(search.clone());
        }
        Ok(search)
    }

    fn keep(&self, search: Arc<Search>) {
        let (bytes, mut all) = (search.bytes(), self.0.lock());
        all.retain(|(it, _)| it.first != search.first || it.keys != search.keys);
        all.push_front((search, bytes));
        while all.len() > MOST_SEARCHES || all.iter().map(|it| it.1).sum::<usize>() > MOST_BYTES {
            all.pop_back();
        }
    }
}
