//! `tidemark open`.

use anyhow::{Result, bail};
use tidemark_client::{Client, ClientOptions, api::OpenRequest};

use super::{output::print, seal::patiently};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(args: Args) -> Result<()> {
    let client = Client::new(&args.client)?;
    let request = closure(&client).await?;
    patiently(async || client.open(&request).await).await?;
    print("The cluster is open to searches.")
}

/// Names the present closure.
pub(super) async fn closure(client: &Client) -> Result<OpenRequest> {
    // A gateway that can't reach the log knows nothing of a closure. It refuses any opening, and so is not believed.
    let mut since = Default::default();
    if let Some(closed) = patiently(async || client.status().await).await?.closed {
        let Some(closed_since) = closed.since else { bail!("{}", closed.message) };
        since = closed_since;
    }
    Ok(OpenRequest { since })
}
