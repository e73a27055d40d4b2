//! Finds where an interrupted import may go on.
//!
//! Its bookmark says what was saved once. Another writer may have replaced some of that since, or a forced recovery
//! may have lost it. So the bookmarked filings are read back, and the import resumes at the first that differs. It
//! keeps its first stamp, so it brings back what was lost, and only reports what was replaced.

use std::collections::HashMap;

use tidemark_client::{
    Loader,
    api::{ErrorCode, HeldDocument},
};
use tidemark_core::{DocKey, Index, Revision};

use crate::{Error, Filing, Input, conflicts::holds_same};

/// Bounds the memory. Past it, the rest of the bookmarked filings are written again.
const MAX_DIFFERING: usize = 900_000;

#[derive(Default)]
pub struct Resumed {
    /// How many filings need no writing.
    pub after: u64,
    /// How many of those lost to a higher revision or a seal.
    pub not_taken: u64,
}

/// `fills_vectors` says whether text that lacks vectors is given some.
pub async fn find(
    loader: &Loader,
    input: &Input,
    bookmarked: u64,
    fills_vectors: bool,
) -> Result<Resumed, Error> {
    if bookmarked == 0 {
        return Ok(Resumed::default());
    }
    let feeds =
        |filing: &Filing, index| filing.has_content_for(index) || (fills_vectors && filing.text.is_some());
    // The puts that the cluster does not hold, each with its revision and its filing's number. One is dropped again if
    // a later filing of the input replaces it, as that one is either found in the cluster or written.
    let mut differing = HashMap::<(Index, DocKey), (Revision, u64)>::new();
    let (mut groups, mut first, mut checked, mut lost) = (input.groups(|_, _| true), 0, 0, Vec::new());
    while let Some(group) = groups.recv().await {
        let group = group.map_err(|bad| Error::Rejected(vec![bad]))?;
        if checked == first && differing.len() < MAX_DIFFERING {
            checked = bookmarked.min(first + group.len() as u64);
        }
        for index in Index::ALL {
            let puts = || (first..).zip(&group).filter(|(_, filing)| feeds(filing, index));
            let to_read = puts().take_while(|&(number, _)| number < checked);
            let ids: Vec<_> = to_read.map(|(_, filing)| filing.id.clone()).collect();
            let mut all_held = match loader.read(index, &ids).await {
                Err(error) if error.code() == Some(ErrorCode::Forbidden) => return Ok(Resumed::default()),
                held => held?.into_iter(),
            };
            for (number, filing) in puts() {
                let key = (index, DocKey::of(&filing.id));
                if differing.get(&key).is_some_and(|&(revision, _)| revision <= filing.revision) {
                    differing.remove(&key);
                }
                match all_held.next() {
                    Some(held) if has_lost(filing, &held) => lost.push(number),
                    Some(held) if !is_held(filing, index, &held) => {
                        differing.entry(key).or_insert((filing.revision, number));
                    }
                    _ => {}
                }
            }
        }
        first += group.len() as u64;
        if first >= bookmarked && differing.is_empty() {
            break;
        }
    }
    let after = differing.values().map(|&(_, number)| number).min().unwrap_or(checked);
    lost.retain(|&number| number < after);
    lost.sort_unstable();
    lost.dedup();
    Ok(Resumed { after, not_taken: lost.len() as u64 })
}

fn has_lost(filing: &Filing, held: &HeldDocument) -> bool {
    // What is only withheld is still stored, and can be replaced.
    let is_sealed = !held.veiled && held.text.is_none() && held.vector.is_none() && held.tokens.is_none();
    let revision = Some(filing.revision);
    held.revision > revision || held.deleted_revision >= revision || (held.revision == revision && is_sealed)
}

fn is_held(filing: &Filing, index: Index, held: &HeldDocument) -> bool {
    // Vectors that are made from the text are not made again just to be compared, which is what resuming saves.
    if filing.has_content_for(index) {
        holds_same(filing, index, held)
    } else {
        held.revision == Some(filing.revision)
    }
}
