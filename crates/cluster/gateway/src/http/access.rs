//! Who may call.
//!
//! With keys or tokens, a request proves itself by one, and a browser never adds one unasked. Without keys the
//! gateway listens on loopback only, where the danger is a web page that the user happens to visit. Such a
//! page gives itself away by `Origin` or `Sec-Fetch-Site` or, if it has pointed its own name at 127.0.0.1,
//! by `Host`.

use std::{net::IpAddr, sync::Arc};

use arc_swap::ArcSwap;
use axum::http::{HeaderMap, Uri, header, uri::Authority};
use tidemark_api::{ApiError, ErrorCode};
use tidemark_core::Timestamp;

use super::jwks::Jwks;
use crate::keys::{Key, Keys, Role};

#[derive(Clone)]
pub enum Access {
    /// Any program on this machine may do anything.
    Loopback,
    /// The keys may be replaced while the gateway runs.
    Keys(Arc<ArcSwap<Keys>>, Option<Arc<Jwks>>),
}

impl Access {
    /// Refuses a request that may not reach any route, even a public one.
    pub(super) fn check_source(&self, headers: &HeaderMap, uri: &Uri) -> Result<(), ApiError> {
        if matches!(self, Self::Keys(..)) {
            return Ok(());
        }
        let text = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
        // HTTP/2 puts the host in the address.
        let host = uri.authority().map(Authority::as_str).or_else(|| text("host"));
        let cause = if host.is_some_and(|host| !names_loopback(host)) {
            "without API keys, the gateway answers only to the host names localhost, 127.0.0.1 and [::1]"
        } else if text("origin").is_some_and(|origin| origin.split_once("://").is_none_or(|(_, from)| Some(from) != host))
            // A link from elsewhere may open the console, which is the same for everyone.
            || (uri.path() != "/" && text("sec-fetch-site").is_some_and(|site| site != "same-origin" && site != "none"))
        {
            "a web page from another origin may not use this gateway"
        } else {
            return Ok(());
        };
        Err(ApiError::new(ErrorCode::Forbidden, cause))
    }

    /// The key that the caller has, or that its token stands for.
    pub(super) fn identify(&self, headers: &HeaderMap, now: Timestamp) -> Result<Arc<Key>, ApiError> {
        let Self::Keys(keys, tokens) = self else { return Ok(Arc::new(Key::local())) };
        let secret = bearer(headers).ok_or_else(|| match tokens {
            None => unauthenticated("send an API key as `Authorization: Bearer KEY`"),
            Some(_) => unauthenticated("send an API key or a token as `Authorization: Bearer KEY`"),
        })?;
        match (keys.load().find(secret), tokens) {
            (Some(key), _) => Ok(key.clone()),
            // No key has a dot.
            (None, Some(tokens)) if secret.contains('.') => tokens.check(secret, now),
            (None, _) => Err(unauthenticated("this API key is unknown or revoked; ask for a new one")),
        }
    }
}

fn unauthenticated(message: impl Into<String>) -> ApiError {
    ApiError::new(ErrorCode::Unauthenticated, message)
}

fn bearer(headers: &HeaderMap) -> Option<&str> {
    let (scheme, secret) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| secret.trim())
}

/// Passes a key that has not expired, and has one of `roles`. Any key will do if none is named.
pub(super) fn authorize(key: &Key, roles: &[Role], now: Timestamp) -> Result<(), ApiError> {
    let kind = if key.is_token() { "token" } else { "key" };
    if let Some(expires) = key.expires.filter(|&expires| expires <= now) {
        return Err(unauthenticated(format!("this {kind} expired at {expires}; get a new one")));
    } else if roles.is_empty() || key.has_any(roles) {
        return Ok(());
    }
    let needed = roles.iter().map(Role::to_string).collect::<Vec<_>>().join(" or ");
    Err(ApiError::new(
        ErrorCode::Forbidden,
        format!("the {kind} {:?} lacks the role {needed}", key.in_logs().1),
    ))
}

pub(super) fn names_loopback(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost")
            || name.parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn allowed(headers: &[(&'static str, &str)]) -> bool {
        let headers = headers.iter().map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap()));
        Access::Loopback.check_source(&headers.collect(), &Uri::from_static("/v1/status")).is_ok()
    }

    #[test]
    fn programs_and_the_console_are_let_in() {
        assert!(allowed(&[]));
        for host in ["127.0.0.1:7400", "localhost", "[::1]:7400", "127.0.0.9:1"] {
            assert!(allowed(&[("host", host)]), "{host}");
            let origin = format!("http://{host}");
            assert!(
                allowed(&[("host", host), ("origin", &origin), ("sec-fetch-site", "same-origin")]),
                "{host}"
            );
        }
    }

    #[test]
    fn other_pages_are_kept_out() {
        let host = ("host", "127.0.0.1:7400");
        for origin in ["https://example.test", "null", "http://127.0.0.1:8080", "http://localhost:7400"] {
            assert!(!allowed(&[host, ("origin", origin)]), "{origin}");
        }
        assert!(!allowed(&[host, ("sec-fetch-site", "cross-site")]));
        for name in ["example.test:7400", "127.0.0.1.example.test", "localhost.example.test", ""] {
            assert!(!allowed(&[("host", name), ("origin", &format!("http://{name}"))]), "{name}");
        }
    }
}
