//! Signs a search's cursors with a secret of the cluster.
//!
//! A later page ranks under the seals that its cursor names. Whoever could name seals from before a delete, for a
//! query of their own, would learn from `cut_at` and from the ranks whether the sealed filing matches it. A signature
//! shows that this very query was already answered under those seals.

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use tidemark_api::{ApiError, ErrorCode};
use tokio::time::Instant;

use crate::{ranking::Plan, seals::receipts::Ring};

/// No cursor has this character.
const SEPARATOR: char = '.';

pub(super) struct Signer([u8; 32]);

impl Signer {
    pub async fn of(ring: &Ring, deadline: Instant) -> Result<Self, ApiError> {
        let keys = Box::pin(ring.known(deadline)).await?;
        Ok(Self(blake3::derive_key("Tidemark search cursors 1", &keys[0].secret)))
    }

    /// The cursor's own checksum covers its query, and so the signature does too.
    pub fn sign(&self, cursor: &mut String) {
        let signature = blake3::keyed_hash(&self.0, cursor.as_bytes());
        cursor.push(SEPARATOR);
        URL_SAFE_NO_PAD.encode_string(signature.as_bytes(), cursor);
    }

    /// Takes any signature off a cursor, and says whether it was this cluster's.
    pub fn strip(&self, cursor: &mut String) -> bool {
        let Some((body, signature)) = cursor.split_once(SEPARATOR) else { return false };
        let expected = blake3::keyed_hash(&self.0, body.as_bytes());
        let is_signed = URL_SAFE_NO_PAD.decode(signature).is_ok_and(|signature| expected == signature[..]);
        cursor.truncate(body.len());
        is_signed
    }
}

/// An unsigned cursor's seals can't be trusted. Only a plain sorted list goes on rightly without them.
pub(super) fn check_unsigned(plan: &Plan) -> Result<(), ApiError> {
    let is_sorted = plan.exhaustive.as_ref().is_some_and(|wanted| wanted.sort.is_some());
    if is_sorted && plan.collapse.is_none() && plan.legal.is_none() {
        return Ok(());
    }
    let message = "this cluster did not sign `cursor`, which may be from before its upgrade, so the page could skip or \
                   repeat hits. Begin the list again, with `at` for the same commits";
    Err(ApiError::new(ErrorCode::ViewExpired, message))
}
