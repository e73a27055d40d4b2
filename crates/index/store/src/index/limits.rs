//! How large files may grow, and how much garbage they may keep, for the room that a store has.
//!
//! A merge's output lies beside its inputs until it ends, on the disk and in the cache. So the less room there is, the
//! smaller the files. See `journal/staying-level.md`.

use tidemark_core::Index;
use tidemark_env::Space;

use crate::StoreConfig;

/// A merge should take one part in this many of what is spare. Its own buffers, the other indexes' merges and the
/// garbage that gathers meanwhile take more.
const MERGED_ONE_IN: u64 = 3;

/// What a store has taken of its machine, and what is left.
#[derive(Clone, Copy)]
pub struct Headroom {
    pub store_bytes: u64,
    /// See [`crate::Store::room_to_seal`].
    pub sealing_bytes: u64,
    pub space: Space,
    /// How much of the files can be cached.
    pub cache_bytes: u64,
    /// Whether dense searches read a table of cells, and only look rows up.
    pub has_table: bool,
}

impl Headroom {
    fn spare_bytes(&self) -> u64 {
        self.space.free_bytes.min(self.cache_bytes.saturating_sub(self.store_bytes))
    }

    /// The size that files should not grow past. Lack of room halves it at most, since each file costs every search.
    pub fn cap_bytes(&self, config: &StoreConfig) -> u64 {
        let ample = config
            .file_cap_bytes(self.store_bytes)
            .min(StoreConfig::rewritable_bytes(self.space.total_bytes));
        (self.spare_bytes() / MERGED_ONE_IN).max(ample / 2).max(config.min_file_cap_bytes).min(ample)
    }

    /// The same for token files. Their rows are only looked up, so their number costs searches nothing.
    pub fn token_cap_bytes(&self, config: &StoreConfig) -> u64 {
        self.cap_bytes(config).min(config.token_file_cap_bytes.max(self.store_bytes / 80))
    }

    /// How much garbage an index may keep while the disk is not tight. Where rows are only looked up, it costs
    /// only room. Twice as much takes a third off their merging, and adds a twentieth to the store.
    ///
    /// The limit comes back down as what is spare falls from a quarter of the store to a sixth. A sudden drop would leave
    /// the merges far behind.
    pub fn usual_garbage_percent(&self, index: Index, config: &StoreConfig) -> u64 {
        let (store_bytes, least) = (self.store_bytes, config.max_garbage_percent);
        let spare_bytes = self.spare_bytes().min(self.space.free_bytes.saturating_sub(self.sealing_bytes));
        let ample_bytes = spare_bytes.saturating_sub(store_bytes / 6).min(store_bytes / 12);
        let is_looked_up = index == Index::Token || index == Index::Dense && self.has_table;
        least + if is_looked_up { least * ample_bytes / (store_bytes / 12).max(1) } else { 0 }
    }

    /// The limit is halved shortly before a shard would refuse puts, which it does with an eighth of its store or a
    /// tenth of its disk free, whichever is less, or with a quarter of that beyond the room to seal. That frees a twentieth of the store, for twice the merging.
    pub fn max_garbage_percent(&self, index: Index, config: &StoreConfig) -> u64 {
        let margin = (self.store_bytes / 6).min(self.space.total_bytes / 8);
        let is_tight = self.space.free_bytes < margin.max(self.sealing_bytes + margin / 2);
        self.usual_garbage_percent(index, config).div_ceil(if is_tight { 2 } else { 1 })
    }
}

#[cfg(test)]
mod tests {
    use tidemark_core::SlotRange;

    use super::*;

    const MB: u64 = 1_000_000;

    fn config() -> StoreConfig {
        StoreConfig::new(SlotRange::ALL, 64, 32)
    }

    /// Beside 20 GB of files.
    fn headroom(free_mb: u64, cache_mb: u64) -> Headroom {
        let space = Space { total_bytes: 252_000 * MB, free_bytes: free_mb * MB };
        Headroom {
            store_bytes: 20_000 * MB,
            sealing_bytes: 0,
            space,
            cache_bytes: cache_mb * MB,
            has_table: false,
        }
    }

    #[test]
    fn files_are_smaller_where_the_disk_or_the_cache_has_little_to_spare() {
        let cap_mb = |free_mb, cache_mb| headroom(free_mb, cache_mb).cap_bytes(&config()) / MB;
        assert_eq!([50_000, 4500, 100].map(|free_mb| cap_mb(free_mb, 60_000)), [2400, 1500, 1200]);
        assert_eq!([26_000, 21_000, 18_000].map(|cache_mb| cap_mb(50_000, cache_mb)), [2000, 1200, 1200]);
    }

    #[test]
    fn token_files_are_small_but_do_not_grow_in_number() {
        let ample = headroom(200_000, 600_000);
        assert_eq!(ample.token_cap_bytes(&config()), config().token_file_cap_bytes);
        assert_eq!(Headroom { store_bytes: 160_000 * MB, ..ample }.token_cap_bytes(&config()), 2000 * MB);
    }

    #[test]
    fn less_garbage_is_kept_on_a_tight_disk() {
        let percent = |free_mb| headroom(free_mb, 0).max_garbage_percent(Index::Token, &config());
        assert_eq!([3500, 3000].map(percent), [10, 5]);
        let of_short_filings = |free_mb| Headroom { sealing_bytes: 2740 * MB, ..headroom(free_mb, 0) };
        assert_eq!(
            [4500, 4300]
                .map(|free_mb| of_short_filings(free_mb).max_garbage_percent(Index::Token, &config())),
            [10, 5]
        );
    }

    #[test]
    fn token_files_keep_more_garbage_only_while_both_the_disk_and_the_cache_have_room() {
        let percents = |free_mb, cache_mb| {
            Index::ALL.map(|index| headroom(free_mb, cache_mb).max_garbage_percent(index, &config()))
        };
        assert_eq!(percents(50_000, 26_000), [10, 10, 20]);
        let with_table = Headroom { has_table: true, ..headroom(50_000, 26_000) };
        assert_eq!(Index::ALL.map(|index| with_table.max_garbage_percent(index, &config())), [10, 20, 20]);
        assert_eq!(percents(50_000, 24_200), [10, 10, 15]);
        assert_eq!([percents(50_000, 23_000), percents(3400, 60_000)], [[10; 3]; 2]);
    }
}
