//! Loading the encoder, in a build that has one.

use std::{env, path::PathBuf, sync::Arc};

use anyhow::Result;
use tidemark_core::{Index, Models};
use tidemark_gateway::QueryEncoder;
use tidemark_import::Encode;

#[derive(Clone, Default, clap::Args)]
pub struct ModelFolders {
    /// A copy of one of the cluster's models, used instead of downloading it
    #[arg(long, value_name = "DIR,…", env = "TIDEMARK_MODEL_FOLDER", value_delimiter = ',')]
    model_folder: Vec<PathBuf>,
}

pub struct Loaded {
    pub models: Models,
    pub dense_dims: u16,
    pub token_dims: u16,
    pub queries: Arc<dyn QueryEncoder>,
    pub filings: Encode,
    /// The same for one index's vectors, which may spare the other model.
    pub filings_for: Box<dyn Fn(Index) -> Encode + Send>,
}

/// Where files that can be made again are kept.
pub fn cache(part: &str) -> Option<PathBuf> {
    let named = |variable| env::var_os(variable).filter(|value| !value.is_empty()).map(PathBuf::from);
    let users = || named("XDG_CACHE_HOME").or_else(|| Some(env::home_dir()?.join(".cache")));
    Some(named("TIDEMARK_CACHE").or_else(|| Some(users()?.join("tidemark")))?.join(part))
}

/// The models that a user asks for.
pub async fn choose(dense: &str, token: &str) -> Result<Loaded> {
    let wanted = [dense.to_owned(), token.to_owned()];
    apart(move || encoder::choose(&wanted[0], &wanted[1])).await
}

impl ModelFolders {
    /// The models that a cluster records.
    pub async fn open(self, models: Models) -> Result<Loaded> {
        apart(move || encoder::open(self.model_folder, &models)).await
    }
}

/// Not on one of tokio's threads, where a download would keep the process from stopping.
async fn apart(load: impl FnOnce() -> Result<Loaded> + Send + 'static) -> Result<Loaded> {
    let (done, outcome) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || drop(done.send(load())));
    outcome.await?
}

#[cfg(feature = "encoder")]
mod encoder {
    use tidemark_client::api::{ApiError, Tokens, Vector};
    use tidemark_encoder::{Encoded, Encoder, Library};

    use super::*;

    pub fn choose(dense: &str, token: &str) -> Result<Loaded> {
        loaded(Library { cache: cache("models"), folders: Vec::new() }.choose(dense, token)?)
    }

    pub fn open(folders: Vec<PathBuf>, models: &Models) -> Result<Loaded> {
        loaded(Library { cache: cache("models"), folders }.open(models)?)
    }

    fn loaded(encoder: Encoder) -> Result<Loaded> {
        Ok(Loaded {
            models: encoder.models(),
            dense_dims: encoder.dense_dims().try_into()?,
            token_dims: encoder.token_dims().try_into()?,
            queries: Arc::new(Queries(encoder.clone())),
            filings: for_filings(encoder.clone()),
            filings_for: Box::new(move |index| for_filings(encoder.only_for(index))),
        })
    }

    fn for_filings(encoder: Encoder) -> Encode {
        Arc::new(move |text| for_api(&encoder, encoder.filing(text)))
    }

    fn for_api(
        encoder: &Encoder,
        encoded: Result<Encoded, tidemark_encoder::Error>,
    ) -> Result<(Vector, Tokens), String> {
        let Encoded { vector, tokens } = encoded.map_err(|error| error.to_string())?;
        Ok((Vector(vector), Tokens::new(tokens, encoder.token_dims())))
    }

    struct Queries(Encoder);

    impl QueryEncoder for Queries {
        fn encode(&self, text: &str) -> Result<(Vector, Tokens), ApiError> {
            for_api(&self.0, self.0.query(text)).map_err(ApiError::invalid)
        }
    }
}

#[cfg(not(feature = "encoder"))]
mod encoder {
    use super::*;

    const ABSENT: &str = "models need the `encoder` feature, which this tidemark was built without";

    pub fn choose(_: &str, _: &str) -> Result<Loaded> {
        anyhow::bail!(ABSENT)
    }

    pub fn open(_: Vec<PathBuf>, _: &Models) -> Result<Loaded> {
        anyhow::bail!(ABSENT)
    }
}
