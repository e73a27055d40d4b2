//! Where a segment keeps the rows that searches have found to be dead or sealed, for later searches to skip.
//!
//! Only a row under a doubt can come back, with a settlement. So a set that has such rows is dropped when one arrives.

use std::sync::Arc;

use arc_swap::ArcSwapOption;
use fixedbitset::FixedBitSet;
use tidemark_core::{Commit, PerIndex};

/// A list of live strays serves this many commits. It only has too many rows as they die.
const STRAYS_KEPT_COMMITS: u64 = 32;

/// Some rows that are dead or sealed in every view from the commits `from` on.
struct GoneRows {
    from: PerIndex<Commit>,
    rows: Arc<FixedBitSet>,
    /// The earliest keyword commit at which one of them was found to be under a doubt, or never.
    doubted_at: Commit,
}

/// What searches have learnt of a segment's dead and sealed rows.
#[derive(Default)]
pub struct Gone {
    rows: ArcSwapOption<GoneRows>,
    /// The strays that had not died by this commit, if those are few.
    live_strays: ArcSwapOption<(Commit, Option<Arc<[u32]>>)>,
}

impl Gone {
    /// Fewer rows of a segment than this are not worth a new copy of its set.
    pub const LEAST_KEPT: usize = 256;

    /// `list` must give the rows that had not died by `at`.
    pub fn live_strays(&self, at: Commit, list: impl FnOnce() -> Option<Vec<u32>>) -> Option<Arc<[u32]>> {
        let known = self.live_strays.load();
        match known.as_deref() {
            Some((from, rows)) if (from.0..from.0 + STRAYS_KEPT_COMMITS).contains(&at.0) => rows.clone(),
            known => {
                let rows = list().map(Arc::from);
                if known.is_none_or(|(from, _)| *from < at) {
                    self.live_strays.store(Some(Arc::new((at, rows.clone()))));
                }
                rows
            }
        }
    }

    pub fn at(&self, at: PerIndex<Commit>, last_release: Commit) -> Option<Arc<FixedBitSet>> {
        let known = self.rows.load();
        let known = known.as_deref()?;
        (at.reaches(&known.from) && last_release <= known.doubted_at).then(|| known.rows.clone())
    }

    /// Of two searches that add at once, one may lose its rows, and a later search will find them again.
    pub fn add(&self, at: PerIndex<Commit>, last_release: Commit, found: &[u32], may_return: bool) {
        let known = self.rows.load_full().filter(|known| last_release <= known.doubted_at);
        let empty = || Arc::new(GoneRows { from: at, rows: Arc::default(), doubted_at: Commit::NEVER });
        let known = known.unwrap_or_else(empty);
        let mut rows = (*known.rows).clone();
        rows.extend(found.iter().map(|&row| row as usize));
        // Rows that were known must not put the commits forward, or searches that trail could never use the set.
        if rows.count_ones(..) >= known.rows.count_ones(..) + Self::LEAST_KEPT {
            let doubted_at = if may_return { known.doubted_at.min(at.keyword) } else { known.doubted_at };
            self.rows.store(Some(Arc::new(GoneRows {
                from: known.from.merge(at),
                rows: Arc::new(rows),
                doubted_at,
            })));
        }
    }
}
