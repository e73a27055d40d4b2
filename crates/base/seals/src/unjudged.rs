//! Doubted puts that were replaced before an admin's word.
//!
//! A public finding is of the text that is held. Nobody has cleared the put that it replaced, and a receipt may cite that. It may
//! also be public, so it is not sealed: a settlement without a doubt names its version, and only receipts heed that.

use tidemark_core::{Cause, DocKey, Doubt, PutStamp, PutVersion, Sealing, Settled};

use crate::order::short_hash;

pub fn note(key: DocKey, version: PutVersion) -> Settled {
    Settled { key, nonce: short_hash(&("unjudged", version)), public: None }
}

/// The note for the put that raised a doubt, if the one that is `held` has replaced it.
pub fn left_by(doubt: &Doubt, held: PutVersion) -> Option<Settled> {
    let Sealing::Veil(veil) = &doubt.if_sealed else { return None };
    // These veils cover their put by lying one stamp above it.
    let above = matches!(doubt.cause, Cause::EarlierText | Cause::ImportedVeil);
    let raised =
        PutVersion { stamp: PutStamp(veil.version.stamp.0.saturating_sub(above.into())), ..veil.version };
    (raised < held).then(|| note(doubt.key, raised))
}
