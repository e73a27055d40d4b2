//! Signed tokens (JWTs), which a firm's identity provider gives to people. Each stands for a key that may only search.

use std::{collections::HashMap, ops::RangeInclusive, sync::Arc};

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use jsonwebtoken::{
    Algorithm, DecodingKey, Validation, decode, decode_header,
    errors::ErrorKind,
    jwk::{AlgorithmParameters, EllipticCurve, Jwk, KeyAlgorithm, PublicKeyUse},
};
use parking_lot::RwLock;
use serde::Deserialize;
use tidemark_api::json_problem;
use tidemark_core::Timestamp;

use crate::keys::{Key, KeyFilter, not_null};

/// A token that names no key is tried against each.
const MAX_SIGNING_KEYS: usize = 64;
/// The sizes of RSA key that the library verifies with.
const MODULUS_BYTES: RangeInclusive<usize> = 256..=1024;
/// OpenID Connect's limit.
const MAX_SUBJECT_BYTES: usize = 255;
/// Checking a signature costs a third as much as a search, so about 30,000 usual tokens are remembered.
const REMEMBERED_BYTES: usize = 32 << 20;
/// How far the issuer's clock may be ahead.
const EARLY_MS: u64 = 10_000;

/// Whose tokens count.
#[derive(Clone, Debug)]
pub struct Issuer {
    pub name: String,
    /// The name by which its tokens call this cluster.
    pub audience: String,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum BadToken {
    /// The issuer may have rotated its keys.
    #[error("no key of the issuer's has signed this token")]
    UnknownSigner,
    #[error("this token is refused: {0}")]
    Invalid(String),
}

#[derive(Deserialize)]
struct Claims {
    sub: String,
    exp: f64,
    nbf: Option<f64>,
    #[serde(default, deserialize_with = "not_null")]
    tidemark_filter: Option<KeyFilter>,
}

struct SigningKey {
    id: Option<String>,
    key: DecodingKey,
    validation: Validation,
}

/// One reading of an issuer's public keys. What it remembers goes with it, so a token dies with its key.
pub struct SigningKeys {
    keys: Vec<SigningKey>,
    /// By their hashes, with the bytes of them all.
    checked: RwLock<(HashMap<blake3::Hash, Arc<Key>>, usize)>,
}

/// Spells one of a key's numbers as the library needs it, with this many bytes. Some providers pad the base64, and those that
/// are written in Java may add a zero byte for the sign or drop a coordinate's first.
fn respell(name: &str, number: &mut String, bytes: RangeInclusive<usize>) -> Result<(), String> {
    let decoded = URL_SAFE_NO_PAD.decode(number.trim_end_matches('='));
    let decoded = decoded.map_err(|_| format!("its `{name}` is not in URL-safe base64"))?;
    let mut digits = Vec::from_iter(decoded.into_iter().skip_while(|&byte| byte == 0));
    if bytes.start() == bytes.end() {
        digits.splice(..0, vec![0; bytes.end().saturating_sub(digits.len())]);
    }
    if !bytes.contains(&digits.len()) {
        return Err(format!("its `{name}` has {} bytes, and not {bytes:?}", digits.len()));
    }
    *number = URL_SAFE_NO_PAD.encode(digits);
    Ok(())
}

impl SigningKey {
    /// Fails if it is of another kind or for another use. The key decides the algorithm, and never the token.
    fn of(jwk: &serde_json::Value, issuer: &Issuer) -> Result<Self, String> {
        let mut jwk = Jwk::deserialize(jwk).map_err(|error| error.to_string())?;
        let (algorithm, name) = match &mut jwk.algorithm {
            AlgorithmParameters::RSA(key) => {
                respell("n", &mut key.n, MODULUS_BYTES)?;
                respell("e", &mut key.e, 1..=5)?;
                (Algorithm::RS256, KeyAlgorithm::RS256)
            }
            AlgorithmParameters::EllipticCurve(key) if key.curve == EllipticCurve::P256 => {
                respell("x", &mut key.x, 32..=32)?;
                respell("y", &mut key.y, 32..=32)?;
                (Algorithm::ES256, KeyAlgorithm::ES256)
            }
            AlgorithmParameters::OctetKeyPair(key) if key.curve == EllipticCurve::Ed25519 => {
                respell("x", &mut key.x, 32..=32)?;
                (Algorithm::EdDSA, KeyAlgorithm::EdDSA)
            }
            _ => return Err("it is no RSA, P-256 or Ed25519 key".into()),
        };
        let signs = jwk.common.public_key_use.as_ref().is_none_or(|it| *it == PublicKeyUse::Signature)
            && jwk.common.key_algorithm.as_ref().is_none_or(|it| *it == name);
        if !signs {
            return Err(format!("its `use` or `alg` is not for signing with {name}"));
        }
        let mut validation = Validation::new(algorithm);
        validation.set_issuer(&[&issuer.name]);
        validation.set_audience(&[&issuer.audience]);
        validation.set_required_spec_claims(&["iss", "aud"]);
        // A token's end is checked at each use, as a key's is.
        validation.validate_exp = false;
        let key = DecodingKey::from_jwk(&jwk).map_err(|error| error.to_string())?;
        Ok(Self { id: jwk.common.key_id, key, validation })
    }
}

impl SigningKeys {
    /// Takes a JWK set.
    pub fn parse(json: &str, issuer: &Issuer) -> Result<Self, String> {
        #[derive(Deserialize)]
        struct Set {
            keys: Vec<serde_json::Value>,
        }
        let Set { keys } =
            serde_json::from_str(json).map_err(|error| format!("it is no JWK set: {error}"))?;
        let usable = keys.iter().filter_map(|jwk| {
            let warn = |cause: &String| {
                tracing::warn!(kid = ?jwk["kid"].as_str(), ?cause, "a key of the issuer's is passed over");
            };
            SigningKey::of(jwk, issuer).inspect_err(warn).ok()
        });
        let keys = Vec::from_iter(usable);
        if keys.len() > MAX_SIGNING_KEYS {
            return Err(format!("it has over {MAX_SIGNING_KEYS} keys"));
        }
        Ok(Self { keys, checked: RwLock::default() })
    }

    pub fn count(&self) -> usize {
        self.keys.len()
    }

    /// The key that a token stands for, which may have expired.
    pub fn check(&self, token: &str, now: Timestamp) -> Result<Arc<Key>, BadToken> {
        let hash = blake3::hash(token.as_bytes());
        if let Some(key) = self.checked.read().0.get(&hash) {
            return Ok(key.clone());
        }
        let Claims { sub, exp, nbf, tidemark_filter } = self.claims(token)?;
        let time = |seconds: f64| Timestamp((seconds * 1000.0) as i64);
        if nbf.is_some_and(|nbf| time(nbf) > now.plus_millis(EARLY_MS)) {
            return Err(BadToken::Invalid("its `nbf` is still to come".into()));
        } else if !(1..=MAX_SUBJECT_BYTES).contains(&sub.len()) {
            return Err(BadToken::Invalid(format!("its `sub` must have 1 to {MAX_SUBJECT_BYTES} bytes")));
        }
        // A provider that is set up wrongly leaves the claim out, and that must open no wall.
        let filter = tidemark_filter.ok_or_else(|| {
            BadToken::Invalid("it has no claim `tidemark_filter`. The filter {} sees everything".into())
        })?;
        let key = Arc::new(Key::of_token(sub, time(exp), Some(filter).filter(|it| !it.is_empty())));
        let mut checked = self.checked.write();
        if checked.1 > REMEMBERED_BYTES {
            *checked = Default::default();
        }
        checked.1 += token.len();
        checked.0.insert(hash, key.clone());
        Ok(key)
    }

    fn claims(&self, token: &str) -> Result<Claims, BadToken> {
        let invalid = |cause: &str| BadToken::Invalid(cause.into());
        let header = decode_header(token).map_err(|_| invalid("it is malformed, or not signed"))?;
        if ![Algorithm::RS256, Algorithm::ES256, Algorithm::EdDSA].contains(&header.alg) {
            return Err(invalid("it must be signed with RS256, ES256 or EdDSA"));
        } else if header.crit.is_some() {
            return Err(invalid("it has `crit`"));
        }
        let may_have_signed = |key: &&SigningKey| {
            key.validation.algorithms == [header.alg]
                && header.kid.as_ref().zip(key.id.as_ref()).is_none_or(|(named, own)| named == own)
        };
        for SigningKey { key, validation, .. } in self.keys.iter().filter(may_have_signed) {
            return match decode(token, key, validation).map_err(|error| error.into_kind()) {
                Ok(token) => Ok(token.claims),
                Err(ErrorKind::InvalidIssuer) => Err(invalid("its `iss` is not the gateway's --issuer")),
                Err(ErrorKind::InvalidAudience) => Err(invalid("its `aud` lacks the gateway's --audience")),
                Err(ErrorKind::MissingRequiredClaim(name)) => Err(invalid(&format!("it has no `{name}`"))),
                Err(ErrorKind::InvalidClaimFormat(name)) => {
                    Err(invalid(&format!("its `{name}` is malformed")))
                }
                Err(ErrorKind::Json(error)) => {
                    Err(invalid(&format!("its claims are wrong: {:.200}", json_problem(&error))))
                }
                Err(_) => continue,
            };
        }
        Err(BadToken::UnknownSigner)
    }
}
