//! `tidemark erase`.

use std::time::Duration;

use anyhow::{Result, bail};
use tidemark_client::{
    Client, ClientOptions,
    api::{
        Erasure, ErasureNode, ErasurePhase, ErasureState, Hold, HoldsToErase, NodeRole, NodeState, Status,
    },
};
use tokio::time::{Instant, sleep};

use super::{
    hold,
    output::{Format, confirm, count, note, table},
};

const MOST_NAMED: usize = 20;
const POLL: Duration = Duration::from_secs(1);
/// Longer than the log takes to let go of batches that the shards have saved.
const BLOCKED_PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    /// Return only once every node that is up has erased it
    #[arg(long)]
    wait: bool,
    /// Stop waiting after this long, and fail. The erasure goes on
    #[arg(long, value_name = "TIME", requires = "wait", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
    /// Succeed although withheld filings are stored. No erasure removes those
    #[arg(long, requires = "wait")]
    keep_withheld: bool,
    /// Only list the holds that it would end
    #[arg(long, conflicts_with_all = ["wait", "status"])]
    dry_run: bool,
    /// Begin nothing, and report on the latest erasure
    #[arg(long)]
    status: bool,
    /// End holds without asking
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(args: Args) -> Result<()> {
    let (client, started) = (Client::new(&args.client)?, Instant::now());
    let mut erasure = if args.status {
        client.erasure().await?
    } else {
        let listed = client.holds_to_erase().await?;
        if args.dry_run {
            return args.format.print(&listed, describe_holds);
        }
        if !listed.holds.is_empty() {
            note(describe_holds(&listed));
            if !args.yes && !confirm("That cannot be undone.")? {
                bail!("nothing was erased");
            }
        }
        client.erase().await?
    };
    let (mut ended_holds, mut shown) = (erasure.ended_holds.clone(), String::new());
    let (mut last_unblocked, mut most_withheld) = (Instant::now(), erasure.clone());
    let awaited = erasure.number;
    while args.wait && !is_done(&erasure) {
        if erasure.phase == ErasurePhase::Finished && !erasure.doubted_holds.is_empty() {
            args.format.print(&Erasure { ended_holds, ..erasure }, describe)?;
            bail!(
                "all is erased but an earlier version's dense codebook, which may have a sealed vector. To erase that too, \
                 release the holds that keep it, and erase again"
            );
        }
        let mut progress = progress(&erasure);
        // While commits expire, it would be waiting anyway.
        let short = match erasure.phase {
            ErasurePhase::Expiring => None,
            _ => client.status().await.ok().and_then(|status| short_partition(&status)),
        };
        if let Some(partition) = short {
            progress += &format!("\n  partition {partition} has too few live shards");
        } else if !needs_an_absent_shard(&erasure) {
            last_unblocked = Instant::now();
        }
        if last_unblocked.elapsed() > BLOCKED_PATIENCE {
            bail!(
                "the erasure cannot finish until a shard that is away or forgotten returns or is replaced. It then goes on by \
                 itself, and `tidemark erase --status --wait` follows it\n{progress}"
            );
        }
        if args.timeout.is_some_and(|timeout| started.elapsed() >= timeout) {
            bail!(
                "the erasure has not finished, and goes on; `tidemark erase --status --wait` follows it\n{progress}"
            );
        }
        sleep(POLL).await;
        match client.erasure().await {
            Ok(latest) if covers(&latest, &erasure) => erasure = first_result(latest, awaited),
            Ok(_) => {
                bail!("a forced recovery has lost erasure {}; run `tidemark erase` again", erasure.number)
            }
            Err(error) if error.is_transient() => progress = format!("The cluster does not answer: {error}"),
            Err(error) => return Err(error.into()),
        }
        // A shard of 0.6.0 soon stops counting a withheld row that was replaced meanwhile, though a file may keep it.
        if erasure.withheld > most_withheld.withheld {
            most_withheld = erasure.clone();
        }
        // A later erasure may take this one's place.
        let is_new = |hold: &&Hold| ended_holds.iter().all(|known| known.id != hold.id);
        ended_holds.extend(Vec::from_iter(erasure.ended_holds.iter().filter(is_new).cloned()));
        if progress != shown {
            note(&progress);
            shown = progress;
        }
    }
    if most_withheld.withheld > erasure.withheld.max(Some(0)) {
        (erasure.withheld, erasure.withheld_ids) = (most_withheld.withheld, most_withheld.withheld_ids);
    }
    let withheld = erasure.withheld;
    args.format.print(&Erasure { ended_holds, ..erasure }, describe)?;
    match withheld {
        _ if !args.wait || args.keep_withheld => Ok(()),
        Some(0) => Ok(()),
        Some(filings) => bail!(
            "all that was sealed is erased, but the nodes still store {}. To destroy those, seal them with `tidemark seals \
             settle --sealed`, or with `tidemark seal ID --through N` if a hold keeps an earlier revision, and erase again. \
             To leave them, add --keep-withheld",
            count(filings, "withheld filing")
        ),
        None => bail!(
            "the erasure has finished, but a partition without a ready replica may store withheld filings. Once it has one, \
             run `tidemark erase --status --wait`, or add --keep-withheld"
        ),
    }
}

/// Whether `latest` is the awaited erasure or a later one. After a forced recovery, it may be neither.
fn covers(latest: &Erasure, awaited: &Erasure) -> bool {
    match latest.number == awaited.number {
        true => latest.began == awaited.began,
        false => latest.number > awaited.number,
    }
}

/// Frequent commands keep the latest erasure unfinished for ever, but the one before it may do.
fn first_result(mut latest: Erasure, awaited: u64) -> Erasure {
    let has_result = |it: &Erasure| it.number >= awaited && (is_done(it) || !it.doubted_holds.is_empty());
    latest.previous.take().map(|it| *it).filter(has_result).unwrap_or(latest)
}

/// A partition that has fewer live shards than the log waits for. An erasure does not list a forgotten one.
fn short_partition(status: &Status) -> Option<u16> {
    let live = |partition| {
        status
            .nodes
            .iter()
            .filter(|node| node.partition == Some(partition) && node.state != NodeState::Down)
            .count()
    };
    (0..status.partitions).find(|&partition| live(partition) < status.replicas.min(2).into())
}

/// Whether a shard is away, and only log nodes have yet to finish. They keep what a lone replica has.
fn needs_an_absent_shard(erasure: &Erasure) -> bool {
    let shards = || erasure.nodes.iter().filter(|node| node.role == NodeRole::Shard);
    shards().any(|shard| shard.state == ErasureState::Away)
        && shards().all(|shard| matches!(shard.state, ErasureState::Away | ErasureState::Erased))
}

/// The cluster finishes without a node that its leaders cannot reach, though the gateway may see it still at work.
fn is_done(erasure: &Erasure) -> bool {
    let is_settled = |node: &ErasureNode| matches!(node.state, ErasureState::Erased | ErasureState::Away);
    erasure.phase == ErasurePhase::Finished && erasure.nodes.iter().all(is_settled)
}

fn describe_holds(HoldsToErase { holds, doubted_holds }: &HoldsToErase) -> String {
    Vec::from_iter([holds_to_end(holds)].into_iter().chain(holds_in_doubt(doubted_holds))).join("\n")
}

fn holds_in_doubt(holds: &[Hold]) -> Option<String> {
    let said = "Erasing leaves these holds, whose dense codebook may have a sealed vector. `erase --wait` fails while they are kept.";
    (!holds.is_empty()).then(|| format!("{said}\n{}", hold::describe(holds)))
}

fn holds_to_end(holds: &[Hold]) -> String {
    match holds {
        [] => "No hold has scores that rest on sealed content.".into(),
        _ => format!(
            "Erasing ends {} with scores that rest on sealed content. The commits will be refused; receipts still open.\n{}",
            count(holds.len() as u64, "hold"),
            hold::describe(holds)
        ),
    }
}

fn summary(erasure: &Erasure) -> String {
    let doing = match erasure.phase {
        ErasurePhase::Deleting => {
            "is finding what is sealed, once any earlier one has finished. It needs a ready replica of every partition"
        }
        ErasurePhase::Expiring => "is waiting for the commits that can read the content to expire",
        ErasurePhase::Cleaning => "is cleaning the nodes",
        ErasurePhase::Finished => "has finished",
        ErasurePhase::Other => "is in a phase that only a newer program knows",
    };
    let kind = if erasure.automatic { "Automatic erasure" } else { "Erasure" };
    format!("{kind} {}, of what was sealed before {}, {doing}.", erasure.number, erasure.began)
}

fn state(node: &ErasureNode) -> String {
    match node.state {
        ErasureState::Erased => "erased".into(),
        ErasureState::Other => "in a state that only a newer program knows".into(),
        ErasureState::Rewriting => "rewriting its files, in turn".into(),
        ErasureState::Waiting => format!("waiting: {}", node.cause.as_deref().unwrap_or_default()),
        ErasureState::Away => {
            "AWAY: it may still have the content, and erases it before it serves again".into()
        }
    }
}

fn progress(erasure: &Erasure) -> String {
    let unfinished = erasure.nodes.iter().filter(|node| node.state != ErasureState::Erased);
    unfinished.fold(summary(erasure), |text, node| format!("{text}\n  {}: {}", node.address, state(node)))
}

fn describe(erasure: &Erasure) -> String {
    let mut parts = vec![summary(erasure)];
    if !erasure.ended_holds.is_empty() {
        parts.push(format!("It has ended these holds:\n{}", hold::describe(&erasure.ended_holds)));
    }
    parts.extend(holds_in_doubt(&erasure.doubted_holds));
    if let Some(filings @ 1..) = erasure.withheld {
        let ids = &erasure.withheld_ids[..erasure.withheld_ids.len().min(MOST_NAMED)];
        let more = if filings > ids.len() as u64 { " and others" } else { "" };
        parts.push(format!(
            "It leaves {}, which nobody has sealed: {ids:?}{more}",
            count(filings, "withheld filing")
        ));
    }
    if !erasure.nodes.is_empty() {
        let row = |node: &ErasureNode| [node.address.clone(), node.role.to_string(), state(node)];
        parts.push(table(["node", "role", "state"], erasure.nodes.iter().map(row)));
    }
    parts.push(match erasure.phase {
        ErasurePhase::Finished => {
            "Backups, and the disks of nodes that have left the cluster, are not erased.".into()
        }
        _ => "`tidemark erase --status --wait` follows it.".into(),
    });
    parts.join("\n")
}
