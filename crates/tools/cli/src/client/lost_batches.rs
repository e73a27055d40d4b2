//! `tidemark admin lost-batches`.

use anyhow::Result;
use tidemark_client::{
    Client, ClientOptions,
    api::{GiveUpRequest, GiveUpResponse, LostBatch, LostBatches},
};

use super::output::{Format, count, table};

#[derive(clap::Args)]
pub struct Args {
    /// Go on without them. Their puts are lost unless a shard has them, and the cluster is closed until `tidemark open`
    #[arg(long, requires = "accept_data_loss")]
    give_up: bool,
    /// Confirms that the log nodes which had them are gone for good
    #[arg(long, requires = "give_up")]
    accept_data_loss: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(args: Args) -> Result<()> {
    let client = Client::new(&args.client)?;
    let lost = client.lost_batches().await?;
    if !args.give_up || lost.batches.is_empty() {
        return args.format.print(&lost, describe_lost);
    }
    let request = GiveUpRequest { ids: lost.batches.into_iter().map(|batch| batch.id).collect() };
    args.format.print(&client.give_up_batches(&request).await?, describe_given_up)
}

fn describe_lost(LostBatches { batches }: &LostBatches) -> String {
    if batches.is_empty() {
        return "No batch is lost.".into();
    }
    format!(
        "{}\n\nNo running log node has these puts. If one that they were sent to still has its disk, start it, and nothing \
         is lost. Otherwise run this again with --give-up --accept-data-loss.",
        listed(batches)
    )
}

fn describe_given_up(GiveUpResponse { batches, deliver_from }: &GiveUpResponse) -> String {
    let Some(deliver_from) = deliver_from else {
        return "The batches have turned up, so none was given up.".into();
    };
    format!(
        "{}\n\nThese batches are given up. No delete was lost, but the cluster is closed to searches.\n\
         1. Check `tidemark seals rules`.\n\
         2. Have the writers deliver again from before {deliver_from}, and run `tidemark staleness accept-loss` once they all have.\n\
         3. Run `tidemark open`. Until then /readyz fails, so name a gateway directly, not a load balancer.\n\
         The runbook \"A batch is lost\" has the details.",
        listed(batches)
    )
}

fn listed(batches: &[LostBatch]) -> String {
    let row = |LostBatch { index, commit, commit_time, bytes, holders, .. }: &LostBatch| {
        [
            index.to_string(),
            commit.to_string(),
            commit_time.to_string(),
            count((*bytes).into(), "byte"),
            holders.join(", "),
        ]
    };
    table(["index", "commit", "time", "size", "sent to"], batches.iter().map(row))
}
