//! Signs a search's cursors with a secret of the cluster.
//!
//! A later page ranks under the seals that its cursor names. Whoever could name seals from before a delete, for a
//! query of their own, would learn from `cut_at` and from the ranks whether the sealed filing matches it. A signature
//! shows that this very query was already answered under those seals.
//!
//! From level 8 on, a cursor that tells of hits is encrypted instead, which proves as much. A sorted list's has its last hit's key
//! and value, and a walled caller's has a hash of keys.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use tidemark_api::{ApiError, ErrorCode};
use tokio::time::Instant;

use crate::{ranking::Plan, seals::receipts::Ring};

/// No cursor has this character.
const SEPARATOR: char = '.';
/// So that a cursor's length does not tell its value's.
const PADDING_BYTES: usize = 256;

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

    pub fn encrypt(&self, cursor: &mut String) {
        let mut body = std::mem::replace(cursor, SEPARATOR.into()).into_bytes();
        body.resize(body.len().next_multiple_of(PADDING_BYTES), b' ');
        let (cipher, nonce) = self.cipher();
        cipher
            .seal_in_place_append_tag(nonce, Aad::empty(), &mut body)
            .expect("a cursor is within the cipher's limit");
        URL_SAFE_NO_PAD.encode_string(body, cursor);
    }

    fn decrypted(&self, encrypted: &str) -> Option<String> {
        let (mut body, (cipher, nonce)) = (URL_SAFE_NO_PAD.decode(encrypted).ok()?, self.cipher());
        Some(
            str::from_utf8(cipher.open_in_place(nonce, Aad::empty(), &mut body).ok()?)
                .ok()?
                .trim_end()
                .into(),
        )
    }

    /// The nonce is fixed, so that every gateway gives the same cursor. This cipher then shows only which cursors are equal.
    fn cipher(&self) -> (LessSafeKey, Nonce) {
        let key = blake3::derive_key("Tidemark encrypted cursors 1", &self.0);
        let key = UnboundKey::new(&AES_256_GCM_SIV, &key).expect("a derived key has 32 bytes");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; _]))
    }

    /// Takes any signature or encryption off a cursor, and says whether it was this cluster's.
    pub fn strip(&self, cursor: &mut String) -> bool {
        if let Some(encrypted) = cursor.strip_prefix(SEPARATOR) {
            return self.decrypted(encrypted).map(|plain| *cursor = plain).is_some();
        }
        let Some((body, signature)) = cursor.split_once(SEPARATOR) else { return false };
        let expected = blake3::keyed_hash(&self.0, body.as_bytes());
        let is_signed = URL_SAFE_NO_PAD.decode(signature).is_ok_and(|signature| expected == signature[..]);
        cursor.truncate(body.len());
        is_signed
    }
}

pub(super) fn is_sorted(plan: &Plan) -> bool {
    plan.exhaustive.as_ref().is_some_and(|wanted| wanted.sort.is_some())
}

/// An unsigned cursor's seals can't be trusted. Only a plain sorted list goes on rightly without them.
pub(super) fn check_unsigned(plan: &Plan) -> Result<(), ApiError> {
    if is_sorted(plan) && plan.collapse.is_none() && plan.legal.is_none() {
        return Ok(());
    }
    let message = "this cluster did not sign `cursor`, which may be from before its upgrade, so the page could skip or \
                   repeat hits. Begin the list again, with `at` for the same commits";
    Err(ApiError::new(ErrorCode::ViewExpired, message))
}
