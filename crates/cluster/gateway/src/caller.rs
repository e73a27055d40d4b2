//! Who is asking.

use std::sync::Arc;

use tidemark_core::Stake;
use tidemark_wire::shard::Scope;

use crate::keys::{Key, KeyFilter};

/// Whoever a read is made for.
#[derive(Clone, Debug)]
pub struct Caller {
    key: Arc<Key>,
    stake: Stake,
}

impl Caller {
    pub fn of(key: Arc<Key>) -> Self {
        let hash = blake3::hash(key.name.as_bytes());
        let (of_keys, of_tokens) = hash.as_bytes().split_at(16);
        let half = if key.is_token() { of_tokens } else { of_keys };
        let caller = u64::from_le_bytes(*half.first_chunk().expect("a hash has 32 bytes"));
        Self { stake: Stake { caller, share: key.share }, key }
    }

    /// Anyone who calls a gateway that has no keys.
    pub fn local() -> Self {
        Self::of(Arc::new(Key::local()))
    }

    /// Its key may only search. The other callers are writers and admins.
    pub(crate) fn is_analyst(&self) -> bool {
        self.key.may_only_search()
    }

    pub(crate) fn key(&self) -> &Key {
        &self.key
    }

    pub(crate) fn scope(&self) -> Scope {
        self.key.filter().map_or(Scope::Whole, |filter| Scope::Behind(filter.wall().clone()))
    }

    pub(crate) fn is_walled(&self) -> bool {
        self.key.filter().is_some()
    }

    /// Tells its wall from others.
    pub(crate) fn wall_mark(&self) -> Option<u128> {
        self.key.filter().map(KeyFilter::mark)
    }

    /// What stands for the cluster in its cursors, so that they work only behind the same wall.
    pub(crate) fn cursor_realm(&self, cluster: u128) -> u128 {
        cluster ^ self.wall_mark().unwrap_or(0)
    }

    pub(crate) fn stake(&self) -> Stake {
        self.stake
    }
}
