//! Follows the public keys of the issuer of tokens, in a file or at a URL.

use std::{fs, sync::Arc, time::Duration};

use arc_swap::ArcSwapOption;
use axum::http::Uri;
use tidemark_api::{ApiError, ErrorCode};
use tidemark_core::Timestamp;
use tokio::{
    sync::Notify,
    task::spawn_blocking,
    time::{sleep, timeout},
};
use ureq::{
    Agent,
    tls::{RootCerts, TlsConfig},
};

use super::access::names_loopback;
use crate::{
    error::unavailable,
    keys::Key,
    tokens::{BadToken, Issuer, SigningKeys},
};

/// Between two readings at least, so that forged tokens can't flood the issuer.
const LEAST_PAUSE: Duration = Duration::from_secs(2);
/// A URL is read again after this much more, unless a token has an unknown signer sooner.
const URL_PAUSE: Duration = Duration::from_secs(28);
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_SET_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug)]
pub struct Tokens {
    /// The path or URL of the issuer's JWK set.
    pub jwks: String,
    pub issuer: Issuer,
}

pub struct Jwks {
    config: Tokens,
    /// Nothing, for a file.
    agent: Option<Agent>,
    /// With the text that they were read from. Nothing, until the URL has answered.
    keys: ArcSwapOption<(SigningKeys, String)>,
    is_wanted: Notify,
}

fn agent_for(url: &str) -> Result<Agent, String> {
    let uri = url.parse::<Uri>().map_err(|error| error.to_string())?;
    let is_local = uri.authority().is_some_and(|host| names_loopback(host.as_str()));
    let config = Agent::config_builder()
        .tls_config(TlsConfig::builder().root_certs(RootCerts::PlatformVerifier).build())
        .timeout_global(Some(FETCH_TIMEOUT));
    let config = match uri.scheme_str() {
        Some("http" | "https") if is_local => config.proxy(None).max_redirects(0),
        Some("https") => config.https_only(true),
        _ => return Err("beyond loopback it must be an https:// URL, or others could forge tokens".into()),
    };
    Ok(config.build().new_agent())
}

impl Jwks {
    /// A URL that does not answer is no error: API keys must work while the issuer is down.
    pub async fn open(config: Tokens) -> Result<Arc<Self>, String> {
        let agent = config.jwks.contains("://").then(|| agent_for(&config.jwks)).transpose()?;
        let jwks = Arc::new(Self { config, agent, keys: ArcSwapOption::empty(), is_wanted: Notify::new() });
        match jwks.reload().await {
            Ok(0) => Err("it has no key for RS256, ES256 or EdDSA".into()),
            Err(cause) if jwks.agent.is_none() => Err(cause),
            _ => Ok(jwks),
        }
    }

    pub async fn follow(self: &Arc<Self>) {
        let mut is_failing = false;
        loop {
            sleep(LEAST_PAUSE).await;
            if self.agent.is_some() && !is_failing && self.keys.load().is_some() {
                _ = timeout(URL_PAUSE, self.is_wanted.notified()).await;
            }
            let error = self.reload().await.err();
            if let (Some(error), false) = (&error, is_failing) {
                tracing::error!(error, "the keys of --jwks stay as they were");
            }
            is_failing = error.is_some();
        }
    }

    /// Returns how many keys there are.
    async fn reload(self: &Arc<Self>) -> Result<usize, String> {
        let jwks = self.clone();
        let text = spawn_blocking(move || jwks.read()).await.map_err(|error| error.to_string())??;
        if let Some(known) = self.keys.load().as_ref().filter(|known| known.1 == text) {
            return Ok(known.0.count());
        }
        let keys = SigningKeys::parse(&text, &self.config.issuer)?;
        let count = keys.count();
        self.keys.store(Some(Arc::new((keys, text))));
        tracing::info!(target: "audit", keys = count, "the keys that sign tokens changed");
        Ok(count)
    }

    fn read(&self) -> Result<String, String> {
        let Some(agent) = &self.agent else {
            return fs::read_to_string(&self.config.jwks).map_err(|error| error.to_string());
        };
        let answer = agent.get(&self.config.jwks).call();
        let text =
            answer.and_then(|mut it| it.body_mut().with_config().limit(MAX_SET_BYTES).read_to_string());
        text.map_err(|error| error.to_string())
    }

    pub fn check(&self, token: &str, now: Timestamp) -> Result<Arc<Key>, ApiError> {
        let keys = self.keys.load();
        let (keys, _) = keys.as_deref().ok_or_else(|| {
            unavailable("this gateway has yet to get the keys that sign tokens; try again, and see its log")
        })?;
        keys.check(token, now).map_err(|refusal| {
            if refusal == BadToken::UnknownSigner {
                self.is_wanted.notify_one();
            }
            ApiError::new(ErrorCode::Unauthenticated, refusal.to_string())
        })
    }
}
