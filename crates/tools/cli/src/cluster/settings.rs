//! The options that are fixed when a cluster is created, shared by `init` and `up`.

use anyhow::Context;
use clap::value_parser;
use tidemark_core::{SLOTS, TokenBits};
use tidemark_wire::map::Settings;

use crate::models::Loaded;

/// The defaults, at the size of a local cluster.
pub const LOCAL: Settings = Settings {
    partitions: 2,
    replicas: 2,
    dense_dims: 64,
    token_dims: 32,
    retention_ms: 60_000,
    lag_bound_ms: 10_000,
    token_bits: TokenBits::Eight,
    models: None,
};

#[derive(clap::Args)]
#[command(next_help_heading = "Fixed when the cluster is created")]
pub struct SettingsArgs {
    /// How many parts the documents are split into; aim at 2-5 million in each. Only `admin split` changes it [default for up: 2]
    #[arg(long, value_parser = value_parser!(u16).range(1..=i64::from(SLOTS)))]
    pub partitions: Option<u16>,
    /// Copies of each partition [default: 3; for up: 2]
    #[arg(long, value_parser = value_parser!(u16).range(1..=1000))]
    replicas: Option<u16>,
    /// Make vectors from text: `default`, or Hugging Face names or folders. They set the dimensions
    #[arg(long, value_name = "DENSE[,TOKEN]", value_delimiter = ',', conflicts_with_all = ["dense_dims", "token_dims"])]
    models: Vec<String>,
    /// Dimensions of a dense vector [default: 64]
    #[arg(long, value_parser = value_parser!(u16).range(1..=4096))]
    dense_dims: Option<u16>,
    /// Dimensions of a token vector [default: 32]
    #[arg(long, value_parser = value_parser!(u16).range(1..=4096))]
    token_dims: Option<u16>,
    /// Bits for each dimension of a token vector. Fewer take less room, and move scores more [default: 8]
    #[arg(long, value_name = "2|4|6|8", value_parser = token_bits)]
    token_bits: Option<TokenBits>,
    /// How long a commit stays readable after the next replaces it [default: 60s]
    #[arg(long, value_name = "TIME", value_parser = milliseconds)]
    retention: Option<u64>,
    /// How far an index may fall behind before its puts are throttled [default: 10s]
    #[arg(long, value_name = "TIME", value_parser = milliseconds)]
    lag_bound: Option<u64>,
}

impl SettingsArgs {
    /// `defaults`, with whatever was given in their place. Models are downloaded and tried here.
    pub async fn over(&self, defaults: &Settings) -> anyhow::Result<Settings> {
        let mut defaults = defaults.clone();
        anyhow::ensure!(self.models.len() <= 2, "--models takes one model, or a dense one and a token one");
        if let Some((dense, token)) = self.models.first().zip(self.models.last()) {
            let Loaded { models, dense_dims, token_dims, .. } = crate::models::choose(dense, token).await?;
            defaults = Settings { dense_dims, token_dims, models: Some(models), ..defaults };
        }
        Ok(Settings {
            partitions: self.partitions.unwrap_or(defaults.partitions),
            replicas: self.replicas.unwrap_or(defaults.replicas),
            dense_dims: self.dense_dims.unwrap_or(defaults.dense_dims),
            token_dims: self.token_dims.unwrap_or(defaults.token_dims),
            retention_ms: self.retention.unwrap_or(defaults.retention_ms),
            lag_bound_ms: self.lag_bound.unwrap_or(defaults.lag_bound_ms),
            token_bits: self.token_bits.unwrap_or(defaults.token_bits),
            models: defaults.models,
        })
    }
}

/// Splits multiply the partitions, and change no other setting.
pub fn may_have_begun_with(found: &Settings, first: &Settings) -> bool {
    found.partitions.is_multiple_of(first.partitions)
        && *first == Settings { partitions: first.partitions, ..found.clone() }
}

pub fn describe(settings: &Settings) -> String {
    tidemark_local::init_options(settings).join(" ")
}

fn token_bits(text: &str) -> anyhow::Result<TokenBits> {
    text.parse::<u8>().ok().and_then(|bits| bits.try_into().ok()).context("it must be 2, 4, 6 or 8")
}

/// Under a second, ordinary searches would expire and ordinary writes be throttled.
fn milliseconds(text: &str) -> anyhow::Result<u64> {
    let ms = humantime::parse_duration(text)?.as_millis();
    anyhow::ensure!((1000..=86_400_000).contains(&ms), "it must be between a second and a day");
    Ok(ms as u64)
}
