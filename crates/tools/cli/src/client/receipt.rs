//! `tidemark receipt`.

use std::{collections::BTreeMap, fs, io, path::PathBuf};

use anyhow::{Context, Result};
use serde_json::value::RawValue;
use tidemark_client::{Client, ClientOptions, api::OpenedReceipt};

use super::{
    output::{Format, inert, table},
    search::{hit_rows, stages},
};

#[derive(clap::Args)]
pub struct Args {
    /// A file that `search --receipt` or `check-brief --receipt` wrote, or - for standard input
    file: PathBuf,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(args: Args) -> Result<()> {
    let text = match args.file.as_os_str() == "-" {
        true => io::read_to_string(io::stdin()),
        false => fs::read_to_string(&args.file),
    };
    let text = text.with_context(|| format!("cannot read a receipt from {}", args.file.display()))?;
    let opened = Client::new(&args.client)?.open_receipt(text.trim_start_matches('\u{feff}')).await?;
    args.format.print(&opened, describe)
}

/// The values stay as they were sent, since a filter may name one field twice.
fn stated(request: &str) -> String {
    let mut search: BTreeMap<String, &RawValue> = serde_json::from_str(request).unwrap_or_default();
    search.retain(|name, _| !["vector", "tokens", "receipt", "snippets", "timeout_ms"].contains(&&**name));
    serde_json::to_string(&search).expect("its keys are strings")
}

fn describe(opened: &OpenedReceipt) -> String {
    if opened.citations.is_some() {
        return super::check_brief::describe_receipt(opened);
    }
    let rows = opened.ranked().flat_map(|(rank, hit)| {
        let ranks = [rank.to_string()].into_iter().chain(std::iter::repeat(String::new()));
        ranks
            .zip(hit_rows(hit))
            .map(|(rank, [id, revision, score, filing])| [rank, id, revision, score, filing])
    });
    let withheld = match opened.withheld.iter().map(u32::to_string).collect::<Vec<_>>() {
        ranks if ranks.is_empty() => "No hit is withheld.".into(),
        ranks => format!("Ranks withheld, as they are or may be sealed: {}", ranks.join(", ")),
    };
    format!(
        "Search: {}\n\n{}\n\n{}\n\n{withheld}",
        inert(&stated(opened.request.get())),
        table(["rank", "id", "revision", "score", "filing"], rows),
        stages(&opened.stages)
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_is_stated_with_every_condition_on_a_field() {
        let filter = r#""filter":{"judges":["Lynch"],"judges":["Stahl"]}"#;
        assert_eq!(stated(&format!(r#"{{{filter},"receipt":true}}"#)), format!("{{{filter}}}"));
    }
}
