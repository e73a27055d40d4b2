//! The deletes and facts that a backup already has, so that a late follower stores only the others.

use std::{cmp::Reverse, pin::pin};

use futures::{Stream, StreamExt};
use tidemark_core::{FilingFact, Index, PerIndex, record::Delete};

use crate::{
    Backup,
    error::{Error, Result},
};

/// Both are sorted by key. Each key has only its highest delete.
#[derive(Default)]
pub(crate) struct Known {
    deletes: PerIndex<Vec<Delete>>,
    facts: Vec<FilingFact>,
}

impl Known {
    pub async fn of(backup: &Backup) -> Result<Self> {
        let mut known = Self::default();
        for_each_sound(backup.deletes(), |(index, deletes)| known.deletes[index].extend(deletes)).await?;
        for_each_sound(backup.facts(), |facts| known.facts.extend(facts)).await?;
        for index in Index::ALL {
            known.deletes[index].sort_unstable_by_key(|it| (it.key, Reverse(it.revision)));
            known.deletes[index].dedup_by_key(|it| it.key);
        }
        known.facts.sort_unstable_by_key(FilingFact::key);
        Ok(known)
    }

    pub fn has_delete(&self, index: Index, delete: &Delete) -> bool {
        let all = &self.deletes[index];
        all.binary_search_by_key(&delete.key, |it| it.key).is_ok_and(|at| all[at].revision >= delete.revision)
    }

    pub fn has_fact(&self, fact: &FilingFact) -> bool {
        let first = self.facts.partition_point(|it| it.key() < fact.key());
        self.facts[first..].iter().take_while(|it| it.key() == fact.key()).any(|it| it == fact)
    }
}

/// What a missing or damaged file had is not known, and so is copied again.
async fn for_each_sound<T>(files: impl Stream<Item = Result<T>>, mut take: impl FnMut(T)) -> Result<()> {
    let mut files = pin!(files);
    while let Some(file) = files.next().await {
        match file {
            Err(Error::Missing(_) | Error::Misplaced(_) | Error::Unreadable(_)) => {}
            file => take(file?),
        }
    }
    Ok(())
}
