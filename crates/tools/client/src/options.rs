//! Where the cluster is and how to prove who we are.

use std::{fmt, path::PathBuf};

const DEFAULT_URL: &str = "http://127.0.0.1:7400";

/// The options that every client command takes.
#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct ClientOptions {
    /// A gateway, or several joined by commas
    #[arg(long = "url", value_name = "URL", env = "TIDEMARK_URL", default_value = DEFAULT_URL)]
    #[arg(value_delimiter = ',', global = true)]
    pub urls: Vec<String>,
    /// The API key
    #[arg(long, env = "TIDEMARK_KEY", hide_env_values = true, global = true)]
    pub key: Option<String>,
    /// A PEM file with the certificates to trust, in place of the system's
    #[arg(long, value_name = "FILE", env = "TIDEMARK_CA", global = true)]
    pub ca: Option<PathBuf>,
    /// Use HTTP/1.1 over TLS too, for a proxy that has no HTTP/2
    #[arg(long, env = "TIDEMARK_HTTP1", global = true)]
    pub http1: bool,
}

impl ClientOptions {
    pub fn new(urls: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self { urls: urls.into_iter().map(Into::into).collect(), key: None, ca: None, http1: false }
    }

    /// The environment that gives a child process these options, with no key on its command line.
    pub fn environment(&self) -> Vec<(&'static str, std::ffi::OsString)> {
        let mut variables = vec![("TIDEMARK_URL", self.urls.join(",").into())];
        variables.extend(self.key.as_ref().map(|key| ("TIDEMARK_KEY", key.into())));
        variables.extend(self.ca.as_ref().map(|path| ("TIDEMARK_CA", path.into())));
        variables.extend(self.http1.then(|| ("TIDEMARK_HTTP1", "true".into())));
        variables
    }
}

impl fmt::Debug for ClientOptions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("ClientOptions")
            .field("urls", &self.urls)
            .field("ca", &self.ca)
            .finish_non_exhaustive()
    }
}
