//! Who is asking.

use std::sync::Arc;

use tidemark_core::Stake;
use tidemark_wire::shard::Scope;

use crate::keys::Key;

/// Whoever a read is made for.
#[derive(Clone, Debug)]
pub struct Caller {
    key: Arc<Key>,
    stake: Stake,
    scope: Scope,
}

impl Caller {
    pub fn of(key: Arc<Key>) -> Self {
        let hash = blake3::hash(key.name.as_bytes());
        let caller = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
        Self { stake: Stake { caller, share: key.share }, scope: Scope::Whole, key }
    }

    /// Anyone who calls a gateway that has no keys.
    pub fn local() -> Self {
        Self::of(Arc::new(Key::local()))
    }

    /// Its key may only search. The other callers are writers and admins.
    pub(crate) fn is_analyst(&self) -> bool {
        self.key.may_only_search()
    }

    pub(crate) fn scope(&self) -> &Scope {
        &self.scope
    }

    pub(crate) fn stake(&self) -> Stake {
        self.stake
    }
}
