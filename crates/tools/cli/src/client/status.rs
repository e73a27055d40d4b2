//! `tidemark status`.

use anyhow::Result;
use tidemark_client::{Client, ClientOptions, api::Status};

use super::output::{Format, or_dash, table};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(args: Args) -> Result<()> {
    args.format.print(&Client::new(&args.client)?.status().await?, describe)
}

fn describe(status: &Status) -> String {
    let indexes = status.indexes.iter().map(|(index, of)| {
        [
            index.to_string(),
            of.documents.to_string(),
            of.saved_commit.to_string(),
            of.readable_commit.to_string(),
            of.oldest_commit.to_string(),
            format!("{} ms{}", of.lag_ms, if of.throttled { ", throttled" } else { "" }),
            or_dash(of.source_time),
            or_dash(of.leader.as_ref()),
        ]
    });
    let nodes = status.nodes.iter().map(|node| {
        [
            node.address.clone(),
            format!("{}{}", node.role, if node.voter { ", voter" } else { "" }),
            or_dash(node.partition),
            or_dash(node.zone.as_ref()),
            format!("{}{}", node.state, if node.draining { ", draining" } else { "" }),
        ]
    });
    let vectors = [
        ("dense", status.dense_dims, status.models.as_ref().map(|models| &models.dense)),
        ("token", status.token_dims, status.models.as_ref().map(|models| &models.token)),
    ];
    let vectors = vectors
        .map(|(index, dims, model)| [index.into(), dims.to_string(), or_dash(model.map(|it| &it.name))]);
    format!(
        "{}\n\n{}\n\n{}",
        table(["index", "documents", "saved", "readable", "oldest", "lag", "source time", "leader"], indexes),
        table(["vectors", "dimensions", "model"], vectors),
        table(["node", "role", "partition", "zone", "state"], nodes)
    )
}
